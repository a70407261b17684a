package storage_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// hangDirectory blocks the operations below directory, or only the given ones, until release is called.
func (m *machine) hangDirectory(directory string, operations ...memoryfilesystem.Operation) (release func()) {
	released := make(chan struct{})
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if strings.HasPrefix(path, directory) && (len(operations) == 0 || slices.Contains(operations, operation)) {
			<-released
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestStoreStartsBesideAHungDisk(t *testing.T) {
	for expected, operations := range map[protocol.DiskState][]memoryfilesystem.Operation{
		protocol.DiskMissing: nil,
		protocol.DiskFailed:  {memoryfilesystem.OperationRemove, memoryfilesystem.OperationWrite},
	} {
		runMachine(t, 2, func(m *machine) {
			content, _ := m.startWithLog()
			m.kill()
			release := m.hangDirectory(secondDirectory, operations...)
			defer release()
			m.start()
			m.checkDiskStates(false, protocol.DiskHealthy, expected)
			release()
			waitForBackgroundTasks()
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			m.checkComplete(content)
		})
	}
}

func TestIdentitiesChangeBesideAHungDisk(t *testing.T) {
	runMachine(t, 3, func(m *machine) {
		m.start()
		lostID := m.Health().Disks[2].ID
		release := m.hangDirectory(firstDirectory)
		defer release()
		m.check(m.DeclareDisksLost([]string{lostID}))
		m.checkDiskStates(false, protocol.DiskFailed, protocol.DiskHealthy)
		release()
		waitForBackgroundTasks()
		m.restart()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
	})
}

func TestLostDiskIsListedUntilTheIdentitiesAreWritten(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		lostID := m.Health().Disks[1].ID
		var isPending atomic.Bool
		// If the lost disk held the catalog, its rebuild lists the other disk and then writes the identities again.
		rebuildAllowed := make(chan struct{})
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation == memoryfilesystem.OperationList {
				<-rebuildAllowed
			}
			if operation == memoryfilesystem.OperationWrite && strings.Contains(path, "identity") {
				health := m.Health()
				isPending.Store(len(health.Disks) == 2 && !health.HasAllDisks)
			}
			return nil
		})
		err := m.DeclareDisksLost([]string{lostID})
		synctest.Wait()
		if !isPending.Load() {
			t.Error("the loss showed before the last write, expected 2 disks and HasAllDisks=false")
		}
		close(rebuildAllowed)
		m.check(err)
		m.checkDiskStates(true, protocol.DiskHealthy)
	})
}

func TestLostDiskIsListedWhileSavingItsLossFails(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		m.start()
		lostIDs := []string{m.Health().Disks[1].ID}
		m.setFault(failMatching("identity", syscall.EMFILE, math.MaxInt, memoryfilesystem.OperationCreate))
		err := m.DeclareDisksLost(lostIDs)
		if health := m.Health(); err == nil || len(health.Disks) != 2 || health.HasAllDisks {
			t.Errorf("error = %v, disks = %+v, HasAllDisks=%t; expected an error, 2 disks and false", err, health.Disks, health.HasAllDisks)
		}
		m.clearFault()
		m.check(m.DeclareDisksLost(lostIDs))
		m.checkDiskStates(true, protocol.DiskHealthy)
		m.restart()
		m.checkDiskStates(true, protocol.DiskHealthy)
	})
}

func TestStoreStartsBesideADamagedFilesystem(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE} {
		for _, operation := range []memoryfilesystem.Operation{memoryfilesystem.OperationOpen, memoryfilesystem.OperationLock} {
			runMachine(t, 2, func(m *machine) {
				m.start()
				m.kill()
				m.setFault(failMatching(secondDirectory, cause, math.MaxInt, operation))
				m.start()
				m.checkDiskStates(false, protocol.DiskHealthy, protocol.DiskMissing)
			})
		}
	}
}

func TestFormatSkipsOnlyTheBareMountPointOfALostDisk(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		runMachine(t, 3, func(m *machine) {
			m.start()
			if isLost {
				m.check(m.DeclareDisksLost([]string{m.Health().Disks[1].ID, m.Health().Disks[2].ID}))
			}
			m.kill()
			m.disks.Delete(secondDirectory)
			m.disks.Delete("/data/disk2")
			m.setFault(failMatching(secondDirectory, syscall.EACCES, math.MaxInt, memoryfilesystem.OperationMakeDirectory))
			m.config.FormatEmpty = true
			if err := m.tryStart(nil); isLost {
				m.check(err)
				m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			} else if !errors.Is(err, syscall.EACCES) {
				m.t.Errorf("error = %v, expected EACCES", err)
			}
		})
	}
}

// hangAtOperation blocks the first disk that runs trigger on a path with substring, from then until release is called.
func (m *machine) hangAtOperation(trigger memoryfilesystem.Operation, substring string) (release func()) {
	released := make(chan struct{})
	var hungDirectory atomic.Pointer[string]
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == trigger && strings.Contains(path, substring) {
			hungDirectory.CompareAndSwap(nil, new(path[:len(firstDirectory)]))
		}
		if directory := hungDirectory.Load(); directory != nil && strings.HasPrefix(path, *directory) {
			<-released
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestStoreStartsIfADiskHangsWhileItsCatalogIsOpened(t *testing.T) {
	runMachine(t, 2, func(m *machine) {
		content, _ := m.startWithLog()
		m.kill()
		release := m.hangAtOperation(memoryfilesystem.OperationOpen, "catalog-")
		defer release()
		timer := time.AfterFunc(2*time.Minute, release)
		m.start()
		time.Sleep(20 * time.Second)
		if !timer.Stop() || !m.Health().IsCatalogReady || m.Health().HasAllDisks {
			m.t.Errorf("health = %+v, expected a ready catalog while one disk hangs", m.Health())
		}
		release()
		waitForBackgroundTasks()
		m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
		m.checkComplete(content)
	})
}

func TestWritesAndRepairContinueBesideAHungLogDisk(t *testing.T) {
	for _, testCase := range []struct {
		operation memoryfilesystem.Operation
		substring string
	}{
		{memoryfilesystem.OperationCreate, ".log"},
		{memoryfilesystem.OperationWrite, ".log"},
		{memoryfilesystem.OperationSync, ".log"},
		{memoryfilesystem.OperationSync, ".idx"},
		{memoryfilesystem.OperationSync, "catalog-"},
		{memoryfilesystem.OperationRead, ".log"},
		{memoryfilesystem.OperationWrite, ".log.tmp"},
	} {
		t.Run(string(testCase.operation)+testCase.substring, func(t *testing.T) {
			runMachine(t, 2, func(m *machine) {
				expected, earlier := m.startWithLog()
				live := expected.addLog(40, 0)
				m.disks.Truncate(m.findFiles(`\.log$`)[0], 1)
				release := m.hangAtOperation(testCase.operation, testCase.substring)
				defer release()
				timer := time.AfterFunc(2*time.Minute, release)
				for _, b := range live.batches {
					// The caller reuses its buffer, which the late write must not see.
					copied := *b
					copied.Bytes = buffer.Copy(b.Bytes).Bytes
					m.check(m.Write([]*batch.Batch{&copied}))
					copy(copied.Bytes, "reused buffer")
				}
				m.CloseSegments(live.id)
				m.ReportDamage(earlier.id, earlier.batches[0].Range())
				_ = m.Restore(diskqueue.Repair, earlier.id, earlier.batches[0].Range(), newFetch(earlier.data)) // It may fail with the disk.
				time.Sleep(20 * time.Second)
				if m.Health().HasAllDisks {
					m.t.Errorf("disks = %+v, expected a failed one", m.Health().Disks)
				}
				m.repairLog(earlier)
				m.repairLog(live)
				m.checkComplete(expected)
				if !timer.Stop() {
					m.t.Error("a write or the repair waited for the hung disk")
				}
				release()
				waitForBackgroundTasks()
				m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
				for _, path := range m.findFiles(`\.log$`) {
					if bytes.Contains(m.disks.Content(path), []byte("reused buffer")) {
						m.t.Errorf("%s has the later content of a buffer", path)
					}
				}
				m.checkComplete(expected)
				m.restart()
				m.repairLog(earlier) // Recovery may have adopted the truncated file.
				m.checkComplete(expected)
			})
		})
	}
}

func TestReadsInFlightEndWhenTheirLogDiskHangs(t *testing.T) {
	for _, class := range []diskqueue.Class{diskqueue.Live, diskqueue.SmallRead, diskqueue.Repair} {
		runMachine(t, 2, func(m *machine) {
			_, log := m.startWithLog()
			m.restart()
			release := m.hangAtOperation(memoryfilesystem.OperationRead, ".log")
			defer release()
			timer := time.AfterFunc(time.Minute, release)
			defer timer.Stop()
			destination := make([]byte, batch.Alignment)
			if err := m.ReadAt(diskqueue.Requester{Class: class}, log.id, 0, destination); !errors.Is(err, diskqueue.ErrStalled) {
				m.t.Fatalf("class=%v: error = %v, expected %v", class, err, diskqueue.ErrStalled)
			}
			release()
			waitForBackgroundTasks()
			m.checkDiskStates(true, protocol.DiskHealthy, protocol.DiskHealthy)
			if damaged := m.State(log.id).Damaged; len(damaged) > 0 || !bytes.Equal(destination, make([]byte, batch.Alignment)) {
				m.t.Errorf("class=%v: damaged = %v, expected no damage and an unchanged destination", class, damaged)
			}
		})
	}
}
