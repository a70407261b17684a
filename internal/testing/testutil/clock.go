package testutil

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// ReversedClock is a platform.Runtime whose clock goes back by an hour with each reading.
type ReversedClock struct {
	platform.System
	offset time.Duration
}

// Now is not safe for concurrent use.
func (c *ReversedClock) Now() time.Time {
	c.offset -= time.Hour
	return time.Now().Add(c.offset)
}
