//go:build long

package rules

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (m *machine) restartWithArchiveDirectories(directories []string) {
	m.kill()
	m.configureStore = func(config *storage.Config) {
		config.ArchiveDirectories = directories
		config.PackBytes = testPackBytes
	}
	m.startWithFormat()
}

func TestServerWithoutAWorkingArchiveDiskKeepsItsPacksOnLogDisks(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.a, s.b)
		s.c.restartWithArchiveDirectories(archiveDirectories[:1])
		s.waitForMembers(s.machines...)
		keyed := s.newKeyedAppend("key", "archived")
		receipt := s.sendWrite(keyed).expectReceipt()
		s.appendNumbered(1, 20)
		s.archiveEverything()
		packCount := len(s.c.listFiles(dataDirectory, ".pack"))

		s.c.kill()
		s.c.disks.Delete(archiveDirectories[0])
		s.c.start()
		s.waitUntilComplete(s.c)
		s.waitUntil("c is a full member", func() bool {
			projection := s.readLatestProjection()
			return !projection.Members[projection.FindMember(s.c.name)].Repairing
		})
		expectEqual(s, "receipt", s.sendWrite(keyed.asRetry()).expectReceipt(), receipt)
		expectEqual(s, "packs on log disks", len(s.c.listFiles(dataDirectory, ".pack")), packCount)

		s.c.restartWithArchiveDirectories(archiveDirectories[:1])
		s.waitUntilComplete(s.c)
		s.waitUntil("every pack is on the new disk only", func() bool {
			return len(s.c.listFiles(archiveDirectories[0], ".pack")) == packCount && len(s.c.listFiles(dataDirectory, ".pack")) == packCount
		})
		s.expectIntact(s.c, 20)
	})
}

func TestDeclaredLossLetsTheRestOfItsWindowBeArchived(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendNumbered(1, 2)
		lost := s.appendBlob("destroyed")
		s.appendNumbered(3, 20)
		epoch := s.readLatestProjection().Epoch
		s.restartAll()
		s.sleep(time.Second)
		for _, m := range s.machines {
			m.corruptPayload("destroyed")
		}
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.sleep(observationDuration)
		s.sendRead(lost).expectError(protocol.DataLost)
		expectEqual(s, "the window waits for repair", *s.a.getStatus().UnarchivedBytes > 0, true)

		declared := cluster.LostRange{Epoch: epoch, Range: rangeset.Range{End: testPackBytes}}
		s.changeMap(func(next *cluster.Map) { next.Chains[0].LostRanges = []cluster.LostRange{declared} })
		s.sleep(observationDuration)
		for _, m := range s.machines {
			expectEqual(s, "unarchived_bytes of "+m.name, *m.getStatus().UnarchivedBytes, 0)
			for _, directory := range diskDirectories {
				expectEqual(s, "segments in "+directory, strings.Join(m.listFiles(directory, ".log"), " "), "")
			}
		}
		s.sendRead(lost).expectError(protocol.DataLost)
	})
}

// appendInterleaved sends blobCount blobs for each of fileCount files, one round of all files at a time.
func (s *script) appendInterleaved(fileCount, blobCount, sizeBytes int) {
	for range blobCount {
		var calls []*call
		for number := range fileCount {
			w := s.newAppend(strings.Repeat("x", sizeBytes))
			w.Name = fmt.Sprint("prefix-", number)
			calls = append(calls, s.sendWrite(w))
		}
		for _, c := range calls {
			c.expectReceipt()
		}
	}
}

func TestBatchesLeaveAPackWithAboutOneSeekPerRun(t *testing.T) {
	t.Parallel()
	const fileCount, blobCount, sizeBytes = 10, 40, 30_000
	runScript(t, func(s *script) {
		devices := hardDisks{}
		for _, m := range []*machine{s.a, s.b} {
			devices[m] = s.addHardDisks(m, archiveDirectories, false)
		}
		s.addArchiveDisks(16<<20, s.a, s.b)
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.appendInterleaved(fileCount, blobCount, sizeBytes)
		s.reorderMembers(s.b, s.a)
		s.sleep(5 * time.Second)
		countRequests := func() (count int) {
			for _, device := range append(devices[s.a], devices[s.b]...) {
				count += device.RequestCount
			}
			return count
		}
		initialCount := countRequests()
		s.c.start()
		s.waitUntilComplete(s.c)
		// Without read-ahead, each of the 12 chunks needs a request for each file.
		if actual := countRequests() - initialCount; actual < fileCount || actual > 6*fileCount {
			s.Fatalf("requests to the sources' disks = %d, expected %d to %d", actual, fileCount, 6*fileCount)
		}
	})
}

func TestRepeatedKeyReadsOnlyItsRecordOfAPack(t *testing.T) {
	t.Parallel()
	const fileCount = 100
	runScript(t, func(s *script) {
		var writes []write
		var calls []*call
		for number := range fileCount {
			w := s.newAppend(fmt.Sprint("payload ", number))
			w.Name = fmt.Sprint("prefix-", number)
			w.Key = record.ComputeKey(w.Name, "key")
			writes = append(writes, w)
			calls = append(calls, s.sendWrite(w))
		}
		receipts := make([]protocol.Receipt, fileCount)
		for number, c := range calls {
			receipts[number] = c.expectReceipt()
		}
		devices := s.archiveLogs(true)
		for number := 0; number < fileCount; number += 10 {
			tail := devices[s.findTail()]
			tail.RequestCount = 0
			expectEqual(s, "receipt", s.sendWrite(writes[number].asRetry()).expectReceipt(), receipts[number])
			// The header, the directory, the batch table, and the record's index and payload.
			if tail.RequestCount == 0 || tail.RequestCount > 5 {
				s.Fatalf("requests to the tail's disk = %d, expected 1 to 5", tail.RequestCount)
			}
		}
	})
}

func TestR4RepeatedKeyRepairsADamagedRecordOfAPack(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		keyed := s.newKeyedAppend("key", "archived")
		receipt := s.sendWrite(keyed).expectReceipt()
		s.archiveEverything()
		member.corruptPayload("archived")
		expectEqual(s, "receipt", s.sendWrite(keyed.asRetry()).expectReceipt(), receipt)
		expectEqual(s, member.name+" holds the payload", member.holdsPayload("archived"), true)
	})
}

func TestSequentialReadInSmallPiecesLoadsAhead(t *testing.T) {
	t.Parallel()
	const pieceCount, pieceBytes = 12, 100_000
	runScript(t, func(s *script) {
		var receipts []protocol.Receipt
		for range pieceCount {
			receipts = append(receipts, s.appendBlob(strings.Repeat("x", pieceBytes)))
		}
		devices := s.addHardDisks(s.c, archiveDirectories, false)
		s.addArchiveDisks(16<<20, s.machines...)
		s.archiveEverything()
		measureReads := func(receipts []protocol.Receipt) (total timeddisk.Counters) {
			for _, device := range devices {
				device.DropCache()
				device.Counters = timeddisk.Counters{}
			}
			for _, receipt := range receipts {
				s.sendReadTo(s.c, s.readLatestProjection().ID(), receipt).expectReply()
			}
			for _, device := range devices {
				total.RequestCount += device.RequestCount
				total.TransferredBytes += device.TransferredBytes
			}
			return total
		}
		expectEqual(s, "all pieces take at most 2 requests", measureReads(receipts).RequestCount <= 2, true)
		expectEqual(s, "a read in the middle loads little", measureReads(receipts[2:3]).TransferredBytes < 2*pieceBytes, true)
	})
}

func TestNewPackIsCopiedWhileEarlierBatchesAreStillInTransfer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(16<<20, s.machines...)
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		s.appendNumbered(1, 10)
		// The admission seals the log, so the peers pack it while the first fetch of its batches waits.
		s.c.dropFrames(protocol.TypeFetch)
		s.c.start()
		s.waitForMembers(s.machines...)
		s.sleep(1500 * time.Millisecond)
		expectEqual(s, "c holds the last payload", s.c.holdsPayload(formatMarker(10)), true)
	})
}

func TestServerWithoutAWorkingArchiveDiskFetchesNoPackUnlessAllFit(t *testing.T) {
	t.Parallel()
	for _, hasCatalog := range []bool{false, true} {
		runScript(t, func(s *script) {
			s.addArchiveDisks(testPackBytes, s.a, s.b)
			s.c.restartWithArchiveDirectories(archiveDirectories[:1])
			s.waitForMembers(s.machines...)
			s.appendNumbered(1, 30)
			s.archiveEverything()
			s.c.kill()
			archive := s.c.disks.Snapshot(archiveDirectories[0])
			s.c.disks.Delete(archiveDirectories[0])
			for _, path := range s.c.disks.ListFiles(dataDirectory) {
				if !hasCatalog && strings.Contains(path, "catalog-") {
					s.c.disks.Delete(filepath.Dir(path))
				}
			}
			for _, directory := range diskDirectories {
				s.c.disks.SetCapacity(directory, 2*testPackBytes)
			}
			s.waitForMembers(s.a, s.b)
			s.appendBlob("unarchived")
			fetches := s.c.recordFetches()
			s.c.start()
			s.waitForMembers(s.machines...)
			s.sleep(2 * time.Second)
			expectEqual(s, "c has the unarchived blob", s.c.holdsPayload("unarchived"), true)
			expectEqual(s, "fetched archived bytes", fetches.packBytes > 0 || fetches.batchBytes > numberedPayloadBytes, false)

			s.c.disks.RestoreDevice(archiveDirectories[0], archive)
			s.waitUntilComplete(s.c)
		})
	}
}

func TestR4RetryOmitsAMemberWithoutSpaceForItsMissingPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.a, s.b)
		s.c.restartWithArchiveDirectories(archiveDirectories[:1])
		s.waitForMembers(s.machines...)
		original := s.newKeyedAppend("key", "keyed content")
		s.sendWrite(original).expectReceipt()
		s.appendNumbered(1, 30)
		s.archiveEverything()
		s.c.kill()
		s.c.disks.Delete(archiveDirectories[0])
		for _, directory := range diskDirectories {
			s.c.disks.SetCapacity(directory, 2*testPackBytes)
		}
		s.waitForMembers(s.a, s.b)
		s.c.start()
		s.waitForMembers(s.machines...)
		s.sleep(2 * time.Second)
		expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 2)
	})
}
