//go:build long

package rules

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	testPackBytes = 256 << 10
	// A pack has about 6 numbered payloads.
	numberedPayloadBytes = 40_000
)

var archiveDirectories = []string{dataDirectory + "/archive0", dataDirectory + "/archive1", dataDirectory + "/archive2"}

// addArchiveDisks restarts the chain, and gives each of machines three archive disks.
func (s *script) addArchiveDisks(packBytes uint64, machines ...*machine) {
	s.killAll()
	for _, m := range machines {
		m.configureStore = func(config *storage.Config) {
			config.ArchiveDirectories = archiveDirectories
			config.PackBytes = packBytes
		}
	}
	for _, m := range s.machines {
		m.startWithFormat()
	}
	s.waitForMembers(s.machines...)
}

func formatMarker(number int) string { return fmt.Sprintf("<payload %d>", number) }

func newNumberedPayload(number int) string {
	return formatMarker(number) + strings.Repeat(".", numberedPayloadBytes)
}

// appendNumbered appends the payloads from first to last.
func (s *script) appendNumbered(first, last int) {
	for number := first; number <= last; number++ {
		s.sendWrite(s.newAppend(newNumberedPayload(number))).expectReceipt()
	}
	s.sleep(settleDuration)
}

// archiveEverything seals the log, and waits until the servers with archive disks have packed it.
func (s *script) archiveEverything() {
	s.Helper()
	s.restartAll()
	for _, m := range s.machines {
		s.waitUntil(m.name+" has archived everything", func() bool {
			unarchivedBytes := m.getStatus().UnarchivedBytes
			return unarchivedBytes == nil || *unarchivedBytes == 0
		})
	}
	s.sleep(settleDuration)
}

func (s *script) waitUntilComplete(m *machine) {
	s.Helper()
	s.waitForMembers(s.machines...)
	s.waitUntil(m.name+" lacks nothing", func() bool {
		missingBytes := m.getStatus().MissingBytes
		return missingBytes != nil && *missingBytes == 0
	})
}

// expectIntact checks that m needs no repair after a power loss.
func (s *script) expectIntact(m *machine, lastNumber int) {
	s.Helper()
	m.kill()
	for number := 1; number <= lastNumber; number++ {
		if !m.holdsPayload(formatMarker(number)) {
			s.Fatalf("%s has no synced copy of payload %d", m.name, number)
		}
	}
	m.start()
	s.waitForMembers(s.machines...)
	expectEqual(s, "damaged_bytes of "+m.name, m.verifyReplica().DamagedBytes, 0)
	expectEqual(s, "repaired_bytes of "+m.name, m.getStatus().Counters.RepairedBytes, 0)
}

func (m *machine) listFiles(directory, suffix string) []string {
	return slices.DeleteFunc(m.disks.ListFiles(directory), func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// fetchLog records what a machine requests from its peers.
type fetchLog struct {
	batchBytes, packBytes uint64
	packAddresses         map[string]bool
}

func (m *machine) recordFetches() *fetchLog {
	fetches := &fetchLog{packAddresses: map[string]bool{}}
	m.filterFrame = func(frameType protocol.Type, address string, body []byte) bool {
		var batches protocol.FetchRequest
		var blocks protocol.PackFetchRequest
		if frameType == protocol.TypeFetch && json.Unmarshal(body, &batches) == nil && batches.Mode == protocol.FetchRaw {
			fetches.batchBytes += batches.Range.Length()
		}
		if frameType == protocol.TypeFetchPack && json.Unmarshal(body, &blocks) == nil {
			fetches.packBytes += blocks.Blocks.Length()
			fetches.packAddresses[address] = true
		}
		return true
	}
	return fetches
}

// missAppends has c store payloads 1 to 3, which are a part of the first window, and miss those up to 40.
func (s *script) missAppends() {
	s.appendNumbered(1, 3)
	s.c.kill()
	s.waitForMembers(s.a, s.b)
	s.appendNumbered(4, 40)
	s.sleep(time.Second)
}

func TestReturningServerCopiesPacksFromBothPeersToAllDisks(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.missAppends()
		fetches := s.c.recordFetches()
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "peers that supplied packs", len(fetches.packAddresses), 2)
		expectEqual(s, "at most the open window moved as batches", fetches.batchBytes <= testPackBytes, true)
		for _, directory := range archiveDirectories {
			expectEqual(s, directory+" has a pack", len(s.c.listFiles(directory, ".pack")) > 0, true)
		}
		s.expectIntact(s.c, 40)
	})
}

// rollBackWithinWindow leaves c stopped with payloads 1 to 3 of a window that its peers have archived up to payload 6.
func (s *script) rollBackWithinWindow() {
	s.addArchiveDisks(2*testPackBytes, s.machines...)
	s.appendNumbered(1, 3)
	snapshot := s.c.disks.Snapshot(dataDirectory)
	s.appendNumbered(4, 6)
	s.archiveEverything()
	s.c.kill()
	s.c.disks.RestoreDevice(dataDirectory, snapshot)
}

func TestReceivedPackReplacesAPartlyHeldWindow(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.rollBackWithinWindow()
		fetches := s.c.recordFetches()
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "bytes that moved as batches", fetches.batchBytes, 0)
		s.waitUntil("the segments are deleted", func() bool { return len(s.c.listFiles(dataDirectory, ".log")) == 0 })
		s.expectIntact(s.c, 6)
	})
}

func TestR17ReceivedPackIsAdoptedAfterAReadError(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.rollBackWithinWindow()
		// Once c has all of the pack, it cannot read it for a while, and its peers supply nothing more.
		var isReceived, isReadable bool
		s.c.filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
			return !isReceived || frameType != protocol.TypeFetch && frameType != protocol.TypeFetchPack
		}
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			isReceived = isReceived || operation == memoryfilesystem.OperationRename && strings.Contains(path, ".pack")
			if !isReadable && operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".pack") {
				return syscall.EIO
			}
			return nil
		}
		s.c.start()
		s.waitUntil("c has received the pack", func() bool { return isReceived })
		s.sleep(time.Second)
		isReadable = true
		s.waitUntilComplete(s.c)
	})
}

func TestR17ReceivedPackNeverReplacesTheLastGoodCopy(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.rollBackWithinWindow()
		// Once c has all of the pack, payload 2 goes bad in it and on both peers.
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationRename && strings.Contains(path, ".pack") {
				s.c.injectDiskError = nil
				temporaryPath := s.c.listFiles(dataDirectory, ".pack.tmp")[0]
				s.c.disks.FlipBit(temporaryPath, int64(bytes.Index(s.c.disks.Content(temporaryPath), []byte(formatMarker(2)))))
				s.a.corruptPayload(formatMarker(2))
				s.b.corruptPayload(formatMarker(2))
			}
			return nil
		}
		s.c.start()
		s.waitUntil("c has received the pack", func() bool { return s.c.injectDiskError == nil })
		s.sleep(15 * time.Second)
		for _, m := range []*machine{s.c, s.a, s.b} {
			expectEqual(s, "unrepaired_bytes of "+m.name, m.verifyReplica().UnrepairedBytes, 0)
		}
	})
}

func TestPeersPackOfAnotherRangeIsNotAccepted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.missAppends()
		// After the header, every block of one pack of each peer is valid, but in another pack.
		for index, m := range []*machine{s.a, s.b} {
			source, _ := m.findPayload(formatMarker(6))
			target, _ := m.findPayload(formatMarker(14 + 8*index))
			m.disks.Overwrite(target, pack.BlockBytes, m.disks.Content(source)[pack.BlockBytes:100_000])
		}
		s.c.start()
		s.waitUntilComplete(s.c)
		s.expectIntact(s.c, 40)
	})
}

func TestR2ReceivedPackIsNotHeldUnlessItIsSynced(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.missAppends()
		failureCount := 0
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSync && strings.Contains(path, ".pack") && failureCount < 2 {
				failureCount++
				return syscall.EIO
			}
			return nil
		}
		s.c.start()
		s.waitUntilComplete(s.c)
		s.expectIntact(s.c, 40)
	})
}

func TestPackTransferResumesAfterARestart(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const blobBytes, blobCount = 4 << 20, 4
		s.addArchiveDisks(64<<20, s.machines...)
		for range blobCount {
			s.appendBlob(strings.Repeat("x", blobBytes))
		}
		s.archiveEverything()
		s.c.kill()
		s.c.disks.Delete(strings.Split(s.c.listFiles(dataDirectory, ".pack")[0], "/logs/")[0])
		writeCount := 0
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationWrite && strings.Contains(path, ".pack") {
				for writeCount++; writeCount > 3; {
					s.sleep(pollInterval)
				}
			}
			return nil
		}
		s.c.startWithFormat()
		s.waitUntil("three chunks are written", func() bool { return writeCount > 3 })
		s.c.process.Kill()
		s.c.host.CloseSockets()
		s.c.disks.Restart()
		s.c.injectDiskError = nil
		s.c.server = nil
		fetches := s.c.recordFetches()
		s.c.start()
		s.waitUntilComplete(s.c)
		expectEqual(s, "only the last chunks are fetched", fetches.packBytes < 2*blobBytes, true)
		expectEqual(s, "unfinished files", len(s.c.listFiles(dataDirectory, ".pack.tmp")), 0)
		s.expectIntact(s.c, 0)
	})
}

func TestServersWithOtherPacksOrNoneConverge(t *testing.T) {
	t.Parallel()
	testCases := map[string]func(s *script){
		"the peers have other boundaries": func(s *script) {
			s.addArchiveDisks(testPackBytes*3/4, s.a)
			s.addArchiveDisks(testPackBytes*5/4, s.b)
			s.addArchiveDisks(testPackBytes, s.c)
		},
		"only the peers have archive disks": func(s *script) { s.addArchiveDisks(testPackBytes, s.a, s.b) },
		"no peer has archive disks":         func(s *script) { s.addArchiveDisks(testPackBytes, s.c) },
		"one peer has archive disks":        func(s *script) { s.addArchiveDisks(testPackBytes, s.a, s.c) },
	}
	for name, configure := range testCases {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				configure(s)
				s.missAppends()
				s.c.start()
				s.waitUntilComplete(s.c)
				s.expectIntact(s.c, 0)
				s.appendNumbered(41, 60)
				s.archiveEverything()
				s.c.kill()
				s.c.unmountDisk(formatMarker(50))
				s.c.startWithFormat()
				s.waitUntilComplete(s.c)
				s.expectIntact(s.c, 0)
			})
		})
	}
}

func TestLostArchiveDiskCostsOnlyItsPacks(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 60)
		s.archiveEverything()
		s.c.kill()
		var lostBytes uint64
		for _, path := range s.c.listFiles(archiveDirectories[0], ".pack") {
			lostBytes += uint64(len(s.c.disks.Content(path)) + pack.BlockBytes) // The header is fetched twice.
		}
		s.c.disks.Delete(archiveDirectories[0])
		fetches := s.c.recordFetches()
		s.c.startWithFormat()
		s.waitUntilComplete(s.c)
		expectEqual(s, "bytes that moved as packs", fetches.packBytes, lostBytes)
		expectEqual(s, "bytes that moved as batches", fetches.batchBytes, 0)
		s.expectIntact(s.c, 60)
	})
}

func TestLostLogDisksCostOnlyUnarchivedData(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 40)
		s.sleep(time.Second)
		s.c.kill()
		for _, directory := range diskDirectories {
			s.c.disks.Delete(directory)
		}
		s.c.startWithFormat()
		s.waitUntilComplete(s.c)
		expectEqual(s, "at most the open window is fetched", s.c.getStatus().Counters.RepairedBytes <= testPackBytes, true)
		s.expectIntact(s.c, 40)
	})
}

func TestHungArchiveDiskDoesNotStopARebuild(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.missAppends()
		// Disks are drawn at random, so the one that hangs is the first that receives a pack.
		missedLog := fmt.Sprintf("/logs/%010d-", s.readLatestProjection().Epoch)
		var hungDirectory string
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if hungDirectory == "" && operation == memoryfilesystem.OperationWrite && strings.Contains(path, missedLog) && strings.Contains(path, ".pack") {
				hungDirectory, _, _ = strings.Cut(path, "/logs/")
			}
			for hungDirectory != "" && strings.HasPrefix(path, hungDirectory) {
				s.sleep(time.Second)
			}
			return nil
		}
		s.c.start()
		s.sleep(15 * time.Second)
		expectEqual(s, "a disk has hung", hungDirectory != "", true)
		s.waitUntilComplete(s.c)
	})
}

// countWrites returns the number of writes to the logs and packs of m from now on.
func (m *machine) countWrites() *int {
	writeCount := 0
	m.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationWrite && isLogPath(path) {
			writeCount++
		}
		return nil
	}
	return &writeCount
}

func TestDamagedBlockOfAPackCostsThatBlock(t *testing.T) {
	t.Parallel()
	locations := map[string]func(markerOffset, fileBytes int64) int64{
		"header":  func(_, _ int64) int64 { return 0 },
		"payload": func(markerOffset, _ int64) int64 { return markerOffset },
		"summary": func(_, fileBytes int64) int64 { return fileBytes - 1 },
	}
	for name, locate := range locations {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				s.appendNumbered(1, 10)
				s.archiveEverything()
				path, offset := s.c.findPayload(formatMarker(3))
				expected := s.c.disks.Content(path)
				s.c.disks.FlipBit(path, locate(offset, int64(len(expected))))
				writeCount := s.c.countWrites()
				total := s.c.verifyReplica()
				expectEqual(s, "checked_bytes", total.CheckedBytes, s.c.getStatus().StoredBytes)
				expectEqual(s, "damage is reported", total.DamagedBytes > 0, true)
				expectEqual(s, "unrepaired_bytes", total.UnrepairedBytes, 0)
				expectEqual(s, "repaired_bytes", s.c.getStatus().Counters.RepairedBytes, pack.BlockBytes)
				expectEqual(s, "writes", *writeCount, 1)
				s.expectIntact(s.c, 10)
				expectEqual(s, "the file is as before", bytes.Equal(s.c.disks.Content(path), expected), true)
			})
		})
	}
}

func TestDamagedBlockOfASegmentCostsOneBatchAndOneWrite(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendNumbered(1, 10)
		s.archiveEverything()
		path, offset := s.c.findPayload(formatMarker(3))
		expected := s.c.disks.Content(path)
		s.c.disks.FlipBit(path, offset)
		writeCount := s.c.countWrites()
		expectEqual(s, "unrepaired_bytes", s.c.verifyReplica().UnrepairedBytes, 0)
		expectEqual(s, "one batch is fetched", s.c.getStatus().Counters.RepairedBytes <= numberedPayloadBytes+batch.Alignment, true)
		expectEqual(s, "writes", *writeCount, 1)
		s.sleep(settleDuration)
		s.expectIntact(s.c, 10)
		expectEqual(s, "the file is as before", bytes.Equal(s.c.disks.Content(path), expected), true)
	})
}

func TestR2BlockThatIsRepairedInPlaceIsNotHeldUnlessItIsSynced(t *testing.T) {
	t.Parallel()
	for name, archivingCount := range map[string]int{"segment": 0, "pack": 3} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines[:archivingCount]...)
				s.appendNumbered(1, 4)
				s.archiveEverything()
				path, offset := s.c.findPayload(formatMarker(3))
				s.c.disks.FlipBit(path, offset)
				s.c.injectDiskError = func(operation memoryfilesystem.Operation, syncedPath string) error {
					if operation == memoryfilesystem.OperationSync && syncedPath == path {
						return syscall.EIO
					}
					return nil
				}
				expectEqual(s, "unrepaired_bytes", s.c.verifyReplica().UnrepairedBytes, 0)
				s.c.injectDiskError = nil
				s.sleep(settleDuration)
				s.expectIntact(s.c, 4)
			})
		})
	}
}

func TestMergedBatchIsNotWrittenOverItsLastGoodParts(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.storeKeyed("merged")
		s.archiveEverything()
		path, _ := s.c.findPayload("merged")
		s.c.overwritePayload("merged", 100, "!")
		s.a.overwritePayload("merged", 100_000, "!")
		s.b.overwritePayload("merged", 100_000, "!")
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, writtenPath string) error {
			expectEqual(s, "the damaged file is written", operation == memoryfilesystem.OperationWrite && writtenPath == path, false)
			return nil
		}
		expectEqual(s, "unrepaired_bytes", s.c.verifyReplica().UnrepairedBytes, 0)
	})
}

func TestPacksThatAreDamagedOnAllMembersAreMerged(t *testing.T) {
	t.Parallel()
	// The offsets are relative to the start of payload 3.
	testCases := map[string][3]int64{"in different blocks of one payload": {100, 10_000, 20_000}, "in one block of two payloads": {-200, 20, 20}}
	for name, offsets := range testCases {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				s.appendNumbered(1, 4)
				s.archiveEverything()
				for index, m := range s.machines {
					path, start := m.findPayload(formatMarker(3))
					expectEqual(s, "the block has both payloads", start%pack.BlockBytes > 200, true)
					m.disks.FlipBit(path, start+offsets[index])
				}
				for _, m := range s.machines {
					expectEqual(s, "unrepaired_bytes of "+m.name, m.verifyReplica().UnrepairedBytes, 0)
				}
				s.sleep(settleDuration)
				s.expectIntact(s.c, 4)
			})
		})
	}
}

func TestRepeatedWriteRestoresLostBlocksOfAPackInPlace(t *testing.T) {
	t.Parallel()
	damages := map[string]string{"one byte": "!", "a checksum too": strings.Repeat("!", 9)}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(testPackBytes, s.machines...)
				w, receipt := s.storeKeyed("repeated")
				s.archiveEverything()
				path, start := s.c.findPayload("repeated")
				expected := s.c.disks.Content(path)
				for _, m := range s.machines {
					m.overwritePayload("repeated", 20*pack.BlockBytes-9-int(start), damage)
				}
				s.sendRead(receipt).expectError(protocol.DataLost)
				s.sendWrite(w).expectReceipt()
				s.sendRead(receipt).expectData(w.payload)
				expectEqual(s, "the file is as before", bytes.Equal(s.c.disks.Content(path), expected), true)
				expectEqual(s, "files in the directory", len(s.c.disks.ListFiles(filepath.Dir(path))), 1)
			})
		})
	}
}
