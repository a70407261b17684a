//go:build long

package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A large blob takes 16 s on a slow link, which exceeds the timeouts of a fill and of a commit.
const (
	slowLinkBytesPerSecond = 256 << 10
	largeBlobBytes         = 4 << 20
	// A medium blob commits within the timeout of a commit, and two do not.
	mediumBlobBytes = 1536 << 10
	// Both medium blobs reach the head within arrivalDelay.
	arrivalDelay = 50 * time.Millisecond
)

// startSlowAppend sends a large append, and limits the links of machines once that has reached the head.
func (s *script) startSlowAppend(machines ...*machine) (large write, pending *call) {
	s.Helper()
	s.runAtNextBatch(func() { limitLinks(machines...) })
	large = s.newAppend(strings.Repeat("L", largeBlobBytes))
	return large, s.sendWrite(large).expectPending()
}

// startTwoSlowAppends is startSlowAppend for two medium blobs.
func (s *script) startTwoSlowAppends(limitLink func(*script, *machine), member *machine) (calls []*call) {
	s.runAtNextBatch(func() { limitLink(s, member) })
	for range 2 {
		calls = append(calls, s.sendWrite(s.newAppend(strings.Repeat("L", mediumBlobBytes))))
	}
	return calls
}

func (s *script) runAtNextBatch(action func()) {
	s.findHead().filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
		if frameType == protocol.TypeBatch || frameType == protocol.TypePiece {
			action()
		}
		return true
	}
}

func (*script) limitWholeLink(member *machine) { limitLinks(member) }

// limitReplication lets requests reach the head at full speed for arrivalDelay, so that one batch waits for the other.
func (s *script) limitReplication(member *machine) {
	if member == s.findHead() {
		member.host.EgressBytesPerSecond = slowLinkBytesPerSecond
		s.scheduler.After(arrivalDelay, func() { limitLinks(member) })
	} else {
		limitLinks(member)
	}
}

func limitLinks(machines ...*machine) {
	for _, m := range machines {
		m.host.BytesPerSecond = slowLinkBytesPerSecond
	}
}

func TestP5MemberWithASlowLinkIsRemoved(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		first := s.appendBlob("first")
		start := s.scheduler.Elapsed()
		s.startSlowAppend(member)
		expectEqual(s, "epoch", s.waitForMembers(s.listOthers(member)...).Epoch, 2)
		s.appendBlob("small")
		if elapsed := s.scheduler.Elapsed() - start; elapsed > recoveryLimit {
			s.Fatalf("recovery took %v, expected at most %v", elapsed, recoveryLimit)
		}
		s.expectPendingMembers(1)
		s.sendRead(first).expectData("first")
	})
}

func TestP5TailThatDelaysAReceiptBehindTwoBatchesIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		start := s.scheduler.Elapsed()
		s.startTwoSlowAppends((*script).limitWholeLink, s.c)
		expectEqual(s, "epoch", s.waitForMembers(s.a, s.b).Epoch, 2)
		s.appendBlob("small")
		if elapsed := s.scheduler.Elapsed() - start; elapsed > recoveryLimit {
			s.Fatalf("recovery took %v, expected at most %v", elapsed, recoveryLimit)
		}
	})
}

func TestP5TailThatDelaysABurstOfSmallerBatchesIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		limitLinks(s.c)
		for range 60 {
			s.sendWrite(s.newAppend(strings.Repeat("L", slowLinkBytesPerSecond/2)))
		}
		s.expectRemoval(s.c)
	})
}

// expectRemoval checks that epoch 2 omits only member, and takes an append within recoveryLimit.
func (s *script) expectRemoval(member *machine) {
	s.Helper()
	start := s.scheduler.Elapsed()
	expectEqual(s, "epoch", s.waitForMembers(s.listOthers(member)...).Epoch, 2)
	s.appendBlob("small")
	if elapsed := s.scheduler.Elapsed() - start; elapsed > recoveryLimit {
		s.Fatalf("recovery took %v, expected at most %v", elapsed, recoveryLimit)
	}
}

func TestP5AnyMemberThatDelaysAReceiptBehindTwoBatchesIsRemoved(t *testing.T) {
	t.Parallel()
	runPerRole(t, runScriptWithoutMarks, func(s *script, member *machine) {
		s.startTwoSlowAppends((*script).limitReplication, member)
		s.expectRemoval(member)
	})
}

// With marks no receipt waits for the next batch, so a member may stay if each batch commits in time.
func TestP5TwoBatchesWithMarksOnASlowLinkStopNoAppend(t *testing.T) {
	t.Parallel()
	checkAppendsBesideTwoSlowBatches(t, runScriptWithMarks, (*script).limitReplication)
}

// The second blob may reach a slow head only after the first has committed, and the head may then stay.
func TestP5LinkThatSlowsBetweenTwoRequestsStopsNoAppend(t *testing.T) {
	t.Parallel()
	t.Run("with marks", func(t *testing.T) { checkAppendsBesideTwoSlowBatches(t, runScriptWithMarks, (*script).limitWholeLink) })
	t.Run("without marks", func(t *testing.T) {
		checkAppendsBesideTwoSlowBatches(t, runScriptWithoutMarks, (*script).limitWholeLink)
	})
}

func checkAppendsBesideTwoSlowBatches(t *testing.T, run func(*testing.T, func(*script)), limitLink func(*script, *machine)) {
	runPerRole(t, run, func(s *script, member *machine) {
		calls := s.startTwoSlowAppends(limitLink, member)
		for lastReceiptTime, isDone := s.scheduler.Elapsed(), false; !isDone; {
			s.sleep(settleDuration)
			areAnswered := calls[0].pending.IsDone() && calls[1].pending.IsDone()
			small := s.sendWrite(s.newAppend("small"))
			s.waitUntil("the small append is answered", small.pending.IsDone)
			if elapsed := s.scheduler.Elapsed() - lastReceiptTime; elapsed > recoveryLimit {
				s.Fatalf("no receipt for %v, expected one within %v", elapsed, recoveryLimit)
			}
			if _, err := small.waitForResponse(); err == nil {
				lastReceiptTime, isDone = s.scheduler.Elapsed(), areAnswered
			}
		}
		s.sleep(settleDuration)
		for _, m := range s.listOthers(member) {
			expectEqual(s, m.name+" is a member", s.readLatestProjection().FindMember(m.name) >= 0, true)
		}
	})
}

func TestP5MiddleMemberWithSlowEgressIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.b.host.EgressBytesPerSecond = slowLinkBytesPerSecond
		s.startSlowAppend()
		s.expectRemoval(s.b)
	})
}

func TestP5DistantMiddleMemberIsNotBlamedForASlowTail(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.b.host.ExtraLatency = 150 * time.Millisecond
		s.restartAll()
		s.sleep(observationDuration)
		expected := s.readLatestProjection().Epoch + 1
		s.startSlowAppend(s.c)
		expectEqual(s, "epoch", s.waitForMembers(s.a, s.b).Epoch, expected)
	})
}

func TestP5ReceiptOnASlowLinkPrecedesTheNextLargeBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		limitLinks(s.b)
		payload := strings.Repeat("L", mediumBlobBytes)
		s.waitForReceipts(s.sendWrite(s.newAppend(payload)))
		earlier := s.sendWrite(s.newAppend(payload)).expectPending()
		small := s.sendWrite(s.newAppend("small")).expectPending()
		last := s.sendWrite(s.newAppend(payload))
		s.waitForReceipts(earlier, small)
		s.sleep(time.Second)
		s.waitForReceipts(last.expectPending())
	})
}

func (s *script) waitForReceipts(calls ...*call) {
	s.Helper()
	for _, pending := range calls {
		s.waitUntil("the append is answered", pending.pending.IsDone)
		pending.expectReceipt()
	}
}

func TestP5SealOmitsALargeBatchThatAWitnessLacks(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		large, _ := s.startSlowAppend(s.machines...)
		s.c.kill()
		s.expectRecovery(s.a, s.b)
		s.expectPendingMembers(1)
		s.sendRead(first).expectData("first")
		s.sendRead(locateNext(first, large.payload)).expectError(protocol.Unwritten)
	})
}

func TestP5CommitTimeoutFollowsTheTransferOfABatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		expected := s.waitForMembers(s.a, s.b).Epoch
		_, pending := s.startSlowAppend(s.machines...)
		s.waitUntil("the append is answered", pending.pending.IsDone)
		pending.expectReceipt()
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, expected)
	})
}

func TestP5SealWaitsForTheSlowFillOfItsSecondMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		expected := s.waitForMembers(s.a, s.b).Epoch + 1
		s.suspendEpochChanges()
		large, _ := s.startSlowAppend(s.machines...)
		s.b.kill()
		s.b.start()
		s.sleep(time.Second)
		s.a.isRegistryUnreachable = false
		expectEqual(s, "epoch", s.waitForMembers(s.a, s.b).Epoch, expected)
		s.expectPendingMembers(expected - 1)
		expectEqual(s, "b holds the batch", s.b.holdsPayload(large.payload[:1024]), true)
	})
}

func TestP5ChainWithLongRoundTripsSurvivesACrash(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const roundTrip = 900 * time.Millisecond
		for _, m := range s.machines {
			// dialDelay stands for the TLS handshake.
			m.host.ExtraLatency, m.dialDelay = roundTrip/4, roundTrip
		}
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
		member.kill()
		s.expectRecovery(s.listOthers(member)...)
		member.start()
		s.sleep(observationDuration)
		s.waitForMembers(s.machines...)
	})
}

func TestChainWithRoundTripsAboveTheAnswerTimeoutStaysWritable(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		const roundTrip = 1400 * time.Millisecond
		first := s.appendBlob("first")
		for _, m := range s.machines {
			// dialDelay stands for the TLS handshake.
			m.host.ExtraLatency, m.dialDelay = roundTrip/4, roundTrip
		}
		expectService := func(members ...*machine) {
			s.sleep(2 * observationDuration)
			expected := s.waitForMembers(members...).Epoch
			s.waitForReceipts(s.sendWrite(s.newAppend("next")))
			s.sendRead(first).expectData("first")
			s.sleep(observationDuration)
			expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, expected)
		}
		expectService(s.machines...)
		member.kill()
		expectService(s.listOthers(member)...)
		member.start()
		expectService(s.machines...)
	})
}

func TestFailedLinkBetweenHeadAndTailIsReportedAndDelaysNoEndOfRepair(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var missed protocol.Receipt
		resumeRepair := s.runWithoutC(func() { missed = s.appendBlob("missed") })
		s.a.filterFrame = func(_ protocol.Type, address string, body []byte) bool {
			return address != s.c.host.Address || len(body) <= 1500
		}
		// A stalled commit starts the link tests.
		s.b.isSyncBlocked = true
		s.sendWrite(s.newAppend("during the stall")).expectPending()
		s.sleep(1500 * time.Millisecond)
		s.b.isSyncBlocked = false
		s.sleep(observationDuration)
		expectEqual(s, "role of c", s.readLatestProjection().Role(2), "repairing")

		resumeRepair()
		s.waitUntil("c is the tail", func() bool { return s.readLatestProjection().Tail().Name == s.c.name })
		s.expectRecovery(s.a, s.b, s.c)
		s.sendRead(missed).expectData("missed")
		expectEqual(s, "a names the link", strings.Contains(strings.Join(s.a.getStatus().Alarms, ""), "the link to c"), true)
		s.a.filterFrame = nil
		s.waitUntil("a has no alarm", func() bool { return len(s.a.getStatus().Alarms) == 0 })
	})
}

func TestR1ReadWaitsForACommitRecordBehindASlowBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		next := locateNext(s.appendBlob("first"), "second")
		s.b.isSyncBlocked = true
		s.sendWrite(s.newAppend("second")).expectPending()
		s.startSlowAppend(s.machines...)
		s.b.isSyncBlocked = false
		s.sleep(time.Second)
		read := s.sendRead(next)
		s.waitUntil("the read is answered", read.pending.IsDone)
		read.expectData("second")
	})
}
