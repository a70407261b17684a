//go:build long

package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

var runsOpenBugs = flag.Bool("open-bugs", false, "also run the scenarios that test/knownbugs expects to fail")

// newHardDiskProfile returns one chain with small files, whose only fault is inject. That must last for the whole fault phase.
func newHardDiskProfile(t *testing.T, inject func(*simulation, *machine)) profile {
	t.Helper()
	p := profile{
		chainCount: 1, diskCount: 1, clientCount: 4, segmentBytes: 16 << 10, packBytes: 16 << 10, cacheBytes: 4 << 10,
		clientTimeout: 30 * time.Second, maxNetworkLatency: time.Millisecond, maxDiskLatency: 100 * time.Microsecond, maxTaskDelay: 10 * time.Millisecond,
		windowBytes: 16 << 10, faultDuration: 25 * time.Second, meanFaultGap: time.Millisecond, injectorCount: 1,
		faults: []*fault{{name: t.Name(), inject: inject}},
	}
	p.sizes.FileBytes = 16 << 10
	return p
}

func TestConcurrentVerificationsOfAHardDiskEndInTime(t *testing.T) {
	const verificationCount = 30
	p := newHardDiskProfile(t, func(s *simulation, _ *machine) {
		s.holdFor(s.profile.faultDuration)
		for range verificationCount {
			s.startVerification()
		}
	})
	p.archiveDiskCount = 1
	p.hasSeekLimitedArchive = true
	p.maxBlobBytes = 2 << 10
	p.operationInterval = 40 * time.Millisecond
	runSeeds(t, func(*scheduler.Scheduler) profile { return p }, 1, nil)
}

// The bug is seed-7.
func TestBacklogOnHardLogDisksDrainsInTime(t *testing.T) {
	if !*runsOpenBugs {
		t.Skip("the bug is open, so this test is expected to fail: pass -open-bugs")
	}
	const operationCount = 1200
	p := newHardDiskProfile(t, func(s *simulation, _ *machine) {
		s.holdFor(s.profile.faultDuration - 5*time.Second)
		s.startBurst(operationCount)
		s.holdFor(time.Second)
		s.claimServers(s.machines, func(group []*machine) {
			for _, m := range group {
				s.stopServer(m, false)
			}
			for _, m := range group[1:] {
				s.emptyDisks(m)
			}
			s.holdFor(s.profile.faultDuration)
		})
	})
	p.isLossy = true
	p.hasSeekLimitedLog = true
	p.isPageCacheDisabled = true
	p.maxBlobBytes = 256 << 10
	p.operationInterval = 400 * time.Millisecond
	runSeeds(t, func(*scheduler.Scheduler) profile { return p }, *seedCount/40, nil)
}
