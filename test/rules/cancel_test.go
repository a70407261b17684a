//go:build long

package rules

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) probeHead() protocol.Load {
	var response protocol.TopologyResponse
	s.requireNoError(json.Unmarshal(s.sendJSON(s.findHead(), protocol.TypeTopology, protocol.TopologyRequest{}).expectReply(), &response))
	return *response.Load
}

// fillPipeline stalls the chain with as many batches as its head builds ahead.
func (s *script) fillPipeline() (batched []*call) {
	s.c.isSyncBlocked = true
	for _, payload := range []string{"first batch", "second batch", "third batch"} {
		batched = append(batched, s.sendWrite(s.newAppend(payload)).expectPending())
	}
	return batched
}

func TestStalledHeadHandsBackOnlyWritesThatAreInNoBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("before")
		expectEqual(s, "load of an idle head", s.probeHead(), protocol.Load{})
		batched := s.fillPipeline()
		kept := s.sendWrite(s.newAppend("kept")).expectPending()
		canceled := s.sendWrite(s.newAppend("canceled")).expectPending()
		expectEqual(s, "the head reports a stall", s.probeHead().IsStalled, true)

		batched[0].pending.Cancel()
		canceled.pending.Cancel()
		canceled.expectError(protocol.Overloaded)
		batched[0].expectPending()

		s.c.isSyncBlocked = false
		batched[0].expectReceipt()
		kept.expectReceipt()
		s.appendBlob("after")
		expectEqual(s, "the canceled write is stored", s.a.holdsPayload("canceled"), false)
		expectEqual(s, "the head reports a stall", s.probeHead().IsStalled, false)
	})
}

func TestResumedHeadDropsCanceledWrite(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("before")
		s.a.process.SetPaused(true)
		canceled := s.sendWrite(s.newAppend("canceled")).expectPending()
		kept := s.sendWrite(s.newAppend("kept")).expectPending()
		canceled.pending.Cancel()
		s.sleep(time.Second)
		s.a.process.SetPaused(false)
		canceled.expectError(protocol.Overloaded)
		kept.expectReceipt()
		expectEqual(s, "the canceled write is stored", s.a.holdsPayload("canceled"), false)
	})
}

func TestR4RetryIsStoredOnceWhetherOrNotItsFirstAttemptWasCanceled(t *testing.T) {
	t.Parallel()
	for name, isCanceled := range map[string]bool{"canceled": true, "queued": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.appendBlob("before")
				batched := s.fillPipeline()
				w := s.newAppend("retried")
				first := s.sendWrite(w).expectPending()
				retry := s.sendWrite(w.asRetry()).expectPending()
				if isCanceled {
					first.pending.Cancel()
					first.expectError(protocol.Overloaded)
				}
				s.c.isSyncBlocked = false
				expected := locateNext(batched[len(batched)-1].expectReceipt(), "retried")
				expectEqual(s, "offset of the retry", retry.expectReceipt().Offset, expected.Offset)
				expectEqual(s, "offset of the next append", s.appendBlob("next").Offset, expected.Offset+expected.Length)
			})
		})
	}
}
