package batcher

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMeasureLoadRepeatsOnlyARecentResultWhileTheBatcherIsLocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newIdleBatcher()
		b.queueWrite(&Write{ArrivalTime: time.Now().Add(-time.Second)})
		expected := b.MeasureLoad()
		time.Sleep(maxLoadAge - 1)
		b.mutex.Lock()
		if actual := b.MeasureLoad(); actual != expected || actual.QueueDelay != time.Second {
			t.Errorf("load = %+v while locked, expected %+v with a delay of 1s", actual, expected)
		}
		time.Sleep(time.Nanosecond)
		go b.mutex.Unlock()
		if actual := b.MeasureLoad().QueueDelay; actual != time.Second+maxLoadAge {
			t.Errorf("delay = %v after maxLoadAge, expected %v", actual, time.Second+maxLoadAge)
		}
	})
}
