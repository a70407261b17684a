//go:build long

package rules

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// damageFile flips a bit in every copy of a projection or of the map.
func (m *machine) damageFile(name string) {
	for _, directory := range diskDirectories {
		m.disks.FlipBit(directory+"/"+name, 30)
	}
}

func (s *script) fetchHistory(m *machine) (response protocol.HistoryResponse) {
	s.requireNoError(json.Unmarshal(s.sendJSON(m, protocol.TypeHistory, protocol.HistoryRequest{FromEpoch: 1}).expectReply(), &response))
	return response
}

func TestR16EpochsBehindADamagedProjectionAreReportedAndLoaded(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		expected := s.waitForMembers(s.a, s.b).ID()
		s.a.kill()
		s.b.kill()
		clear(s.registry.streams)
		s.a.damageFile("projections/0000000001")
		s.a.start()
		s.sleep(observationDuration)
		history := s.fetchHistory(s.a)
		expectEqual(s, "readable projections", len(history.Projections), 0)
		expectEqual(s, "highest stored epoch", history.HighestStoredEpoch, expected.Number)

		s.c.start()
		s.waitUntil("a has its last epoch again", func() bool { return s.a.getStatus().Projection.ID() == expected })
	})
}

func TestR16DamagedMapIsFetchedWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.sleep(settleDuration)
		clear(s.registry.streams)
		s.a.kill()
		s.a.damageFile("cluster-map")
		s.a.start()
		s.waitUntil("a has the map", func() bool { return s.a.getStatus().MapVersion == 1 })
	})
}

func TestR12SealWithoutAnyHeardMemberNeedsAWaiver(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		lostEpoch := s.waitForMembers(s.a, s.b).Epoch
		receipt := s.appendBlob("lost")
		s.a.kill()
		s.b.kill()
		s.c.start()
		d := s.addMachine("d")
		s.changeMap(func(next *cluster.Map) {
			next.Chains[0].FindServer("a").State = cluster.ServerLost
			next.Chains[0].FindServer("b").State = cluster.ServerLost
			s.requireNoError(next.ReplaceServer("a", describeServers(d)[0]))
		})
		s.sleep(observationDuration)
		expected := s.waitForMembers(s.c, d).ID()
		s.sleep(observationDuration)
		expectEqual(s, "epoch", s.readLatestProjection().ID(), expected)
		s.expectPendingMembers(lostEpoch, "a", "b")
		s.sendRead(receipt).expectError(protocol.Unavailable)
		expectEqual(s, "lost epochs", fmt.Sprint(s.c.getStatus().LostEpochs), fmt.Sprint([]uint64{lostEpoch}))

		s.changeMap(func(next *cluster.Map) { next.Chains[0].WaivedEpochs = []uint64{lostEpoch} })
		s.waitForFinalSeals()
		s.sendRead(receipt).expectError(protocol.DataLost)
		s.expectAbsence("absent", true)
		expectEqual(s, "a lost epoch is reported", slices.Contains(s.c.getStatus().LostEpochs, lostEpoch), false)
	})
}

func TestOnlyARunningSpareReplacesALostServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		stopped, started := s.addMachine("d"), s.addMachine("e")
		s.sleep(settleDuration)
		for _, m := range []*machine{s.c, stopped, started} {
			m.kill()
		}
		s.changeMap(func(next *cluster.Map) {
			next.SpareDelaySeconds = 3600
			next.Spares = describeServers(stopped, started)
			next.Spares[0].State, next.Spares[1].State = cluster.ServerActive, cluster.ServerActive
			next.Chains[0].FindServer("c").State = cluster.ServerLost
		})
		s.sleep(observationDuration)
		expectEqual(s, "spare count", len(s.readMap().Spares), 2)
		started.start()
		s.waitForMembers(s.a, s.b, started)
		expectEqual(s, "remaining spare", s.readMap().Spares[0].Name, stopped.name)
	})
}

func TestUndrainedServerIsNotReplaced(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		spare := s.addMachine("d")
		s.changeMap(func(next *cluster.Map) {
			next.SpareDelaySeconds = uint64(observationDuration.Seconds())
			next.Spares = describeServers(spare)
			next.Spares[0].State = cluster.ServerActive
			next.Chains[0].FindServer("c").State = cluster.ServerDrained
		})
		s.waitForMembers(s.a, s.b)
		s.sleep(2 * observationDuration)
		s.changeMap(func(next *cluster.Map) { next.Chains[0].FindServer("c").State = cluster.ServerActive })
		s.sleep(2 * observationDuration)
		expectEqual(s, "spare count", len(s.readMap().Spares), 1)
		s.waitForMembers(s.a, s.b, s.c)
	})
}
