package platform

import (
	"context"
	"math/rand/v2"
	"time"
)

// System is the Runtime of a real process.
type System struct{}

// Now implements Runtime.
func (System) Now() time.Time { return time.Now() }

// Go implements Runtime.
func (System) Go(task func()) { go task() }

// NewSignal implements Runtime.
func (System) NewSignal() Signal { return &systemSignal{channelSignal: make(channelSignal, 1)} }

// Uint64 implements Runtime with the ChaCha8 generator that the Go runtime
// seeds from the operating system.
func (System) Uint64() uint64 { return rand.Uint64() }

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

type systemSignal struct {
	channelSignal
	// timer is nil until the first wait with a timeout, and stopped between waits.
	timer *time.Timer
}

func (s *systemSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s.channelSignal:
		return true
	default:
	}
	var expiry <-chan time.Time
	switch {
	case timeout <= 0:
		return false
	case timeout == NoTimeout:
	case s.timer == nil:
		s.timer = time.NewTimer(timeout)
		expiry = s.timer.C
	default:
		s.timer.Reset(timeout)
		expiry = s.timer.C
	}
	isNotified := false
	select {
	case <-s.channelSignal:
		isNotified = true
	case <-expiry:
		return false
	case <-ctx.Done():
	}
	if expiry != nil {
		s.timer.Stop()
	}
	return isNotified
}
