package storage_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (m *machine) putProjections(last uint64) {
	for number := uint64(1); number <= last; number++ {
		m.check(m.PutProjection(number, fmt.Append(nil, number)))
	}
}

func (m *machine) checkProjectionsAfterRestart(expected string) {
	m.t.Helper()
	m.restart()
	bundles, entries := m.LoadProjections()
	if actual := fmt.Sprintf("%s %s", bundles, entries); actual != expected {
		m.t.Fatalf("bundles and entries = %s, expected %s", actual, expected)
	}
}

func TestBundleReplacesItsEntriesAndIsRepaired(t *testing.T) {
	runMachine(t, 3, func(m *machine) {
		m.start()
		m.putProjections(5)
		m.check(m.PutProjectionBundle(1, 3, []byte("1-3"), nil))
		waitForBackgroundTasks()
		if actual := m.findFiles(`projections/\d+$`); len(actual) != 3*2 {
			m.t.Errorf("entries = %q, expected those of epochs 4 and 5", actual)
		}
		copies := m.findFiles(`\.bundle$`)
		m.disks.FlipBit(copies[0], 18)
		m.disks.Delete(copies[1])
		m.checkProjectionsAfterRestart("[1-3] [4 5]")
		m.disks.Delete(copies[2])
		m.checkProjectionsAfterRestart("[1-3] [4 5]")
		for _, path := range copies {
			m.disks.Truncate(path, 20)
		}
		m.checkProjectionsAfterRestart("[] []")
		err := m.PutProjectionBundle(1, 4, []byte("1-4"), [][]byte{[]byte("1"), []byte("2"), []byte("3"), []byte("other")})
		if !errors.Is(err, storage.ErrProjectionConflict) {
			m.t.Errorf("PutProjectionBundle = %v, expected %v", err, storage.ErrProjectionConflict)
		}
		m.check(m.PutProjectionBundle(1, 3, []byte("1-3"), [][]byte{[]byte("1"), []byte("2"), []byte("3")}))
		m.checkProjectionsAfterRestart("[1-3] [4 5]")
	})
}

func TestDiskWithoutTheBundleKeepsItsEntries(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.putProjections(3)
		m.setFault(func(_ memoryfilesystem.Operation, path string) error {
			if strings.HasPrefix(path, secondDirectory) && strings.Contains(path, ".bundle") {
				return syscall.ENOSPC
			}
			return nil
		})
		m.check(m.PutProjectionBundle(1, 2, []byte("1-2"), nil))
		waitForBackgroundTasks()
		m.clearFault()
		m.disks.Delete(firstDirectory + "/projections")
		m.checkProjectionsAfterRestart("[] [1 2 3]")
	})
}

func TestDiscardDeletesTheBundlesWithADiscardedEpoch(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.putProjections(5)
		m.check(errors.Join(m.PutProjectionBundle(1, 2, []byte("1-2"), nil), m.PutProjectionBundle(3, 4, []byte("3-4"), nil)))
		m.check(m.DiscardProjections(4))
		m.checkProjectionsAfterRestart("[1-2] []")
	})
}

func TestDiskWithAnUnloadedBundleDoesNotCount(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.check(m.PutProjectionBundle(1, 3, []byte("1-3"), nil))
		m.kill()
		m.disks.Delete(firstDirectory + "/projections")
		mount := m.unmount(secondDirectory)
		m.start()
		m.LoadProjections()
		mount()
		m.putProjections(1)
		waitForBackgroundTasks()
		m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
		m.check(m.PutProjectionBundle(1, 3, []byte("1-3"), nil))
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
	})
}

func TestIdentityHasVersion3BeforeTheFirstBundle(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		m.putProjections(3)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationCreate || !strings.Contains(path, ".bundle") {
				return nil
			}
			for _, identity := range m.findFiles(`/identity(\.copy)?$`) {
				if actual := m.disks.Content(identity)[4]; actual != 3 {
					t.Errorf("version of %s at the creation of %s = %d, expected 3", identity, path, actual)
				}
			}
			return nil
		})
		m.check(m.PutProjectionBundle(1, 2, []byte("1-2"), nil))
	})
}

func TestExistingBundleRaisesTheIdentityAtStartUp(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.start()
		m.putProjections(1)
		// An entry has the same envelope as a bundle that ends at its epoch.
		entry := m.findFiles(`projections/\d+$`)[0]
		m.check(m.disks.Rename(entry, entry+"-0000000001.bundle"))
		m.LoadProjections()
		if actual := m.disks.Content(firstDirectory + "/identity")[4]; actual != 3 {
			t.Errorf("identity version = %d, expected 3", actual)
		}
	})
}

func TestFilesBehindADamagedBundleCanBeLoaded(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		m.start()
		m.putProjections(5)
		m.check(errors.Join(m.PutProjectionBundle(1, 2, []byte("1-2"), nil), m.PutProjectionBundle(3, 4, []byte("3-4"), nil)))
		waitForBackgroundTasks()
		m.disks.FlipBit(m.findFiles(`2\.bundle$`)[0], 18)
		m.checkProjectionsAfterRestart("[] []")
		for number, expected := range map[uint64]string{2: "/", 3: "3-4/", 4: "3-4/", 5: "/5", 6: "/"} {
			bundle, entry := m.LoadProjectionFile(number)
			if actual := fmt.Sprintf("%s/%s", bundle, entry); actual != expected {
				t.Errorf("bundle/entry of epoch %d = %q, expected %q", number, actual, expected)
			}
		}
		if actual := m.HighestStoredEpoch(); actual != 5 {
			t.Errorf("HighestStoredEpoch = %d, expected 5", actual)
		}
	})
}
