package storage_test

import (
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// checkHeldRangesSurvivePowerLoss checks that the store holds no less of log after a power loss.
func (m *machine) checkHeldRangesSurvivePowerLoss(log *modelLog) {
	m.t.Helper()
	listHeld := func() rangeset.Set { return m.State(log.id).Indexed.Subtract(m.State(log.id).Damaged) }
	expected := listHeld()
	m.kill()
	m.clearFault()
	m.disks.Crash(nil)
	m.start()
	m.verifyLog(log)
	if actual := listHeld(); len(expected.Subtract(actual)) > 0 {
		m.t.Errorf("held ranges after a power loss = %v, expected %v", actual, expected)
	}
}

func TestFailedWriteDoesNotHideTruncatedPadding(t *testing.T) {
	for operation, err := range map[memoryfilesystem.Operation]error{memoryfilesystem.OperationSync: syscall.EIO, memoryfilesystem.OperationWrite: io.ErrShortWrite} {
		for _, errorCount := range []int64{1, math.MaxInt} {
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/error_count=%d/restart=%t", operation, errorCount, isRestarted), func(t *testing.T) {
					runMachine(t, 1, func(m *machine) {
						log := newModel(1).addLog(2, 0)
						m.start()
						m.check(m.Write(log.batches[:1]))
						path := m.findFiles(`\.log$`)[0]
						m.disks.Truncate(path, int64(log.batches[1].Offset-1))
						m.setFault(failMatching(path+"$", err, errorCount, operation))
						m.check(m.Write(log.batches[1:]))
						waitForBackgroundTasks()
						if isRestarted {
							m.restart()
						}
						m.verifyLog(log)
						m.checkHeldRangesSurvivePowerLoss(log)
					})
				})
			}
		}
	}
}

func TestRecoveryAdoptsNothingFromAFileThatItCannotSync(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(2, 0)
		m.start()
		m.check(m.Write(log.batches[:1]))
		m.disks.Truncate(m.findFiles(`\.log$`)[0], int64(log.batches[1].Offset-1))
		m.setFault(failMatching(`/logs/`, syscall.EIO, math.MaxInt, memoryfilesystem.OperationSync))
		_ = m.Write(log.batches[1:]) // It extends the file in the page cache only.
		m.restart()
		if actual := m.State(log.id).Indexed; len(actual) > 0 || m.Health().HasAllDisks {
			m.t.Errorf("indexed ranges = %v, has_all_disks=%t; expected none and false", actual, m.Health().HasAllDisks)
		}
		m.clearFault()
		waitForBackgroundTasks()
		if actual, expected := m.State(log.id).Indexed, (rangeset.Set{log.batches[0].Range()}); !slices.Equal(actual, expected) || !m.Health().HasAllDisks {
			m.t.Errorf("indexed ranges = %v, has_all_disks=%t; expected %v and true", actual, m.Health().HasAllDisks, expected)
		}
		m.checkHeldRangesSurvivePowerLoss(log)
	})
}

func TestFailedWriteDoesNotHideTruncatedPaddingOfAnEarlierBatch(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		log := newModel(1).addLog(3, 0)
		m.start()
		m.check(m.Write(log.batches[:2]))
		path := m.findFiles(`\.log$`)[0]
		m.disks.Truncate(path, int64(log.batches[1].Offset-1))
		m.setFault(failMatching(path+"$", syscall.EIO, 1, memoryfilesystem.OperationSync))
		m.check(m.Write(log.batches[2:]))
		m.verifyLog(log)
		m.checkHeldRangesSurvivePowerLoss(log)
	})
}
