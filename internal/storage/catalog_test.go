package storage_test

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// faultyCatalog fails the next remainingCount reads.
type faultyCatalog struct {
	catalog.Catalog
	fault          error
	remainingCount *atomic.Int64
}

func (c faultyCatalog) NewIterator() (index.Iterator, error) {
	if c.remainingCount.Add(-1) >= 0 {
		return nil, c.fault
	}
	return c.Catalog.NewIterator()
}

func TestOnlyALastingReadErrorReplacesTheCatalog(t *testing.T) {
	testCases := []struct {
		name       string
		fault      error
		errorCount int64
		isReplaced bool
	}{
		{"one EMFILE", syscall.EMFILE, 1, false},
		{"many EMFILE", syscall.EMFILE, 15, false},
		{"ENOMEM", syscall.ENOMEM, 15, false},
		{"transient EIO", syscall.EIO, 3, false},
		{"lasting EIO", syscall.EIO, 6, true},
	}
	reads := map[string]func(m *machine, expected *model){
		"start-up": func(m *machine, _ *model) { m.restart() },
		"lookup": func(m *machine, expected *model) {
			if _, err := m.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, protocol.Query{Kind: protocol.QueryFiles}, expected.visibleLength); err == nil {
				m.t.Error("Lookup succeeded without the catalog")
			}
		},
	}
	for _, testCase := range testCases {
		for name, read := range reads {
			t.Run(testCase.name+"/"+name, func(t *testing.T) {
				runMachine(t, 2, func(m *machine) {
					var remainingCount atomic.Int64
					openCatalog := m.config.OpenCatalog
					m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
						catalog, err := openCatalog(directory, queue, onFailure)
						return faultyCatalog{catalog, testCase.fault, &remainingCount}, err
					}
					expected, _ := m.startWithLog()
					original := m.findFiles("catalog-")
					remainingCount.Store(testCase.errorCount)
					read(m, expected)
					waitForBackgroundTasks()
					remainingCount.Store(0)
					if actual := m.findFiles("catalog-"); slices.Equal(actual, original) == testCase.isReplaced {
						m.t.Errorf("catalog files = %q after %q, expected is_replaced=%t", actual, original, testCase.isReplaced)
					}
					m.checkComplete(expected)
				})
			})
		}
	}
}

func TestLackOfDescriptorsFailsNoDiskAndMarksNoDamage(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		expected, log := m.startWithLog()
		original := m.findFiles("catalog-")
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if (operation == memoryfilesystem.OperationOpen || operation == memoryfilesystem.OperationCreate) && strings.HasPrefix(path, "/data") {
				return syscall.EMFILE
			}
			return nil
		})
		next := expected.addLog(1, 0)
		for range 10 {
			if m.Write(next.batches) == nil {
				m.t.Fatal("Write succeeded without descriptors")
			}
		}
		if _, err := m.ReadRaw(diskqueue.Repair, log.id, log.batches[0].Range()); err == nil {
			m.t.Error("ReadRaw succeeded without descriptors")
		}
		if _, err := m.Verify(diskqueue.Scrub, log.id, log.batches[0].Range()); err == nil {
			m.t.Error("Verify succeeded without descriptors")
		}
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		m.clearFault()
		waitForBackgroundTasks()
		if actual := m.findFiles("catalog-"); !slices.Equal(actual, original) || len(m.State(log.id).Damaged) > 0 {
			m.t.Errorf("catalog files = %q, damaged = %v; expected %q and no damage", actual, m.State(log.id).Damaged, original)
		}
	})
}

func TestResourceShortageDuringAScanMarksNoDamage(t *testing.T) {
	for cause, operation := range map[error]memoryfilesystem.Operation{syscall.EMFILE: memoryfilesystem.OperationOpen, syscall.ENOMEM: memoryfilesystem.OperationRead} {
		for _, isIndexDamaged := range []bool{false, true} {
			runMachine(t, 1, func(m *machine) {
				expected, log := m.startWithLog()
				if isIndexDamaged {
					m.disks.Delete(m.findFiles(`\.idx$`)[0])
				}
				m.setFault(failMatching(`\.log$`, cause, math.MaxInt, operation))
				if _, err := m.Verify(diskqueue.Scrub, log.id, log.batches[0].Range()); !errors.Is(err, cause) {
					m.t.Errorf("Verify = %v, expected %v", err, cause)
				}
				waitForBackgroundTasks()
				m.clearFault()
				waitForBackgroundTasks()
				if actual := m.State(log.id).Damaged; len(actual) > 0 {
					m.t.Fatalf("after %v with is_index_damaged=%t: damaged = %v, expected nothing", cause, isIndexDamaged, actual)
				}
				m.check(expected.compare(m.Store))
			})
		}
	}
}

func TestResourceShortageDuringRecoveryCountsNoChecksumError(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		expected, _ := m.startWithLog()
		m.kill()
		m.disks.Delete(filepath.Dir(m.findFiles("catalog-")[0]))
		m.setFault(failMatching(`\.idx$`, syscall.EMFILE, math.MaxInt, memoryfilesystem.OperationOpen))
		m.start()
		m.clearFault()
		waitForBackgroundTasks()
		m.checkComplete(expected)
		if actual := m.Health().ChecksumErrors; actual != 0 {
			m.t.Errorf("checksum_errors = %d, expected 0", actual)
		}
	})
}
