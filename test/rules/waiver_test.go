//go:build long

package rules

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// waiveLosses does what `declare-lost range --waive-proof` does after the declaration.
func (s *script) waiveLosses() {
	s.Helper()
	for deadline := s.scheduler.Now() + 3*observationDuration; ; s.sleep(100 * time.Millisecond) {
		snapshot := admin.Snapshot{Map: s.readMap(), Statuses: map[string]*protocol.ServerStatus{}}
		for _, m := range s.machines {
			snapshot.Statuses[m.name] = new(m.getStatus())
		}
		request, pending := snapshot.PlanWaivers(&snapshot.Map.Chains[0])
		if len(request.Losses) == 0 && pending == "" {
			s.waitForMembers(s.machines...)
			return
		}
		if s.scheduler.Now() > deadline {
			s.Fatalf("losses %v are not waived: %s", request.Losses, pending)
		}
		for _, m := range s.machines {
			_, _ = s.sendJSON(m, protocol.TypeWaive, request).waitForResponse() // The next round repeats it.
		}
	}
}

// waiveAsEarlierRelease gives every declared range the waiver of v0.5.
func (s *script) waiveAsEarlierRelease() {
	s.changeMap(func(next *cluster.Map) {
		for index := range next.Chains[0].LostRanges {
			next.Chains[0].LostRanges[index].WaiveProof = true
		}
	})
	for _, m := range s.machines {
		s.waitUntil(m.name+" has the map", func() bool { return m.getStatus().MapVersion == s.readMap().Version })
	}
}

func (s *script) sendQuery(query protocol.Query, acceptsLoss bool) *call {
	query.Limit = protocol.MaxQueryLimit
	request := protocol.ListRequest{Epoch: s.readLatestProjection().ID(), MapVersion: s.readMap().Version, AcceptsUnidentifiedLoss: acceptsLoss, Query: query}
	return s.sendJSON(s.findTail(), protocol.TypeList, request)
}

func (s *script) listObjects(namePrefix string) (page protocol.ListResponse) {
	s.Helper()
	s.requireNoError(page.Decode(s.sendQuery(protocol.Query{Kind: protocol.QueryObjects, Name: namePrefix}, true).expectReply()))
	return page
}

// expectAbsence checks that a read and a listing find no object called name, and their flag.
func (s *script) expectAbsence(name string, hasUnidentifiedLoss bool) {
	s.Helper()
	expectEqual(s, "has_unidentified_loss of not_found", s.sendObjectRead(name).expectError(protocol.NotFound).HasUnidentifiedLoss, hasUnidentifiedLoss)
	page := s.listObjects(name)
	expectEqual(s, "entry count", len(page.Entries), 0)
	expectEqual(s, "has_unidentified_loss of the listing", page.HasUnidentifiedLoss, hasUnidentifiedLoss)
}

func (s *script) sendObjectWrite(name, content string) *call {
	return s.sendWrite(s.newWrite(record.KindObject, name, 0, content))
}

// logBackup maps the paths of a server's files of one log to their content.
type logBackup map[string][]byte

func (m *machine) backUpLog(epoch uint64) logBackup {
	backup := logBackup{}
	for _, suffix := range []string{".log", ".idx", ".pack"} {
		for _, path := range m.listLogFiles(epoch, suffix) {
			backup[path] = slices.Clone(m.disks.Content(path))
		}
	}
	return backup
}

// deleteLog needs a stopped server.
func (m *machine) deleteLog(epoch uint64) {
	for _, path := range slices.Sorted(maps.Keys(m.backUpLog(epoch))) {
		m.disks.Delete(path)
	}
}

// writeBackup needs a stopped server.
func (m *machine) writeBackup(backup logBackup) {
	for _, path := range slices.Sorted(maps.Keys(backup)) {
		m.script.requireNoError(m.disks.MakeDirectory(filepath.Dir(path)))
		m.script.requireNoError(filesystem.WriteFileAtomically(m.disks, path, backup[path]))
	}
}

// restoreLog restarts m with backup in place of its files of the log of epoch.
func (s *script) restoreLog(m *machine, epoch uint64, backup logBackup) {
	m.kill()
	m.deleteLog(epoch)
	m.writeBackup(backup)
	m.deleteCatalog()
	m.start()
	s.waitForMembers(s.machines...)
	s.verifyAndWaitForSalvage()
}

// loseLogEverywhere leaves no file and no catalog row of the log of epoch.
func (s *script) loseLogEverywhere(epoch uint64) {
	s.killAll()
	for _, m := range s.machines {
		m.deleteLog(epoch)
	}
	s.rebuildCatalogs()
}

// storeObjectAndLoseItsLog returns the log of "object", which is then a gap on every server, and a's backup of it.
func (s *script) storeObjectAndLoseItsLog() (shared sharedBatch, backup logBackup) {
	s.sendObjectWrite("object", "the manifest").expectReceipt()
	shared = s.appendSharedBatch()
	s.sleep(3 * time.Minute) // The deletion of any archived segments becomes durable.
	backup = s.a.backUpLog(shared.epoch)
	s.loseLogEverywhere(shared.epoch)
	s.declareCommonLosses(shared.epoch, false)
	return shared, backup
}

func TestR8WaiverOfAGapDoesNotApplyToByteRanges(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		earlier := s.appendBlob("blob of an earlier epoch")
		reservation := s.newWrite(record.KindReserve, "reserved", 0, "")
		reservation.Length = 10
		reserved := s.sendWrite(reservation).expectReceipt()
		s.restartAll()
		written := s.sendWrite(s.newWrite(record.KindWrite, reserved.File, reserved.Offset, "bytes")).expectReceipt()
		shared, _ := s.storeObjectAndLoseItsLog()
		s.sendObjectRead("object").expectError(protocol.DataLost)
		s.waiveLosses()
		s.expectAbsence("object", true)

		// A waived loss needs no answer from the third server.
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		for _, receipt := range []protocol.Receipt{shared.receipts[0], written} {
			expectEqual(s, "has_unidentified_loss", s.sendRead(receipt).expectError(protocol.DataLost).HasUnidentifiedLoss, true)
			s.sendWrite(s.newWrite(record.KindWrite, receipt.File, receipt.Offset, "other")).expectError(protocol.DataLost)
			s.sendQuery(protocol.Query{Kind: protocol.QueryChunks, Name: receipt.File, Range: rangeset.Range{End: record.MaxOffset}}, false).expectError(protocol.DataLost)
			s.sendQuery(protocol.Query{Kind: protocol.QueryFiles, Name: receipt.File}, false).expectError(protocol.DataLost)
		}
		s.sendQuery(protocol.Query{Kind: protocol.QueryFiles}, false).expectError(protocol.DataLost)

		// No later log has bytes of a file without a reservation.
		s.sendQuery(protocol.Query{Kind: protocol.QueryFiles, Name: earlier.File}, false).expectReply()
		earlier.Offset += earlier.Length
		s.sendRead(earlier).expectError(protocol.Unwritten)
	})
}

func TestR8WaiverEndsOnceItsRecordsAreRestored(t *testing.T) {
	t.Parallel()
	for _, hasPacks := range []bool{false, true} {
		t.Run(fmt.Sprint("has_packs=", hasPacks), func(t *testing.T) {
			runScript(t, func(s *script) {
				if hasPacks {
					s.addArchiveDisks(testPackBytes, s.machines...)
				}
				shared, backup := s.storeObjectAndLoseItsLog()
				s.waiveLosses()
				s.restoreLog(s.a, shared.epoch, backup)
				s.sendObjectRead("object").expectData("the manifest")
				s.expectAbsence("absent", false)

				s.loseLogEverywhere(shared.epoch)
				s.verifyAndWaitForSalvage()
				s.sendObjectRead("object").expectError(protocol.DataLost)
				s.sendObjectWrite("object", "other bytes").expectError(protocol.DataLost)
				s.waiveLosses()
				s.expectAbsence("object", true)
			})
		})
	}
}

func TestR8NameThatWasWrittenAgainKeepsPrecedence(t *testing.T) {
	t.Parallel()
	for _, losesIndex := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_index=", losesIndex), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				s.sendWrite(s.newKeyedAppend("key", "first blob")).expectReceipt()
				shared, backup := s.storeObjectAndLoseItsLog()
				s.waiveLosses()
				rewritten := s.sendObjectWrite("object", "other bytes").expectReceipt()
				expected := s.sendWrite(s.newKeyedAppend("key", "second blob")).expectReceipt()
				s.restoreLog(s.a, shared.epoch, backup)
				expectEqual(s, "the waiver has ended", s.readHistory().Waivers()[0].IsEnded, true)
				if losesIndex {
					s.sleep(3 * time.Minute) // The copies of the pack become durable.
					for _, m := range s.machines {
						m.destroyObjectIndex()
						m.overwritePayload("first blob", -32, strings.Repeat("!", 32))
					}
					s.restartAndVerifyAll()
				}
				s.sendObjectRead("object").expectData("other bytes")
				expectEqual(s, "listed length", s.listObjects("object").Entries[0].Length, rewritten.Length)
				expectEqual(s, "receipt of the key", s.sendWrite(s.newKeyedAppend("key", "second blob")).expectReceipt(), expected)
			})
		})
	}
}

func TestR8RestoredServerDoesNotReturnASupersededObject(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared, backup := s.storeObjectAndLoseItsLog()
		s.waiveLosses()
		laterEpoch := s.readLatestProjection().Epoch
		s.sendObjectWrite("object", "other bytes").expectReceipt()
		s.restartAll()
		s.killAll()
		s.a.deleteLog(laterEpoch)
		s.a.writeBackup(backup)
		s.a.deleteCatalog()
		s.a.start()
		s.waitForMembers(s.a)
		s.sendRead(shared.receipts[0]).expectData(shared.payloads[0])
		s.sendObjectRead("object").expectError(protocol.Unavailable)

		s.b.start()
		s.c.start()
		s.waitForMembers(s.machines...)
		s.waitForFinalSeals()
		s.sendObjectRead("object").expectData("other bytes")
	})
}

func TestLossWithoutAWaiverRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.storeObjectAndLoseItsLog()
		s.sleep(observationDuration)
		s.sendObjectRead("object").expectError(protocol.DataLost)
		for _, m := range s.machines {
			expectEqual(s, "the alarm of "+m.name+" names the waiver", strings.Contains(strings.Join(m.getStatus().Alarms, ""), "--waive-proof"), true)
		}
		s.waiveLosses()
		s.expectAbsence("object", true)
		for _, m := range s.machines {
			expectEqual(s, "alarm count of "+m.name, len(m.getStatus().Alarms), 0)
		}
	})
}

func TestR8WaiverOfAnEarlierReleaseMustBeRepeated(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.storeObjectAndLoseItsLog()
		s.waiveAsEarlierRelease()
		s.sleep(observationDuration)
		s.sendObjectRead("object").expectError(protocol.DataLost)
		expectEqual(s, "was_waived", s.a.getStatus().UnidentifiedLosses[0].WasWaived, true)
		s.waiveLosses()
		s.expectAbsence("object", true)
	})
}

// archiveObjects stores a pack that ends with the runs of "object-0" to "object-3", each in blocks of its own.
func (s *script) archiveObjects() sharedBatch {
	s.addArchiveDisks(testPackBytes, s.machines...)
	return s.storeNumberedObjects()
}

func (s *script) storeNumberedObjects() (shared sharedBatch) {
	for number := range 4 {
		s.sendObjectWrite(fmt.Sprint("object-", number), formatManifest(number)).expectReceipt()
	}
	shared = s.appendSharedBatch()
	s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
	return shared
}

func formatManifest(number int) string {
	return fmt.Sprint("manifest-", number) + strings.Repeat(".", 3*pack.BlockBytes)
}

// destroyIndexOf does nothing if m no longer has the manifest.
func (m *machine) destroyIndexOf(number int) {
	if marker := fmt.Sprint("manifest-", number); m.holdsPayload(marker) {
		m.overwritePayload(marker, -32, strings.Repeat("!", 32))
	}
}

// waivePartialPack leaves "object-3" unknown to every server, and waives that.
func (s *script) waivePartialPack() {
	shared := s.archiveObjects()
	for _, m := range s.machines {
		m.destroyIndexOf(3)
		destroyPackEnd(2)(m)
	}
	s.rebuildCatalogs()
	s.declareCommonLosses(shared.epoch, true)
	s.expectAbsence("object-3", true)
}

func TestR8LaterLossCancelsTheWaiverOfAPartialPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.waivePartialPack()
		for _, m := range s.machines {
			m.destroyIndexOf(2)
		}
		s.restartAndVerifyAll()
		s.sendObjectRead("object-2").expectError(protocol.DataLost)
		s.expectAbsence("object-3", true)

		s.rebuildCatalogs()
		s.verifyAndWaitForSalvage()
		s.sendObjectRead("object-2").expectError(protocol.DataLost)
		s.sendObjectWrite("object-2", "other bytes").expectError(protocol.DataLost)
		s.waiveLosses()
		s.expectAbsence("object-2", true)
		s.sendObjectRead("object-1").expectData(formatManifest(1))
	})
}

func TestR8RestoredRowsEndTheWaiverOfAPartialPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveObjects()
		for _, m := range s.machines {
			m.destroyIndexOf(3)
			destroyPackEnd(2)(m)
		}
		path := s.a.listLogFiles(shared.epoch, ".pack")[0]
		backup := slices.Clone(s.a.disks.Content(path))
		loseSecondIndex := func() {
			for _, m := range s.machines {
				m.destroyIndexOf(2)
			}
			s.rebuildCatalogs()
		}
		loseSecondIndex()
		s.declareCommonLosses(shared.epoch, true)
		s.expectAbsence("object-2", true)

		s.a.kill()
		s.a.disks.Overwrite(path, 0, backup)
		s.a.start()
		s.waitForMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		s.sendObjectRead("object-2").expectData(formatManifest(2))
		s.sendObjectRead("object-3").expectError(protocol.DataLost)

		// The digest is that of the waiver again.
		loseSecondIndex()
		s.verifyAndWaitForSalvage()
		s.sendObjectRead("object-2").expectError(protocol.DataLost)
	})
}

func TestR8ServersExchangeTheRowsOfAPartialPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.waivePartialPack()
		for _, m := range s.machines {
			m.destroyIndexOf(2)
		}
		// Only the catalogs know "object-2" now.
		s.restartAndVerifyAll()
		s.replaceAllServers()
		s.expectAbsence("object-3", true)
		s.sendObjectRead("object-2").expectError(protocol.DataLost)
		s.sendObjectWrite("object-2", "other bytes").expectError(protocol.DataLost)
	})
}

func TestR8NamesOfAPackThatIsGoneEverywhereStayTaken(t *testing.T) {
	t.Parallel()
	for _, losesDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_disk=", losesDisk), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				s.sendObjectWrite("object", "the manifest").expectReceipt()
				shared := s.appendSharedBatch()
				s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
				backup := s.a.backUpLog(shared.epoch)
				s.killAll()
				for _, m := range s.machines {
					if losesDisk {
						m.unmountDisk("the manifest")
						m.startWithFormat()
					} else {
						m.deleteLog(shared.epoch)
						m.start()
					}
				}
				s.waitForMembers(s.machines...)
				s.waitForFinalSeals()
				s.declareCommonLosses(shared.epoch, true)
				for _, change := range []func(){func() {}, s.rebuildCatalogs, func() { s.replaceServer(s.c) }} {
					change()
					s.verifyAndWaitForSalvage()
					s.expectObjectIsLost()
					s.expectAbsence("absent", false)
					s.sendRead(shared.receipts[0]).expectError(protocol.DataLost)
					expectEqual(s, "the object is among the lost names", slices.Contains(s.listLostNames(s.a), "object"), true)
				}
				s.expectNoFurtherRepair()

				// The restored file lies beside the placeholder.
				s.a.kill()
				s.a.writeBackup(backup)
				s.a.start()
				s.waitForMembers(s.machines...)
				s.verifyAndWaitForSalvage()
				s.a.kill()
				s.waitForMembers(s.machines[1:]...)
				s.sendObjectRead("object").expectData("the manifest")
				s.expectReadableExcept(shared)
			})
		})
	}
}

func TestR8PinnedRetryFindsItsRowInASubstitute(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		var writes []write
		var receipts []protocol.Receipt
		for _, prefix := range []string{"a", "b"} {
			w := s.newAppend("blob of " + prefix + strings.Repeat(".", 2*pack.BlockBytes))
			w.Name, w.IsPinned = prefix, true
			writes, receipts = append(writes, w), append(receipts, s.sendWrite(w).expectReceipt())
		}
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			m.overwritePayload("blob of b", -32, strings.Repeat("!", 32))
			destroyPackEnd(2)(m)
		}
		s.declareCommonLosses(shared.epoch, false)
		s.rebuildCatalogs()
		s.verifyAndWaitForSalvage()
		s.waiveLosses()
		expectEqual(s, "receipt of the readable run", s.sendWrite(writes[0].asRetry()).expectReceipt(), receipts[0])
		s.sendWrite(writes[1].asRetry()).expectError(protocol.DataLost)
	})
}
