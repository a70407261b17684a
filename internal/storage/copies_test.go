package storage_test

import (
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/filesystem/memory"
)

func TestReadCopiesFailsUnlessItReadsEveryFile(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		_, log := m.startWithLog()
		r := log.batches[1].Range()
		m.setFault(failMatching("/logs", syscall.EIO, math.MaxInt, memory.OperationRead))
		if copies, err := m.ReadCopies(log.id, r); err == nil {
			m.t.Errorf("ReadCopies returned %d bytes from an unreadable disk, expected an error", len(copies))
		}
		m.clearFault()
		if actual, err := m.ReadCopies(log.id, r); err != nil || !slices.Equal(actual, log.data[r.Start:r.End]) {
			m.t.Errorf("ReadCopies = %d bytes, %v; expected one copy of %v", len(actual), err, r)
		}
	})
}
