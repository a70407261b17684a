//go:build long

package simulation

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawStreamProfile excludes a rollback of the registry, which may halt a chain, and so every read of a prefix.
func drawStreamProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	for p.isBenign || p.hasRollback {
		p = drawProfile(s)
	}
	p.chainCount = max(p.chainCount, pick(s, 1, 2, 2))
	p.instrumentCount = pick(s, 1, 2)
	p.injectorCount++
	// The checks of the disks take long with much data.
	p.clientCount, p.maxBlobBytes, p.operationInterval = 1, 2<<10, 400*time.Millisecond
	p.faults = append(p.faults, slices.Repeat([]*fault{&instrumentFault}, len(p.faults))...)
	return p
}

func TestStreamSeeds(t *testing.T) {
	paths := []string{"duplicate: first record hidden by its acknowledgment", "stream: complete read checked", "stream: follower resumed", "stream: object event", "stream: writer failed"}
	for _, operation := range []string{"create", "write", "sync", "rename", "sync_directory", "remove", "read"} {
		paths = append(paths, "stream: fault before the spool's "+operation)
	}
	runSeeds(t, drawStreamProfile, *seedCount/5, paths)
}

// TestStreamsWithFrequentRestarts has only faults of the writers, so that few seeds expose each mutant.
func TestStreamsWithFrequentRestarts(t *testing.T) {
	createProfile := func(s *scheduler.Scheduler) profile {
		p := drawStreamProfile(s)
		p.faults = []*fault{&instrumentFault}
		p.chainCount, p.instrumentCount, p.meanFaultGap, p.triggerProbability, p.faultDuration = 2, 2, pollInterval, 0, 10*time.Second
		return p
	}
	runSeeds(t, createProfile, *seedCount/40, nil)
}

func TestStreamsWaitForNoPausedServer(t *testing.T) {
	createProfile := func(s *scheduler.Scheduler) profile {
		p := drawStreamProfile(s)
		p.faults, p.injectorCount, p.chainCount, p.limitsFrameLatency = []*fault{&shortPauseFault}, 1, pick(s, 2, 3), true
		p.isBenign, p.isLossy, p.hasSpare, p.hasUpgrade, p.hasSeekLimitedLog = true, false, false, false, false
		p.failureTimeout = 0
		return p
	}
	runSeeds(t, createProfile, *seedCount/20, []string{"stream: latency checked", "stream: lag checked"})
}

func TestSeedDeterminesTheStreams(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/200; seed++ {
		if actual, expected := runWithProfile(seed, io.Discard, drawStreamProfile), runWithProfile(seed, nil, drawStreamProfile); actual.TraceHash != expected.TraceHash {
			t.Errorf("seed=%d: trace hash = %x, expected %x", seed, actual.TraceHash, expected.TraceHash)
		}
	}
}
