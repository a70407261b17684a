package storage_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// leaveSpaceForOneBatch leaves too little space for a copy of the first segment of log.
func (m *machine) leaveSpaceForOneBatch(log *modelLog) {
	m.disks.SetCapacity("/data/disk0", m.disks.UsedBytes("/data/disk0")+reserveBytes/2+m.FindExtentEnd(log.id, 0)-batch.Alignment)
	waitForBackgroundTasks()
}

// damageBothCopies damages the header of a batch in the file at path. It returns that batch, and a peer's copy of log in which its payload is damaged.
func (m *machine) damageBothCopies(log *modelLog, path string) (damaged *batch.Batch, peerCopy []byte) {
	damaged = log.batches[slices.IndexFunc(log.batches, func(b *batch.Batch) bool { return len(b.Bytes) > batch.Alignment })]
	m.disks.FlipBit(path, int64(damaged.Offset))
	peerCopy = slices.Clone(log.data)
	peerCopy[damaged.Offset+batch.Alignment] ^= 1
	m.verifyLog(log)
	return damaged, peerCopy
}

func TestFullServerRepairsASegmentInPlace(t *testing.T) {
	faults := map[string]func(m *machine, log *modelLog, path string) (peerCopy []byte){
		"truncation": func(m *machine, log *modelLog, path string) []byte {
			m.disks.Truncate(path, int64(m.FindExtentEnd(log.id, 0))-1)
			m.verifyLog(log)
			return log.data
		},
		"merge": func(m *machine, log *modelLog, path string) []byte {
			_, peerCopy := m.damageBothCopies(log, path)
			return peerCopy
		},
		"unreadable sectors that a write remaps": func(m *machine, log *modelLog, path string) []byte {
			m.setFault(func(operation memoryfilesystem.Operation, failedPath string) error {
				switch {
				case failedPath == path && operation == memoryfilesystem.OperationRead:
					return syscall.EIO
				case failedPath == path && operation == memoryfilesystem.OperationWrite:
					path = ""
				}
				return nil
			})
			m.verifyLog(log)
			return log.data
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runMachine(t, 1, func(m *machine) {
				model, log := m.startWithLog()
				m.leaveSpaceForOneBatch(log)
				expected := m.findFiles(`\.log$`)
				peerCopy := injectFault(m, log, expected[0])
				m.check(m.Restore(diskqueue.Repair, log.id, m.State(log.id).Damaged[0], newFetch(peerCopy)))
				m.expectDamaged(log)
				if actual := m.findFiles(`\.log$`); !slices.Equal(actual, expected) {
					m.t.Errorf("segments = %q, expected %q", actual, expected)
				}
				waitForBackgroundTasks()
				m.restart()
				m.checkComplete(model)
			})
		})
	}
}

func TestMergedBatchOutlastsFailedWritesOnAFullServer(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		model, log := m.startWithLog()
		m.leaveSpaceForOneBatch(log)
		paths := m.findFiles(`\.log$`)
		damaged, peerCopy := m.damageBothCopies(log, paths[0])
		m.failFileOperation(paths[0], memoryfilesystem.OperationWrite)
		for range 2 {
			if err := m.Restore(diskqueue.Repair, log.id, damaged.Range(), newFetch(peerCopy)); !errors.Is(err, storage.ErrNoSpace) {
				m.t.Fatalf("Restore = %v, expected %v", err, storage.ErrNoSpace)
			}
			m.expectDamaged(log, damaged.Range())
		}
		if actual := len(m.findFiles(`\.log$`)); actual != len(paths)+1 {
			m.t.Errorf("segment count = %d, expected %d with one backup", actual, len(paths)+1)
		}
		// The failed write has torn the rest of the batch, and the peer is gone.
		m.clearFault()
		m.disks.Overwrite(paths[0], int64(damaged.Offset), make([]byte, len(damaged.Bytes)))
		m.check(m.Restore(diskqueue.Repair, log.id, rangeset.Range{Start: damaged.Offset}, newFetch()))
		waitForBackgroundTasks()
		m.checkComplete(model)
	})
}
