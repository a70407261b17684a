package transport

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A notice is a reply with call ID 0. While a connection's reader is busy, it cannot answer a
// probe, so it sends notices: the client's bytes are arriving, or wait their turn. The body is
// empty, or has the milliseconds until the next notice (4 bytes) if that is later than usual.
const (
	// The interval is earlyNoticeInterval during the first earlyNoticePeriod of a request.
	earlyNoticeInterval = 10 * time.Millisecond
	earlyNoticePeriod   = 100 * time.Millisecond
	lateNoticeInterval  = 50 * time.Millisecond
	// A server's waiting readers send one notice per waitNoticeSpacing in all, and each at least
	// one per maxNoticeInterval. Thousands of them would otherwise use up its CPU.
	waitNoticeSpacing = 500 * time.Microsecond
	maxNoticeInterval = 2 * time.Second
	noticeBodyBytes   = 4
)

// noticePacer spaces the notices of all waiting readers. It is safe for concurrent use.
type noticePacer struct {
	mutex sync.Mutex
	// debt is the time that the notices until updateTime have yet to be spread over.
	debt       time.Duration
	updateTime time.Time
}

// recordNotice returns the minimum interval until the same reader's next notice.
func (p *noticePacer) recordNotice(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remainingDebt := max(p.debt-max(now.Sub(p.updateTime), 0), 0)
	p.debt = min(remainingDebt+waitNoticeSpacing, maxNoticeInterval)
	p.updateTime = now
	return p.debt
}

// decodeNoticeInterval returns the interval that the body of a notice announces, or zero.
func decodeNoticeInterval(body []byte) time.Duration {
	if len(body) != noticeBodyBytes {
		return 0
	}
	return min(time.Duration(binary.LittleEndian.Uint32(body))*time.Millisecond, maxNoticeInterval)
}

// startBusyPeriod makes the first notice due after one interval.
func (c *serverConn) startBusyPeriod() {
	if c.busyStart.IsZero() {
		c.busyStart = c.runtime.Now()
		c.lastNotice = c.busyStart
		c.announcedInterval = 0
	}
}

// sendNoticeIfDue returns the time until the next one is due.
func (c *serverConn) sendNoticeIfDue(isWaiting bool) time.Duration {
	now := c.runtime.Now()
	interval := lateNoticeInterval
	if now.Sub(c.busyStart) < earlyNoticePeriod {
		interval = earlyNoticeInterval
	}
	if remaining := max(interval, c.announcedInterval) - now.Sub(c.lastNotice).Abs(); remaining > 0 {
		return remaining
	}
	c.lastNotice = now
	c.announcedInterval = 0
	c.mutex.Lock()
	isFlushing := c.isFlushing
	c.mutex.Unlock()
	// Responses on their way say as much, and notices must not pile up behind them.
	if isFlushing {
		return interval
	}
	notice := Frame{Type: protocol.TypeReply, IsImmediate: true}
	if isWaiting {
		if pacedInterval := c.server.notices.recordNotice(now); pacedInterval > interval {
			interval = pacedInterval
			c.announcedInterval = interval
			notice.Prefix = codec.AppendUint32(nil, uint32(interval.Milliseconds()))
		}
	}
	c.Send(notice)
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
	return c.sendNoticeIfDue(true)
}
