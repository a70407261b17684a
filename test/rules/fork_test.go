package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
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
		request := protocol.FreezeRequest{ClusterID: clusterID, Replacement: cluster.NewProjection(fork)}
		s.sendJSON(s.a, protocol.TypeFreeze, request).expectError(protocol.Unavailable)
		expectEqual(s, "epoch of a", s.a.getStatus().Projection.ID(), expected)
	})
}
