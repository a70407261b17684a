package storage_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// interceptedFileSystem calls beforeOpen, which may block, with the path of each Open.
type interceptedFileSystem struct {
	filesystem.FileSystem
	beforeOpen func(path string)
}

func (f interceptedFileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	f.beforeOpen(path)
	return f.FileSystem.Open(path, flags)
}

// After VerifyFrom has passed the first extent, whose files are gone, a catalog rebuild
// replaces that extent with an older copy whose damage is unknown.
func TestVerifyFromRepeatsAfterARebuildReplacesAnExtent(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		var failCatalog func(error)
		openCatalog := m.config.OpenCatalog
		m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
			failCatalog = onFailure
			return openCatalog(directory, queue, onFailure)
		}
		var triggerPath atomic.Value
		m.config.FileSystem = interceptedFileSystem{m.config.FileSystem, func(path string) {
			if triggerPath.CompareAndSwap(path, "") {
				// The file check would otherwise find the damage of the adopted copy first.
				m.setFault(failMatching(`\.log$`, syscall.ENOMEM, math.MaxInt, memoryfilesystem.OperationRead))
				failCatalog(errors.New("injected failure"))
				waitForBackgroundTasks()
				m.clearFault()
			}
		}}
		_, log := m.startWithLog()
		firstBatch := log.batches[0].Range()
		const firstExtentPattern = `/0{16}-[^/]*\.(log|idx)$`

		olderFiles := map[string][]byte{}
		for _, path := range m.findFiles(firstExtentPattern) {
			data, err := filesystem.ReadFile(m.disks, path)
			m.check(err)
			if strings.HasSuffix(path, ".log") {
				data[0] ^= 1
			}
			olderFiles[path] = data
		}
		m.ReportDamage(log.id, firstBatch)
		m.repairLog(log)
		for _, path := range m.findFiles(firstExtentPattern) {
			m.check(m.disks.Remove(path))
		}
		for path, data := range olderFiles {
			m.check(filesystem.WriteFileAtomically(m.disks, path, data))
		}

		segmentPaths := m.findFiles(`\.log$`)
		triggerPath.Store(segmentPaths[len(segmentPaths)-1])
		held, err := m.VerifyFrom(log.id, 0)
		m.check(err)
		if actual := m.Health().RemovedExtentCount; actual != 1 {
			t.Fatalf("RemovedExtentCount = %d, expected 1", actual)
		}
		if held.Contains(firstBatch) || !held.Contains(log.batches[1].Range()) {
			t.Errorf("held = %v, expected the older copy without its damaged batch %v", held, firstBatch)
		}
	})
}

// After VerifyFrom has passed the first extent, a restore replaces it with a file that the device truncates.
func TestVerifyFromReadsAFileThatARestoreInstallsMeanwhile(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		var log *modelLog
		var triggerPath atomic.Value
		m.config.FileSystem = interceptedFileSystem{m.config.FileSystem, func(path string) {
			if triggerPath.CompareAndSwap(path, "") {
				m.ReportDamage(log.id, log.batches[0].Range())
				m.repairLog(log)
				m.disks.Truncate(m.findFiles(`\.log$`)[0], 1)
			}
		}}
		_, log = m.startWithLog()
		segmentPaths := m.findFiles(`\.log$`)
		triggerPath.Store(segmentPaths[len(segmentPaths)-1])
		actual, err := m.VerifyFrom(log.id, 0)
		m.check(err)
		expected := rangeset.Set{{Start: m.FindExtentEnd(log.id, 0), End: log.length()}}
		if !slices.Equal(actual, expected) {
			t.Errorf("held = %v, expected %v", actual, expected)
		}
	})
}
