//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR16ReceiptOfALostEpochIsUnavailableOnALaggingServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		receipt := s.appendBlob("second epoch")
		s.a.kill()
		s.b.kill()
		s.rollBackRegistry()
		s.c.start()
		s.waitForMembers(s.c)
		s.sendRead(receipt).expectError(protocol.Unavailable)
	})
}

func TestR16EpochWithACommitIsNeverDiscarded(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		fork := s.configureSuccessor()
		fork.Reason = "fork"
		s.reorderMembers(s.a, s.b, s.c)
		expected := s.readLatestProjection().ID()
		s.appendBlob("second epoch")
		s.suspendEpochChanges()
		request := protocol.FreezeRequest{ClusterID: clusterID, MapFormat: cluster.LatestFormat, Replacement: cluster.NewProjection(fork)}
		s.sendJSON(s.a, protocol.TypeFreeze, request).expectError(protocol.Unavailable)
		expectEqual(s, "epoch of a", s.a.getStatus().Projection.ID(), expected)
	})
}

// c lacks epoch 2, and b lacks the later epochs, in which a and d issue a receipt.
func TestR16TwoLaggingServersStayHaltedAfterAFork(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.b.kill()
		replacement := s.addMachine("d")
		s.changeMap(func(next *cluster.Map) {
			server := describeServers(replacement)[0]
			server.State = cluster.ServerActive
			next.Chains[0].Servers = append(next.Chains[0].Servers, server)
		})
		s.waitForMembers(s.a, replacement)
		s.appendBlob("on a and d")
		s.a.kill()
		replacement.kill()
		stream := registry.ChainStream(0)
		s.registry.streams[stream] = s.registry.streams[stream][:1]
		s.c.start()
		s.waitForMembers(s.c)
		s.b.start()
		s.sleep(observationDuration)
		for _, m := range []*machine{s.b, s.c} {
			m.kill()
			m.start()
		}
		s.sleep(observationDuration)
		expectEqual(s, "a second branch takes writes", s.readLatestProjection().IsWritable(), false)
	})
}

// rollBackDuringProposal lets the registry return to epoch 1 just before the compare-and-swap of epoch 3. It returns after that.
func (s *script) rollBackDuringProposal(afterRollback func()) {
	s.c.kill()
	s.waitForMembers(s.a, s.b)
	s.registry.beforeAppend = func(registry.Entry) {
		s.rollBackRegistry()
		afterRollback()
	}
	s.c.start()
	s.waitUntil("a server has proposed epoch 3", func() bool { return s.registry.beforeAppend == nil })
}

func TestR16ProposalInFlightLeavesNoGapAfterARollback(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.rollBackDuringProposal(func() {})
		s.waitForMembers(s.a, s.b, s.c)
		s.sendRead(s.appendBlob("after the rollback")).expectData("after the rollback")
	})
}

func TestR16ProposalInFlightDoesNotFollowAnotherParent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var fork *cluster.Projection
		s.rollBackDuringProposal(func() { fork = s.commitProjection(s.configureSuccessor()) })
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch of the registry", s.readLatestProjection().ID(), fork.ID())
		s.expectHalted(s.a)
	})
}

// The rollback lets c serve in its old epoch, which breaks P4. It must still hide no later write.
func TestR16RevivedOneMemberEpochReportsNoAbsence(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.sleep(settleDuration)
		s.a.kill()
		s.b.kill()
		revived := s.waitForMembers(s.c).ID()
		s.isolate(s.c)
		s.a.start()
		s.b.start()
		s.waitForMembers(s.a, s.b)
		later := s.appendBlob("later")
		s.a.kill()
		s.b.kill()
		stream := registry.ChainStream(0)
		s.registry.streams[stream] = s.registry.streams[stream][:revived.Number]
		s.c.isRegistryUnreachable = false
		s.sendRead(first).expectData("first")
		s.sendRead(locateNext(first, "next")).expectError(protocol.Unavailable)
		s.sendRead(later).expectError(protocol.Unavailable)
		s.sendObjectRead("later object").expectError(protocol.Unavailable)
		s.sendListing().expectError(protocol.Unavailable)
	})
}
