package transport

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// TCP keeps a few packets of every connection in flight, however many are lost. Enough readers
// therefore overflow the queue of a server's link all the time, and its heartbeats and its log
// are lost with their packets. A server then has the kernel pace the readers below the link's rate.
// It also does so while a commit waits for its transfer, since TCP gives the log only the share of one reader.
const (
	congestionInterval = 200 * time.Millisecond
	// Fewer than minReaderCount readers leave room in any usual queue. Pacing ends below half of it.
	minReaderCount = 24
	// minCompetingReaderCount replaces minReaderCount after a delayed commit. Fewer leave the log a quarter of the link.
	minCompetingReaderCount = 4
	// minReaderBacklogBytes tells a reader from a client that gets small responses.
	minReaderBacklogBytes = 16 << 10
	// A stalled heartbeat sets the limit to rateDecrease times the measured rate, and at least to
	// minRateFraction of the highest. It then grows by rateIncrease per interval, and ends at maxRateMultiple times
	// the highest rate before the last stall.
	rateDecrease    = 0.7
	minRateFraction = 0.5
	rateIncrease    = 1.005
	maxRateMultiple = 4
	// minLimitBytesPerSecond keeps downloads alive after a rate was measured during packet loss.
	minLimitBytesPerSecond = 1e6
	// While the readers use saturatedFraction of the limit, its growth rises by rateAcceleration
	// per interval, so that a limit that was measured during a short outage does not last.
	saturatedFraction = 0.9
	rateAcceleration  = 0.0002
	// A reader that uses fastReaderFraction of its own limit could use more.
	fastReaderFraction = 0.8
)

// PacedSocket is the socket of an accepted connection. See platform.Socket.
type PacedSocket interface {
	MeasureSendState() platform.SendState
	// LimitSendRate removes the limit if bytesPerSecond is 0.
	LimitSendRate(bytesPerSecond int)
}

// socketHistory belongs to the task that calls CongestionController.update.
type socketHistory struct {
	socket PacedSocket
	// last is from the interval with the number lastInterval.
	last         platform.SendState
	lastInterval uint64
	// stallDuration is how long the backlog has not advanced.
	stallDuration time.Duration
	// rate is from the last interval, and limit is 0 without pacing. Both are in bytes per second.
	rate, limit float64
}

func (h *socketHistory) isFast() bool { return h.limit > 0 && h.rate >= fastReaderFraction*h.limit }

// CongestionController limits the rate of large responses to clients while responses to heartbeats
// stall or commits are delayed. It is safe for concurrent use, except that one task calls update.
type CongestionController struct {
	// mutex guards the two maps.
	mutex               sync.Mutex
	clients, heartbeats map[PacedSocket]*socketHistory
	// isCommitDelayed is true from ReportDelayedCommit until the end of the interval.
	isCommitDelayed atomic.Bool

	interval uint64
	// requiredReaderCount is minCompetingReaderCount from a delayed commit until the pacing ends, and otherwise minReaderCount.
	requiredReaderCount int
	// isDecreaseDue is true from a stall until the next interval, which has measured the readers' rate.
	isDecreaseDue bool
	// limit and peakRate are in bytes per second for all readers. They are 0 without pacing.
	limit, peakRate float64
	// maxLimit ends the pacing. Only a decrease sets it.
	maxLimit float64
	// saturatedCount counts the intervals since the last decrease in which the readers used the limit.
	saturatedCount int
}

func newCongestionController() *CongestionController {
	return &CongestionController{clients: map[PacedSocket]*socketHistory{}, heartbeats: map[PacedSocket]*socketHistory{}}
}

// AddClient lets c pace socket until RemoveSocket.
func (c *CongestionController) AddClient(socket PacedSocket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients[socket] = &socketHistory{socket: socket}
}

func (c *CongestionController) addHeartbeats(socket PacedSocket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.heartbeats[socket] = &socketHistory{socket: socket}
}

// RemoveSocket does nothing if socket is not registered.
func (c *CongestionController) RemoveSocket(socket PacedSocket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.clients, socket)
	delete(c.heartbeats, socket)
}

// ReportDelayedCommit tells c that a commit is waiting for a batch that this server sends.
func (c *CongestionController) ReportDelayedCommit() { c.isCommitDelayed.Store(true) }

func (c *CongestionController) listHistories(histories map[PacedSocket]*socketHistory) []*socketHistory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(histories))
}

// sampleSocket returns the bytes that were acknowledged since the previous interval, or 0 if that has no sample.
func (c *CongestionController) sampleSocket(history *socketHistory) (sentBytes uint64) {
	state := history.socket.MeasureSendState()
	if history.lastInterval > 0 && history.lastInterval+1 == c.interval {
		// A closed socket reports 0.
		sentBytes = max(state.AcknowledgedBytes, history.last.AcknowledgedBytes) - history.last.AcknowledgedBytes
	}
	history.last, history.lastInterval = state, c.interval
	return sentBytes
}

// detectStall reports whether the response to a heartbeat has just become overdue. Each stall
// counts once, since that of a peer that is down or cut off does not end.
func (c *CongestionController) detectStall(elapsed time.Duration) (isDetected bool) {
	for _, history := range c.listHistories(c.heartbeats) {
		hadBacklog, previous := history.last.BacklogBytes > 0, history.stallDuration
		history.stallDuration = 0
		if c.sampleSocket(history) == 0 && hadBacklog && history.last.BacklogBytes > 0 {
			history.stallDuration = previous + elapsed
		}
		timeout := 2 * history.last.MinRoundTrip
		isDetected = isDetected || previous <= timeout && history.stallDuration > timeout
	}
	return isDetected
}

// update ends an interval of length elapsed. It looks at no client unless a heartbeat has stalled or a commit is delayed.
func (c *CongestionController) update(elapsed time.Duration) {
	c.interval++
	shouldDecrease := c.isDecreaseDue
	isCommitDelayed := c.isCommitDelayed.Swap(false)
	if isCommitDelayed {
		c.requiredReaderCount = minCompetingReaderCount
	} else if c.limit == 0 && !shouldDecrease {
		c.requiredReaderCount = minReaderCount
	}
	c.isDecreaseDue = (c.detectStall(elapsed) || isCommitDelayed) && !shouldDecrease
	if c.limit == 0 && !c.isDecreaseDue && !shouldDecrease {
		return
	}
	clients := c.listHistories(c.clients)
	var readerCount int
	var rate float64
	for _, history := range clients {
		sentBytes := c.sampleSocket(history)
		history.rate = float64(sentBytes) / elapsed.Seconds()
		rate += history.rate
		if history.last.BacklogBytes >= minReaderBacklogBytes && (sentBytes > 0 || history.last.IsWindowOpen) {
			readerCount++
		}
	}
	c.adjustLimit(rate, readerCount, shouldDecrease)
	c.divideLimit(clients, rate, readerCount)
}

// divideLimit gives each reader an equal share of the limit. While a closed receive window shows that
// some client reads more slowly, a reader keeps a higher rate, and the fast ones divide the unused rest.
func (c *CongestionController) divideLimit(clients []*socketHistory, totalRate float64, readerCount int) {
	fastCount, hasSlowReader := 0, false
	for _, history := range clients {
		hasSlowReader = hasSlowReader || history.last.BacklogBytes >= minReaderBacklogBytes && !history.last.IsWindowOpen
		if history.isFast() {
			fastCount++
		}
	}
	for _, history := range clients {
		var share float64
		if c.limit > 0 && (history.limit > 0 || history.last.BacklogBytes >= minReaderBacklogBytes) {
			share = max(c.limit/float64(readerCount), 1)
			switch {
			case !hasSlowReader:
			case totalRate > c.limit:
				share = max(share, history.rate*c.limit/totalRate)
			case history.isFast():
				share = max(share, history.rate+(c.limit-totalRate)/float64(fastCount))
			default:
				share = max(share, history.rate)
			}
		}
		if share > 0 || history.limit > 0 {
			history.socket.LimitSendRate(int(share))
		}
		history.limit = share
	}
}

func (c *CongestionController) adjustLimit(rate float64, readerCount int, shouldDecrease bool) {
	if c.limit == 0 && (!shouldDecrease || readerCount < c.requiredReaderCount) {
		return
	}
	c.peakRate = max(c.peakRate, rate)
	switch {
	case shouldDecrease:
		c.limit = max(rateDecrease*rate, minRateFraction*c.peakRate, minLimitBytesPerSecond)
		c.maxLimit = maxRateMultiple * c.peakRate
		c.saturatedCount = 0
	case rate >= saturatedFraction*c.limit:
		c.saturatedCount++
		c.limit *= rateIncrease + rateAcceleration*float64(c.saturatedCount)
	default:
		c.limit *= rateIncrease
	}
	if readerCount < c.requiredReaderCount/2 || c.limit > c.maxLimit {
		c.limit, c.peakRate = 0, 0
	}
}

// classifySocket registers the connection at its first read or heartbeat. Other connections are neither paced nor watched.
// That of a gateway on this host is exempt too: it does not use the link, and the gateway registers its own clients.
func (c *serverConn) classifySocket(header Header) {
	if c.socketClass == socketExempt || header.Type != protocol.TypeHeartbeat && header.Type != protocol.TypeRead {
		return
	}
	s := c.server
	switch socket, isSocket := platform.FindConnSocket(c.stream); {
	case !isSocket || header.Tag() != 0 && socket.IsLocal():
		s.Congestion.RemoveSocket(socket)
		c.socketClass = socketExempt
		return
	case c.socketClass == socketRegistered:
	case header.Type == protocol.TypeHeartbeat:
		s.Congestion.addHeartbeats(socket)
		s.congestionStart.Do(func() { s.runtime.Go(s.controlCongestion) })
	default:
		s.Congestion.AddClient(socket)
	}
	c.socketClass = socketRegistered
}

// socketClass is the result of classifySocket.
type socketClass uint8

const (
	socketUnclassified socketClass = iota
	socketRegistered
	socketExempt
)

// controlCongestion runs until the server is closed.
func (s *Server) controlCongestion() {
	for start := s.runtime.Now(); !s.closed.Wait(context.Background(), congestionInterval); {
		now := s.runtime.Now()
		s.Congestion.update(max(now.Sub(start), congestionInterval))
		start = now
	}
}
