package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// failMatching fails the first count of these operations on paths that match pattern.
func failMatching(pattern string, err error, count int64, operations ...memoryfilesystem.Operation) func(memoryfilesystem.Operation, string) error {
	var failedCount atomic.Int64
	expression := regexp.MustCompile(pattern)
	return func(operation memoryfilesystem.Operation, path string) error {
		if slices.Contains(operations, operation) && expression.MatchString(path) && failedCount.Add(1) <= count {
			return err
		}
		return nil
	}
}

func TestFileDamageIsDetectedAndRepaired(t *testing.T) {
	faults := map[string]func(m *machine, path string, size int64){
		"first byte":  func(m *machine, path string, _ int64) { m.disks.FlipBit(path, 0) },
		"middle byte": func(m *machine, path string, size int64) { m.disks.FlipBit(path, size/2+77) },
		"last byte":   func(m *machine, path string, size int64) { m.disks.FlipBit(path, size-1) },
		"truncated":   func(m *machine, path string, size int64) { m.disks.Truncate(path, size/2+1) },
		"deleted":     func(m *machine, path string, _ int64) { m.disks.Delete(path) },
		"misdirected": func(m *machine, path string, size int64) {
			m.disks.Overwrite(path, size/2, m.disks.Content(path)[:size/2])
		},
	}
	for _, files := range []string{`\.log$`, `\.idx$`, `rows$`, `\.(log|idx)$`, `\.idx$|rows$`, `\.log$|rows$`, `\.(log|idx)$|rows$`} {
		for name, damage := range faults {
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/restart=%t", files, name, isRestarted), func(t *testing.T) {
					t.Parallel()
					runMachine(t, 2, func(m *machine) {
						expected, log := m.startWithLog()
						for _, path := range m.findFiles(files) {
							damage(m, path, int64(len(m.disks.Content(path))))
						}
						if isRestarted {
							m.restart()
						}
						m.verifyLog(log)
						m.repairLog(log)
						m.checkComplete(expected)
						m.restart()
						m.checkComplete(expected)
					})
				})
			}
		}
	}
}

func TestRestoreFetchesOnlyTheDamagedBatch(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		damaged, segmentCount := log.batches[1].Range(), len(m.findFiles(`\.log$`))
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], int64(damaged.Start))
		m.verifyLog(log)
		waitForBackgroundTasks()
		m.restart()
		if actual := m.State(log.id).Damaged; !slices.Equal(actual, rangeset.Set{damaged}) {
			m.t.Fatalf("damaged ranges after a restart = %v, expected %v", actual, damaged)
		}
		if actual := m.repairLog(log); actual != damaged.Length() {
			m.t.Errorf("fetched bytes = %d, expected %d", actual, damaged.Length())
		}
		if actual := len(m.findFiles(`\.log`)); actual != segmentCount {
			m.t.Errorf("segment count = %d, expected %d", actual, segmentCount)
		}
		m.checkComplete(expected)
	})
}

func TestRestoreMergesDifferentlyDamagedCopies(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected := newModel(1)
		log := expected.addLog(3, 0)
		m.start()
		m.writeLog(log)
		b := log.batches[0]
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], batch.HeaderBytes)
		peer := slices.Clone(log.data)
		peer[b.Entries[0].Location.Position] ^= 1
		m.ReportDamage(log.id, b.Range())
		m.check(m.Restore(diskqueue.Repair, log.id, b.Range(), newFetch(peer)))
		m.checkComplete(expected)
	})
}

func TestRestoreKeepsPartialProgressAndWritesNothingWithoutProgress(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		lost, peer := log.batches[1].Range(), slices.Clone(log.data)
		clear(peer[lost.Start:lost.End])
		m.disks.Delete(m.findFiles(`\.log$`)[0])
		m.verifyLog(log)
		var paths [2]string
		for attempt := range paths {
			err := m.Restore(diskqueue.Repair, log.id, lost, newFetch(peer))
			if actual := m.State(log.id).Damaged; err == nil || !slices.Equal(actual, rangeset.Set{lost}) {
				m.t.Fatalf("Restore = %v with damaged ranges %v, expected an error and %v", err, actual, lost)
			}
			paths[attempt] = m.findFiles(`\.log$`)[0]
		}
		if paths[0] != paths[1] {
			m.t.Errorf("a restore without progress replaced %s with %s", paths[0], paths[1])
		}
		m.check(m.Write(log.batches[1:2]))
		m.checkComplete(expected)
	})
}

func TestRecoveryScansPastDamage(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.config.SegmentBytes = 1 << 30
		log := newModel(1).addLog(8, 0)
		m.start()
		m.writeLog(log)
		m.kill()
		header, payload, last := log.batches[1].Range(), log.batches[3].Range(), log.batches[7]
		for _, offset := range []uint64{header.Start, payload.End - 1, last.Range().End - 1} {
			m.disks.FlipBit(m.findFiles(`\.log$`)[0], int64(offset))
		}
		expected := storage.LogState{
			Indexed: rangeset.Set{{End: header.Start}, {Start: header.End, End: last.Offset}},
			Damaged: rangeset.Set{payload}, RecordedWatermark: last.Watermark,
		}
		for range 2 {
			m.restart()
			if actual := m.State(log.id); !reflect.DeepEqual(actual, expected) {
				m.t.Errorf("state = %+v, expected %+v", actual, expected)
			}
			waitForBackgroundTasks()
		}
	})
}

func TestTornBatchDoesNotHideItsValidCopy(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected := newModel(1)
		log := expected.addLog(4, 0)
		m.start()
		m.check(m.Write(log.batches[:2]))
		m.kill()
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], int64(log.batches[1].Range().End-1))
		m.start()
		m.writeLog(log)
		m.restart()
		m.checkComplete(expected)
	})
}

func TestDamagedIndexFailsLookupsUntilItIsRebuilt(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, _ := m.startWithLog()
		path := m.findFiles(`\.idx$`)[0]
		original := m.disks.Content(path)
		m.disks.Overwrite(path, 0, make([]byte, len(original)))
		query := protocol.Query{Kind: protocol.QueryChunks, Name: "a/1", Range: rangeset.Range{End: 1 << 40}, Limit: 1000}
		if entries, err := m.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, query, expected.visibleLength); err == nil {
			m.t.Errorf("Lookup returned %d entries from a damaged index", len(entries))
		}
		waitForBackgroundTasks()
		if !bytes.Equal(m.disks.Content(path), original) {
			m.t.Error("the rebuilt index differs from the original")
		}
		m.checkComplete(expected)
	})
}

func TestFailedSegmentIsNeverWrittenAgain(t *testing.T) {
	for name, fault := range map[string]struct {
		operation memoryfilesystem.Operation
		err       error
	}{
		"write": {memoryfilesystem.OperationWrite, syscall.EIO}, "short write": {memoryfilesystem.OperationWrite, io.ErrShortWrite}, "sync": {memoryfilesystem.OperationSync, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				expected := newModel(1)
				log := expected.addLog(10, 0)
				m.start()
				m.check(m.Write(log.batches[:1]))
				failedPath, hasFailed := m.findFiles(`\.log$`)[0], false
				m.setFault(func(operation memoryfilesystem.Operation, path string) error {
					if path != failedPath {
						return nil
					}
					if hasFailed {
						m.t.Errorf("%s of %s after it failed", operation, path)
					}
					if hasFailed = operation == fault.operation; hasFailed {
						return fault.err
					}
					return nil
				})
				m.writeLog(log)
				m.kill()
				m.clearFault()
				m.disks.Crash(nil)
				m.start()
				m.checkComplete(expected)
			})
		})
	}
}

func TestBytesOfAFailedSyncAreNotRecoveredFromThePageCache(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(2, 0)
		m.start()
		m.check(m.Write(log.batches[:1]))
		m.setFault(failMatching("", syscall.EIO, math.MaxInt, memoryfilesystem.OperationSync))
		if m.Write(log.batches[1:]) == nil {
			m.t.Fatal("Write succeeded without a sync")
		}
		m.kill()
		m.clearFault()
		m.start()
		if actual, expected := m.State(log.id).Indexed, (rangeset.Set{log.batches[0].Range()}); !slices.Equal(actual, expected) {
			m.t.Errorf("indexed ranges = %v, expected %v", actual, expected)
		}
	})
}

func TestRecoveryFindsBatchesThatAFailedWriteStored(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.config.SegmentBytes = 1 << 30
		log := newModel(1).addLog(2, 0)
		m.start()
		m.check(m.Write(log.batches[:1]))
		m.setFault(failMatching(".log", syscall.EIO, math.MaxInt, memoryfilesystem.OperationSync))
		if err := m.Write(log.batches[1:]); err == nil {
			m.t.Fatal("Write succeeded without a sync")
		}
		m.clearFault()
		waitForBackgroundTasks()
		m.kill()
		m.disks.RestoreDevice("/", m.disks.Snapshot("/")) // The device has the bytes despite the error.
		m.start()
		if actual := m.State(log.id).Indexed; !actual.Contains(rangeset.Range{End: log.length()}) {
			m.t.Errorf("indexed ranges = %v, expected all %d bytes", actual, log.length())
		}
	})
}

func TestReadErrorsDuringRecoveryAreNotAbsence(t *testing.T) {
	for _, operation := range []memoryfilesystem.Operation{memoryfilesystem.OperationRead, memoryfilesystem.OperationOpen, memoryfilesystem.OperationList, memoryfilesystem.OperationSize} {
		for _, errorCount := range []int64{1, math.MaxInt} {
			runMachine(t, 1, func(m *machine) {
				m.config.SegmentBytes = 1 << 30
				expected := newModel(1)
				log := expected.addLog(2, 0)
				m.start()
				m.writeLog(log)
				m.setFault(failMatching("/logs", syscall.EIO, errorCount, operation))
				m.restart()
				isComplete := m.State(log.id).Indexed.Length() == log.length()
				if hasAllDisks := m.Health().HasAllDisks; isComplete != (errorCount == 1) || hasAllDisks != isComplete {
					m.t.Errorf("%d errors of %s: is_complete=%t has_all_disks=%t", errorCount, operation, isComplete, hasAllDisks)
				}
				m.clearFault()
				waitForBackgroundTasks()
				m.checkDiskStates(true, protocol.DiskHealthy)
				log.acknowledged = rangeset.Set{{End: log.length()}}
				m.check(expected.compare(m.Store))
			})
		}
	}
}

func TestProjectionsAreWriteOnceAndRepaired(t *testing.T) {
	runMachine(t, 4, func(m *machine) {
		m.start()
		expected := [][]byte{[]byte("first"), []byte("second"), []byte("third")}
		for position, encoded := range expected {
			m.check(m.PutProjection(uint64(position+1), encoded))
		}
		m.check(m.PutProjection(2, expected[1]))
		if err := m.PutProjection(2, []byte("other")); !errors.Is(err, storage.ErrProjectionConflict) {
			m.t.Errorf("PutProjection = %v, expected %v", err, storage.ErrProjectionConflict)
		}
		checkLoad := func(expected [][]byte) {
			m.t.Helper()
			m.restart()
			if _, actual := m.LoadProjections(); !slices.EqualFunc(actual, expected, bytes.Equal) {
				m.t.Fatalf("projections = %q, expected %q", actual, expected)
			}
		}
		copies := m.findFiles(`projections/0*2$`)
		m.disks.FlipBit(copies[0], 18)
		m.disks.Delete(copies[1])
		checkLoad(expected)
		m.disks.Delete(copies[2])
		checkLoad(expected)
		for _, path := range copies {
			m.disks.Truncate(path, 20)
		}
		checkLoad(expected[:1])
		m.check(m.PutProjection(2, expected[1]))
		checkLoad(expected)
	})
}

func TestClusterMapNeverStepsBack(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		for _, version := range []uint64{1, 3, 2} {
			m.check(m.PutClusterMap(version, fmt.Append(nil, version)))
		}
		m.disks.FlipBit("/data/disk1/cluster-map", 9)
		m.restart()
		if actual := m.LoadClusterMap(); string(actual) != "3" {
			m.t.Errorf("cluster map = %q, expected version 3", actual)
		}
	})
}

func TestRestoreKeepsBytesThatItCannotRead(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		lastCopy, peer := log.batches[1].Range(), slices.Clone(log.data)
		clear(peer[lastCopy.Start:lastCopy.End])
		m.setFault(failMatching("/logs", syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
		m.verifyLog(log)
		if err := m.Restore(diskqueue.Repair, log.id, lastCopy, newFetch(peer)); err == nil {
			m.t.Fatalf("Restore succeeded without a readable copy of %v", lastCopy)
		}
		m.clearFault()
		for damaged := m.State(log.id).Damaged; len(damaged) > 0; damaged = m.State(log.id).Damaged {
			m.check(m.Restore(diskqueue.Repair, log.id, damaged[0], newFetch(peer)))
		}
		waitForBackgroundTasks()
		m.checkComplete(expected)
	})
}

func TestRestoreKeepsItsNewFileIfTheIndexCannotBeWritten(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		m.disks.Truncate(m.findFiles(`\.log$`)[0], 0) // Smaller damage is repaired in place.
		m.verifyLog(log)
		m.setFault(failMatching(".idx", syscall.EIO, math.MaxInt, memoryfilesystem.OperationCreate))
		if err := m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch(log.data)); err == nil {
			m.t.Fatal("Restore succeeded without an index file")
		}
		m.clearFault()
		// The peer has lost its copy since.
		m.check(m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch()))
		waitForBackgroundTasks()
		m.checkComplete(expected)
	})
}

func TestReadRawReturnsWhatFollowsAGap(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(2, 0)
		m.start()
		m.check(m.Write(log.batches[1:2]))
		stored := log.batches[1].Range()
		actual, err := m.ReadRaw(diskqueue.Repair, log.id, rangeset.Range{End: log.length()})
		m.check(err)
		if expected := append(make([]byte, stored.Start), log.data[stored.Start:stored.End]...); !slices.Equal(actual.Bytes, expected) {
			m.t.Errorf("ReadRaw returned %d bytes, expected zeros and then range %v", len(actual.Bytes), stored)
		}
	})
}

func TestVerifyFindsTruncatedPadding(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		path := m.findFiles(`\.log$`)[0]
		m.disks.Truncate(path, int64(len(m.disks.Content(path))-1))
		m.verifyLog(log)
		if len(m.State(log.id).Damaged) == 0 {
			m.t.Errorf("no damage was found after %s lost its last byte", path)
		}
	})
}

func TestRestoreUsesALocalFileThatTheCatalogDoesNotName(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		path := m.findFiles(`\.log$`)[0]
		m.disks.Restore(filepath.Join(filepath.Dir(path), "0000000000000000-0000000000000001.log"), m.disks.Snapshot(path))
		m.disks.FlipBit(path, 0)
		m.verifyLog(log)
		m.check(m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch()))
		m.checkComplete(expected)
	})
}

func TestRestoreKeepsAFileWithBytesOutsideTheExtent(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(2, 0)
		m.start()
		m.check(m.Write(log.batches[:2]))
		m.kill()
		path, second := m.findFiles(`\.log$`)[0], log.batches[1].Range()
		for _, indexPath := range m.findFiles(`\.idx$|catalog-`) {
			m.disks.Delete(indexPath)
		}
		// The first batch is unreadable only during recovery, so no extent covers it.
		m.disks.FlipBit(path, 0)
		m.start()
		m.disks.FlipBit(path, 0)
		m.ReportDamage(log.id, second)
		m.check(m.Restore(diskqueue.Repair, log.id, second, newFetch(log.data)))
		if actual := m.findFiles(`\.log$`); !slices.Contains(actual, path) {
			m.t.Errorf("segments = %q, expected %s, which has the only copy of the first batch", actual, path)
		}
	})
}

func TestDamageIsNotProvenWhileAnotherFileHasTheBatch(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(1, 0)
		m.start()
		m.check(m.Write(log.batches[:1]))
		path, stored := m.findFiles(`\.log$`)[0], log.batches[0].Range()
		copyPath := path[:len(path)-len("00000000.log")] + "00000000.log"
		m.check(filesystem.WriteFileAtomically(m.disks, copyPath, m.disks.Content(path)))
		m.disks.FlipBit(path, 0)
		if m.IsDamageProven(log.id, stored) {
			m.t.Errorf("damage of %v is proven, although %s has it intact", stored, copyPath)
		}
		m.disks.FlipBit(copyPath, 0)
		if !m.IsDamageProven(log.id, stored) {
			m.t.Errorf("damage of %v is not proven, although every copy is damaged", stored)
		}
	})
}

func TestCatalogRebuildKeepsAnExtentThatARestoreHasInserted(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, log := m.startWithLog()
		firstIndex, lastBatch, release := m.findFiles(`\.idx$`)[0], log.batches[len(log.batches)-1].Range(), make(chan struct{})
		failCatalog := failMatching("/rows", syscall.EIO, 1, memoryfilesystem.OperationSync)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationRead && path == firstIndex {
				<-release
			}
			return failCatalog(operation, path)
		})
		m.ReportDamage(log.id, lastBatch)
		waitForBackgroundTasks() // The rebuild waits at the first extent.
		m.check(m.Restore(diskqueue.Repair, log.id, lastBatch, newFetch(log.data)))
		indexes, segments := m.findFiles(`\.idx$`), m.findFiles(`\.log$`)
		m.disks.Delete(indexes[len(indexes)-1])
		m.disks.FlipBit(segments[len(segments)-1], 0)
		close(release)
		waitForBackgroundTasks()
		m.verifyLog(log)
		m.repairLog(log)
		m.checkComplete(expected)
	})
}
