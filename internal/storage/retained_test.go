package storage_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// deleteCatalogedLog stops the process, and leaves the names of one log only in the catalog, whose disk it returns.
func (m *machine) deleteCatalogedLog() (expected *model, log *modelLog, catalogDisk string) {
	expected, log = m.startWithLog()
	m.restart() // Recovery syncs the catalog.
	m.kill()
	for _, path := range m.findFiles(`/logs/.*\.(log|idx)$`) {
		m.disks.Delete(path)
	}
	catalogDisk, _, _ = strings.Cut(m.findFiles("/catalog-")[0], "/catalog-")
	return expected, log, catalogDisk
}

func (m *machine) checkCatalogMoved(log *modelLog, previousDisk string) {
	m.t.Helper()
	if paths := m.findFiles(previousDisk + "/catalog-"); len(paths) > 0 {
		m.t.Errorf("catalog files = %v, expected none on %s", paths, previousDisk)
	}
	if logs := m.ListRetainedLogs(); !slices.Contains(logs, log.id) {
		m.t.Errorf("logs with retained names = %v, expected %v", logs, log.id)
	}
}

func TestCatalogOnANewArchiveDiskRetainsItsNames(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log, catalogDisk := m.deleteCatalogedLog()
		m.config.ArchiveDirectories, m.config.Directories, m.config.FormatEmpty = m.config.Directories, []string{"/data/new"}, true
		m.start()
		waitForBackgroundTasks()
		m.checkCatalogMoved(log, catalogDisk)
		m.restart()
		m.checkCatalogMoved(log, catalogDisk)
	})
}

func TestCatalogOnAFullDiskRetainsItsNames(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		expected, log, catalogDisk := m.deleteCatalogedLog()
		m.start()
		fullPaths := regexp.MustCompile("^" + catalogDisk + "/(catalog-|names|reserve)")
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationWrite && fullPaths.MatchString(path) {
				return syscall.ENOSPC
			}
			return nil
		})
		for range 3 {
			later := expected.addLog(10, 0)
			m.writeLog(later)
			m.CloseSegments(later.id)
			waitForBackgroundTasks()
		}
		m.checkCatalogMoved(log, catalogDisk)
	})
}

func TestRetainedNamesOfFormatVersion1AreLoaded(t *testing.T) {
	fixture, err := os.ReadFile("testdata/names-1")
	if err != nil {
		t.Fatal(err)
	}
	runMachine(t, 1, func(m *machine) {
		m.start()
		m.check(filesystem.WriteFileAtomically(m.disks, m.config.Directories[0]+"/names", fixture))
		m.restart()
		logs := m.ListRetainedLogs()
		if !slices.Equal(logs, []cluster.EpochID{{Number: 1, Checksum: 2}}) {
			t.Fatalf("logs with retained names = %v, expected only epoch 1 with checksum 2", logs)
		}
		ranges := m.State(logs[0]).RetainedNames.Locate(&protocol.Query{Kind: protocol.QueryObject, Name: "lab/result"})
		if expected := (rangeset.Set{{Start: 4096, End: 8192}}); !slices.Equal(ranges, expected) {
			t.Errorf("log ranges of lab/result = %v, expected %v", ranges, expected)
		}
	})
}
