package storage_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// startFullWithStaleDamage leaves no space for a segment, and has a read error mark all of the first one.
func (m *machine) startFullWithStaleDamage() (expected *model, log *modelLog, path string) {
	m.t.Helper()
	expected, log = m.startWithLog()
	m.disks.SetCapacity("/data/disk0", m.disks.UsedBytes("/data/disk0")+reserveBytes/2)
	waitForBackgroundTasks()
	path = m.findFiles(`\.log$`)[0]
	m.failFileOperation(path, memoryfilesystem.OperationRead)
	data, err := m.ReadRaw(diskqueue.Repair, log.id, log.batches[0].Range())
	m.check(err)
	data.Release()
	m.clearFault()
	waitForBackgroundTasks()
	m.expectDamaged(log, rangeset.Range{End: m.FindExtentEnd(log.id, 0)})
	return expected, log, path
}

func (m *machine) failFileOperation(failedPath string, failedOperation memoryfilesystem.Operation) {
	m.setFault(func(operation memoryfilesystem.Operation, path string) error {
		if operation == failedOperation && path == failedPath {
			return syscall.EIO
		}
		return nil
	})
}

func (m *machine) expectDamaged(log *modelLog, expected ...rangeset.Range) {
	m.t.Helper()
	if actual := m.State(log.id).Damaged; !slices.Equal(actual, expected) {
		m.t.Fatalf("Damaged = %v, expected %v", actual, expected)
	}
}

func TestFullServerClearsTheDamageOfIntactBatches(t *testing.T) {
	faults := map[string]func(m *machine, log *modelLog, path string) rangeset.Set{
		"none": func(*machine, *modelLog, string) rangeset.Set { return nil },
		"flipped bit": func(m *machine, log *modelLog, path string) rangeset.Set {
			m.disks.FlipBit(path, int64(log.batches[1].Offset))
			return rangeset.Set{log.batches[1].Range()}
		},
		"truncation": func(m *machine, log *modelLog, path string) rangeset.Set {
			m.disks.Truncate(path, int64(log.batches[2].Offset)-1)
			return rangeset.Set{{Start: log.batches[1].Offset, End: m.FindExtentEnd(log.id, 0)}}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				model, log, path := m.startFullWithStaleDamage()
				expected := injectFault(m, log, path)
				m.restart()
				err := m.Restore(diskqueue.Repair, log.id, log.batches[0].Range(), newFetch())
				if (err == nil) != (len(expected) == 0) {
					m.t.Errorf("Restore = %v, expected an error only if %v is not empty", err, expected)
				}
				m.expectDamaged(log, expected...)
				for _, damaged := range expected {
					m.check(m.CheckReadable(log.id, damaged))
				}
				waitForBackgroundTasks()
				m.restart()
				m.expectDamaged(log, expected...)
				m.disks.SetCapacity("/data/disk0", 1<<30)
				waitForBackgroundTasks()
				m.repairLog(log)
				m.checkComplete(model)
			})
		})
	}
}

func TestFullServerClearsNoDamageWhileAReadOrASyncFails(t *testing.T) {
	for _, operation := range []memoryfilesystem.Operation{memoryfilesystem.OperationRead, memoryfilesystem.OperationSync} {
		t.Run(string(operation), func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				_, log, path := m.startFullWithStaleDamage()
				damaged := rangeset.Range{End: m.FindExtentEnd(log.id, 0)}
				m.failFileOperation(path, operation)
				if err := m.Restore(diskqueue.Repair, log.id, damaged, newFetch(log.data)); !errors.Is(err, storage.ErrNoSpace) {
					m.t.Errorf("Restore = %v, expected %v", err, storage.ErrNoSpace)
				}
				m.expectDamaged(log, damaged)
				m.clearFault()
				time.Sleep(10 * time.Second)
				m.check(m.Restore(diskqueue.Repair, log.id, damaged, newFetch()))
				m.expectDamaged(log)
			})
		})
	}
}

func TestIntactBatchThatCountsAsDamagedProvesNoLoss(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log, path := m.startFullWithStaleDamage()
		intact, invalid := log.batches[0].Range(), log.batches[1].Range()
		m.disks.FlipBit(path, int64(invalid.Start))
		if m.CheckReadable(log.id, intact) == nil {
			m.t.Errorf("CheckReadable(%v) succeeded, expected an error for the intact batch", intact)
		}
		m.check(m.CheckReadable(log.id, invalid))
		m.disks.SetCapacity("/data/disk0", 1<<30)
		waitForBackgroundTasks()
		if err := m.Restore(diskqueue.Repair, log.id, intact, newFetch()); !errors.Is(err, storage.ErrNoValidCopy) {
			m.t.Errorf("Restore = %v, expected %v", err, storage.ErrNoValidCopy)
		}
		m.check(m.CheckReadable(log.id, intact))
	})
}
