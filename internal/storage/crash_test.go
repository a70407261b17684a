package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog/pebblecatalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestStoreMatchesModelAcrossCrashes(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runMachine(t, 1+int(seed%3), func(m *machine) {
				m.writesZeros = seed%2 == 0
				expected := newModel(seed)
				for range 3 {
					expected.addLog(25, expected.random.IntN(8))
				}
				m.start()
				for range 12 {
					runUntilCrash(m, expected)
					m.check(expected.compare(m.Store))
				}
			})
		})
	}
}

// runUntilCrash writes and restores until a random operation, and starts a new process.
func runUntilCrash(m *machine, expected *model) {
	random := expected.random
	for range random.IntN(4) {
		m.check(expected.writeRandomBatches(m.Store))
	}
	log := expected.logs[random.IntN(len(expected.logs))]
	m.CloseSegments(log.id)
	m.check(expected.compare(m.Store))

	m.operationsUntilKill.Store(random.Int64N(60))
	b := log.batches[random.IntN(len(log.batches))]
	if random.IntN(2) == 0 {
		m.ReportDamage(log.id, b.Range())
		_ = m.Restore(diskqueue.Repair, log.id, b.Range(), newFetch(log.data)) // The kill may interrupt it.
	}
	for count := 0; count < 5 && expected.writeRandomBatches(m.Store) == nil; count++ {
	}
	m.kill()
	if random.IntN(3) > 0 {
		m.disks.Crash(random)
	}
	for _, path := range m.findFiles("/rows$") {
		if random.IntN(6) == 0 {
			m.disks.Delete(path)
		}
	}
	m.start()
	// Whatever recovery reports must survive the next power loss too.
	for _, log := range expected.logs {
		// The peer supplies only torn batches: acknowledged ones must be intact here.
		peer := slices.Clone(log.data)
		for _, r := range log.acknowledged {
			clear(peer[r.Start:r.End])
		}
		for damaged := m.State(log.id).Damaged; len(damaged) > 0; damaged = m.State(log.id).Damaged {
			m.check(m.Restore(diskqueue.Repair, log.id, damaged[0], newFetch(peer)))
		}
		log.acknowledged = log.acknowledged.Union(m.State(log.id).Indexed)
	}
}

// checkDurability performs each kind of write, drops all unsynced data after each, and
// reports the first loss.
func checkDurability(m *machine) error {
	expected := newModel(1)
	log, projection := expected.addLog(20, 0), []byte("projection")
	m.start()
	steps := []func() error{
		func() error { return m.PutProjection(1, projection) },
		func() error {
			log.acknowledged = rangeset.Set{log.batches[0].Range()}
			return m.Write(log.batches[:1])
		},
		func() error {
			defer waitForBackgroundTasks()
			log.acknowledged = rangeset.Set{{End: log.length()}}
			return m.Write(log.batches)
		},
		func() error {
			m.ReportDamage(log.id, log.batches[0].Range())
			return m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch())
		},
	}
	for _, step := range steps {
		m.check(step())
		m.kill()
		m.disks.Crash(nil)
		if err := m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}); err != nil {
			return err
		}
		if _, actual := m.LoadProjections(); len(actual) != 1 || !bytes.Equal(actual[0], projection) {
			return fmt.Errorf("projections = %q, expected %q", actual, projection)
		}
		if err := expected.compare(m.Store); err != nil {
			return err
		}
	}
	return nil
}

func TestAcknowledgedWritesSurvivePowerLoss(t *testing.T) {
	runMachine(t, 1, func(m *machine) { m.check(checkDurability(m)) })
}

func TestDurabilityCheckFailsWithoutEachSync(t *testing.T) {
	for name, pattern := range map[string]string{
		"segment": `\.log$`, "restored segment": `\.log\.tmp$`, "index": `\.idx\.tmp$`, "identity": `identity`, "projection": `projections/`,
		"log directory": `logs/[^/]+$`, "logs directory": `logs$`, "projections directory": `projections$`,
		"data directory": `disk0$`, "parent directory": `^/data$`,
	} {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				m.skippedSyncs = regexp.MustCompile(pattern)
				if checkDurability(m) == nil {
					m.t.Errorf("no data was lost although syncs of %s were skipped", pattern)
				}
			})
		})
	}
}

func TestRecoverySyncsWhatAKilledProcessWrote(t *testing.T) {
	for operationCount := range int64(12) {
		runMachine(t, 1, func(m *machine) {
			expected := newModel(1)
			log := expected.addLog(1, 0)
			m.start()
			synctest.Wait()
			m.operationsUntilKill.Store(operationCount)
			_ = m.Write(log.batches) // The kill may interrupt it.
			m.kill()
			m.setFault(failMatching(`\.idx|rows`, syscall.ENOSPC, math.MaxInt, memoryfilesystem.OperationCreate))
			m.start()
			log.acknowledged = m.State(log.id).Indexed
			m.kill()
			m.disks.Crash(nil)
			m.start()
			m.check(expected.compare(m.Store))
		})
	}
}

func TestRecoveryReadsNoCompleteLog(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		_, log := m.startWithLog()
		m.kill()
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if strings.Contains(path, "/logs/") {
				// Only the check of the files, which runs in the background, may open them. It reads none.
				if operation == memoryfilesystem.OperationRead {
					m.t.Errorf("the store read %s", path)
				}
				time.Sleep(time.Second)
			}
			return nil
		})
		start := time.Now()
		m.check(m.tryStart(map[cluster.EpochID]uint64{log.id: log.length()}))
		if elapsed := time.Since(start); elapsed > 0 {
			m.t.Errorf("recovery waited %v for operations on a complete log, expected none", elapsed)
		}
		if actual := m.State(log.id).Indexed.Length(); actual != log.length() {
			m.t.Errorf("indexed bytes = %d, expected %d", actual, log.length())
		}
	})
}

func TestConcurrentUseOnRealFileSystem(t *testing.T) {
	config := storage.Config{
		ClusterID: "cluster", ServerName: "server", Directories: []string{t.TempDir(), t.TempDir()}, FormatEmpty: true,
		Runtime: platform.System{}, FileSystem: filesystem.OS{}, OpenCatalog: pebblecatalog.Open, SegmentBytes: segmentBytes, ReserveBytes: reserveBytes,
	}
	expected := newModel(2)
	for range 4 {
		expected.addLog(60, 5)
	}
	store := openStore(t, config)
	if _, err := storage.Open(config); !errors.Is(err, filesystem.ErrLocked) {
		t.Errorf("second Open = %v, expected %v", err, filesystem.ErrLocked)
	}
	platform.RunParallel(config.Runtime, len(expected.logs), len(expected.logs), func(number int) {
		log := expected.logs[number]
		for count, b := range log.batches {
			if err := store.Write([]*batch.Batch{b}); err != nil {
				t.Error(err)
			}
			// Earlier segments move from RAM to the catalog meanwhile.
			for _, earlier := range log.batches[max(0, count-12):min(count+1, 55)] {
				if entry := earlier.Entries[0]; entry.Kind == record.KindAppend {
					actual, err := store.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, protocol.Query{Kind: protocol.QueryChunks, Name: entry.Name, Range: entry.Range(), Limit: 2}, expected.visibleLength)
					if err != nil || describeEntries(actual) != describeEntries(earlier.Entries[:1]) {
						t.Errorf("Lookup = %+v, %v; expected %+v", actual, err, entry)
					}
				}
			}
		}
		log.acknowledged = rangeset.Set{{End: log.length()}}
	})
	for _, damagedFiles := range []string{"none", "*.sst", "MANIFEST-*"} {
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
		for _, directory := range config.Directories {
			paths, _ := filepath.Glob(filepath.Join(directory, "catalog-*", damagedFiles))
			for _, path := range paths {
				data, err := os.ReadFile(path)
				if err != nil {
					t.Fatal(err)
				}
				if len(data) == 0 {
					continue // Close interrupted the compaction that created it.
				}
				data[len(data)/3] ^= 1
				if err := os.WriteFile(path, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		store = openStore(t, config)
		// Damage that recovery does not read fails a lookup, which starts a rebuild.
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			err := expected.compare(store)
			if err == nil {
				break
			}
			if errors.Unwrap(err) == nil || time.Now().After(deadline) {
				t.Fatalf("damaged files %s: %v", damagedFiles, err)
			}
		}
	}
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, config storage.Config) *storage.Store {
	t.Helper()
	store, err := storage.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	store.Recover(nil)
	return store
}
