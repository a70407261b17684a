package storage_test

import (
	"bytes"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// waitForReclamation advances virtual time beyond the first pass after a start.
func waitForReclamation() {
	time.Sleep(10 * time.Second)
	waitForBackgroundTasks()
}

func (m *machine) measureSegments() (sizeBytes uint64) {
	for _, path := range m.findFiles(`\.log(\.tmp)?$`) {
		sizeBytes += m.disks.UsedBytes(path)
	}
	return sizeBytes
}

func (m *machine) checkNoUnusedFiles(log *modelLog) {
	m.t.Helper()
	if actual := m.measureSegments(); actual != log.length() || len(m.findFiles(`/logs/`)) != 2*len(m.findFiles(`\.log$`)) {
		m.t.Errorf("segments have %d bytes in %q, expected %d bytes and one index each", actual, m.findFiles(`/logs/`), log.length())
	}
}

func TestInterruptedRestoreIsReclaimed(t *testing.T) {
	for operationCount, isFinished := int64(0), false; !isFinished; operationCount++ {
		runMachine(t, 2, func(m *machine) {
			expected, log := m.startWithLog()
			m.ReportDamage(log.id, log.batches[0].Range())
			m.operationsUntilKill.Store(operationCount)
			_ = m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch(log.data))
			isFinished = m.operationsUntilKill.Load() > 0
			m.kill()
			// Recovery does not examine a log that is complete.
			m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}))
			m.repairLog(log)
			waitForReclamation()
			m.checkNoUnusedFiles(log)
			m.restart()
			m.checkComplete(expected)
		})
	}
}

func TestSegmentsReplacedWhileTheirDiskWasMissingAreReclaimed(t *testing.T) {
	for _, path := range []string{"/data/disk0", "/data/disk1"} {
		runMachine(t, 2, func(m *machine) {
			expected, log := m.startWithLog()
			m.kill()
			snapshot := m.disks.Snapshot(path)
			m.disks.Delete(path)
			m.start()
			m.repairLog(log)
			m.CloseSegments(log.id)
			waitForBackgroundTasks()
			m.kill()
			m.disks.RestoreDevice(path, snapshot)
			m.start()
			waitForReclamation()
			m.checkNoUnusedFiles(log)
			m.restart()
			m.checkComplete(expected)
		})
	}
}

func TestReclamationKeepsAPossibleLastCopy(t *testing.T) {
	for name, change := range map[string]func(m *machine, used, unused string){
		"undetected damage": func(m *machine, used, _ string) { m.disks.FlipBit(used, 0) },
		"deleted segment":   func(m *machine, used, _ string) { m.disks.Delete(used) },
		"longer copy": func(m *machine, _, unused string) {
			m.disks.Delete(unused)
			m.check(filesystem.WriteFileAtomically(m.disks, unused, make([]byte, 4*segmentBytes)))
		},
	} {
		runMachine(t, 1, func(m *machine) {
			m.startWithLog()
			paths := m.findFiles(`\.log$`)
			used := paths[len(paths)-1]
			unused := filepath.Join(filepath.Dir(used), filepath.Base(used)[:17]+"0000000000000001.log")
			m.disks.Restore(unused, m.disks.Snapshot(used))
			change(m, used, unused)
			waitForReclamation()
			if !slices.Contains(m.findFiles(`\.log$`), unused) {
				m.t.Errorf("%s: %s was deleted", name, unused)
			}
		})
	}
}

func TestRestoresThatCannotWriteAnIndexKeepOneFile(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		segmentCount, damaged := len(m.findFiles(`\.log$`)), log.batches[0].Range()
		m.ReportDamage(log.id, damaged)
		m.setFault(failMatching(`\.idx`, syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite))
		for range 5 {
			if m.Restore(diskqueue.Repair, log.id, damaged, newFetch(log.data)) == nil {
				m.t.Fatal("Restore succeeded without an index")
			}
		}
		if actual := m.findFiles(`\.log$`); len(actual) != segmentCount+1 {
			m.t.Errorf("segments = %q, expected %d", actual, segmentCount+1)
		}
		m.clearFault()
		m.repairLog(log)
		m.checkNoUnusedFiles(log)
		m.checkComplete(expected)
	})
}

// Two jobs of the archiver can reclaim the segments of one directory at once.
func TestReclamationContinuesAfterAConcurrentDeletion(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		used := m.findFiles(`\.log$`)[0]
		prefix := filepath.Join(filepath.Dir(used), filepath.Base(used)[:17])
		deleted := prefix + "0000000000000001.log"
		m.disks.Restore(deleted, m.disks.Snapshot(used))
		m.disks.Restore(prefix+"0000000000000002.log", m.disks.Snapshot(used))
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationOpen && path == deleted {
				m.disks.Delete(deleted)
			}
			return nil
		})
		waitForReclamation()
		m.checkNoUnusedFiles(log)
	})
}

func TestOnlyAnIntactBatchBeyondTheSealKeepsAnUnusedSegment(t *testing.T) {
	for _, isIntact := range []bool{false, true} {
		runArchiveMachine(t, 1, func(m *archiveMachine) {
			m.writeUnarchived()
			// The seal is before the last batch that is not the first of its segment.
			path, offset := "", 0
			for _, b := range m.log.batches {
				for _, candidate := range m.findFiles(`\.log$`) {
					if index := bytes.Index(m.disks.Content(candidate), b.Bytes); index > 0 {
						path, offset, m.log.visibleLength = candidate, index, b.Offset
					}
				}
			}
			leftover := m.disks.Snapshot(path)
			m.sealLog()
			waitForBackgroundTasks()
			m.kill()
			m.disks.RestoreDevice(path, leftover)
			if !isIntact {
				m.disks.Overwrite(path, int64(offset), bytes.Repeat([]byte{1}, len(m.disks.Content(path))-offset))
			}
			m.disks.FlipBit(m.findFiles(`archive0/.*\.log$`)[0], 20)
			m.start()
			waitForReclamation()
			if isKept := slices.Contains(m.findFiles(`\.log$`), path); isKept != isIntact {
				t.Errorf("isIntact=%t: isKept=%t for %s", isIntact, isKept, path)
			}
		})
	}
}
