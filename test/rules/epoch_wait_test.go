//go:build long

package rules

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// awaitEpoch asks m for the successor of the latest epoch.
func (s *script) awaitEpoch(m *machine) *call {
	return s.sendJSON(m, protocol.TypeTopology, protocol.TopologyRequest{KnownMapVersion: s.readMap().Version, AwaitedEpoch: s.readLatestProjection().Epoch + 1})
}

// expectEpoch waits for a topology response, and returns the time that this took.
func (c *call) expectEpoch(expected uint64) time.Duration {
	c.script.Helper()
	start := c.script.scheduler.Now()
	var response protocol.TopologyResponse
	c.script.requireNoError(json.Unmarshal(c.expectReply(), &response))
	expectEqual(c.script, "epoch in the response", response.Projection.Epoch, expected)
	return c.script.scheduler.Now() - start
}

func TestHeldTopologyRequestsEndWithTheNextEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		epoch := s.readLatestProjection().Epoch
		held := []*call{s.awaitEpoch(s.b), s.awaitEpoch(s.b), s.awaitEpoch(s.c).expectPending()}
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		for _, request := range held {
			expectEqual(s, "the response follows the epoch at once", request.expectEpoch(epoch+1) < 50*time.Millisecond, true)
		}
	})
}

func TestTopologyRequestIsHeldOnlyWithoutNewsAndUntilItsTimeout(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		epoch := s.readLatestProjection().Epoch
		held := s.awaitEpoch(s.a)
		for _, request := range []protocol.TopologyRequest{{KnownMapVersion: s.readMap().Version, AwaitedEpoch: epoch}, {AwaitedEpoch: epoch + 1}} {
			expectEqual(s, "a request with news is answered at once", s.sendJSON(s.a, protocol.TypeTopology, request).expectEpoch(epoch) < 50*time.Millisecond, true)
		}
		expectEqual(s, "hold time", held.expectEpoch(epoch).Round(500*time.Millisecond), protocol.EpochHoldTime)
	})
}
