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
func (System) NewSignal() Signal { return make(channelSignal, 1) }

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

func (s channelSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	var expiry <-chan time.Time
	if timeout != NoTimeout {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expiry = timer.C
	}
	select {
	case <-s:
		return true
	case <-expiry:
	case <-ctx.Done():
	}
	return false
}
