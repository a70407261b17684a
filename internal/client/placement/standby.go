package placement

import "time"

// A handshake costs a head as much as about 10 small appends, so the clients of a busy head cannot all open a
// further connection for their backlogs. Those of the slowest chains must. See journal/backlog-time.md.
const (
	// The clients of a head with up to FreeConnectionCount connections can all dial at once.
	FreeConnectionCount = 100
	// A client dials at a mean rate of once per second if its backlog would take
	// drainTimePerConnection for each further connection. The rate is proportional to that time.
	drainTimePerConnection = 25 * time.Millisecond
	// A backlog of minDialBytes pays for a handshake many times.
	minDialBytes = 2 << 20
	// A decision follows a measurement of the client's rate whose length is within these bounds.
	minRateInterval, maxRateInterval = time.Second, 5 * time.Second
)

// StandbyDials decides when a backlog justifies a connection to a further chain. The zero
// value is ready for use. It is not safe for concurrent use.
type StandbyDials struct {
	// storedBytes got their receipts since startTime.
	startTime   time.Time
	storedBytes int
	// isDue lasts from a decision until RecordDial, or for maxRateInterval.
	isDue bool
}

// RecordDial notes that the dial of IsDue has started. The next one depends on the rate from now on.
func (d *StandbyDials) RecordDial(now time.Time) {
	if d.isDue {
		*d = StandbyDials{startTime: now}
	}
}

// HadBacklog reports whether a small backlog at a head with many connections has recently called IsDue.
func (d *StandbyDials) HadBacklog(now time.Time) bool {
	return now.Sub(d.startTime).Abs() <= maxRateInterval
}

// RecordReceipt notes a receipt from any chain.
func (d *StandbyDials) RecordReceipt(sizeBytes int) { d.storedBytes += sizeBytes }

// IsDue reports whether a client with queuedBytes dials now, if a head has connectionCount
// connections. More calls do not make that likelier. drawBits returns uniformly random bits.
func (d *StandbyDials) IsDue(queuedBytes, connectionCount int, now time.Time, drawBits func() uint64) bool {
	if connectionCount <= FreeConnectionCount || queuedBytes >= minDialBytes {
		return true
	}
	interval := now.Sub(d.startTime).Abs()
	if interval < minRateInterval || d.isDue && interval <= maxRateInterval {
		return d.isDue
	}
	drainSeconds := interval.Seconds() * float64(queuedBytes) / float64(max(d.storedBytes, 1))
	dialsPerSecond := drainSeconds / drainTimePerConnection.Seconds() / float64(connectionCount-FreeConnectionCount)
	*d = StandbyDials{startTime: now, isDue: interval <= maxRateInterval && drawFraction(drawBits) < dialsPerSecond*interval.Seconds()}
	return d.isDue
}
