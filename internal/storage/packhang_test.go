package storage_test

import (
	"bytes"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// startWithDamagedPack returns a pack with an invalid block, and a source of its valid blocks that takes delay for each call.
func (m *archiveMachine) startWithDamagedPack(delay time.Duration) (pack.ID, storage.FetchPack) {
	m.t.Helper()
	m.writeArchived()
	id, path := m.listPacks()[0], m.findFiles(`\.pack$`)[0]
	content := bytes.Clone(m.disks.Content(path))
	m.disks.FlipBit(path, int64(len(content)/2))
	m.ReportDamage(id.Log, id.Range)
	waitForBackgroundTasks()
	return id, func(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
		time.Sleep(delay)
		return slices.Values([]*buffer.Buffer{buffer.Copy(content[blocks.Start:blocks.End])})
	}
}

func (m *archiveMachine) expectArchiveDiskState(expected protocol.DiskState) {
	m.t.Helper()
	if actual := m.Health().Disks[1].State; actual != expected {
		m.t.Errorf("archive disk is %s, expected %s", actual, expected)
	}
}

func TestPackRepairThatWaitsForALockFailsNoDisk(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		id, fetch := m.startWithDamagedPack(0)
		released := make(chan struct{})
		results := make(chan error, 1)
		go func() {
			// It holds the lock of the extent while it fetches, and obtains nothing.
			_ = m.Restore(diskqueue.Repair, id.Log, id.Range, func(rangeset.Range) iter.Seq[[]byte] {
				<-released
				return slices.Values[[][]byte](nil)
			})
		}()
		synctest.Wait()
		go func() { results <- m.ReceivePack(id, fetch) }()
		time.Sleep(time.Minute)
		m.expectArchiveDiskState(protocol.DiskHealthy)
		if len(results) > 0 {
			m.t.Error("ReceivePack returned, expected it to wait for the lock")
		}
		close(released)
		m.check(<-results)
		m.expectDamaged(m.log)
	})
}

func TestPackRepairThatWaitsForAPeerFailsNoDisk(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		id, fetch := m.startWithDamagedPack(30 * time.Second)
		m.check(m.ReceivePack(id, fetch))
		m.expectArchiveDiskState(protocol.DiskHealthy)
		m.expectDamaged(m.log)
	})
}

func TestPackRepairEndsIfItsDiskHangs(t *testing.T) {
	for _, operation := range []memoryfilesystem.Operation{
		memoryfilesystem.OperationOpen, memoryfilesystem.OperationRead, memoryfilesystem.OperationWrite, memoryfilesystem.OperationSync, memoryfilesystem.OperationList,
	} {
		t.Run(string(operation), func(t *testing.T) {
			runArchiveMachine(t, 1, func(m *archiveMachine) {
				id, fetch := m.startWithDamagedPack(0)
				release := m.hangDirectory("/data/archive0/logs", operation)
				defer release()
				source := fetch
				if operation == memoryfilesystem.OperationList {
					// Only a block that no peer supplies starts a search of the directory.
					source = func(rangeset.Range) iter.Seq[*buffer.Buffer] { return slices.Values[[]*buffer.Buffer](nil) }
				}
				results := make(chan error, 1)
				go func() { results <- m.RepairPack(id, source) }()
				time.Sleep(11 * time.Second)
				m.expectArchiveDiskState(protocol.DiskFailed)
				if len(results) == 0 {
					m.t.Error("RepairPack is in progress, expected it to have returned")
				}
				release()
				waitForBackgroundTasks()
				m.expectArchiveDiskState(protocol.DiskHealthy)
				m.check(m.ReceivePack(id, fetch))
				m.expectDamaged(m.log)
			})
		})
	}
}
