package admission

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	testStallTimeout = time.Second
	testWaitTimeout  = 4 * time.Second
)

func newTestPool(limitBytes int) *Pool {
	return NewPool(platform.System{}, PoolConfig{"test", limitBytes, testStallTimeout, testWaitTimeout})
}

func mustAcquire(t *testing.T, pool *Pool, client ClientID, sizeBytes int) Reservation {
	t.Helper()
	reservation, err := pool.Acquire(Caller{ID: client}, sizeBytes, nil)
	if err != nil {
		t.Fatalf("Acquire(client=%d, sizeBytes=%d): %v", client, sizeBytes, err)
	}
	return reservation
}

func TestPoolServesClientThatHoldsLeast(t *testing.T) {
	type request struct {
		client    ClientID
		sizeBytes int
	}
	for _, testCase := range []struct {
		name     string
		requests []request
		// expected lists the indexes of requests in the order of their grants.
		expected []int
	}{
		{"equal clients by arrival", []request{{2, 1}, {3, 1}, {4, 1}}, []int{0, 1, 2}},
		{"holder last", []request{{1, 1}, {2, 1}}, []int{1, 0}},
		{"clients alternate", []request{{2, 1}, {2, 1}, {2, 1}, {3, 1}, {3, 1}}, []int{0, 3, 1, 4, 2}},
		{"bytes count, not requests", []request{{2, 3}, {2, 1}, {3, 1}, {3, 1}}, []int{0, 2, 3, 1}},
		{"large request is not passed", []request{{2, 4}, {3, 1}}, []int{0, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := newTestPool(15)
			mustAcquire(t, pool, 1, 5)
			blocker := mustAcquire(t, pool, 9, 10)
			var actual []int
			for index, request := range testCase.requests {
				go func() {
					mustAcquire(t, pool, request.client, request.sizeBytes)
					actual = append(actual, index)
				}()
				synctest.Wait()
			}
			for blocker.SizeBytes() > 0 {
				blocker.ShrinkTo(blocker.SizeBytes() - 1)
				synctest.Wait()
			}
			if !slices.Equal(actual, testCase.expected) {
				t.Errorf("%s: order = %v, expected %v", testCase.name, actual, testCase.expected)
			}
		})
	}
}

// Refusing the requests of a queue that advances makes a head with 19,000 writers collapse.
func TestPoolRefusesWaiter(t *testing.T) {
	for _, testCase := range []struct {
		name                            string
		isAdvancing, isCanceled, isFull bool
		expected                        time.Duration
	}{
		{name: "stalled queue", expected: testStallTimeout},
		{name: "advancing queue", isAdvancing: true, expected: testWaitTimeout},
		{name: "canceled caller", isAdvancing: true, isCanceled: true, expected: testStallTimeout},
		{name: "full queue", isFull: true, expected: 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := newTestPool(10)
			mustAcquire(t, pool, 1, 8)
			caller := Caller{1, &Cancellation{}}
			if testCase.isCanceled {
				caller.Cancel()
			}
			for count := 0; testCase.isAdvancing && count < 10; count++ {
				time.AfterFunc(time.Millisecond+time.Duration(count)*testStallTimeout/2, func() {
					reservation := mustAcquire(t, pool, 2, 1)
					reservation.Release()
				})
			}
			for count := 0; testCase.isFull && count < queueFactor; count++ {
				go func() { _, _ = pool.Acquire(caller, 10, nil) }()
			}
			synctest.Wait()
			start := time.Now()
			_, err := pool.Acquire(caller, 5, nil)
			if _, isOverload := errors.AsType[*OverloadError](err); !isOverload || time.Since(start) != testCase.expected {
				t.Errorf("%s: error = %v after %v, expected a refusal after %v", testCase.name, err, time.Since(start), testCase.expected)
			}
			time.Sleep(time.Minute)
			if status := pool.Status(); status.UsedBytes != 8 || status.WaitingBytes != 0 || status.RefusalCount == 0 {
				t.Errorf("%s: status = %+v, expected 8 used bytes, no waiter and a refusal", testCase.name, status)
			}
		})
	}
}

func TestOneClientCannotTakeWholePool(t *testing.T) {
	pool := newTestPool(160)
	for isReserved := true; isReserved; {
		_, isReserved = pool.TryAcquire(1, 1, 160)
	}
	if _, isReserved := pool.TryAcquire(2, 10, 160); !isReserved {
		t.Errorf("another client got nothing of %+v, expected the last sixteenth", pool.Status())
	}
	if _, isReserved := pool.TryAcquire(3, 1, 1000); isReserved {
		t.Errorf("status = %+v, expected no more than the limit", pool.Status())
	}
}

func TestPaceIsSlow(t *testing.T) {
	const heldBytes = 8_000_000
	for _, testCase := range []struct {
		elapsed               time.Duration
		progressBytes         int
		isContended, expected bool
	}{
		{PaceInterval - 1, 0, true, false},
		{PaceInterval, 199_000, true, true},
		{PaceInterval, 201_000, true, false},
		{uncontendedInterval - 1, 0, false, false},
		{uncontendedInterval, 1_990_000, false, true},
		{uncontendedInterval, 2_010_000, false, false},
		{-time.Hour, 0, true, false},
	} {
		var pace Pace
		start := time.Now()
		if pace.IsSlow(start, 1<<30, heldBytes, true) {
			t.Error("the first call returned true, expected false")
		}
		if actual := pace.IsSlow(start.Add(testCase.elapsed), 1<<30+testCase.progressBytes, heldBytes, testCase.isContended); actual != testCase.expected {
			t.Errorf("%+v: IsSlow = %t", testCase, actual)
		}
	}
}

// A lost wake-up shows as a refusal, since a waiter does not look for room again.
func TestReservationsWithAndWithoutTheLockKeepTheLimitAndWakeEachWaiter(t *testing.T) {
	const limitBytes = 1600
	pool := NewPool(platform.System{}, PoolConfig{LimitBytes: limitBytes, StallTimeout: time.Minute, WaitTimeout: time.Minute})
	var heldBytes atomic.Int64
	var group sync.WaitGroup
	for index, sizeBytes := range []int{10, 100, 100, limitBytes} {
		group.Go(func() {
			for range 20_000 {
				reservation, err := pool.Acquire(Caller{ID: ClientID(index + 1)}, sizeBytes, nil)
				if actual := heldBytes.Add(int64(sizeBytes)); err != nil || actual > limitBytes {
					t.Errorf("error = %v with %d bytes held, expected none and at most %d", err, actual, limitBytes)
					return
				}
				heldBytes.Add(-int64(sizeBytes))
				reservation.Release()
			}
		})
	}
	group.Wait()
	if actual := pool.Status().UsedBytes; actual != 0 {
		t.Errorf("UsedBytes = %d, expected 0", actual)
	}
}
