//go:build long

package rules

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestR1RecordCommitsOnlyAfterEveryMemberSynced(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		next := locateNext(s.appendBlob("first"), "second")
		member.isSyncBlocked = true
		pending := s.sendWrite(s.newAppend("second")).expectPending()
		s.sendRead(next).expectError(protocol.Unwritten)

		member.isSyncBlocked = false
		pending.expectReceipt()
		for _, m := range s.machines {
			expectEqual(s, m.name+" holds the record", m.holdsPayload("second"), true)
		}
		s.sendRead(next).expectData("second")
	})
}

func TestR1EveryMemberVerifiesWhatItReceives(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		damaged := s.newAppend("intact")
		damaged.payload = "Intact"
		s.sendWrite(damaged).expectError(protocol.ChecksumMismatch)

		s.b.filterFrame = func(_ protocol.Type, _ string, body []byte) bool {
			if index := bytes.Index(body, []byte("intact")); index >= 0 {
				body[index] = 'I'
				s.b.filterFrame = nil
			}
			return true
		}
		s.sendWrite(s.newAppend("intact")).expectReceipt()
		expectEqual(s, "the tail holds the intact record", s.c.holdsPayload("intact"), true)
	})
}

func TestR2ReceiptCountsMembersAndOneMemberTakesNoWrite(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		expectEqual(s, "copies", s.appendBlob("first").Copies, 3)
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		expectEqual(s, "copies", s.appendBlob("second").Copies, 2)
		s.b.kill()
		s.waitForMembers(s.a)
		s.sendWrite(s.newAppend("third")).expectError(protocol.Unavailable)
		s.sendJSON(s.a, protocol.TypeSpace, s.readLatestProjection().ID()).expectError(protocol.Unavailable)
	})
}

func TestR2RedirectDoesNotCountTheOwnersMembers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		redirect := s.newKeyedAppend("key", "blob").asRedirect(1)
		expectEqual(s, "copies", s.sendWrite(redirect).expectReceipt().Copies, 2)
		expectEqual(s, "copies of a retry", s.sendWrite(redirect).expectReceipt().Copies, 2)
		refusal := s.sendWrite(s.newKeyedAppend("key", "blob")).expectError(protocol.NoSpace)
		if refusal.BoundBlob == nil || refusal.BoundBlob.Copies != 2 {
			s.Fatalf("bound blob = %+v, expected 2 copies", refusal.BoundBlob)
		}
	})
}

func TestR3CompetingWriteIsRefusedOnlyAfterTheWinnerCommits(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		file := s.reserveRange(100).File
		for _, writes := range [][2]write{
			{s.newWrite(record.KindWrite, file, 0, "winner"), s.newWrite(record.KindWrite, file, 5, "loser")},
			{s.newWrite(record.KindObject, "name", 0, "winner"), s.newWrite(record.KindObject, "name", 0, "loser")},
		} {
			s.c.isSyncBlocked = true
			winner := s.sendWrite(writes[0]).expectPending()
			loser := s.sendWrite(writes[1]).expectPending()
			s.c.isSyncBlocked = false
			winner.expectReceipt()
			loser.expectError(protocol.Written)
		}
	})
}

func TestR3WriteMustLieInsideOneReservation(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		file := s.reserveRange(4).File
		s.reserveRange(4)
		s.sendWrite(s.newWrite(record.KindWrite, file, 2, "both")).expectError(protocol.InvalidArgument)
		s.sendWrite(s.newWrite(record.KindWrite, file, 8, "none")).expectError(protocol.InvalidArgument)
		s.sendWrite(s.newWrite(record.KindWrite, file, 4, "last")).expectReceipt()
	})
}

func TestR4RetryReturnsTheOriginalReceiptAfterARestart(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		keyed := s.newKeyedAppend("key", "keyed")
		writes := []write{
			s.newAppend("plain"), keyed,
			s.newWrite(record.KindWrite, s.reserveRange(100).File, 0, "write"), s.newWrite(record.KindObject, "name", 0, "object"),
		}
		var expected []protocol.Receipt
		for _, w := range writes {
			expected = append(expected, s.sendWrite(w).expectReceipt())
		}
		s.restartAll()
		for index, w := range writes {
			expectEqual(s, "receipt of the retry", s.sendWrite(w.asRetry()).expectReceipt(), expected[index])
		}
		keyed.Request.Writer = record.Digest{2}
		expectEqual(s, "receipt of another writer with the key", s.sendWrite(keyed).expectReceipt(), expected[1])
	})
}

func TestR4RequestIDIsBoundToItsBytesAndScopedToItsPrefix(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original, otherBytes := s.newAppend("first"), s.newAppend("other")
		s.sendWrite(original).expectReceipt()
		otherBytes.Request = original.Request
		s.sendWrite(otherBytes.asRetry()).expectError(protocol.InvalidArgument)

		original.Name = "other"
		actual, _ := record.SplitFileName(s.sendWrite(original.asRetry()).expectReceipt().File)
		expectEqual(s, "prefix of the receipt", actual, "other")
	})
}

func TestR4ConcurrentAttemptsStoreOneRecord(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		uncommitted := s.newAppend("first")
		s.c.isSyncBlocked = true
		attempt := s.sendWrite(uncommitted).expectPending()
		retry := s.sendWrite(uncommitted.asRetry()).expectPending()
		s.c.isSyncBlocked = false
		expectEqual(s, "receipt of the retry", retry.expectReceipt(), attempt.expectReceipt())

		overtaken := s.newAppend("second")
		s.sendWrite(overtaken.asRetry()).expectReceipt()
		s.sendWrite(overtaken).expectError(protocol.Unavailable)
	})
}

func TestR4RetryAfterItsAcknowledgmentIsNotStored(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		abandoned := s.newAppend("abandoned")
		s.sendWrite(abandoned).expectReceipt()
		for range 4 {
			later := s.newAppend("later")
			later.Acknowledged = later.Request.Sequence - 1
			s.sendWrite(later).expectReceipt()
		}
		s.sendWrite(abandoned.asRetry()).expectError(protocol.Unavailable)
	})
}

func TestR4ChainDecidesOncePerHopWhetherItStoresAKey(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		keyed := s.newKeyedAppend("key", "blob")
		s.sendWrite(keyed.asForward(7)).expectNextChain(7)
		s.restartAll()
		s.sendWrite(keyed).expectNextChain(7)
		s.sendWrite(keyed.asForward(8)).expectNextChain(7)
		s.sendWrite(s.newKeyedAppend("key", "other bytes")).expectNextChain(7)

		returned := keyed
		returned.Hop = 2
		expected := s.sendWrite(returned).expectReceipt()
		expectEqual(s, "receipt at hop 0", s.sendWrite(keyed).expectReceipt(), expected)
	})
}

func TestR4ForwardAndBlobOfAKeyExcludeEachOther(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		stored, forwarded := s.newKeyedAppend("stored", "blob"), s.newKeyedAppend("forwarded", "blob")
		s.c.isSyncBlocked = true
		var calls []*call
		for _, w := range []write{stored, stored.asForward(0), forwarded.asForward(0), forwarded} {
			calls = append(calls, s.sendWrite(w).expectPending())
		}
		s.c.isSyncBlocked = false
		receipt := calls[0].expectReceipt()
		calls[1].expectError(protocol.InvalidArgument)
		expectEqual(s, "receipt after the refused forward", s.sendWrite(stored).expectReceipt(), receipt)
		calls[2].expectNextChain(0)
		calls[3].expectNextChain(0)
	})
}

func TestR4StaleHeadDoesNotAnswerFromItsIndex(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original := s.newWrite(record.KindObject, "name", 0, "first")
		stale := s.readLatestProjection().ID()
		s.sendWrite(original).expectReceipt()
		s.isolate(s.a)
		s.waitForMembers(s.b, s.c)
		s.sendWriteTo(s.a, stale, original.asRetry()).expectError(protocol.WrongEpoch)
		s.sendWriteTo(s.a, stale, s.newWrite(record.KindObject, "name", 0, "second")).expectError(protocol.WrongEpoch)
	})
}

func TestR4RetryIsAnsweredOnlyOnceEveryMemberHoldsTheOriginal(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original := s.newAppend("missed")
		resumeRepair := s.runWithoutC(func() { s.sendWrite(original).expectReceipt() })
		s.sendWrite(original.asRetry()).expectError(protocol.Unavailable)
		resumeRepair()
		expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 3)
		expectEqual(s, "c holds the record", s.c.holdsPayload("missed"), true)
	})
}

func TestR5SyncErrorEndsTheEpoch(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.suspendEpochChanges()
		member.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSync && isLogPath(path) {
				return syscall.EIO
			}
			return nil
		}
		pending := s.sendWrite(s.newAppend("unsynced"))
		s.sleep(settleDuration)
		member.injectDiskError = nil
		pending.expectError(selectUncommittedError(s, member))
		expectEqual(s, "is_serving", member.getStatus().IsServing, false)
		expectEqual(s, "watermark", s.sealServer(member).Logs[0].Watermark, 0)
	})
}

// selectUncommittedError returns the outcome of a write in flight when only sealed is
// sealed and no epoch follows: the head refuses it, and any other member stalls it.
func selectUncommittedError(s *script, sealed *machine) error {
	if sealed == s.a {
		return protocol.WrongEpoch
	}
	return transport.ErrTimeout
}
