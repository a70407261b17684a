//go:build long

package rules

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	lastNumber = sharedBlobCount + 1
	// The last lastRunBlockCount blocks of the shared batch's pack have the index of the last run, and the end of the blob before it.
	lastRunBlockCount = 4
)

func (m *machine) deleteCatalog() {
	for _, path := range m.disks.ListFiles("/") {
		if strings.Contains(path, "/catalog") {
			m.disks.Delete(path)
		}
	}
}

func (s *script) rebuildCatalogs() {
	s.killAll()
	for _, m := range s.machines {
		m.deleteCatalog()
		m.start()
	}
	s.waitForMembers(s.machines...)
	s.waitForFinalSeals()
}

// archiveAndDestroy calls destroy for every server's copy of the shared batch's pack, and declares and waives the loss.
func (s *script) archiveAndDestroy(destroy func(*machine)) sharedBatch {
	s.addArchiveDisks(testPackBytes, s.machines...)
	shared := s.appendSharedBatch()
	for _, m := range s.machines {
		destroy(m)
	}
	s.declareCommonLosses(shared.epoch, true)
	return shared
}

func (s *script) listLostNames(m *machine) (names []string) {
	var response protocol.LossResponse
	s.requireNoError(json.Unmarshal(s.sendJSON(m, protocol.TypeLosses, protocol.LossRequest{}).expectReply(), &response))
	expectEqual(s, "is_done", response.IsDone, true)
	for _, lost := range response.Records {
		names = append(names, lost.Name)
	}
	return names
}

func TestCatalogRebuildKeepsTheBlobsOfAPackWithALostEnd(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveAndDestroy(destroyPackEnd(2))
		s.rebuildCatalogs()
		s.expectReadableExcept(shared, lastNumber)
		s.sendRead(shared.receipts[lastNumber]).expectError(protocol.DataLost)
		expectEqual(s, "lost files", fmt.Sprint(s.listLostNames(s.a)), fmt.Sprint([]string{shared.receipts[lastNumber].File}))
	})
}

func TestPackWithUnknownRecordsProvesNoAbsenceUntilItIsWaived(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			destroyPackEnd(lastRunBlockCount)(m)
		}
		// After the declaration, substitutes would keep every row.
		s.rebuildCatalogs()
		s.declareCommonLosses(shared.epoch, false)
		for _, restart := range []func(){s.rebuildCatalogs, s.restartAll} {
			restart()
			s.waitForFinalSeals()
			s.expectReadableExcept(shared, lastNumber-1, lastNumber)
			s.sendRead(shared.receipts[lastNumber]).expectError(protocol.DataLost)
			s.sendListing().expectError(protocol.DataLost)
		}
		s.waiveLosses()
		s.sendListing().expectReply()
		s.expectReadableExcept(shared, lastNumber-1, lastNumber)
	})
}

func TestReadThatMayFallInAnUnlocatedRunIsLostAfterAWaiver(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		reserved := s.reserveRange(5)
		unwritten := s.appendBlob("blob of an earlier epoch")
		unwritten.Offset += unwritten.Length
		s.addArchiveDisks(testPackBytes, s.machines...)
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			destroyPackEnd(lastRunBlockCount)(m)
		}
		s.rebuildCatalogs()
		s.declareCommonLosses(shared.epoch, true)
		s.sleep(5 * time.Second)
		s.expectReadableExcept(shared, lastNumber-1, lastNumber)
		s.sendRead(shared.receipts[lastNumber]).expectError(protocol.DataLost)
		s.sendRead(reserved).expectError(protocol.DataLost)

		s.sendRead(unwritten).expectError(protocol.Unwritten)
		unwritten = s.appendBlob("blob of a later epoch")
		unwritten.Offset += unwritten.Length
		s.sendRead(unwritten).expectError(protocol.Unwritten)
		s.sendListing().expectReply()
		s.sendWrite(s.newKeyedAppend("new", "new blob")).expectReceipt()
		s.sendWrite(s.newWrite(record.KindObject, "new", 0, "the manifest")).expectReceipt()
		s.sendWrite(s.newWrite(record.KindWrite, reserved.File, reserved.Offset, "bytes")).expectError(protocol.DataLost)
		reserved = s.reserveRange(5)
		s.sendWrite(s.newWrite(record.KindWrite, reserved.File, reserved.Offset, "bytes")).expectReceipt()
		s.sendRead(reserved).expectData("bytes")
	})
}

func TestPackThatTurnsUpAddsTheUnknownRecords(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		var path string
		var backup []byte
		shared := s.archiveAndDestroy(func(m *machine) {
			if m == s.a {
				path, _ = m.findPayload(formatMarker(0))
				backup = slices.Clone(m.disks.Content(path))
			}
			destroyPackEnd(lastRunBlockCount)(m)
		})
		s.rebuildCatalogs()
		s.a.kill()
		s.a.disks.Overwrite(path, 0, backup)
		s.a.start()
		s.waitUntil("b and c have the blob", func() bool {
			return s.b.holdsPayload(formatMarker(lastNumber)) && s.c.holdsPayload(formatMarker(lastNumber))
		})
		s.waitForMembers(s.machines...)
		s.sleep(time.Second)
		s.expectReadableExcept(shared)
	})
}

func TestBlobThatIsLostWithItsIndexIsNamed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveAndDestroy(func(m *machine) {
			path, _ := m.findPayload(formatMarker(0))
			m.disks.Overwrite(path, 0, make([]byte, pack.BlockBytes))
		})
		expectEqual(s, "lost files", fmt.Sprint(s.listLostNames(s.a)), fmt.Sprint([]string{shared.receipts[0].File}))
	})
}

func TestObjectThatIsLostWithItsIndexIsNeverAbsent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			m.destroyObjectIndex()
		}
		s.declareCommonLosses(shared.epoch, false)
		s.sendObjectRead("object").expectError(protocol.DataLost)
		s.waiveLosses()
		s.expectObjectIsLost()
		s.expectAbsence("absent", false)
		expectEqual(s, "lost objects", fmt.Sprint(s.listLostNames(s.a)), "[object]")
	})
}

func TestWaiverOutlastsARestartWhileAServerIsDown(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveAndDestroy(func(m *machine) {
			path, _ := m.findPayload(formatMarker(0))
			m.disks.Delete(path)
		})
		s.sleep(5 * time.Second)
		s.sendListing().expectReply()
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.a.kill()
		s.b.kill()
		s.startMembers(s.a, s.b)
		s.waitForFinalSeals()
		s.sleep(5 * time.Second)
		s.sendListing().expectReply()
	})
}

// archiveObjectAndWaivePackEnd stores "object" in a pack that then loses its end on every server, and waives that pack.
func (s *script) archiveObjectAndWaivePackEnd() {
	s.addArchiveDisks(testPackBytes, s.machines...)
	s.sendWrite(s.newWrite(record.KindObject, "object", 0, "the manifest")).expectReceipt()
	// Objects end a pack, so this one keeps the first away from the lost blocks.
	s.sendWrite(s.newWrite(record.KindObject, "padding", 0, strings.Repeat(".", 4*pack.BlockBytes))).expectReceipt()
	shared := s.appendSharedBatch()
	for _, m := range s.machines {
		destroyPackEnd(2)(m)
	}
	s.declareCommonLosses(shared.epoch, true)
	s.sleep(5 * time.Second)
}

func (m *machine) destroyObjectIndex() {
	path, offset := m.findPayload("the manifest")
	m.disks.Overwrite(path, offset-32, make([]byte, 32))
}

func TestWaiverDoesNotCoverDamageOnOneServer(t *testing.T) {
	t.Parallel()
	for _, rebuildsCatalog := range []bool{false, true} {
		t.Run(fmt.Sprint("rebuilds_catalog=", rebuildsCatalog), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.archiveObjectAndWaivePackEnd()
				s.c.kill()
				s.waitForMembers(s.a, s.b)
				for _, m := range []*machine{s.a, s.b} {
					m.kill()
					m.destroyObjectIndex()
					if rebuildsCatalog {
						m.deleteCatalog()
					}
				}
				// Only c has the object now.
				s.startMembers(s.a, s.b)
				s.waitForFinalSeals()
				s.sleep(5 * time.Second)
				s.sendObjectRead("object").expectError(protocol.Unavailable)
				s.sendWrite(s.newWrite(record.KindObject, "object", 0, "other bytes")).expectError(protocol.Unavailable)

				s.c.start()
				s.waitForMembers(s.machines...)
				s.sendObjectRead("object").expectReply()
				s.sleep(5 * time.Second)
				s.c.kill()
				s.waitForMembers(s.a, s.b)
				s.sendObjectRead("object").expectReply()
				s.sendObjectRead("absent").expectError(protocol.NotFound)
			})
		})
	}
}

func TestNewDamageInAWaivedPackIsRepaired(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.archiveObjectAndWaivePackEnd()
		s.sleep(3 * time.Minute) // Without a usage checkpoint, a restart would cache the runs.
		s.restartAll()
		s.sleep(10 * time.Second)
		tail := s.findTail()
		path, _ := tail.findPayload("the manifest")
		expected := slices.Clone(tail.disks.Content(path))
		tail.destroyObjectIndex()
		s.sendObjectRead("object").expectReply()
		s.waitUntil("the block is repaired", func() bool { return slices.Equal(tail.disks.Content(path), expected) })
	})
}

func TestRowDigestOutlastsARestartWhileAServerIsDown(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.waivePartialPack()
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.a.kill()
		s.b.kill()
		s.startMembers(s.a, s.b)
		s.waitForFinalSeals()
		s.sleep(5 * time.Second)
		s.sendListing().expectReply()
	})
}

func TestRepeatedKeyIsConfirmedInAPackWithALostEnd(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		w := s.newKeyedAppend("key", "keyed content"+strings.Repeat(".", 2*pack.BlockBytes))
		w.Name = "first"
		s.addArchiveDisks(testPackBytes, s.machines...)
		expected := s.sendWrite(w).expectReceipt()
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			destroyPackEnd(2)(m)
		}
		s.declareCommonLosses(shared.epoch, true)
		s.restartAll()
		expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), expected)

		// A receipt still needs every member's copy of the payload.
		s.sleep(5 * time.Second)
		tail := s.findTail()
		tail.overwritePayload("keyed content", 100, "!")
		tail.dropFrames(protocol.TypeFetchPack)
		tail.dropFrames(protocol.TypeFetch)
		s.sendWrite(w).expectPending()
	})
}

func TestSealIsFinalAfterTheNewestPackLosesItsFirstBlock(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		epoch := s.readLatestProjection().Epoch
		// An empty batch follows each blob's. The last one ends the pack, so no watermark covers it.
		lost := s.newAppend(strings.Repeat(".", batch.Alignment))
		lost.Name = "a"
		s.sendWrite(lost).expectReceipt()
		s.sleep(settleDuration)
		payload := strings.Repeat(".", testPackBytes-4*batch.Alignment-batch.Alignment/2)
		receipt := s.appendBlob(payload)
		s.sleep(5 * time.Second)
		for _, m := range s.machines {
			path := m.listLogFiles(epoch, ".pack")[0]
			m.disks.Overwrite(path, 0, make([]byte, pack.BlockBytes))
		}
		for _, m := range s.machines {
			m.verifyReplica()
		}
		s.sleep(5 * time.Second)
		s.killAll()
		for _, m := range s.machines {
			// The power loss has brought back the segments that the pack replaced.
			for _, path := range slices.Concat(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".idx")) {
				m.disks.Delete(path)
			}
			m.start()
		}
		s.waitForMembers(s.machines...)
		s.waitForFinalSeals()
		s.sendRead(receipt).expectData(payload)
	})
}

// damageOnlyPackAtALostBlob destroys a byte of blob 1 in every copy, and the start of that block in the pack that only a has.
func (s *script) damageOnlyPackAtALostBlob() sharedBatch {
	s.addArchiveDisks(testPackBytes, s.a)
	shared := s.appendSharedBatch()
	// The block of a's pack also has the end of the previous blob.
	for _, m := range s.machines {
		m.overwritePayload(formatMarker(1), 0, "!")
	}
	path, offset := s.a.findPayload(formatMarker(1)[1:])
	s.a.disks.Overwrite(path, offset/pack.BlockBytes*pack.BlockBytes, make([]byte, 8))
	return shared
}

// The pack stays in the interleavings in which both blobs share a batch.
func (s *script) declareLossInOneBlockOfAPack() {
	shared := s.damageOnlyPackAtALostBlob()
	s.declareCommonLosses(shared.epoch, false)
	expectEqual(s, "a holds the previous blob", s.a.holdsPayload(shared.payloads[0]), true)
	s.rebuildCatalogs()
	s.waitUntilComplete(s.a)
	s.expectReadableExcept(shared, 1)
}

func TestBlobBeforeALostOneIsReadableAfterDamageToTheirBlock(t *testing.T) {
	t.Parallel()
	runScript(t, (*script).declareLossInOneBlockOfAPack)
}

func TestRepairEndsBesideAPackThatKeepsItsDeclaredLoss(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.declareLossInOneBlockOfAPack()
		s.sleep(time.Minute)
		expected := s.sumRepairedBytes()
		s.sleep(2 * time.Minute)
		expectEqual(s, "repaired_bytes after two more minutes", s.sumRepairedBytes(), expected)
	})
}

func TestPackIsCompletedFromSegmentsThatLackOneBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.damageOnlyPackAtALostBlob()
		// In some interleavings both blobs share a batch. The last blob never does.
		s.a.corruptPayload(formatMarker(len(shared.payloads) - 1))
		s.declareCommonLosses(shared.epoch, false)
		expectEqual(s, "a holds the previous blob", s.a.holdsPayload(shared.payloads[0]), true)
		s.rebuildCatalogs()
		expectEqual(s, "packs after a power loss", len(s.a.listLogFiles(shared.epoch, ".pack")), 0)
		s.waitUntilComplete(s.a)
		s.expectReadableExcept(shared, 1)
		s.expectNoFurtherRepair()
	})
}

func TestWaiverKeepsTheKeysOfALostRunBound(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.sendWrite(s.newKeyedAppend("first", "first blob"+strings.Repeat(".", 2*pack.BlockBytes))).expectReceipt()
		receipt := s.sendWrite(s.newKeyedAppend("second", "second blob")).expectReceipt()
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			m.overwritePayload("first blob", -32, strings.Repeat("!", 32))
		}
		s.declareCommonLosses(shared.epoch, true)
		for _, restart := range []func(){s.restartAll, s.rebuildCatalogs} {
			restart()
			for _, m := range s.machines {
				m.verifyReplica() // A rebuilt catalog has no record of the damage.
			}
			s.sleep(10 * time.Second)
			s.sendRead(receipt).expectData("second blob")
			s.sendWrite(s.newKeyedAppend("second", "other bytes")).expectError(protocol.DataLost)
			s.sendWrite(s.newKeyedAppend("second", "second blob")).expectError(protocol.DataLost)
			s.sendWrite(s.newKeyedAppend("new", "new blob")).expectReceipt()
		}
	})
}

func TestLostRunIsNamedAfterAnIncompleteRestoreOfItsPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		// A pack sorts its runs by name, so the run of a separates that of b from the header.
		var receipt protocol.Receipt
		for _, prefix := range []string{"a", "b"} {
			w := s.newAppend("blob of " + prefix + strings.Repeat(".", 2*pack.BlockBytes))
			w.Name = prefix
			receipt = s.sendWrite(w).expectReceipt()
		}
		s.appendBlob("first neighbor")
		s.appendBlob("second neighbor")
		shared := s.appendSharedBatch()
		for _, m := range s.machines {
			m.overwritePayload("blob of b", -32, strings.Repeat("!", 64))
		}
		// No pack has a valid copy of this block, but some pack has each of its batches.
		s.a.corruptPayload("first neighbor")
		s.b.corruptPayload("first neighbor")
		s.c.corruptPayload("second neighbor")
		s.restartAll()
		for _, m := range s.machines {
			m.verifyReplica()
			expectEqual(s, m.name+" has a restored segment", len(m.listLogFiles(shared.epoch, ".log")) > 0, true)
		}
		expectEqual(s, "lost files", fmt.Sprint(s.listLostNames(s.a)), fmt.Sprint([]string{receipt.File}))
		s.sendRead(receipt).expectError(protocol.DataLost)
	})
}
