package batcher

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestInboxIsDueAtEitherThreshold(t *testing.T) {
	for _, testCase := range []struct{ count, sizeBytes, expectedCount int }{{1, 1000, 1}, {3, 1000, 3}, {9, 150, 2}, {0, 400, 4}, {-1, 0, 10}} {
		var i inbox
		i.push(&Write{sizeBytes: 5000})
		i.drain(false, func(*Write) {})
		actual := 0
		for isDue := i.setThresholds(testCase.count, testCase.sizeBytes); !isDue && actual < 10; actual++ {
			_, isDue = i.push(&Write{sizeBytes: 100})
		}
		if actual != testCase.expectedCount {
			t.Errorf("%+v: due after %d writes", testCase, actual)
		}
		if actual < 10 && !i.setThresholds(testCase.count, testCase.sizeBytes) {
			t.Errorf("%+v: setThresholds = false, expected true for the writes that precede it", testCase)
		}
	}
}

// countingWaiter counts its completions.
type countingWaiter struct {
	idleWaiter
	count *atomic.Int64
}

func (w countingWaiter) Complete(*record.Entry, error) { w.count.Add(1) }

// The log of this batcher never says that it is sealed, like one that Submit has asked just before the seal.
func TestEveryWriteThatRacesWithTheSealIsRefusedOrCompleted(t *testing.T) {
	for range 200 {
		b := newIdleBatcher()
		var acceptedCount, completedCount atomic.Int64
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				for range 1000 {
					if err := b.Submit(&Write{Waiter: countingWaiter{count: &completedCount}}); errors.Is(err, ErrSealed) {
						return
					}
					acceptedCount.Add(1)
				}
			})
		}
		for acceptedCount.Load() < 100 {
			runtime.Gosched()
		}
		b.FailWrites()
		b.MeasureLoad()
		group.Wait()
		if actual, expected := completedCount.Load(), acceptedCount.Load(); actual != expected {
			t.Fatalf("%d writes were completed, expected the %d that Submit accepted", actual, expected)
		}
		if err := b.Submit(&Write{}); !errors.Is(err, ErrSealed) {
			t.Fatalf("Submit after FailWrites = %v, expected ErrSealed", err)
		}
	}
}

func TestInboxKeepsTheOrderOfSubmission(t *testing.T) {
	var i inbox
	for sizeBytes := range 5 {
		i.push(&Write{sizeBytes: sizeBytes})
	}
	expected := 0
	i.drain(false, func(write *Write) {
		if write.sizeBytes != expected {
			t.Errorf("took write %d, expected %d", write.sizeBytes, expected)
		}
		expected++
	})
	if expected != 5 {
		t.Errorf("took %d writes, expected 5", expected)
	}
}
