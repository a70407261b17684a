//go:build long

package rules

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// truncatedPack is a pack of which every copy has lost its end, and a backup of the segments of the start of its range.
type truncatedPack struct {
	epoch  uint64
	backup logBackup
	// saved is in the backup, and lost is the next blob of its file.
	saved, lost protocol.Receipt
	keyed       write
}

func (s *script) truncatePackEverywhere(losesCatalogs bool) (p truncatedPack) {
	s.addArchiveDisks(testPackBytes, s.machines...)
	p.epoch = s.readLatestProjection().Epoch
	// A pack sorts its runs by name, and objects follow them, so the truncation removes all of these.
	s.sendObjectWrite("saved", "the content").expectReceipt()
	p.keyed = s.newAppend("blob in the backup")
	p.keyed.Name, p.keyed.Key = "z", record.ComputeKey("z", "key")
	p.saved = s.sendWrite(p.keyed).expectReceipt()
	s.sleep(settleDuration)
	p.backup = s.b.backUpLog(p.epoch)
	later := s.newAppend("blob after the backup")
	later.Name = "z"
	p.lost = s.sendWrite(later).expectReceipt()
	s.appendNumbered(1, 3)
	s.archiveEverything()
	s.killAll()
	for _, m := range s.machines {
		for _, path := range slices.Concat(m.listLogFiles(p.epoch, ".log"), m.listLogFiles(p.epoch, ".idx")) {
			m.disks.Delete(path)
		}
		m.disks.Truncate(m.listLogFiles(p.epoch, ".pack")[0], 4*pack.BlockBytes)
		if losesCatalogs {
			m.deleteCatalog()
		}
	}
	s.startMembers(s.machines...)
	return p
}

func (s *script) restoreSegmentsUnder(p truncatedPack) {
	s.b.writeBackup(p.backup)
	s.b.verifyReplica()
	s.verifyAndWaitForSalvage()
}

func (s *script) expectRestoredRecords(p truncatedPack) {
	s.Helper()
	s.waitForFinalSeals()
	s.sendRead(p.saved).expectData(p.keyed.payload)
	s.sendObjectRead("saved").expectReply()
	s.sendRead(p.lost).expectError(protocol.DataLost)
}

func TestRestoredSegmentUnderATruncatedPackIsRead(t *testing.T) {
	t.Parallel()
	for _, losesCatalogs := range []bool{false, true} {
		runScriptWithSeeds(t, 0, 4, func(s *script) {
			p := s.truncatePackEverywhere(losesCatalogs)
			s.restoreSegmentsUnder(p)
			s.sendRead(p.saved).expectData(p.keyed.payload)
			s.declareCommonLosses(p.epoch, true)
			s.expectRestoredRecords(p)
			expectEqual(s, "listed objects", len(s.listObjects("saved").Entries), 1)
			expectEqual(s, "the object is unreadable", s.listObjects("saved").Entries[0].IsUnreadable(), false)

			// The peers have copied the restored batches.
			s.replaceServer(s.b)
			s.restartAll()
			s.verifyAndWaitForSalvage()
			s.expectRestoredRecords(p)
		})
	}
}

func TestR14SegmentThatIsRestoredUnderAPartialPackEndsItsWaiver(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 4, func(s *script) {
		p := s.truncatePackEverywhere(true)
		s.declareCommonLosses(p.epoch, true)
		s.expectAbsence("saved", true)

		s.restoreSegmentsUnder(p)
		s.expectRestoredRecords(p)
		s.sendObjectRead("other").expectError(protocol.DataLost)
		s.waiveLosses()
		s.expectAbsence("other", true)
		s.expectRestoredRecords(p)
	})
}

func TestR14WaiverNeverCoversANameThatASegmentUnderAPartialPackHad(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 4, func(s *script) {
		p := s.truncatePackEverywhere(true)
		s.restoreSegmentsUnder(p)
		s.declareCommonLosses(p.epoch, true)
		s.killAll()
		for _, m := range s.machines {
			for _, path := range m.listLogFiles(p.epoch, ".log") {
				m.disks.Delete(path)
			}
		}
		s.startMembers(s.machines...)
		s.verifyAndWaitForSalvage()
		s.sendObjectRead("saved").expectError(protocol.DataLost)
		s.sendWrite(p.keyed).expectError(protocol.DataLost)
		s.expectAbsence("other", true)
	})
}

func TestLostRunIsNamedBesideALeftoverSegment(t *testing.T) {
	t.Parallel()
	for _, losesMetadata := range []bool{true, false} {
		runScriptWithSeeds(t, 0, 4, func(s *script) {
			s.addArchiveDisks(testPackBytes, s.machines...)
			epoch := s.readLatestProjection().Epoch
			var receipt protocol.Receipt
			for _, prefix := range []string{"a", "b"} {
				w := s.newAppend("blob of " + prefix + strings.Repeat(".", 2*pack.BlockBytes))
				w.Name = prefix
				receipt = s.sendWrite(w).expectReceipt()
			}
			s.archiveEverything()
			s.killAll()
			// The power loss has brought back the segments that the pack replaced.
			expectEqual(s, "a has a leftover segment", len(s.a.listLogFiles(epoch, ".log")) > 0, true)
			for _, m := range s.machines {
				for m.holdsPayload("blob of b") {
					offset := -32
					if path, _ := m.findPayload("blob of b"); strings.HasSuffix(path, ".log") && !losesMetadata {
						offset = 0
					}
					m.overwritePayload("blob of b", offset, strings.Repeat("!", 64))
				}
			}
			s.startMembers(s.machines...)
			s.verifyAndWaitForSalvage()
			s.sendRead(receipt).expectError(protocol.DataLost)
			expectEqual(s, "lost files", fmt.Sprint(slices.Compact(s.listLostNames(s.a))), fmt.Sprint([]string{receipt.File}))
		})
	}
}

// mixedLoss is a batch that a has lost with the end of its segment, and b and c with a part of their pack.
type mixedLoss struct {
	epoch    uint64
	writes   []write
	receipts []protocol.Receipt
}

func (s *script) loseBatchInASegmentAndInPacks(damagePack func(m *machine, path string, offset int64)) (loss mixedLoss) {
	s.addArchiveDisks(testPackBytes, s.b, s.c)
	loss.epoch = s.readLatestProjection().Epoch
	s.sendObjectWrite("saved", "the content").expectReceipt()
	for number, prefix := range []string{"a", "b"} {
		w := s.newAppend(formatMarker(number) + strings.Repeat(".", sharedBlobBytes))
		w.Name = prefix
		loss.writes, loss.receipts = append(loss.writes, w), append(loss.receipts, s.sendWrite(w).expectReceipt())
		s.sleep(settleDuration)
	}
	s.archiveEverything()
	s.killAll()
	for _, m := range []*machine{s.b, s.c} {
		for _, path := range slices.Concat(m.listLogFiles(loss.epoch, ".log"), m.listLogFiles(loss.epoch, ".idx")) {
			m.disks.Delete(path)
		}
		path, offset := m.findPayload(formatMarker(1))
		damagePack(m, path, offset/pack.BlockBytes*pack.BlockBytes)
	}
	s.a.disks.Truncate(s.a.findBatchHeader(1))
	for _, path := range s.a.listLogFiles(loss.epoch, ".idx") {
		s.a.disks.Delete(path)
	}
	s.a.deleteCatalog()
	s.startMembers(s.machines...)
	return loss
}

// The block with the lost index also has the end of the previous blob, whose batch only a holds. Only the packs have the end of the lost blob.
func TestR14PacksAndSegmentsWithALostBatchCompleteEachOther(t *testing.T) {
	t.Parallel()
	for replacedIndex := range 2 {
		runScriptWithSeeds(t, 0, 4, func(s *script) {
			loss := s.loseBatchInASegmentAndInPacks(func(m *machine, path string, offset int64) {
				m.disks.Overwrite(path, offset, make([]byte, pack.BlockBytes))
			})
			s.declareCommonLosses(loss.epoch, false)
			s.expectNoFurtherRepair()
			for _, m := range [][]*machine{{s.a}, {s.b, s.c}}[replacedIndex] {
				s.replaceServer(m)
			}
			s.sendRead(loss.receipts[0]).expectData(loss.writes[0].payload)
			s.sendRead(loss.receipts[1]).expectError(protocol.DataLost)
			remains := loss.receipts[1]
			remains.Offset, remains.Length = remains.Offset+pack.BlockBytes, 1
			s.sendRead(remains).expectData(".")
		})
	}
}

func TestR14ServersWithSegmentsAndWithAPartialPackAgreeOnAWaiver(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 6, func(s *script) {
		loss := s.loseBatchInASegmentAndInPacks(func(m *machine, path string, offset int64) {
			m.disks.Truncate(path, offset)
			m.deleteCatalog()
		})
		s.declareCommonLosses(loss.epoch, true)
		for _, members := range [][]*machine{{s.a, s.b, s.c}, {s.b, s.c, s.a}} {
			s.restartAll()
			s.reorderMembers(members...)
			s.sendRead(loss.receipts[0]).expectData(loss.writes[0].payload)
			s.sendObjectRead("saved").expectReply()
			s.waitForFinalSeals()
			s.sendRead(loss.receipts[1]).expectError(protocol.DataLost)
			s.expectAbsence("other", true)
		}
	})
}

// declareGapBesideADamagedHeader leaves a with a batch that only the index of its segment describes. A supplement would not.
func (s *script) declareGapBesideADamagedHeader() mixedLoss {
	loss := s.loseBatchInASegmentAndInPacks(func(m *machine, path string, _ int64) {
		m.disks.Truncate(path, pack.BlockBytes)
		m.deleteCatalog()
	})
	s.sleep(5 * time.Second)
	s.killAll()
	for _, m := range s.machines {
		for _, path := range m.listLogFiles(loss.epoch, ".log") {
			content := m.disks.Content(path)
			if offset := bytes.Index(content, []byte(formatMarker(0))); offset >= 0 {
				m.disks.Overwrite(path, int64(offset/pack.BlockBytes*pack.BlockBytes), make([]byte, 16))
			}
		}
	}
	s.startMembers(s.machines...)
	s.verifyAndWaitForSalvage()
	s.sendRead(loss.receipts[0]).expectData(loss.writes[0].payload)
	s.changeMap(func(next *cluster.Map) {
		for _, r := range s.a.getStatus().Missing[0].Ranges {
			next.Chains[0].LostRanges = append(next.Chains[0].LostRanges, cluster.LostRange{Epoch: loss.epoch, Range: r})
		}
	})
	s.sleep(observationDuration)
	return loss
}

func TestP1PackOverAGapReplacesNoSegmentWithADamagedHeader(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 4, func(s *script) {
		loss := s.declareGapBesideADamagedHeader()
		s.sendRead(loss.receipts[0]).expectData(loss.writes[0].payload)
	})
}

// The bug is found-31.
func TestServerWithAGapAndADamagedHeaderBesideAPartialPackCompletes(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		s.declareGapBesideADamagedHeader()
		if missing := s.a.getStatus().Missing; len(missing) > 0 {
			s.reportOpenBug("a lacks %v, expected nothing", missing)
		}
	})
}

func TestRepeatedKeyOfARestoredBlobGetsItsReceipt(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 2, func(s *script) {
		p := s.truncatePackEverywhere(false)
		s.restoreSegmentsUnder(p)
		s.declareCommonLosses(p.epoch, true)
		s.waitForFinalSeals()
		actual := s.sendWrite(p.keyed.asRetry()).expectReceipt()
		expectEqual(s, "location", fmt.Sprint(actual.File, actual.Offset), fmt.Sprint(p.saved.File, p.saved.Offset))
		s.expectRestoredRecords(p)
	})
}
