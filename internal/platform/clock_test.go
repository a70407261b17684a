package platform

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// reversedClock is a Runtime whose clock goes back by an hour with each reading.
type reversedClock struct {
	System
	offset time.Duration
}

func (c *reversedClock) Now() time.Time {
	c.offset -= time.Hour
	return time.Now().Add(c.offset)
}

func TestConditionTimeoutIgnoresBackwardClockJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, broadcastDelay = 5 * time.Second, time.Second
		var mutex sync.Mutex
		var condition Condition
		time.AfterFunc(broadcastDelay, func() {
			mutex.Lock()
			defer mutex.Unlock()
			condition.Broadcast()
		})
		start := time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		condition.WaitUntil(&reversedClock{}, &mutex, timeout, func() bool { return time.Since(start) > time.Minute })
		if actual := time.Since(start); actual > timeout+broadcastDelay {
			t.Errorf("WaitUntil returned after %v, expected at most %v", actual, timeout+broadcastDelay)
		}
	})
}
