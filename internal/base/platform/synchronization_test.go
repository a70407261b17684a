package platform

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSignalStoresOneNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal := System{}.NewSignal()
		signal.Notify()
		signal.Notify()
		if !signal.Wait(t.Context(), time.Second) || signal.Wait(t.Context(), time.Second) {
			t.Error("expected exactly one pending notification")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if signal.Wait(ctx, NoTimeout) {
			t.Error("Wait = true after the context ended, expected false")
		}
	})
}

func TestConditionTimeoutSpansBroadcasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var condition Condition
		go func() {
			for range 3 {
				time.Sleep(time.Second)
				mutex.Lock()
				condition.Broadcast()
				mutex.Unlock()
			}
		}()
		const expected = 5 * time.Second
		start := time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		isTrue := condition.WaitUntil(System{}, &mutex, expected, func() bool { return false })
		if actual := time.Since(start); isTrue || actual != expected || len(condition.waiters) != 0 {
			t.Errorf("WaitUntil = %t after %v with %d waiters left, expected false after %v", isTrue, actual, len(condition.waiters), expected)
		}
	})
}

func TestLockExcludesAcrossBlockingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = 20
		var lock Lock
		actual := 0
		RunParallel(System{}, expected, expected, func(int) {
			lock.Acquire(System{})
			defer lock.Release()
			previous := actual
			Sleep(System{}, time.Second)
			actual = previous + 1
		})
		if actual != expected {
			t.Errorf("counter = %d, expected %d", actual, expected)
		}
	})
}

func TestRunParallelCallsEachIndexOnceWithBoundedConcurrency(t *testing.T) {
	const concurrency = 4
	for _, count := range []int{0, 1, 2, concurrency, concurrency + 1, 100} {
		synctest.Test(t, func(t *testing.T) {
			callCounts, start := make([]int, count), time.Now()
			RunParallel(System{}, count, concurrency, func(index int) {
				time.Sleep(time.Second)
				callCounts[index]++
			})
			if !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
				t.Errorf("count=%d: calls per index = %v, expected one each", count, callCounts)
			}
			if actual, expected := time.Since(start), time.Duration((count+concurrency-1)/concurrency)*time.Second; actual != expected {
				t.Errorf("count=%d: simulated duration = %v, expected %v", count, actual, expected)
			}
		})
	}
}
