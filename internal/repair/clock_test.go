package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/batch"
	"github.com/rivenmoor/chainstore/internal/platform"
)

// reversedClock is a Runtime whose clock goes back by an hour with each reading.
type reversedClock struct {
	platform.System
	offset time.Duration
}

func (c *reversedClock) Now() time.Time {
	c.offset -= time.Hour
	return time.Now().Add(c.offset)
}

func TestPacerDelayIgnoresBackwardClockJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := &pacer{runtime: &reversedClock{}}, time.Now()
		p.waitAfter(batch.Alignment)
		if actual := time.Since(start); actual > time.Second {
			t.Errorf("delay = %v, expected at most 1s", actual)
		}
	})
}
