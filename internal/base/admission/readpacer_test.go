package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// busyRuntime has two processors, and ends a round only when the test sends on roundEnds.
type busyRuntime struct {
	platform.System
	roundEnds chan struct{}
}

const roundReadCount = 2 * ReadsPerProcessor

func (r busyRuntime) WaitForPoll() (processorCount int) {
	<-r.roundEnds
	return 2
}

func (r busyRuntime) endRound() {
	r.roundEnds <- struct{}{}
	synctest.Wait()
}

// startReads returns the number of admitted reads, once each of readCount tasks has one or waits.
func startReads(pacer *ReadPacer, caller Caller, readCount int) *atomic.Int64 {
	admittedCount := &atomic.Int64{}
	for range readCount {
		go func() {
			if pacer.Admit(caller, 1, nil) {
				admittedCount.Add(1)
			}
		}()
	}
	synctest.Wait()
	return admittedCount
}

func TestRoundAdmitsAFixedNumberOfReadsHoweverLongItTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := busyRuntime{roundEnds: make(chan struct{})}
		pacer := NewReadPacer(runtime)
		admittedCount := startReads(pacer, Caller{ID: 1}, 3*roundReadCount-1)
		for round := range 3 {
			time.Sleep(time.Minute)
			if actual, expected := admittedCount.Load(), int64(round*roundReadCount); actual != expected || pacer.TryAdmit(1) {
				t.Errorf("%d reads after %d rounds, expected %d, and none past the queue", actual, round, expected)
			}
			runtime.endRound()
		}
		if actual := admittedCount.Load(); actual != 3*roundReadCount-1 || !pacer.TryAdmit(1) || pacer.TryAdmit(1) {
			t.Errorf("%d reads after the last round, expected all, and credit for exactly one more", actual)
		}
	})
}

func TestWaitingClientsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := busyRuntime{roundEnds: make(chan struct{})}
		pacer := NewReadPacer(runtime)
		bulkCount := startReads(pacer, Caller{ID: 1}, 4*roundReadCount-1)
		lateCount := startReads(pacer, Caller{ID: 2}, 1)
		runtime.endRound()
		if bulkCount.Load() != roundReadCount-1 || lateCount.Load() != 1 {
			t.Errorf("the first round admitted %d and %d reads, expected %d and 1", bulkCount.Load(), lateCount.Load(), roundReadCount-1)
		}
		for range 3 {
			runtime.endRound()
		}
	})
}

func TestWaitingReadIsObservedAndCanBeCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := busyRuntime{roundEnds: make(chan struct{})}
		caller, observationCount := Caller{ID: 1, Cancellation: &Cancellation{}}, 0
		isAdmitted := NewReadPacer(runtime).Admit(caller, 1, func() time.Duration {
			if observationCount++; observationCount == 3 {
				caller.Cancel()
			}
			return time.Second
		})
		if isAdmitted || observationCount != 3 {
			t.Errorf("admitted = %t after %d observations, expected false after 3", isAdmitted, observationCount)
		}
		runtime.endRound()
	})
}

func TestConfirmedReadsPrecedeNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := busyRuntime{roundEnds: make(chan struct{})}
		pacer := NewReadPacer(runtime)
		newCount := startReads(pacer, Caller{ID: 1}, roundReadCount)
		var resumedCount atomic.Int64
		for range 3 {
			go func() {
				pacer.Resume(roundReadCount / 2)
				resumedCount.Add(roundReadCount / 2)
			}()
		}
		synctest.Wait()
		for round, expected := range [][2]int64{{roundReadCount, 0}, {roundReadCount * 3 / 2, roundReadCount / 2}, {roundReadCount * 3 / 2, roundReadCount}} {
			runtime.endRound()
			if actual := [2]int64{resumedCount.Load(), newCount.Load()}; actual != expected {
				t.Errorf("resumed and new reads after round %d = %v, expected %v", round, actual, expected)
			}
		}
	})
}
