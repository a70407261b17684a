//go:build long

package simulation

import (
	"io"
	"maps"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawMirrorProfile excludes a rollback of the registry, which can fork a history, so that the cluster is behind its mirror.
func drawMirrorProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	for p.isBenign || p.hasRollback || p.hasUpgrade || !hasArchive(&p) {
		p = drawProfile(s)
	}
	p.addMirror(s)
	return p
}

func TestMirrorSeeds(t *testing.T) {
	paths := []string{
		"fault: duplicate mirror agent", "fault: paused mirror agent", "mirror: damage repaired", "mirror: deleted from checkpoints", "mirror: deleted from chunks",
		"mirror: handover of a map checked", "mirror: idle cost checked", "mirror: reader met a damaged object", "mirror: unread pack damaged", "mirror: wait returned during faults",
	}
	for _, kind := range storeFaults {
		paths = append(paths, "mirror store: "+string(kind))
	}
	runSeeds(t, drawMirrorProfile, *seedCount/5, paths)
}

// TestMirrorWithFrequentFaults restarts agents and damages uploads far more often, so that few seeds expose each mutant.
func TestMirrorWithFrequentFaults(t *testing.T) {
	damageUploads := &fault{name: "damaged uploads", inject: func(s *simulation, _ *machine) {
		s.mirror.store.probabilities[storeCorrupts] = 0.25
		s.hold()
		delete(s.mirror.store.probabilities, storeCorrupts)
	}}
	restartAgent := &fault{name: "restarted mirror agent", inject: func(s *simulation, _ *machine) {
		s.claimAgent(func(a *agentHost) {
			s.killAgent(a)
			s.startAgent(a)
			s.holdFor(2 * time.Second)
		})
	}}
	createProfile := func(s *scheduler.Scheduler) profile {
		p := drawMirrorProfile(s)
		p.limitToMirrorFaults()
		p.faults = []*fault{damageUploads, damageUploads, restartAgent}
		p.chainCount, p.injectorCount, p.faultDuration, p.meanFaultGap, p.maxHoldDuration = 1, 4, 20*time.Second, 200*time.Millisecond, 3*time.Second
		// A pack spans several chunks, and the archiver seldom overtakes the agent.
		p.packBytes, p.maxBlobBytes, p.clientCount, p.operationInterval = 256<<10, 2<<10, 2, 400*time.Millisecond
		return p
	}
	runSeeds(t, createProfile, *seedCount/16, []string{"mirror: deleted from chunks"})
}

// TestSeedDeterminesTheMirror shows that the random keys and ciphertext have no effect.
func TestSeedDeterminesTheMirror(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/100; seed++ {
		expected := runWithProfile(seed, nil, drawMirrorProfile)
		actual := runWithProfile(seed, io.Discard, drawMirrorProfile)
		if actual.TraceHash != expected.TraceHash || !maps.Equal(actual.Counters, expected.Counters) {
			t.Errorf("seed=%d: trace hash = %x, expected %x", seed, actual.TraceHash, expected.TraceHash)
		}
	}
}
