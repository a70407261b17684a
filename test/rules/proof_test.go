//go:build long

package rules

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (w write) asPinned() write {
	w.IsPinned = true
	return w
}

func TestR4KeyedAndPinnedAppendsWaitForAFinalSeal(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		known := s.newKeyedAppend("known", "known")
		knownReceipt := s.sendWrite(known).expectReceipt()
		s.sleep(settleDuration)
		oldDisksOfA, oldDisksOfB := s.a.disks.Snapshot(dataDirectory), s.b.disks.Snapshot(dataDirectory)
		keyed, pinned := s.newKeyedAppend("hidden", "keyed"), s.newAppend("pinned").asPinned()
		keyedReceipt, pinnedReceipt := s.sendWrite(keyed).expectReceipt(), s.sendWrite(pinned).expectReceipt()
		s.killAll()
		s.a.disks.RestoreDevice(dataDirectory, oldDisksOfA)
		s.b.disks.RestoreDevice(dataDirectory, oldDisksOfB)
		s.a.start()
		s.b.start()
		s.waitForMembers(s.a, s.b)
		s.expectPendingMembers(1, "c")

		s.sendWrite(s.newKeyedAppend("hidden", "other")).expectError(protocol.Unavailable)
		s.sendWrite(keyed.asForward(1)).expectError(protocol.Unavailable)
		s.sendWrite(pinned.asRetry()).expectError(protocol.Unavailable)
		expectEqual(s, "file of the known key", s.sendWrite(known).expectReceipt().File, knownReceipt.File)
		s.sendWrite(s.newAppend("first attempt").asPinned()).expectReceipt()
		s.sendWrite(s.newAppend("plain").asRetry()).expectReceipt()

		s.c.start()
		s.waitForFinalSeals()
		s.waitForMembers(s.a, s.b, s.c)
		expectEqual(s, "receipt of the key", s.sendWrite(keyed).expectReceipt(), keyedReceipt)
		expectEqual(s, "receipt of the pinned append", s.sendWrite(pinned.asRetry()).expectReceipt(), pinnedReceipt)
	})
}

func TestR4IncompleteHeadDoesNotStoreAKeyAgain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.runWithoutC(func() { s.sendWrite(s.newKeyedAppend("key", "first")).expectReceipt() })
		s.reorderMembers(s.c, s.a, s.b)
		restoreLookups := s.c.dropFrames(protocol.TypeLookup)
		s.sendWrite(s.newKeyedAppend("key", "other")).expectError(protocol.Unavailable)
		restoreLookups()
		s.sendWrite(s.newKeyedAppend("key", "other")).expectError(protocol.InvalidArgument)
	})
}

func TestR4RecordsOfOtherPrefixesDoNotHideAKey(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		keyed := s.newKeyedAppend("key", "first")
		for index := range protocol.MaxQueryLimit {
			foreign := s.newKeyedAppend("key", "foreign")
			foreign.Name = fmt.Sprint("prefix/", index)
			s.sendWrite(foreign).expectReceipt()
		}
		expected := s.sendWrite(keyed).expectReceipt()
		expectEqual(s, "receipt", s.sendWrite(keyed).expectReceipt(), expected)
		s.sendWrite(s.newKeyedAppend("key", "other")).expectError(protocol.InvalidArgument)
	})
}

func TestR4LostPayloadDoesNotBlockTheRecordsWithoutOneInItsBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.isSyncBlocked = true
		for range 3 { // The head queues small records while 3 batches are uncommitted.
			s.sendWrite(s.newAppend("filler")).expectPending()
		}
		const lostPayload = "lost payload"
		reservation := s.newWrite(record.KindReserve, "prefix", 0, "")
		reservation.Length = 100
		redirect, forwarded := s.newKeyedAppend("bound", "blob").asRedirect(7), s.newKeyedAppend("forwarded", "blob")
		var calls []*call
		for _, w := range []write{s.newAppend(lostPayload), reservation, redirect, forwarded.asForward(7)} {
			calls = append(calls, s.sendWrite(w).expectPending())
		}
		s.c.isSyncBlocked = false
		lost, reserved, bound := calls[0].expectReceipt(), calls[1].expectReceipt(), calls[2].expectReceipt()
		s.sleep(settleDuration)
		s.restartAll()
		for _, m := range s.machines {
			m.corruptPayload(lostPayload)
		}
		s.sendRead(lost).expectError(protocol.DataLost)

		expectEqual(s, "receipt of the reservation", s.sendWrite(reservation.asRetry()).expectReceipt(), reserved)
		expectEqual(s, "receipt of the redirect", s.sendWrite(redirect).expectReceipt(), bound)
		s.sendWrite(forwarded).expectNextChain(7)
	})
}

func TestR4RepeatedReservationRestoresACopyThatOnlyTheIndexLists(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		reservation := s.newWrite(record.KindReserve, "prefix", 0, "")
		reservation.Length = 100
		reserved := s.sendWrite(reservation).expectReceipt()
		s.sleep(settleDuration)
		s.restartAll()
		s.sleep(settleDuration)
		for _, path := range s.c.listLogFiles(1, ".log") {
			s.c.disks.Delete(path)
		}
		expectEqual(s, "receipt of the reservation", s.sendWrite(reservation.asRetry()).expectReceipt(), reserved)
		expectEqual(s, "segment count", len(s.c.listLogFiles(1, ".log")), 1)
	})
}

func TestR4RecordsWithoutAPayloadAreRepeatedFromTheIndexFiles(t *testing.T) {
	t.Parallel()
	for name, destroyBatch := range map[string]func(m *machine, path string){
		"corrupt header":    func(m *machine, path string) { m.disks.FlipBit(path, 0) },
		"truncated segment": func(m *machine, path string) { m.disks.Truncate(path, 0) },
		"deleted segment":   func(m *machine, path string) { m.disks.Delete(path) },
	} {
		for _, kind := range []record.Kind{record.KindReserve, record.KindRedirect} {
			t.Run(fmt.Sprintf("%s/kind %d", name, kind), func(t *testing.T) {
				runScript(t, func(s *script) {
					original := s.newKeyedAppend("key", "blob").asRedirect(7)
					if kind == record.KindReserve {
						original = s.newWrite(record.KindReserve, "prefix", 0, "")
						original.Length = 100
					}
					expected := s.sendWrite(original).expectReceipt()
					s.sleep(settleDuration)
					s.restartAll()
					s.sleep(settleDuration)
					for _, m := range s.machines {
						destroyBatch(m, m.listLogFiles(1, ".log")[0])
					}
					expectEqual(s, "receipt", s.sendWrite(original.asRetry()).expectReceipt(), expected)

					s.rebuildCatalogs()
					s.sleep(settleDuration)
					expectEqual(s, "receipt after a rebuild of the catalogs", s.sendWrite(original.asRetry()).expectReceipt(), expected)
				})
			})
		}
	}
}

func TestR4CorruptIndexFileIsNoCopyOfARedirect(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		redirect := s.newKeyedAppend("key", "blob").asRedirect(7)
		s.sendWrite(redirect).expectReceipt()
		s.sleep(settleDuration)
		s.restartAll()
		s.sleep(settleDuration)
		for _, m := range s.machines {
			m.disks.FlipBit(m.listLogFiles(1, ".log")[0], 0)
		}
		tail := s.findMachine(s.waitForMembers(s.a, s.b, s.c).Members[2])
		tail.disks.FlipBit(tail.listLogFiles(1, ".idx")[0], 0)
		s.sendWrite(redirect).expectError(protocol.Unavailable)
	})
}
