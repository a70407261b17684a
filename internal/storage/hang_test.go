package storage_test

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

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
