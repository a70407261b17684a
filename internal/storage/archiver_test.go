package storage_test

import (
	"bytes"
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
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestWindowWithADeclaredLossLeavesTheLogDisk(t *testing.T) {
	const lostIndex = 12
	for name, isGap := range map[string]bool{"damage": false, "gap": true} {
		t.Run(name, func(t *testing.T) {
			runArchiveMachine(t, 2, func(m *archiveMachine) {
				m.start()
				lost := m.log.batches[lostIndex].Range()
				for position, b := range m.log.batches {
					if position != lostIndex || !isGap {
						m.check(m.Write([]*batch.Batch{b}))
					}
				}
				m.CloseSegments(m.log.id)
				waitForBackgroundTasks()
				for _, path := range m.findFiles(`\.log$`) {
					if offset := bytes.Index(m.disks.Content(path), m.log.batches[lostIndex].Bytes); offset >= 0 {
						m.disks.FlipBit(path, int64(offset)+20)
					}
				}
				m.verifyLog(m.log)
				m.sealLog()
				waitForBackgroundTasks()
				if *m.UnarchivedBytes() == 0 {
					t.Fatal("unarchived bytes = 0, expected the window to wait for repair")
				}

				m.committed.Store(&storage.CommittedLength{Bytes: m.log.visibleLength, IsFinal: true, Lost: rangeset.Set{lost}})
				waitForBackgroundTasks()
				if leftovers := m.findFiles(`disk0/logs/`); len(leftovers) > 0 || *m.UnarchivedBytes() != 0 {
					t.Fatalf("files on the log disk = %q, unarchived bytes = %d; expected none", leftovers, *m.UnarchivedBytes())
				}
				unpacked := rangeset.Set{{End: m.log.visibleLength}}
				for _, id := range m.listPacks() {
					unpacked = unpacked.Subtract(rangeset.Set{id.Range})
				}
				if len(unpacked) != 1 || !unpacked.Contains(lost) || unpacked.Length() > 2*segmentBytes {
					t.Errorf("ranges without a pack = %v, expected at most the segment of %v", unpacked, lost)
				}

				// A server that returns may still supply the range.
				m.repairLog(m.log)
				m.checkComplete(m.expected)
				for _, b := range m.log.batches {
					m.check(checkArchivedRead(m.Store, m.expected, b, b.Range().End <= m.log.visibleLength))
				}
			})
		})
	}
}

func TestFailingCatalogCausesNoSecondFileOfAPack(t *testing.T) {
	for _, failing := range []memoryfilesystem.Operation{memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync} {
		runArchiveMachine(t, 2, func(m *archiveMachine) {
			m.writeUnarchived()
			m.setFault(func(operation memoryfilesystem.Operation, path string) error {
				if operation == failing && strings.Contains(path, "catalog-") {
					return syscall.ENOSPC
				}
				return nil
			})
			m.sealLog()
			time.Sleep(time.Minute)
			if packs := m.listPacks(); len(packs) == 0 || len(slices.Compact(slices.Clone(packs))) != len(packs) {
				t.Errorf("operation=%v: packs = %v, expected one file of each", failing, packs)
			}
			m.clearFault()
			time.Sleep(15 * time.Second)
			m.checkArchived()
		})
	}
}

// failInstallation writes the first pack, and keeps it from the catalog until the fault is cleared.
func (m *archiveMachine) failInstallation() (packPath string) {
	m.writeUnarchived()
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationOpen && strings.HasSuffix(path, ".idx") {
			return syscall.EMFILE
		}
		return nil
	})
	m.committed.Store(&storage.CommittedLength{Bytes: m.listExpectedPacks(storage.CommittedLength{Bytes: m.log.visibleLength})[0].End})
	time.Sleep(time.Minute + 500*time.Millisecond)
	paths := m.findFiles(`\.pack$`)
	if len(paths) != 1 {
		m.t.Fatalf("packs = %q, expected one", paths)
	}
	return paths[0]
}

func TestPackWhoseInstallationFailedIsNotWrittenAgain(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		expected := m.failInstallation()
		m.clearFault()
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
		if actual := m.findFiles(`\.pack$`)[0]; actual != expected {
			t.Errorf("first pack = %s, expected %s", actual, expected)
		}
	})
}

func TestPackIsReadBackAgainBeforeALaterInstallation(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.disks.FlipBit(m.failInstallation(), 5*4096)
		m.clearFault()
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
	})
}

func TestInstallationKeepsAPackThatARebuildIndexedLikeASegment(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.expected = newModel(1)
		m.log = m.expected.addLog(3, 0)
		m.writeUnarchived()
		var isCatalogWritable atomic.Bool
		var readErrorCount atomic.Int32
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			isCatalogWrite := operation == memoryfilesystem.OperationWrite && strings.Contains(path, "catalog-")
			isPackRead := operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".pack")
			if isCatalogWrite && !isCatalogWritable.Load() || isPackRead && isCatalogWritable.Load() && readErrorCount.Add(1) <= disk.AttemptCount {
				return syscall.EIO
			}
			return nil
		})
		m.sealLog()
		waitForBackgroundTasks()
		expected := m.findFiles(`\.pack$`)
		if len(expected) != 1 || m.Health().IsCatalogReady {
			t.Fatalf("packs = %q, health = %+v; expected one uninstalled pack and no catalog", expected, m.Health())
		}

		// The rebuild finds only the pack, and cannot read its summary.
		for _, path := range m.findFiles(`disk0/logs/`) {
			m.disks.Delete(path)
		}
		isCatalogWritable.Store(true)
		time.Sleep(2 * time.Minute)
		if actual := m.findFiles(`/logs/`); !slices.Equal(actual, expected) {
			t.Fatalf("files = %q, expected %q", actual, expected)
		}
		m.checkArchived()
	})
}

func TestIdleArchiverExaminesOnlyTheLiveLogAndRarely(t *testing.T) {
	const logCount, duration = 30, time.Minute
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		for range logCount - 1 {
			m.expected.addLog(4, 1)
		}
		live := m.expected.addLog(2, 0)
		var callCount atomic.Int64
		m.config.Chain.FindCommittedLength = func(log cluster.EpochID) storage.CommittedLength {
			callCount.Add(1)
			return storage.CommittedLength{Bytes: m.expected.visibleLength(log), IsFinal: log != live.id}
		}
		m.start()
		for _, log := range m.expected.logs {
			m.writeLog(log)
		}
		time.Sleep(duration)
		// A poll that is due at this instant belongs to the first interval.
		synctest.Wait()
		callCount.Store(0)
		time.Sleep(duration)
		if actual, expected := callCount.Load(), int64(duration/(5*time.Second)); actual > expected {
			t.Errorf("examined logs in %v = %d, expected at most %d", duration, actual, expected)
		}
		if actual := *m.UnarchivedBytes(); actual != live.length() {
			t.Errorf("unarchived bytes = %d, expected %d", actual, live.length())
		}
	})
}

func TestRecordOfAPackIsCheckedOnTheDevice(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		listMissing := func() (payloads [][]byte) {
			for _, b := range m.log.batches {
				for position := range b.Entries {
					entry := &b.Entries[position]
					payload := storage.LocatePayload(&entry.Location, rangeset.Range{End: entry.PayloadBytes()})
					if b.Range().End <= m.log.visibleLength && !m.HasArchivedRecord(b.Log, b.Range(), payload.Range) {
						payloads = append(payloads, b.Payload(entry))
					}
				}
			}
			return payloads
		}
		if missing := listMissing(); len(missing) > 0 {
			t.Fatalf("missing records = %d, expected none", len(missing))
		}
		first := m.log.batches[0]
		if m.HasArchivedRecord(first.Log, first.Range(), rangeset.Range{Start: 1, End: 2}) {
			t.Error("a range that is no payload counts as a record")
		}
		var damaged []byte
		for _, b := range m.log.batches[:90] {
			for position := range b.Entries {
				if payload := b.Payload(&b.Entries[position]); len(payload) > len(damaged) {
					damaged = payload
				}
			}
		}
		// The middle of the largest payload shares its block with no index.
		for _, path := range m.findFiles(`\.pack$`) {
			if offset := bytes.Index(m.disks.Content(path), damaged[len(damaged)/2:][:16]); offset >= 0 {
				m.disks.FlipBit(path, int64(offset))
			}
		}
		if !slices.ContainsFunc(listMissing(), func(payload []byte) bool { return bytes.Equal(payload, damaged) }) {
			t.Error("a record with a damaged payload counts as intact")
		}
	})
}

func TestRawReadOfAPackReturnsItsValidBatchesBesideDamage(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		first := m.listPacks()[0]
		for _, isDamaged := range []bool{false, true} {
			if isDamaged {
				m.disks.FlipBit(m.findFiles(`\.pack$`)[0], 6*4096-1) // The block's checksum.
			}
			actual, err := m.ReadRaw(diskqueue.Repair, first.Log, first.Range)
			m.check(err)
			if !bytes.Equal(actual.Bytes, m.log.data[:first.End]) {
				t.Errorf("is_damaged=%t: the bytes differ from the log", isDamaged)
			}
		}
	})
}

func TestReclamationKeepsAPackThatIsBeingWritten(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		firstPassTime := time.Now().Add(10 * time.Second)
		m.writeUnarchived()
		time.Sleep(time.Until(firstPassTime) - time.Second)
		var createdCount atomic.Int64
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			switch {
			case operation == memoryfilesystem.OperationCreate && strings.HasSuffix(path, ".pack.tmp"):
				createdCount.Add(1)
			case operation == memoryfilesystem.OperationSync && strings.HasSuffix(path, ".pack.tmp"):
				time.Sleep(time.Until(firstPassTime) + time.Second)
			}
			return nil
		})
		m.sealLog()
		m.WakeArchiver()
		waitForBackgroundTasks()
		m.checkArchived()
		if actual, expected := int(createdCount.Load()), len(m.listPacks()); actual != expected {
			t.Errorf("created pack files = %d, expected %d", actual, expected)
		}
	})
}
