//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawRollbackProfile returns two chains, of which the first may fork. Ordinary seeds almost never do.
func drawRollbackProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	p.chainCount = 2
	p.disableSpecialModes()
	p.isLossy = false
	p.hasRollback = true
	p.faultDuration = 25 * time.Second
	p.injectorCount = 2
	forkFault := &fault{name: "rollback behind a lagging server", inject: (*simulation).rollBackBehindLaggingServer}
	p.faults = []*fault{forkFault, forkFault, forkFault, pick(s, networkFaults...)}
	return p
}

// rollBackBehindLaggingServer starts a server of the first chain alone, after the registry has lost the epochs that it missed.
func (s *simulation) rollBackBehindLaggingServer(*machine) {
	s.claimServers(s.pickGroup(s.machines[0], cluster.ReplicaCount), func(group []*machine) {
		laggingServer := pick(s.Scheduler, group...)
		others := slices.DeleteFunc(slices.Clone(group), func(m *machine) bool { return m == laggingServer })
		epochCount := len(s.registry.histories[0])
		s.stopServer(laggingServer, false)
		s.holdFor(s.DrawDuration(time.Second, 3*time.Second))
		for _, m := range others {
			s.stopServer(m, false)
		}
		s.registry.rollBack(0, max(len(s.registry.histories[0])-epochCount, 0))
		s.startServer(laggingServer)
		s.holdFor(s.DrawDuration(0, 10*time.Second))
	})
}

func TestSeedsWithRollbacks(t *testing.T) {
	runSeeds(t, drawRollbackProfile, *seedCount/20, []string{
		"protocol: request in an old epoch after a rollback", "recovery: read back beside a halted chain",
	})
}
