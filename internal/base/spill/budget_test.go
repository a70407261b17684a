package spill

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// enforceBudget simulates a filesystem of which the temporary files and others leave the rest of freeBytes.
func enforceBudget(t *testing.T, isInMemory bool) (freeBytes *atomic.Uint64) {
	t.Setenv("TMPDIR", t.TempDir())
	freeBytes = &atomic.Uint64{}
	freeBytes.Store(20 << 20)
	budget := &Budget{KeptBytes: 4 << 20, MemoryBytes: 4 << 20}
	budget.MeasureSpace = func() (Space, error) {
		availableBytes := freeBytes.Load()
		for _, sizeBytes := range budget.fileSizes {
			availableBytes -= sizeBytes
		}
		return Space{AvailableBytes: availableBytes, IsInMemory: isInMemory}, nil
	}
	t.Cleanup(budget.Enforce())
	return freeBytes
}

func TestBudgetFailsOnlyTheLargestFile(t *testing.T) {
	for isInMemory, limitMiB := range map[bool]int{false: 8, true: 4} {
		synctest.Test(t, func(t *testing.T) {
			enforceBudget(t, isInMemory)
			var large, small Queue
			defer large.Close()
			defer small.Close()
			large.Write(make([]byte, (limitMiB-1)<<20))
			data := make([]byte, 1<<20)
			for _, expected := range []error{nil, ErrOverBudget} {
				small.Write(data[:1<<19])
				small.Write(data[:1<<19])
				large.Read(data[:1])
				if small.Read(data); !errors.Is(large.Err(), expected) || small.Err() != nil {
					t.Errorf("is_in_memory=%t: errors = %v and %v, expected %v and nil", isInMemory, large.Err(), small.Err(), expected)
				}
			}
		})
	}
}

func TestBudgetDeletesAnIdleFileWhenOthersFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		freeBytes := enforceBudget(t, false)
		var closed, idle Queue
		defer idle.Close()
		closed.Write(make([]byte, 7<<20))
		closed.Close()
		idle.Write(make([]byte, 8<<20))
		for _, expected := range []error{nil, ErrOverBudget} {
			time.Sleep(2 * checkInterval)
			if idle.Read(make([]byte, 1)); !errors.Is(idle.Err(), expected) {
				t.Errorf("free_bytes=%d: error = %v, expected %v", freeBytes.Load(), idle.Err(), expected)
			}
			freeBytes.Store(19 << 20)
		}
	})
}
