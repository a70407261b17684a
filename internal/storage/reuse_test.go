package storage_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

const (
	// Each batch of these tests has one blob, and a segment has 8 of them.
	reuseBatchBytes = segmentBytes / 8
	reuseBlobBytes  = reuseBatchBytes - 1000
	sparePattern    = `/spare/`
	newLogPattern   = `logs/0000000002-[^/]*/[^/]*\.log$`
)

func newEmptyLog(number uint64) *modelLog { return &modelLog{id: cluster.EpochID{Number: number}} }

// addBlob appends a batch that records watermark.
func (l *modelLog) addBlob(payload []byte, watermark uint64) *batch.Batch {
	item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: fmt.Sprintf("blobs/%d/%03d", l.id.Number, len(l.batches)), Length: uint64(len(payload))}, Payload: payload}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(payload)
	b, _ := batch.Build(batch.Header{Log: l.id, Offset: l.length(), Watermark: watermark}, []batch.Item{item})
	l.batches = append(l.batches, b)
	l.data = append(l.data, b.Bytes...)
	return b
}

// newFilledLog returns a log whose blobs consist of value, and whose batches record no watermark.
func newFilledLog(number uint64, batchCount int, value byte) *modelLog {
	log := newEmptyLog(number)
	for range batchCount {
		log.addBlob(bytes.Repeat([]byte{value}, reuseBlobBytes), 0)
	}
	return log
}

// runReuseMachine runs test once the segments of old are archived.
func runReuseMachine(t *testing.T, old *modelLog, test func(m *archiveMachine)) {
	t.Helper()
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.prepareOldLog(old)
		m.archiveOldLog()
		test(m)
	})
}

func (m *archiveMachine) prepareOldLog(old *modelLog) {
	m.t.Helper()
	m.config.PackBytes = 4 * segmentBytes
	m.log = old
	old.visibleLength = old.length()
	m.writeUnarchived()
}

// archiveOldLog leaves later logs uncommitted.
func (m *archiveMachine) archiveOldLog() {
	m.sealLog()
	m.WakeArchiver()
	waitForBackgroundTasks()
	m.committed.Store(&storage.CommittedLength{})
}

func (m *archiveMachine) losePower(random *rand.Rand) {
	m.kill()
	m.disks.Crash(random)
}

// checkNoOldContent fails unless each sector that the store offers to its peers is zero or that of log.
func (m *archiveMachine) checkNoOldContent(log *modelLog) {
	m.t.Helper()
	fragments, err := m.ListFragments(log.id, rangeset.Range{End: math.MaxUint64}, nil)
	m.check(err)
	for _, fragment := range fragments {
		if fragment.Range.End > log.length() {
			m.t.Fatalf("fragment %v exceeds the %d bytes that were written", fragment.Range, log.length())
		}
		data, err := m.ReadFragment(log.id, fragment)
		m.check(err)
		for position, actual := range data.Bytes {
			if offset := fragment.Range.Start + uint64(position); actual != 0 && actual != log.data[offset] {
				m.t.Fatalf("byte at offset %d = %#x, expected %#x or 0", offset, actual, log.data[offset])
			}
		}
	}
}

func (m *archiveMachine) checkHeld(log *modelLog, length uint64) {
	m.t.Helper()
	state := m.State(log.id)
	actual, err := m.ReadRaw(diskqueue.Repair, log.id, rangeset.Range{End: length})
	if err != nil || len(state.Damaged) > 0 || !bytes.Equal(actual.Bytes, log.data[:length]) {
		m.t.Fatalf("state = %+v, error = %v; expected the first %d bytes of the log", state, err, length)
	}
}

func TestLiveLogOverwritesArchivedSegments(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 32, 'o'), func(m *archiveMachine) {
		if spares := m.findFiles(sparePattern); len(spares) != 4 {
			t.Fatalf("spare files = %q, expected 4", spares)
		}
		log := newFilledLog(2, 28, 'n')
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationCreate && strings.HasSuffix(path, ".log") {
				t.Errorf("%s was created although a spare file existed", path)
			}
			return nil
		})
		m.writeLog(log)
		m.CloseSegments(log.id)
		waitForBackgroundTasks()
		var actual []byte
		for _, path := range m.findFiles(newLogPattern) {
			actual = append(actual, m.disks.Content(path)...)
		}
		if count := m.Health().ReusedSegmentCount; count != 4 || !bytes.Equal(actual, log.data) {
			t.Errorf("%d segments were reused and have %d bytes, expected 4 with exactly the log's %d", count, len(actual), log.length())
		}
		m.losePower(nil)
		m.start()
		m.checkHeld(log, log.length())
		m.checkHeld(m.log, m.log.length())
		m.checkNoOldContent(log)
	})
}

func TestTornOverwriteRecoversLikeATornAppend(t *testing.T) {
	for seed := range uint64(160) {
		acknowledgedCount := seed % 2 * 3
		runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
			random := rand.New(rand.NewPCG(seed, 0))
			log := newFilledLog(2, 6, 'n')
			m.check(m.Write(log.batches[:acknowledgedCount]))
			m.setFault(func(operation memoryfilesystem.Operation, path string) error {
				if operation == memoryfilesystem.OperationWrite && strings.HasSuffix(path, ".log") {
					m.operationsUntilKill.Store(0)
				}
				return nil
			})
			if m.Write(log.batches[acknowledgedCount:]) == nil {
				t.Fatalf("seed=%d: the write succeeded without its sync", seed)
			}
			m.losePower(random)
			// The power fails again at one step of the recovery.
			m.setFault(func(operation memoryfilesystem.Operation, path string) error {
				if strings.HasSuffix(path, ".log") && m.operationsUntilKill.Load() > math.MaxInt32 {
					m.operationsUntilKill.Store(int64(seed / 4))
				}
				return nil
			})
			m.start()
			m.losePower(random)
			m.clearFault()
			m.start()
			for _, path := range m.findFiles(newLogPattern) {
				if size := m.disks.UsedBytes(path); size > log.length() {
					t.Fatalf("seed=%d: the recovered segment has %d bytes, expected at most %d", seed, size, log.length())
				}
			}
			if acknowledgedCount > 0 {
				m.checkHeld(log, acknowledgedCount*reuseBatchBytes)
			}
			m.checkNoOldContent(log)
		})
	}
}

func TestFailedOverwriteLeavesNoOldContent(t *testing.T) {
	for operation, err := range map[memoryfilesystem.Operation]error{memoryfilesystem.OperationWrite: io.ErrShortWrite, memoryfilesystem.OperationSync: syscall.EIO} {
		runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
			log := newFilledLog(2, 4, 'n')
			m.check(m.Write(log.batches[:1]))
			m.setFault(failMatching(".log", err, 1, operation))
			m.check(m.Write(log.batches[1:]))
			m.checkHeld(log, log.length())
			m.checkNoOldContent(log)
		})
	}
}

func TestOpenSegmentOffersNoOldContent(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, 2, 'n')
		m.writeLog(log)
		unwritten := rangeset.Range{Start: log.length(), End: log.length() + reuseBatchBytes}
		if copies, err := m.ReadCopies(diskqueue.Requester{}, log.id, unwritten); err != nil || len(copies) > 0 {
			t.Errorf("ReadCopies of %v = %d bytes, %v; expected none", unwritten, len(copies), err)
		}
		m.checkNoOldContent(log)
		m.check(m.Write([]*batch.Batch{log.addBlob([]byte("later"), 0)}))
		m.checkHeld(log, log.length())
	})
}

func TestSegmentWithADestroyedFooterOffersNoOldContent(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, 2, 'n')
		m.writeLog(log)
		m.losePower(nil)
		path := m.findFiles(newLogPattern)[0]
		m.disks.Overwrite(path, int64(len(m.disks.Content(path))-batch.Alignment), make([]byte, batch.Alignment))
		m.start()
		m.checkHeld(log, log.length())
		m.checkNoOldContent(log)
	})
}

func TestCatalogedSegmentWhoseTrimmingIsUndoneOffersNoOldContent(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, 2, 'n')
		m.writeLog(log)
		path := m.findFiles(newLogPattern)[0]
		untrimmed := m.disks.Snapshot(path)
		m.CloseSegments(log.id)
		waitForBackgroundTasks()
		m.losePower(nil)
		m.disks.RestoreDevice(path, untrimmed)
		m.start()
		if actual := m.disks.Content(path); !bytes.Equal(actual, log.data) {
			t.Errorf("the recovered segment has %d bytes or other content, expected the %d that were written", len(actual), log.length())
		}
		m.checkHeld(log, log.length())
		m.checkNoOldContent(log)
	})
}

// New bytes can equal the old ones. Trimming must not take them from a batch that was synced and then damaged.
func TestTrimmingKeepsCorruptBatches(t *testing.T) {
	const lastStart = 2 * reuseBatchBytes
	testCases := map[string]struct {
		value           byte
		watermark, mark uint64
		flippedOffsets  []int64
	}{
		"header of the last batch":           {value: 'n', flippedOffsets: []int64{lastStart + 2}},
		"payload that equals the old one":    {value: 'o', flippedOffsets: []int64{lastStart + 2000}},
		"header of a committed, equal batch": {value: 'o', watermark: lastStart, flippedOffsets: []int64{2}},
		"two bits of a committed payload":    {value: 'o', watermark: lastStart, flippedOffsets: []int64{2000, 5000}},
		"header of a marked, equal batch":    {value: 'o', mark: lastStart, flippedOffsets: []int64{2}},
		"two bits of a marked payload":       {value: 'o', mark: lastStart + reuseBatchBytes, flippedOffsets: []int64{lastStart + 2000, lastStart + 5000}},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
				log := newFilledLog(2, 2, testCase.value)
				log.addBlob(bytes.Repeat([]byte{testCase.value}, reuseBlobBytes), testCase.watermark)
				m.writeLog(log)
				if testCase.mark > 0 {
					m.check(m.WriteMark(log.id, testCase.mark))
				}
				m.losePower(nil)
				path := m.findFiles(newLogPattern)[0]
				for _, offset := range testCase.flippedOffsets {
					m.disks.FlipBit(path, offset)
				}
				expected := m.disks.Content(path)[:log.length()]
				m.start()
				if actual := m.disks.Content(path); !bytes.Equal(actual, expected) {
					t.Errorf("the recovered segment has %d bytes or other content, expected the %d that were written", len(actual), len(expected))
				}
			})
		})
	}
}

func TestPayloadThatImitatesAFutureBatchIsNeverAdopted(t *testing.T) {
	log := newFilledLog(2, 1, 'n')
	// The imitation is the second block of the second batch, so it follows a batch of three blocks in the next log.
	log.addBlob([]byte("one block"), 0)
	forged, _ := batch.Build(batch.Header{Log: log.id, Offset: log.length(), Watermark: log.length()}, nil)
	sample := newFilledLog(1, 2, 'o').batches[1]
	paddingBytes := batch.Alignment - (sample.Entries[0].Location.Position - sample.Offset)
	old := newFilledLog(1, 1, 'o')
	old.addBlob(append(make([]byte, paddingBytes), forged.Bytes...), 0)
	if actual := bytes.Index(old.data, forged.Bytes); actual != int(forged.Offset) {
		t.Fatalf("the imitation is at offset %d, expected %d", actual, forged.Offset)
	}
	for old.length() < segmentBytes {
		old.addBlob(make([]byte, reuseBlobBytes), 0)
	}
	runReuseMachine(t, old, func(m *archiveMachine) {
		m.writeLog(log)
		m.losePower(nil)
		// Without its footer, recovery cannot know where the file's old content starts.
		m.disks.Truncate(m.findFiles(newLogPattern)[0], segmentBytes)
		m.start()
		if state := m.State(log.id); !slices.Equal(state.Indexed, rangeset.Set{{End: log.length()}}) || state.RecordedWatermark > 0 {
			t.Errorf("state = %+v, expected only the %d bytes that were written", state, log.length())
		}
	})
}

func TestSegmentIsNotOverwrittenWhileItIsRead(t *testing.T) {
	reads := map[string]func(m *archiveMachine, destination []byte) error{
		"direct": func(m *archiveMachine, destination []byte) error {
			data, err := m.ReadRaw(diskqueue.Live, m.log.id, rangeset.Range{End: reuseBatchBytes})
			if err == nil {
				copy(destination, data.Bytes)
			}
			return err
		},
		"cached": func(m *archiveMachine, destination []byte) error {
			return m.ReadAt(diskqueue.Requester{}, m.log.id, 0, destination)
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			runArchiveMachine(t, 1, func(m *archiveMachine) {
				m.prepareOldLog(newFilledLog(1, 8, 'o'))
				var isBlocked atomic.Bool
				resume := make(chan struct{})
				m.setFault(func(operation memoryfilesystem.Operation, path string) error {
					if operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".log") && isBlocked.CompareAndSwap(false, true) {
						<-resume
					}
					return nil
				})
				actual := make([]byte, reuseBatchBytes)
				result := make(chan error)
				go func() { result <- read(m, actual) }()
				synctest.Wait()
				m.archiveOldLog()
				m.writeLog(newFilledLog(2, 2, 'n'))
				close(resume)
				if err := <-result; err != nil || len(m.listPacks()) == 0 || !bytes.Equal(actual, m.log.data[:reuseBatchBytes]) {
					t.Errorf("error = %v, packs = %v; expected the archived segment's own bytes", err, m.listPacks())
				}
			})
		})
	}
}

func TestPowerLossGivesNoOldNameToNewContent(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		m.writeLog(newFilledLog(2, 2, 'n'))
		m.losePower(nil)
		if paths := m.findFiles(`disk0/logs/0000000001-.*\.log$`); len(paths) > 0 {
			t.Errorf("segments of the archived log = %q, expected none", paths)
		}
	})
}

func TestSpareFilesCountAsAvailableAndYieldTheirSpace(t *testing.T) {
	const directory, capacityBytes = "/data/disk0", 4 << 20
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.disks.SetCapacity(directory, capacityBytes)
		m.prepareOldLog(newFilledLog(1, 32, 'o'))
		m.archiveOldLog()
		waitForBackgroundTasks()
		freeBytes := capacityBytes - m.disks.UsedBytes(directory)
		if actual := m.Health().Disks[0].AvailableBytes; actual < freeBytes+m.log.length() {
			t.Errorf("available bytes = %d, expected the %d free ones and the spare files' %d", actual, freeBytes, m.log.length())
		}
		log := newFilledLog(2, 1, 'n')
		m.writeLog(log)
		m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+2*reserveBytes)
		waitForBackgroundTasks()
		segmentSize := m.disks.UsedBytes(m.findFiles(newLogPattern)[0])
		if spares := m.findFiles(sparePattern); len(spares) > 0 || segmentSize != log.length() || len(m.findFiles("disk0/ballast")) == 0 {
			t.Errorf("spare files = %q, segment size = %d; expected none, %d and the main reserve", spares, segmentSize, log.length())
		}
	})
}

func TestSpareFilesYieldToAQuota(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 32, 'o'), func(m *archiveMachine) {
		m.setFault(func(operation memoryfilesystem.Operation, _ string) error {
			if operation == memoryfilesystem.OperationWrite && len(m.findFiles(sparePattern)) > 0 {
				return syscall.EDQUOT
			}
			return nil
		})
		m.check(m.WriteInBackground(newFilledLog(2, 2, 'n').batches))
	})
}

func TestSpareFilesAreDeletedAtStart(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 32, 'o'), func(m *archiveMachine) {
		m.restart()
		if spares := m.findFiles(sparePattern); len(spares) > 0 {
			t.Errorf("spare files = %q, expected none", spares)
		}
	})
}

// writeAtRate writes batchCount batches, one per interval, to a disk that takes a chunk of zeros in 5 ms.
// It returns the number of those chunks.
func (m *machine) writeAtRate(batchCount int, interval time.Duration) int64 {
	var chunkCount atomic.Int64
	m.config.SegmentBytes = 16 << 20
	m.writesZeros = true
	m.start()
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationWrite && strings.Contains(path, sparePattern) {
			chunkCount.Add(1)
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	for _, b := range newFilledLog(1, batchCount, 'n').batches {
		m.check(m.Write([]*batch.Batch{b}))
		time.Sleep(interval)
	}
	return chunkCount.Load()
}

func TestZerosAreWrittenOnlyForALogThatGrows(t *testing.T) {
	for batchCount, expectedReuse := range map[int]bool{4: false, 300: true} {
		runMachine(t, 1, func(m *machine) {
			m.writeAtRate(batchCount, 10*time.Millisecond)
			time.Sleep(time.Hour)
			usedBytes := m.disks.UsedBytes("/data/disk0/logs") + m.disks.UsedBytes("/data/disk0/spare")
			limitBytes := 3 * uint64(batchCount) * reuseBatchBytes
			if actual := m.Health().ReusedSegmentCount > 0; actual != expectedReuse || usedBytes > limitBytes {
				t.Errorf("after %d batches: is_reused=%t used_bytes=%d, expected %t and at most %d", batchCount, actual, usedBytes, expectedReuse, limitBytes)
			}
		})
	}
}

func TestZerosWaitWhileTheLogNeedsTheBandwidth(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		// The log takes 41 of the disk's 52 MB/s.
		if chunkCount := m.writeAtRate(4000, 200*time.Microsecond); chunkCount > 1 {
			t.Errorf("%d chunks of zeros were written, expected only the one that measures the disk", chunkCount)
		}
	})
}

func TestAllocatedZerosAreOverwrittenAndTrimmed(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.config.SegmentBytes, m.allocatesZeros = 1<<20, true
		m.start()
		log := newFilledLog(1, 100, 'n')
		for _, b := range log.batches {
			m.check(m.Write([]*batch.Batch{b}))
			synctest.Wait()
		}
		reusedCount, segmentCount := m.Health().ReusedSegmentCount, len(m.findFiles(`\.log$`))
		m.restart()
		waitForBackgroundTasks()
		var storedBytes uint64
		for _, path := range m.findFiles(`\.log$`) {
			storedBytes += m.disks.UsedBytes(path)
		}
		if state := m.State(log.id); reusedCount != uint64(segmentCount-1) || storedBytes != log.length() || state.Indexed.Length() != log.length() {
			t.Errorf("%d of %d segments were spare files, stored_bytes=%d indexed=%v; expected all but the first, and %d bytes",
				reusedCount, segmentCount, storedBytes, state.Indexed, log.length())
		}
	})
}

func TestZerosForLargeWritesAreOnlyAllocatedExceptOnAHardDisk(t *testing.T) {
	for name, testCase := range map[string]struct {
		idleSyncDuration, busySyncDuration time.Duration
		expectsZeros                       bool
	}{"SSD": {0, 0, false}, "busy SSD": {0, 10 * time.Millisecond, false}, "hard disk": {10 * time.Millisecond, 10 * time.Millisecond, true}} {
		runMachine(t, 1, func(m *machine) {
			const batchesPerWrite = 4
			m.config.SegmentBytes, m.writesZeros = 16<<20, true
			m.start()
			var spareWriteCount atomic.Uint64
			setSyncDuration := func(duration time.Duration) {
				m.setFault(func(operation memoryfilesystem.Operation, path string) error {
					if operation == memoryfilesystem.OperationSync {
						time.Sleep(duration)
					}
					if operation == memoryfilesystem.OperationWrite && strings.Contains(path, sparePattern) {
						spareWriteCount.Add(1)
					}
					return nil
				})
			}
			setSyncDuration(testCase.idleSyncDuration)
			m.TestLogDiskSpeed()
			setSyncDuration(testCase.busySyncDuration)
			for batches := range slices.Chunk(newFilledLog(1, 400, 'n').batches, batchesPerWrite) {
				m.check(m.Write(batches))
				time.Sleep(10 * time.Millisecond)
			}
			// An allocated file has one write, its footer. One more file may be ready.
			reusedCount := m.Health().ReusedSegmentCount
			if hasZeros := spareWriteCount.Load() > reusedCount+1; reusedCount == 0 || hasZeros != testCase.expectsZeros {
				t.Errorf("%s: %d writes prepared %d segments, expected zeros = %t", name, spareWriteCount.Load(), reusedCount, testCase.expectsZeros)
			}
		})
	}
}
