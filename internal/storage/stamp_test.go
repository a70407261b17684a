package storage_test

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// countReads counts the reads of the files whose path has suffix.
func (m *machine) countReads(suffix string) *atomic.Int64 {
	var readCount atomic.Int64
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, suffix) {
			readCount.Add(1)
		}
		return nil
	})
	return &readCount
}

// clearBatch overwrites the segment at path with a copy that has zeros in place of one batch, and paddingBytes after its end.
func (m *machine) clearBatch(path string, batchIndex, paddingBytes int) {
	content := m.disks.Content(path)
	clear(content[batchIndex*reuseBatchBytes:][:reuseBatchBytes])
	m.disks.Rewrite(path, append(content, make([]byte, paddingBytes)...))
}

// checkSecondBatchDamaged fails unless the files are checked, and exactly that batch is Damaged.
func (m *machine) checkSecondBatchDamaged(log *modelLog) {
	m.t.Helper()
	_, isChecked := m.ListUnreliable()
	if actual, expected := m.State(log.id).Damaged, (rangeset.Set{log.batches[1].Range()}); !isChecked || !slices.Equal(actual, expected) {
		m.t.Errorf("Damaged = %v, is_checked=%t; expected %v and true", actual, isChecked, expected)
	}
}

// A backup program that the writer overtakes copies zeros in place of some batches, and no footer.
func TestSegmentThatWasClosedDuringItsBackupIsDamaged(t *testing.T) {
	for _, paddingBytes := range []int{0, 2 * reuseBatchBytes} {
		for _, isFinal := range []bool{false, true} {
			t.Run(fmt.Sprintf("padding_bytes=%d/is_final=%t", paddingBytes, isFinal), func(t *testing.T) {
				runWithRestoredSegment(t, backupLogBatchCount, func(m *archiveMachine, log *modelLog, path string) {
					m.disks.Truncate(path, int64(log.length()))
					m.clearBatch(path, 1, paddingBytes)
					// The second start has the damage only from the catalog.
					for range 2 {
						if isFinal {
							m.startWithFinalLength(log)
						} else {
							m.start()
						}
						m.checkSecondBatchDamaged(log)
						m.losePower(nil)
					}
				})
			})
		}
	}
}

// The trimmed file has exactly the cataloged length and no footer, and the catalog has not recorded its damage.
func TestDamageOfAnOlderVersionSurvivesACrashAfterItsTrimming(t *testing.T) {
	runWithRestoredSegment(t, backupLogBatchCount, func(m *archiveMachine, log *modelLog, path string) {
		m.clearBatch(path, 1, 0)
		rowsPath := m.findFiles(`rows$`)[0]
		rows := m.disks.Snapshot(rowsPath)
		m.start()
		m.kill()
		if actual := len(m.disks.Content(path)); actual != len(log.data) {
			m.t.Fatalf("the segment has %d bytes, expected the %d of its extent", actual, len(log.data))
		}
		m.disks.Restore(rowsPath, rows)
		m.startWithFinalLength(log)
		m.checkSecondBatchDamaged(log)
	})
}

func TestOlderVersionOfASegmentOffersNoOldContent(t *testing.T) {
	runWithRestoredSegment(t, 2, func(m *archiveMachine, log *modelLog, _ string) {
		m.start()
		m.checkNoOldContent(log)
	})
}

func TestSegmentThatARunningStoreAdoptsIsScanned(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newFilledLog(1, 8, 'n')
		m.start()
		m.writeLog(log)
		waitForBackgroundTasks()
		m.kill()
		path := m.findFiles(`\.log$`)[0]
		m.clearBatch(path, 1, 0)
		backup := m.disks.Snapshot(filepath.Dir(path))
		m.disks.Delete(filepath.Dir(path))
		m.disks.Delete(m.findFiles(`rows$`)[0])
		m.start()
		m.disks.Restore(filepath.Dir(path), backup)
		m.AdoptFiles(nil)
		waitForBackgroundTasks()
		m.checkSecondBatchDamaged(log)
	})
}

func TestReplacedPackIsVerified(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		m.kill()
		path := m.findFiles(`\.pack$`)[0]
		content := m.disks.Content(path)
		clear(content[2*pack.BlockBytes:][:pack.BlockBytes])
		m.disks.Rewrite(path, content)
		m.start()
		if _, isChecked := m.ListUnreliable(); !isChecked || len(m.State(m.log.id).Damaged) == 0 {
			t.Errorf("is_checked=%t, state=%+v; expected true and damage", isChecked, m.State(m.log.id))
		}
	})
}

func TestOnlyACopyOfTheFilesIsScanned(t *testing.T) {
	for _, suffix := range []string{".log", ".pack"} {
		runArchiveMachine(t, 1, func(m *archiveMachine) {
			m.writeUnarchived()
			var headerCount int64
			if suffix == ".pack" {
				m.sealLog()
				waitForBackgroundTasks()
				headerCount = int64(len(m.listPacks()))
			}
			expectScan := func(event string, isExpected bool) {
				readCount := m.countReads(suffix)
				m.machine.start()
				if _, isChecked := m.ListUnreliable(); !isChecked || readCount.Load() > headerCount != isExpected {
					t.Errorf("after %s: %d reads of %s files with %d headers, is_checked=%t; expected is_scanned=%t", event, readCount.Load(), suffix, headerCount, isChecked, isExpected)
				}
			}
			m.kill()
			expectScan("a crash", false)
			m.losePower(nil)
			expectScan("a power loss", false)
			m.kill()
			m.disks.Restore("/data", m.disks.Snapshot("/data"))
			expectScan("a copy", true)
			m.losePower(nil)
			expectScan("the scan of a copy", false)
		})
	}
}

// unstampedCatalog stores only the rows that releases up to v0.5 had.
type unstampedCatalog struct{ catalog.Catalog }

func (c unstampedCatalog) Insert(rows iter.Seq2[[]byte, []byte]) error {
	return c.Catalog.Insert(func(yield func(key, value []byte) bool) {
		rows(func(key, value []byte) bool { return key[0] > index.FirstUnusedTable || yield(key, value) })
	})
}

// writeUnstampedLog leaves m stopped, with a catalog that has no stamps. It returns the last segment as it was while open.
func (m *machine) writeUnstampedLog(log *modelLog) (last fileCopy) {
	openCatalog := m.config.OpenCatalog
	m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
		opened, err := openCatalog(directory, queue, onFailure)
		return unstampedCatalog{opened}, err
	}
	m.start()
	for batches := range slices.Chunk(log.batches, 4) {
		waitForBackgroundTasks() // It lets the store prepare a spare file.
		m.check(m.Write(batches))
	}
	paths := m.findFiles(`\.log$`)
	last.path = paths[len(paths)-1]
	last.content = m.disks.Content(last.path)
	m.CloseSegments(log.id)
	waitForBackgroundTasks()
	m.kill()
	m.config.OpenCatalog = openCatalog
	return last
}

func TestUpgradeScansTheSegments(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newFilledLog(1, 16, 'n')
		m.writeUnstampedLog(log)
		m.clearBatch(m.findFiles(`\.log$`)[0], 1, 0)
		m.start()
		m.checkSecondBatchDamaged(log)
	})
}

func TestUpgradeOfManySegmentsScansOnlyThoseOfAnotherLength(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.writesZeros = true
		log := newFilledLog(1, 300*8, 'n')
		last := m.writeUnstampedLog(log)
		paths := m.findFiles(`\.log$`)
		m.clearBatch(paths[0], 1, reuseBatchBytes)
		// Recovery trims this one to the right length before the files are checked.
		m.disks.Rewrite(last.path, last.content)
		m.clearBatch(last.path, 0, 0)
		readCount := m.countReads(".log")
		m.start()
		if damaged := m.State(log.id).Damaged; len(damaged) != 2 || damaged[0] != log.batches[1].Range() {
			t.Errorf("Damaged = %v, expected one batch of the first and one of the last segment", damaged)
		}
		if actual := readCount.Load(); actual > 20 {
			t.Errorf("%d reads of %d segments, expected only those of two", actual, len(paths))
		}
		m.kill()
		m.clearBatch(paths[100], 0, 0)
		m.start()
		if damaged := m.State(log.id).Damaged; len(damaged) != 3 {
			t.Errorf("Damaged = %v, expected also the first batch of a segment that was replaced after the upgrade", damaged)
		}
	})
}

// runWithLongerSegment runs test on a running store whose segment at path has batches beyond its extent, and their only copy.
func runWithLongerSegment(t *testing.T, test func(m *archiveMachine, log *modelLog, path string)) {
	runReuseMachine(t, newFilledLog(1, 8, 'o'), func(m *archiveMachine) {
		log := newFilledLog(2, backupLogBatchCount, 'n')
		path, restoreBackup := m.catalogTruncatedSegment(log, true)
		restoreBackup()
		m.startWithTruncatedLength(log)
		test(m, log, path)
		if !bytes.Equal(m.disks.Content(path), log.data) {
			t.Errorf("%s has %d bytes or other content, expected the %d that were restored", path, len(m.disks.Content(path)), log.length())
		}
	})
}

func TestRestoreAfterAReadErrorKeepsALongerSegment(t *testing.T) {
	runWithLongerSegment(t, func(m *archiveMachine, log *modelLog, path string) {
		m.setFault(failMatching(path+"$", syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
		extent := rangeset.Range{End: 2 * reuseBatchBytes}
		m.ReportDamage(log.id, extent)
		m.check(m.Restore(diskqueue.Repair, log.id, extent, newFetch(log.data)))
		time.Sleep(time.Minute)
	})
}

func TestArchivingKeepsALongerSegment(t *testing.T) {
	runWithLongerSegment(t, func(m *archiveMachine, log *modelLog, _ string) {
		// The first extent fills a pack, and the log goes on.
		m.kill()
		m.config.PackBytes = 2 * reuseBatchBytes
		m.committed.Store(&storage.CommittedLength{Bytes: log.length()})
		m.startWithTruncatedLength(log)
		m.StartArchiver()
		time.Sleep(time.Minute)
		if packs := m.findFiles(`logs/0000000002-.*\.pack$`); len(packs) != 1 {
			m.t.Fatalf("packs = %q, expected one", packs)
		}
	})
}

// A seal reports what recovery has indexed. The segments of an earlier process may be larger than the present limit.
func TestRecoveryIndexesTheRestOfAnySegment(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		const batchCount = 2000 // That is more than a segment and a batch of the largest size.
		log := newFilledLog(1, batchCount+1, 'n')
		m.start()
		m.writeLog(&modelLog{batches: log.batches[:batchCount]})
		m.CloseSegments(log.id)
		waitForBackgroundTasks()
		m.kill()
		m.disks.Rewrite(m.findFiles(`\.log$`)[0], log.data)
		m.start()
		if actual := m.State(log.id).Indexed; !m.Health().HasAllDisks || !actual.Contains(rangeset.Range{End: log.length()}) {
			t.Errorf("Indexed = %v, expected all %d bytes", actual, log.length())
		}
	})
}

func TestSegmentWithAFailedWriteIsNotRecycled(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.config.SegmentBytes, m.config.PackBytes = 2*segmentBytes, 4*segmentBytes
		m.log = newFilledLog(1, 32, 'o')
		m.log.visibleLength = m.log.length()
		m.start()
		// The failed write is the last of the last segment, which is then almost full.
		m.check(m.Write(m.log.batches[:31]))
		m.setFault(failMatching(`\.log$`, syscall.EIO, 1, memoryfilesystem.OperationWrite))
		m.check(m.Write(m.log.batches[31:]))
		m.archiveOldLog()
		if spares := m.findFiles(sparePattern); len(spares) != 1 {
			t.Errorf("spare files = %q, expected only that of the segment without a failed write", spares)
		}
	})
}
