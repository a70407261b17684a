package storage_test

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	largeSegmentBytes = 1 << 20
	// openSegmentBytes of the log of crashWithOpenSpare are in its last segment.
	openSegmentBytes = largeSegmentBytes / 4
)

// crashWithOpenSpare cuts the power while the log's last segment, which is at path, overwrites a file of zeros.
func (m *machine) crashWithOpenSpare(value byte) (log *modelLog, path string) {
	m.t.Helper()
	m.config.SegmentBytes, m.allocatesZeros = largeSegmentBytes, true
	m.start()
	log = newEmptyLog(1)
	// The first spare files are short.
	for segmentStart := uint64(0); log.length()-segmentStart != openSegmentBytes || len(m.disks.Content(path)) <= largeSegmentBytes; {
		b := log.addBlob(bytes.Repeat([]byte{value}, reuseBlobBytes), 0)
		m.check(m.Write([]*batch.Batch{b}))
		synctest.Wait()
		last := slices.MaxFunc(m.findFiles(`\.log$`), func(a, b string) int { return strings.Compare(filepath.Base(a), filepath.Base(b)) })
		if last != path {
			path, segmentStart = last, b.Offset
		}
		if log.length() > 10*largeSegmentBytes {
			m.t.Fatal("no segment overwrites a whole spare file")
		}
	}
	m.check(m.WriteMark(log.id, log.length()))
	m.kill()
	m.disks.Crash(nil)
	return log, path
}

func TestBadSectorAfterTheLastBatchLeavesItsDiskComplete(t *testing.T) {
	for name, distanceFromEnd := range map[string]int64{"footer": 1, "unused space": largeSegmentBytes / 2} {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				log, path := m.crashWithOpenSpare(0)
				m.badSectorPath, m.badSectorOffset = path, int64(len(m.disks.Content(path)))-distanceFromEnd
				m.start()
				m.checkDiskStates(true, protocol.DiskHealthy)
				held, err := m.VerifyFrom(log.id, 0)
				m.check(err)
				fragments, err := m.ListFragments(log.id, rangeset.Range{End: math.MaxUint64}, held)
				if err != nil || len(fragments) > 0 || held.Length() != log.length() {
					t.Errorf("held = %v, fragments = %v, error = %v; expected only the %d bytes of the log", held, fragments, err, log.length())
				}
			})
		})
	}
}

func TestUnreadableFooterOfAReusedSegmentIsReplacedByItsCopy(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, 2, 'n')
		m.writeLog(log)
		m.losePower(nil)
		m.badSectorPath = m.findFiles(newLogPattern)[0]
		m.badSectorOffset = int64(len(m.disks.Content(m.badSectorPath))) - 1
		m.start()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		m.checkHeld(log, log.length())
		m.checkNoOldContent(log)
	})
}

func TestTrimmingRemovesNoUnreadableBatch(t *testing.T) {
	const isolationBytes = 64 << 10
	testCases := map[string]func(m *machine, path string){
		"without a mark": func(m *machine, _ string) {
			for _, markPath := range m.findFiles(`/marks/0`) {
				m.disks.Delete(markPath)
			}
		},
		"after zeroed batches": func(m *machine, path string) {
			m.disks.Overwrite(path, openSegmentBytes-2*isolationBytes, make([]byte, isolationBytes))
		},
	}
	for name, damage := range testCases {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				// A payload of zeros equals the old content.
				_, path := m.crashWithOpenSpare(0)
				damage(m, path)
				expected := bytes.Clone(m.disks.Content(path))
				m.badSectorPath, m.badSectorOffset = path, openSegmentBytes-1
				m.start()
				waitForBackgroundTasks()
				m.checkDiskStates(false, protocol.DiskFailed)
				if actual := m.disks.Content(path); !bytes.Equal(actual, expected) {
					t.Errorf("the segment has %d bytes or other content, expected the %d before the start", len(actual), len(expected))
				}
			})
		})
	}
}

func TestDiskWithAnUnreadableBatchGetsNoSegmentAndRecoversAfterRepair(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		var isFinal atomic.Bool
		log, path := m.crashWithOpenSpare('n')
		m.config.Chain.ListFinalLengths = func() map[cluster.EpochID]uint64 {
			if !isFinal.Load() {
				return nil
			}
			return map[cluster.EpochID]uint64{log.id: log.length()}
		}
		m.badSectorPath, m.badSectorOffset = path, openSegmentBytes-1
		m.start()
		waitForBackgroundTasks()
		if m.Health().HasAllDisks {
			t.Fatal("has_all_disks is true, although a batch is unreadable")
		}
		for number := range uint64(20) {
			m.writeLog(newFilledLog(2+number, 1, 'n'))
		}
		directory, _, _ := strings.Cut(path, "/logs/")
		for _, added := range m.findFiles(directory + `/logs/.*\.log$`) {
			if !strings.Contains(added, "/logs/0000000001-") {
				t.Errorf("%s was created on the unread disk", added)
			}
		}
		isFinal.Store(true)
		m.check(m.Write(log.batches[len(log.batches)-openSegmentBytes/reuseBatchBytes/4:]))
		time.Sleep(time.Minute)
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		if unreliable, isChecked := m.ListUnreliable(); len(unreliable[log.id]) > 0 || !isChecked {
			t.Errorf("unreliable = %v, is_checked=%t; expected a complete copy", unreliable, isChecked)
		}
		data, err := m.ReadRaw(diskqueue.Repair, log.id, rangeset.Range{Start: log.length() - openSegmentBytes, End: log.length()})
		if err != nil || !bytes.Equal(data.Bytes, log.data[log.length()-openSegmentBytes:]) {
			t.Errorf("error = %v, or the log has other content", err)
		}
	})
}

func TestFailedDiskRecoversWhileItsTaskWaits(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		id, fetch := m.startWithDamagedPack(time.Minute)
		var transfer sync.WaitGroup
		defer transfer.Wait()
		transfer.Go(func() { _ = m.ReceivePack(id, fetch) }) // Its write may meet the errors.
		synctest.Wait()
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationSync && strings.HasPrefix(path, m.config.ArchiveDirectories[0]) {
				return syscall.EIO
			}
			return nil
		})
		for range disk.AttemptCount {
			m.StartProbes()
			synctest.Wait()
		}
		m.expectArchiveDiskState(protocol.DiskFailed)
		m.clearFault()
		time.Sleep(3 * time.Second)
		m.expectArchiveDiskState(protocol.DiskHealthy)
	})
}
