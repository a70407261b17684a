package placement

import "time"

// A handshake costs a head as much as about 10 small appends, so the clients of a busy head cannot all open a
// further connection for their backlogs. Those of the slowest chains must. See journal/backlog-time.md.
const (
	// A client dials at a mean rate of once per second if its backlog would take drainTimePerConnection
	// for each connection of a head beyond FreeConnectionCount. The rate is proportional to that time.
	drainTimePerConnection = 50 * time.Millisecond
	// The clients of a head with up to FreeConnectionCount connections can all dial at once.
	FreeConnectionCount = 100
	// A backlog of minDialBytes pays for a handshake many times.
	minDialBytes = 2 << 20
	// maxDrawInterval bounds the time that one decision stands for.
	maxDrawInterval = time.Second
)

// Backlog describes the appends that wait in a client.
type Backlog struct {
	SizeBytes int
	// DrainTime is how long they would take without a further connection.
	DrainTime time.Duration
}

// StandbyDials decides when a backlog justifies a connection to a further chain. The zero
// value is ready for use. It is not safe for concurrent use.
type StandbyDials struct{ drawTime time.Time }

// IsDue reports whether to dial now, if a head has connectionCount connections. More
// calls do not make that likelier. drawBits returns uniformly random bits.
func (d *StandbyDials) IsDue(backlog Backlog, connectionCount int, now time.Time, drawBits func() uint64) bool {
	if connectionCount <= FreeConnectionCount || backlog.SizeBytes >= minDialBytes {
		return true
	}
	interval := min(now.Sub(d.drawTime).Abs(), maxDrawInterval)
	d.drawTime = now
	rate := float64(backlog.DrainTime) / float64(drainTimePerConnection) / float64(connectionCount-FreeConnectionCount)
	return drawFraction(drawBits) < rate*interval.Seconds()
}
