package throughput

import (
	"sync/atomic"
	"time"
)

const (
	// Below MinFastBytesPerSecond a path needs only one connection. One task can encrypt that much, and
	// the link may be the limit: transfers that shared it would then all arrive late.
	MinFastBytesPerSecond = 200e6
	// MeterInterval is the least time over which a Meter measures.
	MeterInterval = 100 * time.Millisecond
)

// Meter decides whether a path gains from several connections. Only Add may be called concurrently.
type Meter struct {
	// sizeBytes counts from startTime.
	sizeBytes atomic.Int64
	startTime time.Time
	// bytesPerSecond is that of the last whole interval.
	bytesPerSecond float64
}

// Add counts bytes that the path has carried.
func (m *Meter) Add(sizeBytes int) { m.sizeBytes.Add(int64(sizeBytes)) }

// IsFast reports whether the last whole interval had MinFastBytesPerSecond.
func (m *Meter) IsFast(now time.Time) bool { return m.MeasureRate(now) >= MinFastBytesPerSecond }

// MeasureRate returns the bytes per second of the last whole interval.
func (m *Meter) MeasureRate(now time.Time) float64 {
	if elapsed := now.Sub(m.startTime).Abs(); elapsed >= MeterInterval {
		m.bytesPerSecond = float64(m.sizeBytes.Swap(0)) / elapsed.Seconds()
		m.startTime = now
	}
	return m.bytesPerSecond
}
