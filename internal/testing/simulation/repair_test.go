//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// interruptParallelRepair makes target miss many segments or packs. Once it copies several at a time, one of faults hits it or a peer.
func (s *simulation) interruptParallelRepair(target *machine, faults []*fault) {
	s.claimServers([]*machine{target}, func([]*machine) {
		s.stopServer(target, s.DrawBool(0.5))
		if s.DrawBool(0.3) {
			s.emptyDisks(target)
		}
		for range 4 {
			s.startBurst(12)
			s.holdFor(200 * time.Millisecond)
		}
	})
	if repairing := s.waitForEvent(pick(s.Scheduler, parallelRepairEvents...), 3*time.Second); repairing != nil {
		s.holdFor(s.DrawDuration(0, 2*s.profile.maxNetworkLatency+8*s.profile.maxDiskLatency))
		s.runFault(pick(s.Scheduler, faults...), pick(s.Scheduler, repairing, s.pickMachine()))
	}
}

func drawParallelRepairProfile(s *scheduler.Scheduler) profile {
	p := drawArchiveProfile(s)
	p.archiveDiskCount = pick(s, 0, 0, 2, 3)
	p.diskCount = 2
	p.hasSeekLimitedLog = false
	p.segmentBytes = 16 << 10
	p.maxBlobBytes = pick[uint64](s, 2, 16) << 10
	p.injectorCount = pick(s, 1, 2)
	faults := slices.DeleteFunc(slices.Concat(processFaults, networkFaults, diskFaults), func(f *fault) bool { return f.isAllowed != nil && !f.isAllowed(&p) })
	p.faults = []*fault{{name: "fault during parallel repair", inject: func(s *simulation, target *machine) { s.interruptParallelRepair(target, faults) }}}
	return p
}

func TestSeedsWithFaultsDuringParallelRepair(t *testing.T) {
	// Few of these seeds aim a fault at a restore, which needs a lost disk too.
	expectedPaths := []string{"trigger: " + string(eventParallelPack), "trigger: " + string(eventParallelGap), "log: " + string(eventParallelRestore)}
	runSeeds(t, drawParallelRepairProfile, *seedCount/10, expectedPaths)
}
