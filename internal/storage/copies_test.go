package storage_test

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestReadCopiesFailsUnlessItReadsEveryFile(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		r := log.batches[1].Range()
		m.setFault(failMatching("/logs", syscall.EIO, math.MaxInt, memoryfilesystem.OperationRead))
		if copies, err := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, r); err == nil {
			m.t.Errorf("ReadCopies returned %d bytes from an unreadable disk, expected an error", len(copies))
		}
		m.clearFault()
		if actual, err := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, r); err != nil || !slices.Equal(actual, log.data[r.Start:r.End]) {
			m.t.Errorf("ReadCopies = %d bytes, %v; expected one copy of %v", len(actual), err, r)
		}
	})
}

func TestDamageProofOpensEachFileOnce(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		path, openCount := m.findFiles(`\.log$`)[0], 0
		m.disks.FlipBit(path, 0)
		m.setFault(func(operation memoryfilesystem.Operation, opened string) error {
			if operation == memoryfilesystem.OperationOpen && opened == path {
				openCount++
			}
			return nil
		})
		if isProven := m.IsDamageProven(log.id, log.batches[0].Range()); !isProven || openCount != 1 {
			m.t.Errorf("is_proven=%t open_count=%d, expected true and 1", isProven, openCount)
		}
	})
}

func TestDamageIsNotProvenIfARestoreReplacesTheFileMeanwhile(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		path, r := m.findFiles(`\.log$`)[0], log.batches[0].Range()
		m.ReportDamage(log.id, r)
		m.setFault(func(operation memoryfilesystem.Operation, opened string) error {
			if operation == memoryfilesystem.OperationOpen && opened == path {
				m.clearFault()
				m.check(m.Restore(diskqueue.Repair, log.id, r, newFetch()))
			}
			return nil
		})
		if m.IsDamageProven(log.id, r) {
			m.t.Errorf("damage of %v is proven, although a restore moved its intact copy", r)
		}
	})
}

// After a failed write, ext4 can return zeros for synced bytes until it is mounted again.
func TestDamageIsNotProvenOnADiskWhoseLatestWriteFailed(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		r := log.batches[0].Range()
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], 0)
		expectProof := func(expected bool) {
			t.Helper()
			_, copiesErr := m.ReadCopies(diskqueue.Requester{Class: diskqueue.SmallRead}, log.id, r)
			_, fragmentsErr := m.ListFragments(log.id, r, nil)
			actual := []bool{copiesErr == nil, fragmentsErr == nil, m.CheckReadable(log.id, r) == nil, m.IsDamageProven(log.id, r)}
			if slices.Contains(actual, !expected) {
				m.t.Errorf("proofs of ReadCopies, ListFragments, CheckReadable and IsDamageProven = %v, expected %t for each", actual, expected)
			}
		}
		m.setFault(failMatching("/data", syscall.EIO, math.MaxInt, memoryfilesystem.OperationWrite))
		if m.Probe() == nil {
			m.t.Fatal("Probe = nil, expected an error")
		}
		expectProof(false)
		waitForBackgroundTasks()
		expectProof(false)
		m.clearFault()
		waitForBackgroundTasks()
		expectProof(true)
	})
}

// The kernel fails a write, and falsifies reads, before that write returns.
func TestDamageIsProvenOnlyAfterTheWritesInProgressHaveSucceeded(t *testing.T) {
	testCases := []struct {
		delay    time.Duration
		result   error
		expected bool
	}{
		{100 * time.Millisecond, nil, true},
		{100 * time.Millisecond, syscall.EIO, false},
		{5 * time.Second, nil, false},
	}
	for _, testCase := range testCases {
		runMachine(t, 1, func(m *machine) {
			_, log := m.startWithLog()
			m.disks.FlipBit(m.findFiles(`\.log$`)[0], 0)
			waitForBackgroundTasks()
			m.setFault(func(operation memoryfilesystem.Operation, _ string) error {
				if operation != memoryfilesystem.OperationWrite {
					return nil
				}
				time.Sleep(testCase.delay)
				return testCase.result
			})
			go func() { _ = m.Probe() }()
			synctest.Wait()
			if actual := m.IsDamageProven(log.id, log.batches[0].Range()); actual != testCase.expected {
				m.t.Errorf("%+v: is_proven=%t", testCase, actual)
			}
			m.clearFault()
			waitForBackgroundTasks()
		})
	}
}

func TestWriteThatBeganBeforeAFailureRestoresNoProof(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		m.disks.FlipBit(m.findFiles(`\.log$`)[0], 0)
		m.setFault(func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationWrite {
				return nil
			}
			if strings.Contains(path, "probe") {
				return syscall.EIO
			}
			time.Sleep(100 * time.Millisecond)
			return nil
		})
		results := make(chan error)
		go func() { results <- m.WriteMark(log.id, log.batches[0].Range().End) }()
		synctest.Wait()
		if m.Probe() == nil {
			m.t.Error("Probe = nil, expected an error")
		}
		m.check(<-results)
		if m.IsDamageProven(log.id, log.batches[0].Range()) {
			m.t.Error("the damage is proven, although no write has begun since the failed one")
		}
	})
}
