//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// bypassTimeout is far below the time in which a member can be removed.
	bypassTimeout = 200 * time.Millisecond
	// commitTimeout is below the head's wait for a direct watermark.
	commitTimeout = 40 * time.Millisecond

	// A server refuses a stream of unknownStreamKind.
	streamKindIndex   = 16
	unknownStreamKind = 255
)

// countFrames counts the frames of one type that m sends from now on.
func (m *machine) countFrames(countedType protocol.Type) *int {
	count := new(int)
	previous := m.filterFrame
	m.filterFrame = func(frameType protocol.Type, address string, body []byte) bool {
		if frameType == countedType {
			*count++
		}
		return previous == nil || previous(frameType, address, body)
	}
	return count
}

// bypassChain returns once the head sends its durable offsets only to the tail.
func (s *script) bypassChain() {
	s.Helper()
	s.sleep(settleDuration)
	defer s.b.dropFrames(protocol.TypeWatermark)()
	s.appendBlob("a direct watermark arrives first")
}

// expectReceiptWithin fails unless an append succeeds within timeout.
func (s *script) expectReceiptWithin(timeout time.Duration, payload string) {
	s.Helper()
	start := s.scheduler.Now()
	s.sendWrite(s.newAppend(payload)).expectReceipt()
	if actual := s.scheduler.Now() - start; actual > timeout {
		s.Fatalf("append of %q took %v, expected at most %v", payload, actual, timeout)
	}
}

func TestR1OffsetsTakeOneHop(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.bypassChain()
		headDurables, middleWatermarks := s.a.countFrames(protocol.TypeDurable), s.b.countFrames(protocol.TypeWatermark)
		receipt := s.sendWrite(s.newAppend("direct")).expectReceipt()
		if !s.hasMarks {
			expectEqual(s, "durable offsets from the head before the receipt", *headDurables, 2)
		}
		s.sleep(settleDuration)
		expectEqual(s, "durable offsets from the head, for the batch and its commit record", *headDurables, 2)
		expectEqual(s, "watermarks from the middle", *middleWatermarks, 0)
		for _, m := range s.machines {
			s.sendReadTo(m, s.readLatestProjection().ID(), receipt).expectData("direct")
		}
	})
}

func TestR1DirectCommitNeedsEveryMembersSync(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.bypassChain()
		next := locateNext(s.appendBlob("first"), "second")
		member.isSyncBlocked = true
		pending := s.sendWrite(s.newAppend("second")).expectPending()
		s.sendRead(next).expectError(protocol.Unwritten)
		member.isSyncBlocked = false
		pending.expectReceipt()
	})
}

func TestR1RepairingMemberSendsNoWatermarkPastTheTail(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.runWithoutC(func() { s.appendBlob("missed") })
		s.appendBlob("first")
		expectEqual(s, "tail", s.findTail(), s.b)
		s.network.Block(s.c.host, s.b.host)
		s.sendWrite(s.newAppend("unknown to the tail")).expectPending()
	})
}

func TestP5BrokenDirectStreamIsBypassed(t *testing.T) {
	t.Parallel()
	for name, breakStream := range map[string]func(s *script){
		"head to tail": func(s *script) { s.network.Block(s.a.host, s.c.host) },
		"tail to head": func(s *script) { s.network.Block(s.c.host, s.a.host) },
		"lost offsets": func(s *script) { s.a.dropFrames(protocol.TypeDurable, s.c) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.bypassChain()
				breakStream(s)
				s.expectReceiptWithin(bypassTimeout, "first")
				s.expectReceiptWithin(commitTimeout, "second")
				expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
			})
		})
	}
}

func TestP5HeadReturnsToItsDirectStream(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.bypassChain()
		restore := s.a.dropFrames(protocol.TypeDurable, s.c)
		s.expectReceiptWithin(bypassTimeout, "along the chain")
		restore()
		s.bypassChain()
		middleWatermarks := s.b.countFrames(protocol.TypeWatermark)
		s.appendBlob("direct")
		expectEqual(s, "watermarks from the middle", *middleWatermarks, 0)
	})
}

func TestP5MemberWithoutDirectStreamsDelaysNoCommit(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		refusalCount := 0
		for _, m := range s.machines {
			m.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
				if frameType == protocol.TypeReplicate && len(body) > streamKindIndex && body[streamKindIndex] == byte(protocol.StreamDirect) && (m == member || member == s.c) {
					body[streamKindIndex] = unknownStreamKind
					refusalCount++
				}
				return true
			}
		}
		s.reorderMembers(s.a, s.b, s.c)
		s.appendBlob("first")
		s.expectReceiptWithin(commitTimeout, "along the chain")
		expectEqual(s, "a direct stream was refused", refusalCount > 0, true)
	})
}

// The watermark no longer passes the middle, so its seal does not stop a write that it has announced.
func TestR10SealedMiddleReportsEveryRecordThatCanStillCommit(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.bypassChain()
		s.c.isSyncBlocked = true
		announced := s.sendWrite(s.newAppend("announced")).expectPending()
		report := s.sealServer(s.b).Logs[0]
		refused := s.sendWrite(s.newAppend("after the seal"))
		s.c.isSyncBlocked = false
		if s.hasMarks {
			announced.expectReceipt()
		} else {
			announced.expectPending() // It is committed, but the middle takes no commit record.
		}
		refused.expectPending()
		expectEqual(s, "end of the middle's report", report.Held.ContiguousEnd(0), s.sealServer(s.a).Logs[0].Watermark)
		expectEqual(s, "the middle is a witness", report.IsWitness, true)
	})
}

// A seal's witness is verified from the highest watermark that it knows, and judged by the one in memory.
func TestR12MemberLearnsTheWatermarkFromABatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.bypassChain()
		isForHead := false
		s.c.filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
			if frameType != protocol.TypeWatermark {
				return true
			}
			isForHead = !isForHead
			return isForHead
		}
		receipt := s.appendBlob("first")
		s.appendBlob("its header has the watermark of the first commit record")
		s.sendReadTo(s.b, s.readLatestProjection().ID(), receipt).expectData("first")
	})
}
