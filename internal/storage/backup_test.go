package storage_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

const backupLogBatchCount = 4

// restoreSegment writes and catalogs log, stops m, and replaces the segment at path with a backup
// from the time when it overwrote a spare file and had batchCount batches.
func (m *archiveMachine) restoreSegment(log *modelLog, batchCount int, closeSegment func(*archiveMachine, *modelLog)) (path string) {
	m.check(m.Write(log.batches[:batchCount]))
	path = m.findFiles(newLogPattern)[0]
	backup := m.disks.Snapshot(path)
	m.writeLog(log)
	closeSegment(m, log)
	waitForBackgroundTasks()
	// Indexing may defer the sync of the extent's row, but not that of new damage in another log.
	m.ReportDamage(m.log.id, m.log.batches[0].Range())
	waitForBackgroundTasks()
	m.losePower(nil)
	m.disks.Restore(path, backup)
	return path
}

// runWithRestoredSegment runs test after restoreSegment, for both kinds of catalog row.
func runWithRestoredSegment(t *testing.T, batchCount int, test func(m *archiveMachine, log *modelLog, path string)) {
	// Only an extent that its writer has closed is cataloged as the whole file.
	for name, closeSegment := range map[string]func(m *archiveMachine, log *modelLog){
		"closed": func(m *archiveMachine, log *modelLog) { m.CloseSegments(log.id) },
		"recovered": func(m *archiveMachine, _ *modelLog) {
			m.losePower(nil)
			m.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
				log := newFilledLog(2, backupLogBatchCount, 'n')
				test(m, log, m.restoreSegment(log, batchCount, closeSegment))
			})
		})
	}
}

// startWithFinalLength makes recovery skip log, so that only the check of the files examines it.
func (m *archiveMachine) startWithFinalLength(log *modelLog) {
	m.t.Helper()
	m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}))
}

// checkDamagedFrom fails unless the files are checked, and exactly the batches from batchIndex on are Damaged.
func (m *archiveMachine) checkDamagedFrom(log *modelLog, batchIndex uint64) {
	m.t.Helper()
	expected := rangeset.Set{}.Add(rangeset.Range{Start: batchIndex * reuseBatchBytes, End: log.length()})
	_, isChecked := m.ListUnreliable()
	if actual := m.State(log.id).Damaged; !isChecked || !slices.Equal(actual, expected) {
		m.t.Errorf("Damaged = %v, is_checked=%t; expected %v and true", actual, isChecked, expected)
	}
}

func TestOlderVersionOfASegmentIsDamagedAndRepaired(t *testing.T) {
	for name, start := range map[string]func(m *archiveMachine, log *modelLog){
		"current log": func(m *archiveMachine, _ *modelLog) { m.start() },
		"final log":   (*archiveMachine).startWithFinalLength,
		"catalog rebuild": func(m *archiveMachine, _ *modelLog) {
			m.disks.Delete(m.findFiles(`rows$`)[0])
			m.start()
			waitForBackgroundTasks()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestoredSegment(t, 2, func(m *archiveMachine, log *modelLog, _ string) {
				start(m, log)
				m.checkDamagedFrom(log, 2)
				m.repairLog(log)
				m.losePower(nil)
				start(m, log)
				m.checkHeld(log, log.length())
				m.checkNoOldContent(log)
			})
		})
	}
}

func TestIncompleteCopyOfAnOlderVersionIsDamaged(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
			log := newFilledLog(2, backupLogBatchCount, 'n')
			path := m.restoreSegment(log, 2, func(m *archiveMachine, log *modelLog) { m.CloseSegments(log.id) })
			m.disks.Truncate(path, int64(log.length())+reuseBatchBytes) // This removes the footer and its copy.
			if isFinal {
				m.startWithFinalLength(log)
			} else {
				m.start()
			}
			m.checkDamagedFrom(log, 2)
		})
	}
}

func TestTrimmedOlderVersionIsDamagedAfterARestartWithoutACatalogWrite(t *testing.T) {
	runWithRestoredSegment(t, 2, func(m *archiveMachine, log *modelLog, _ string) {
		rowsPath := m.findFiles(`rows$`)[0]
		rows := m.disks.Snapshot(rowsPath)
		m.startWithFinalLength(log)
		m.checkNoOldContent(log) // The search trims the segment.
		m.kill()
		m.disks.Restore(rowsPath, rows)
		m.startWithFinalLength(log)
		m.checkDamagedFrom(log, 2)
	})
}

func TestUntrimmedSegmentWithAllBatchesStaysHeld(t *testing.T) {
	runWithRestoredSegment(t, backupLogBatchCount, func(m *archiveMachine, log *modelLog, path string) {
		// A lack of resources during the scan proves no damage.
		m.setFault(failMatching(newLogPattern, syscall.ENOMEM, math.MaxInt, memoryfilesystem.OperationRead))
		m.startWithFinalLength(log)
		waitForBackgroundTasks()
		if _, isChecked := m.ListUnreliable(); isChecked {
			m.t.Error("is_checked=true although no read of the segment has succeeded")
		}
		m.clearFault()
		waitForBackgroundTasks()
		m.checkDamagedFrom(log, backupLogBatchCount)
		m.checkNoOldContent(log)
		if actual := m.disks.Content(path); !bytes.Equal(actual, log.data) {
			m.t.Errorf("the trimmed segment has %d bytes or other content, expected the %d that were written", len(actual), log.length())
		}
	})
}

func TestTrimmingAnUntrimmedCatalogedSegmentKeepsACorruptBatch(t *testing.T) {
	for _, offsetBytes := range []int64{2, 2000} {
		runWithRestoredSegment(t, backupLogBatchCount, func(m *archiveMachine, log *modelLog, path string) {
			m.disks.FlipBit(path, (backupLogBatchCount-1)*reuseBatchBytes+offsetBytes)
			expected := m.disks.Content(path)[:log.length()]
			m.startWithFinalLength(log)
			_, err := m.ListFragments(log.id, rangeset.Range{End: log.length()}, nil)
			m.check(err)
			m.checkDamagedFrom(log, backupLogBatchCount-1)
			if actual := m.disks.Content(path); !bytes.Equal(actual, expected) {
				m.t.Errorf("offset=%d: the trimmed segment has %d bytes or other content, expected %d", offsetBytes, len(actual), len(expected))
			}
		})
	}
}

func TestTrimmingAnOlderVersionKeepsAConcurrentRepair(t *testing.T) {
	runWithRestoredSegment(t, 2, func(m *archiveMachine, log *modelLog, _ string) {
		m.startWithFinalLength(log)
		var isBlocked atomic.Bool
		resume := make(chan struct{})
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationTruncate && strings.HasSuffix(path, ".log") && isBlocked.CompareAndSwap(false, true) {
				<-resume
			}
			return nil
		})
		results := make(chan error, 2)
		go func() {
			_, err := m.ListFragments(log.id, rangeset.Range{End: log.length()}, nil)
			results <- err
		}()
		synctest.Wait()
		go func() {
			results <- m.Restore(diskqueue.Repair, log.id, rangeset.Range{Start: 2 * reuseBatchBytes, End: log.length()}, newFetch(log.data))
		}()
		synctest.Wait()
		close(resume)
		m.check(errors.Join(<-results, <-results))
		m.checkHeld(log, log.length())
	})
}

// catalogTruncatedSegment leaves m stopped, with a whole-file extent of the first two batches of log.
// It returns the path of that segment, and a function that restores all batches to it.
func (m *archiveMachine) catalogTruncatedSegment(log *modelLog, isBackupTrimmed bool) (path string, restoreBackup func()) {
	m.writeLog(log)
	path = m.findFiles(newLogPattern)[0]
	backup := m.disks.Snapshot(path)
	m.losePower(nil)
	if isBackupTrimmed {
		m.start()
		waitForBackgroundTasks()
		backup = m.disks.Snapshot(path)
		m.losePower(nil)
	}
	m.disks.Truncate(path, 2*reuseBatchBytes)
	for _, other := range m.findFiles(`logs/0000000002-[^/]*/`) {
		if other != path {
			m.disks.Delete(other)
		}
	}
	// The first start writes the index, and the second adopts it as the whole file.
	for range 2 {
		m.disks.Delete(m.findFiles(`rows$`)[0])
		m.start()
		waitForBackgroundTasks()
		m.losePower(nil)
	}
	return path, func() { m.disks.Restore(path, backup) }
}

// startWithTruncatedLength makes recovery skip log after catalogTruncatedSegment.
func (m *archiveMachine) startWithTruncatedLength(log *modelLog) {
	m.t.Helper()
	m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: 2 * reuseBatchBytes}))
	waitForBackgroundTasks()
}

func TestTrimmingKeepsRestoredBatchesAfterAWholeFileExtent(t *testing.T) {
	for _, isBackupTrimmed := range []bool{false, true} {
		runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
			log := newFilledLog(2, backupLogBatchCount, 'n')
			path, restoreBackup := m.catalogTruncatedSegment(log, isBackupTrimmed)
			restoreBackup()
			// The first search after each start trims the segment.
			for range 2 {
				m.startWithTruncatedLength(log)
				m.checkNoOldContent(log)
				if actual := m.disks.Content(path); !bytes.Equal(actual, log.data) {
					m.t.Fatalf("is_backup_trimmed=%t: the segment has %d bytes or other content, expected %d", isBackupTrimmed, len(actual), log.length())
				}
				m.losePower(nil)
			}
			m.startWithTruncatedLength(log)
			m.check(m.AdoptCorrupt(log.id, rangeset.Range{End: log.length()}))
			m.checkHeld(log, log.length())
		})
	}
}

func TestReplacingAWholeFileExtentKeepsAnotherExtentOfItsSegment(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, backupLogBatchCount, 'n')
		path, restoreBackup := m.catalogTruncatedSegment(log, true)
		restoreBackup()
		m.startWithTruncatedLength(log)
		m.check(m.AdoptCorrupt(log.id, rangeset.Range{End: log.length()}))
		waitForBackgroundTasks()
		// New damage in another log syncs the catalog.
		m.ReportDamage(m.log.id, m.log.batches[0].Range())
		waitForBackgroundTasks()
		m.losePower(nil)
		m.startWithFinalLength(log)
		waitForBackgroundTasks()
		// The write error makes the repair move the first extent to a new file.
		m.disks.FlipBit(path, 2000)
		m.ReportDamage(log.id, log.batches[0].Range())
		m.setFault(func(operation memoryfilesystem.Operation, candidate string) error {
			if operation == memoryfilesystem.OperationWrite && candidate == path {
				return syscall.EIO
			}
			return nil
		})
		for range 2 {
			_ = m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch(log.data)) // checkHeld verifies the result.
			waitForBackgroundTasks()
		}
		if paths := m.findFiles(newLogPattern); len(paths) != 2 {
			m.t.Fatalf("segments = %v, expected %s and the replacement of its first extent", paths, path)
		}
		m.checkHeld(log, log.length())
	})
}

func TestRecoveryIndexesRestoredBatchesThatFollowAnotherSegment(t *testing.T) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		_, restoreBackup := m.catalogTruncatedSegment(newFilledLog(2, backupLogBatchCount, 'n'), true)
		// Recovery always measures the last 8 extents, so more than those follow the gap at batch 3.
		log := newFilledLog(2, backupLogBatchCount+9*8, 'n')
		m.start()
		m.check(m.Write(log.batches[2:3]))
		m.check(m.Write(log.batches[backupLogBatchCount:]))
		m.CloseSegments(log.id)
		waitForBackgroundTasks()
		// New damage in another log syncs the catalog.
		m.ReportDamage(m.log.id, m.log.batches[0].Range())
		waitForBackgroundTasks()
		m.losePower(nil)
		restoreBackup()
		m.startWithFinalLength(log)
		m.checkHeld(log, log.length())
	})
}
