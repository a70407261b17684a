package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"regexp"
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
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const packBytes = 160 << 10

// archiveMachine is a machine with one log disk, some archive disks and one log.
type archiveMachine struct {
	*machine
	expected  *model
	log       *modelLog
	committed atomic.Pointer[storage.CommittedLength]
}

// runArchiveMachine runs test before the store is open. Nothing is committed yet.
func runArchiveMachine(t *testing.T, archiveDiskCount int, test func(m *archiveMachine)) {
	t.Helper()
	runMachine(t, 1, func(base *machine) {
		m := &archiveMachine{machine: base, expected: newModel(1)}
		m.log = m.expected.addLog(100, 3)
		m.config.PackBytes = packBytes
		m.config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
		for number := range archiveDiskCount {
			m.config.ArchiveDirectories = append(m.config.ArchiveDirectories, fmt.Sprintf("/data/archive%d", number))
		}
		m.committed.Store(&storage.CommittedLength{})
		m.config.Chain.FindCommittedLength = func(cluster.EpochID) storage.CommittedLength { return *m.committed.Load() }
		test(m)
	})
}

func (m *archiveMachine) start() {
	m.t.Helper()
	m.machine.start()
	m.StartArchiver()
}

func (m *archiveMachine) sealLog() {
	m.committed.Store(&storage.CommittedLength{Bytes: m.log.visibleLength, IsFinal: true})
}

// writeUnarchived starts a process and writes the log.
func (m *archiveMachine) writeUnarchived() {
	m.t.Helper()
	m.start()
	m.writeLog(m.log)
	m.log.acknowledged = rangeset.Set{{End: m.log.length()}}
	m.CloseSegments(m.log.id)
	waitForBackgroundTasks()
}

func (m *archiveMachine) writeArchived() {
	m.t.Helper()
	m.writeUnarchived()
	m.sealLog()
	waitForBackgroundTasks()
	m.checkArchived()
}

func (m *archiveMachine) listPacks() (ids []pack.ID) {
	for _, path := range m.findFiles(`\.pack$`) {
		id, _ := m.log.parsePackPath(path)
		ids = append(ids, id)
	}
	return ids
}

// listExpectedPacks applies the boundary rule to the batches below length.
func (m *archiveMachine) listExpectedPacks(committed storage.CommittedLength) (ids []pack.ID) {
	start := uint64(0)
	for _, b := range m.log.batches {
		end := b.Range().End
		if end <= committed.Bytes && (end/packBytes > start/packBytes || committed.IsFinal && end == committed.Bytes) {
			ids = append(ids, pack.ID{Log: m.log.id, Range: rangeset.Range{Start: start, End: end}})
			start = end
		}
	}
	return ids
}

// checkArchived checks that the sealed log is in the packs that the boundary rule gives, and nowhere else.
func (m *archiveMachine) checkArchived() {
	m.t.Helper()
	if actual, expected := m.listPacks(), m.listExpectedPacks(*m.committed.Load()); !slices.Equal(actual, expected) {
		m.t.Fatalf("packs = %v, expected %v", actual, expected)
	}
	if leftovers := m.findFiles(`disk0/logs/|logs/.*\.tmp$`); len(leftovers) > 0 || *m.UnarchivedBytes() != 0 {
		m.t.Fatalf("leftover files = %q, unarchived bytes = %d; expected none", leftovers, *m.UnarchivedBytes())
	}
	m.check(m.expected.compare(m.Store))
	for _, b := range m.log.batches {
		m.check(checkArchivedRead(m.Store, m.expected, b, b.Range().End <= m.log.visibleLength))
	}
}

// checkArchivedRead checks what ReadArchived returns for the appends of b, which must be all of them if isArchived.
func checkArchivedRead(store *storage.Store, expected *model, b *batch.Batch, isArchived bool) error {
	for position := range b.Entries {
		entry := &b.Entries[position]
		if entry.Kind != record.KindAppend {
			continue
		}
		actual := make([]byte, entry.Length)
		count, _ := store.ReadArchived(diskqueue.Requester{}, entry.Name, entry.Offset, actual, expected.visibleLength)
		isVisible := b.Range().End <= expected.visibleLength(b.Log)
		if !bytes.Equal(actual[:count], b.Payload(entry)[:count]) || isArchived && count < len(actual) || !isVisible && count > 0 {
			return fmt.Errorf("ReadArchived of record %d of batch %v returned %d of %d bytes, or other bytes", position, b.Range(), count, len(actual))
		}
	}
	return nil
}

func TestSealedLogIsArchivedAndSurvivesPowerLoss(t *testing.T) {
	runArchiveMachine(t, 3, func(m *archiveMachine) {
		m.writeArchived()
		m.kill()
		m.disks.Crash(nil)
		m.start()
		time.Sleep(15 * time.Second) // Reclamation deletes the segments whose deletion was not durable.
		m.checkArchived()
	})
}

func TestPackHoldsOnlyCommittedBatches(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeUnarchived()
		for _, b := range m.log.batches[:60] {
			committed := storage.CommittedLength{Bytes: b.Range().End}
			m.committed.Store(&committed)
			time.Sleep(time.Second)
			if actual, expected := m.listPacks(), m.listExpectedPacks(committed); !slices.Equal(actual, expected) {
				t.Fatalf("committed length %d: packs = %v, expected %v", committed.Bytes, actual, expected)
			}
		}
		packs := m.listPacks()
		if actual, expected := *m.UnarchivedBytes(), m.log.batches[59].Range().End-packs[len(packs)-1].End; actual != expected {
			t.Errorf("unarchived bytes = %d, expected %d", actual, expected)
		}
		m.check(m.expected.compare(m.Store))
	})
}

func TestConsecutivePacksGoToDifferentDisks(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.config.PackBytes = packBytes / 4
		m.writeUnarchived()
		for _, b := range m.log.batches {
			m.committed.Store(&storage.CommittedLength{Bytes: b.Range().End})
			time.Sleep(time.Second)
		}
		paths := m.findFiles(`\.pack$`)
		for position := 1; position < len(paths); position++ {
			if filepath.Dir(paths[position]) == filepath.Dir(paths[position-1]) {
				t.Errorf("consecutive packs %s and %s are on one disk", paths[position-1], paths[position])
			}
		}
		if len(paths) < 10 {
			t.Errorf("pack count = %d, expected at least 10", len(paths))
		}
	})
}

func TestArchivedReadStopsAtTheVisibleLength(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		// A lone survivor's provisional seal can be shorter than what another server has archived.
		m.log.visibleLength = m.log.batches[10].Range().End
		for _, b := range m.log.batches {
			m.check(checkArchivedRead(m.Store, m.expected, b, false))
		}
		m.check(m.expected.compare(m.Store))
	})
}

func (m *archiveMachine) readPacks() map[pack.ID]string {
	contents := map[pack.ID]string{}
	for _, path := range m.findFiles(`\.pack$`) {
		id, _ := m.log.parsePackPath(path)
		contents[id] = string(m.disks.Content(path))
	}
	return contents
}

// The second server has segments that ignore the packs' boundaries, on a disk that becomes an archive disk.
func TestReclassifiedDiskGetsThePacksOfAnyOtherServer(t *testing.T) {
	var expected map[pack.ID]string
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeArchived()
		expected = m.readPacks()
	})
	runArchiveMachine(t, 0, func(m *archiveMachine) {
		m.config.Directories = []string{"/data/old"}
		m.writeUnarchived()
		m.kill()
		m.config.Directories, m.config.ArchiveDirectories, m.config.FormatEmpty = []string{"/data/disk0"}, []string{"/data/old"}, true
		m.start()
		m.check(m.expected.compare(m.Store))
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
		if !maps.Equal(m.readPacks(), expected) {
			t.Error("the packs of the two servers differ")
		}
		// Only the file with the batches beyond the seal remains, and its index.
		if segments, catalogs := m.findFiles(`\.log$`), m.findFiles(`old/catalog-`); len(segments) != 1 || len(catalogs) != 0 {
			t.Errorf("segments = %q, catalog files on the archive disk = %q; expected one segment", segments, catalogs)
		}
	})
}

func TestEveryCrashDuringArchivingKeepsEveryBatch(t *testing.T) {
	for _, isAligned := range []bool{true, false} {
		for operationCount, isComplete := int64(0), false; !isComplete; operationCount += 3 {
			runArchiveMachine(t, 2, func(m *archiveMachine) {
				m.expected = newModel(2)
				m.log = m.expected.addLog(36, 2)
				if !isAligned {
					m.config.PackBytes = math.MaxInt64
				}
				m.writeUnarchived()
				m.kill()
				m.config.PackBytes = packBytes
				m.start()
				m.operationsUntilKill.Store(operationCount)
				m.sealLog()
				time.Sleep(200 * time.Millisecond)
				isComplete = m.operationsUntilKill.Load() > 0
				m.kill()
				if operationCount%4 != 0 {
					m.disks.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))
				}
				if missing := m.log.acknowledged.Subtract(m.log.scanDevice(m.disks)); len(missing) > 0 {
					t.Fatalf("is_aligned=%t operation_count=%d: no segment or pack has %v", isAligned, operationCount, missing)
				}
				m.start()
				m.check(m.expected.compare(m.Store))
				time.Sleep(15 * time.Second)
				m.checkArchived()
			})
		}
	}
}

func TestPackThatReadsBackWrongIsNotRecorded(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeUnarchived()
		segments := m.findFiles(`\.log$`)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationOpen && strings.HasSuffix(path, ".pack.tmp") {
				m.disks.FlipBit(path, 2*pack.BlockBytes)
			}
			return nil
		})
		m.sealLog()
		waitForBackgroundTasks()
		if missing := m.log.acknowledged.Subtract(m.log.scanDevice(m.disks)); len(missing) > 0 || len(m.listPacks()) > 0 || len(m.findFiles(`\.log$`)) < len(segments) {
			t.Fatalf("missing ranges = %v, packs = %v; expected only the segments", missing, m.listPacks())
		}
		m.clearFault()
		waitForBackgroundTasks()
		m.checkArchived()
	})
}

func TestSegmentsStayUntilTheCatalogIsSynced(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeUnarchived()
		expected := m.findFiles(`\.log$`)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationWrite && strings.Contains(path, "catalog-") {
				return syscall.ENOSPC
			}
			return nil
		})
		m.committed.Store(&storage.CommittedLength{Bytes: m.log.visibleLength})
		waitForBackgroundTasks()
		if actual := m.findFiles(`\.log$`); !slices.Equal(actual, expected) || len(m.listPacks()) == 0 {
			t.Fatalf("segments = %q, packs = %v; expected packs and the segments %q", actual, m.listPacks(), expected)
		}
		m.clearFault()
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
	})
}

func TestSegmentOutlivesAPackThatWasDamagedBeforeItsReclamation(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeUnarchived()
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationRemove && strings.HasSuffix(path, ".log") || strings.Contains(path, "/spare/") {
				return syscall.EIO
			}
			return nil
		})
		m.sealLog()
		waitForBackgroundTasks()
		m.kill()
		m.clearFault()
		m.disks.FlipBit(m.findFiles(`\.pack$`)[0], 5*pack.BlockBytes)
		m.start()
		time.Sleep(15 * time.Second)
		m.check(m.Restore(diskqueue.Repair, m.log.id, m.log.batches[0].Range(), newFetch()))
		m.verifyLog(m.log)
		m.check(m.expected.compare(m.Store))
	})
}

func TestArchivingFailsTheDurabilityCheckWithoutEachSync(t *testing.T) {
	for _, pattern := range []string{`\.pack\.tmp$`, `archive0/logs/[^/]+$`} {
		runArchiveMachine(t, 1, func(m *archiveMachine) {
			m.skippedSyncs = regexp.MustCompile(pattern)
			m.writeUnarchived()
			m.committed.Store(&storage.CommittedLength{Bytes: m.log.visibleLength})
			waitForBackgroundTasks()
			m.kill()
			m.disks.Crash(nil)
			if m.log.scanDevice(m.disks).Contains(m.log.acknowledged[0]) && len(m.findFiles(`disk0/.*/0000000000000000-.*\.log$`)) == 0 {
				t.Errorf("without the syncs of %s, archiving succeeded and the check finds no loss", pattern)
			}
		})
	}
}

func TestDamagedSegmentIsRepairedBeforeItIsArchived(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeUnarchived()
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], 2000)
		m.sealLog()
		waitForBackgroundTasks()
		if actual, expected := m.listPacks(), m.listExpectedPacks(*m.committed.Load())[1:]; !slices.Equal(actual, expected) {
			t.Fatalf("packs = %v, expected %v", actual, expected)
		}
		m.repairLog(m.log)
		m.checkArchived()
	})
}

func TestSegmentWithoutItsIndexAndItsUncommittedEndIsArchived(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeUnarchived()
		last := m.log.batches[len(m.log.batches)-1]
		m.log.visibleLength = last.Offset
		m.log.acknowledged = rangeset.Set{{End: last.Offset}}
		path := slices.Max(m.findFiles(`\.log$`))
		m.disks.FlipBit(path, int64(len(m.disks.Content(path))-len(last.Bytes)))
		m.disks.Delete(slices.Max(m.findFiles(`\.idx$`)))
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
	})
}

func TestPatchOfADestroyedPackFails(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		m.disks.Delete(slices.Min(m.findFiles(`\.pack$`)))
		first := m.log.batches[0]
		entry := &first.Entries[slices.IndexFunc(first.Entries, func(entry record.Entry) bool { return entry.PayloadBytes() > 0 })]
		if err := m.Patch(m.log.id, first.Range(), entry.Location.Position, first.Payload(entry)); err == nil {
			t.Error("Patch = nil, expected an error, because no read can find the payload")
		}
	})
}

// Every range of a failed disk is Damaged, but only until that disk works again.
func TestPackThatARestoreFindsDeletedOnAFailedDiskStaysDamaged(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeArchived()
		deleted := m.listExpectedPacks(*m.committed.Load())[0]
		m.disks.Delete(slices.Min(m.findFiles(`\.pack$`)))
		m.setFault(failMatching("/data/archive0", syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite))
		for version := range uint64(3) {
			m.check(m.PutClusterMap(version, nil))
		}
		waitForBackgroundTasks()
		if err := m.Restore(diskqueue.Repair, m.log.id, deleted.Range, newFetch()); !errors.Is(err, storage.ErrNoValidCopy) {
			m.t.Fatalf("Restore without a peer = %v, expected %v", err, storage.ErrNoValidCopy)
		}
		m.clearFault()
		waitForBackgroundTasks()
		if actual := m.State(m.log.id).Damaged; !slices.Equal(actual, rangeset.Set{deleted.Range}) {
			m.t.Fatalf("damaged ranges = %v, expected %v", actual, deleted.Range)
		}
		m.repairLog(m.log)
		m.checkComplete(m.expected)
	})
}

func TestLostLogDiskCostsOnlyUnarchivedData(t *testing.T) {
	runArchiveMachine(t, 3, func(m *archiveMachine) {
		m.writeUnarchived()
		m.check(m.PutProjection(1, []byte("projection")))
		m.committed.Store(&storage.CommittedLength{Bytes: m.log.visibleLength})
		waitForBackgroundTasks()
		m.kill()
		m.disks.Delete("/data/disk0")
		m.config.FormatEmpty = true
		var readCount atomic.Int64
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationRead && strings.HasSuffix(path, ".pack") {
				readCount.Add(1)
			}
			return nil
		})
		m.start()
		packs := m.listPacks()
		m.log.acknowledged = rangeset.Set{{End: packs[len(packs)-1].End}}
		if actual := m.State(m.log.id).Indexed; !slices.Equal(actual, m.log.acknowledged) {
			t.Errorf("indexed = %v, expected %v", actual, m.log.acknowledged)
		}
		// Recovery reads each pack's header and summary. The file check then reads its header in the background.
		synctest.Wait()
		if _, isChecked := m.ListUnreliable(); !isChecked || readCount.Load() != int64(3*len(packs)) {
			t.Errorf("isChecked = %v after %d reads, expected true after three reads of each of %d packs", isChecked, readCount.Load(), len(packs))
		}
		if _, actual := m.LoadProjections(); len(actual) != 1 {
			t.Errorf("projections = %q, expected the copy of an archive disk", actual)
		}
		m.check(m.expected.compare(m.Store))
	})
}

func TestPackWithADamagedSummaryIsIndexedAndPackedAgain(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.expected = newModel(1)
		m.log = m.expected.addLog(100, 0)
		m.writeArchived()
		m.kill()
		path := m.findFiles(`\.pack$`)[1]
		m.disks.FlipBit(path, int64(len(m.disks.Content(path))-1))
		m.disks.Delete(m.findFiles(`/rows$`)[0])
		m.start()
		m.check(m.expected.compare(m.Store))
		time.Sleep(15 * time.Second)
		m.checkArchived()
		if slices.Contains(m.findFiles(`\.pack$`), path) {
			t.Errorf("the damaged pack %s remains", path)
		}
	})
}

func TestPackThatTheCatalogDoesNotNameCountsAsACopy(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.writeUnarchived()
		m.kill()
		unarchived := m.disks.Snapshot("/data/disk0")
		m.start()
		m.sealLog()
		waitForBackgroundTasks()
		m.kill()
		m.disks.RestoreDevice("/data/disk0", unarchived)
		first := m.log.batches[0]
		m.disks.FlipBit(m.findFiles(`disk0/.*\.log$`)[0], 100)
		m.machine.start()
		m.verifyLog(m.log)
		copies, err := m.ReadCopies(diskqueue.Requester{}, m.log.id, first.Range())
		if err != nil || !bytes.Contains(copies, first.Bytes) || m.IsDamageProven(m.log.id, first.Range()) {
			t.Fatalf("ReadCopies returned %d bytes, %v; expected the pack's copy, and no proof of damage", len(copies), err)
		}
		m.check(m.Restore(diskqueue.Repair, m.log.id, first.Range(), newFetch()))
		m.check(m.expected.compare(m.Store))
	})
}

func TestDamagedOrLostPackIsRestoredFromLogRanges(t *testing.T) {
	for name, damage := range map[string]func(m *archiveMachine, path string){
		"payload":   func(m *archiveMachine, path string) { m.disks.FlipBit(path, 5*pack.BlockBytes) },
		"header":    func(m *archiveMachine, path string) { m.disks.FlipBit(path, 3) },
		"truncated": func(m *archiveMachine, path string) { m.disks.Truncate(path, 6*pack.BlockBytes) },
		"deleted":   func(m *archiveMachine, path string) { m.disks.Delete(path) },
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveMachine(t, 2, func(m *archiveMachine) {
				m.writeArchived()
				expected := m.readPacks()
				m.kill()
				damage(m, m.findFiles(`\.pack$`)[1])
				m.start()
				for _, b := range m.log.batches {
					m.check(checkArchivedRead(m.Store, m.expected, b, false))
				}
				waitForBackgroundTasks()
				if len(m.State(m.log.id).Damaged) == 0 {
					t.Fatal("the reads reported no damage")
				}
				m.repairLog(m.log)
				m.checkArchived()
				if !maps.Equal(m.readPacks(), expected) {
					t.Error("the restored pack differs from the original")
				}
			})
		})
	}
}

func TestIdentityHasVersion2BeforeTheFirstPack(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		listVersions := func(diskName string) (versions []byte) {
			for _, path := range m.findFiles(diskName + `/identity(\.copy)?$`) {
				versions = append(versions, m.disks.Content(path)[4])
			}
			return versions
		}
		m.writeUnarchived()
		if actual := listVersions(""); !bytes.Equal(actual, []byte{1, 1, 1, 1}) {
			t.Fatalf("versions without a pack = %v, expected 1", actual)
		}
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationCreate && strings.HasSuffix(path, ".pack.tmp") && slices.Min(listVersions("")) < 2 {
				t.Errorf("versions at the creation of %s = %v, expected at least 2", path, listVersions(""))
			}
			// Only a log disk has recycled files. A concurrent job may still be raising the archive disk's version.
			if operation == memoryfilesystem.OperationRead && strings.Contains(path, "/spare/") && !bytes.Equal(listVersions("disk0"), []byte{3, 3}) {
				t.Errorf("versions at the recycling of %s = %v, expected 3", path, listVersions("disk0"))
			}
			return nil
		})
		m.sealLog()
		waitForBackgroundTasks()
		m.checkArchived()
		if actual := listVersions(""); !bytes.Equal(actual, []byte{3, 3, 3, 3}) {
			t.Errorf("versions after the recycling = %v, expected 3", actual)
		}
	})
}

func TestCatalogHasNoRowOfAnArchivedSegment(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeArchived()
		actual := m.disks.Content(m.findFiles(`/rows$`)[0])
		m.kill()
		m.disks.Delete(m.findFiles(`/rows$`)[0])
		m.start()
		waitForBackgroundTasks()
		// The extent rows differ in their watermarks, which have up to 3 bytes.
		if expected := m.disks.Content(m.findFiles(`/rows$`)[0]); len(actual) > len(expected)+3*len(m.listPacks()) {
			t.Errorf("the catalog has %d bytes, expected the %d of one that was rebuilt from the packs", len(actual), len(expected))
		}
	})
}

func TestLogDiskSmallerThanAPackIsNeverFull(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.config.PackBytes = 64 << 20
		m.start()
		m.disks.SetCapacity("/data/disk0", m.disks.UsedBytes("/data/disk0")+2*reserveBytes+m.log.length()/3)
		waitForBackgroundTasks()
		for _, b := range m.log.batches {
			for deadline := time.Now().Add(time.Minute); *m.Health().IngestLimit == 0; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("no log space was freed for batch %v", b.Range())
				}
			}
			m.check(m.Write([]*batch.Batch{b}))
			if health := m.Health(); health.IsFull || health.IsExhausted {
				t.Fatalf("health = %+v, expected space", health)
			}
		}
		m.log.acknowledged = rangeset.Set{{End: m.log.length()}}
		m.check(m.expected.compare(m.Store))
	})
}

func TestStoreIsFullWhenItsArchiveIs(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.start()
		for number, directory := range m.config.ArchiveDirectories {
			m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+reserveBytes)
			waitForBackgroundTasks()
			if health, expected := m.Health(), number == 1; health.IsFull != expected || (health.IngestLimit == nil) != expected {
				t.Errorf("health with %d full archive disks = %+v, expected IsFull=%t", number+1, health, expected)
			}
		}
	})
}

func TestStoreIsFullWhileOtherFilesFillItsLogDisk(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.start()
		for _, capacityBytes := range []uint64{m.disks.UsedBytes("/data/disk0") + reserveBytes, 0} {
			m.disks.SetCapacity("/data/disk0", capacityBytes)
			time.Sleep(15 * time.Second)
			if actual, expected := m.Health().IsFull, capacityBytes > 0; actual != expected {
				t.Errorf("capacity_bytes=%d: IsFull = %t, expected %t", capacityBytes, actual, expected)
			}
		}
	})
}

func TestHungArchiveDiskDelaysNeitherArchivingNorAnEpochChange(t *testing.T) {
	runArchiveMachine(t, 2, func(m *archiveMachine) {
		m.writeUnarchived()
		resumed := make(chan struct{})
		defer waitForBackgroundTasks()
		defer close(resumed)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if strings.HasPrefix(path, "/data/archive0/") && !strings.Contains(path, "identity") {
				<-resumed
				return syscall.EIO
			}
			return nil
		})
		m.sealLog()
		time.Sleep(time.Second)
		start := time.Now()
		m.check(errors.Join(m.PutProjection(1, []byte("projection")), m.PutClusterMap(1, []byte("map")), m.Probe()))
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("storing a projection took %v, expected no wait", elapsed)
		}
		time.Sleep(20 * time.Second)
		m.checkArchived()
		if actual := m.Health().Disks[1]; actual.State != protocol.DiskFailed || !actual.IsArchive {
			t.Errorf("disk = %+v, expected a failed archive disk", actual)
		}
	})
}
