package transport

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A notice is an empty reply with call ID 0. While a connection's reader is busy, it cannot
// answer a probe, so it sends notices: the client's bytes are arriving, or wait their turn.
const (
	// The interval is earlyNoticeInterval during the first earlyNoticePeriod of a request.
	earlyNoticeInterval = 10 * time.Millisecond
	earlyNoticePeriod   = 100 * time.Millisecond
	lateNoticeInterval  = 50 * time.Millisecond
)

// startBusyPeriod makes the first notice due after one interval.
func (c *serverConn) startBusyPeriod() {
	if c.busyStart.IsZero() {
		c.busyStart = c.runtime.Now()
		c.lastNotice = c.busyStart
	}
}

// sendNoticeIfDue returns the time until the next one is due.
func (c *serverConn) sendNoticeIfDue() time.Duration {
	now := c.runtime.Now()
	interval := lateNoticeInterval
	if now.Sub(c.busyStart) < earlyNoticePeriod {
		interval = earlyNoticeInterval
	}
	if elapsed := now.Sub(c.lastNotice).Abs(); elapsed < interval {
		return interval - elapsed
	}
	c.lastNotice = now
	c.mutex.Lock()
	isFlushing := c.isFlushing
	c.mutex.Unlock()
	// Responses on their way say as much, and notices must not pile up behind them.
	if !isFlushing {
		c.Send(Frame{Type: protocol.TypeReply, IsImmediate: true})
	}
	return interval
}

// reportWait is the admission.WaitObserver of the reader.
func (c *serverConn) reportWait() time.Duration {
	if c.busyStart.IsZero() {
		// The previous notice still counts, so consecutive short waits send one per interval.
		c.busyStart = c.runtime.Now()
	}
	if c.limitTimeout(lateNoticeInterval) <= 0 {
		c.Close()
	}
	return c.sendNoticeIfDue()
}
