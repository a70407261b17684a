package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// addSpares lets spares replace a server that is away for observationDuration.
func (s *script) addSpares(spares ...*machine) {
	s.changeMap(func(next *cluster.Map) {
		next.SpareDelaySeconds = uint64(observationDuration.Seconds())
		for _, spare := range describeServers(spares...) {
			spare.State = cluster.ServerActive
			next.Spares = append(next.Spares, spare)
		}
	})
}

func TestFullSpareIsSkipped(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		full, empty := s.addMachine("d"), s.addMachine("e")
		s.sleep(settleDuration)
		s.leaveOnlyMargin(full)
		s.waitUntil("d is full", func() bool { return full.getStatus().IsFull })
		s.addSpares(full, empty)
		s.c.kill()
		s.sleep(observationDuration)
		s.waitForMembers(s.a, s.b, empty)
		s.appendBlob("stored")
	})
}

func TestRegistryOutageReplacesNoRunningServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addSpares(s.addMachine("d"))
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.suspendEpochChanges()
		s.c.start()
		s.sleep(3 * observationDuration)
		for _, m := range s.machines {
			m.isRegistryUnreachable = false
		}
		s.sleep(observationDuration)
		expectEqual(s, "spare count", len(s.readMap().Spares), 1)
		s.waitForMembers(s.a, s.b, s.c)
	})
}

func TestSpareWithoutTheRegistryJoinsItsChain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		spare := s.addMachine("d")
		s.addSpares(spare)
		s.waitUntil("d has a map", func() bool { return spare.getStatus().MapVersion > 0 })
		spare.isRegistryUnreachable = true
		s.c.kill()
		s.sleep(observationDuration)
		s.waitForMembers(s.a, s.b, spare)
	})
}
