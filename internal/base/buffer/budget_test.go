package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// startAcquire returns once the request is granted or queued.
func startAcquire(budget *Budget, sizeBytes int, timeout time.Duration) chan bool {
	result := make(chan bool, 1)
	go func() { result <- budget.Acquire(sizeBytes, timeout) }()
	synctest.Wait()
	return result
}

func TestBudgetServesWaitersInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(platform.System{}, 10)
		budget.Acquire(6, 0)
		large, small := startAcquire(budget, 10, time.Hour), startAcquire(budget, 1, time.Hour)
		if len(small) != 0 || !budget.IsContended() {
			t.Fatal("the small request passed the large one, expected it to wait")
		}
		budget.Release(6)
		synctest.Wait()
		if !<-large || len(small) != 0 {
			t.Fatal("expected only the large request to be granted")
		}
		budget.Release(10)
		if !<-small || budget.IsContended() {
			t.Fatal("expected the small request to be granted")
		}
	})
}

func TestBudgetTimeoutUnblocksLaterWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := NewBudget(platform.System{}, 10), time.Now()
		budget.Acquire(6, 0)
		large, small := startAcquire(budget, 10, time.Second), startAcquire(budget, 4, time.Hour)
		if <-large || !<-small || time.Since(start) != time.Second {
			t.Fatalf("elapsed=%v: expected the small request to be granted at the large one's timeout", time.Since(start))
		}
		budget.Release(10)
		if !budget.Acquire(10, 0) || budget.Acquire(1, 0) {
			t.Fatal("expected exactly 10 available bytes after the timeout")
		}
	})
}

func TestBudgetReportsOnlyGrantsToWaiters(t *testing.T) {
	budget := NewBudget(platform.System{}, 1)
	if !budget.Acquire(1, 0) || budget.Acquire(1, time.Millisecond) || budget.HasGrantedWithin(time.Hour) {
		t.Fatal("expected one immediate success, one timeout, and no grant to a waiter")
	}
	go func() {
		for !budget.IsContended() {
			time.Sleep(time.Millisecond)
		}
		budget.Release(1)
	}()
	if !budget.Acquire(1, platform.NoTimeout) || !budget.HasGrantedWithin(time.Hour) || budget.HasGrantedWithin(0) {
		t.Error("expected a grant within the last hour, and none within a duration of 0")
	}
}
