package platform_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestConditionTimeoutIgnoresBackwardClockJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, broadcastDelay = 5 * time.Second, time.Second
		var mutex sync.Mutex
		var condition platform.Condition
		time.AfterFunc(broadcastDelay, func() {
			mutex.Lock()
			defer mutex.Unlock()
			condition.Broadcast()
		})
		start := time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		condition.WaitUntil(&testutil.ReversedClock{}, &mutex, timeout, func() bool { return time.Since(start) > time.Minute })
		if actual := time.Since(start); actual > timeout+broadcastDelay {
			t.Errorf("WaitUntil returned after %v, expected at most %v", actual, timeout+broadcastDelay)
		}
	})
}
