// Package throughput sizes the data in flight from the measured delivery rate. It does no I/O.
package throughput

import (
	"cmp"
	"time"
)

// latencyMultiple keeps a window above the bandwidth-delay product of a long path.
const latencyMultiple = 2

// Window estimates how many bytes a path delivers within TargetDelay. A sender that keeps
// that much in flight fills the path, and queues for about TargetDelay. It is not safe for
// concurrent use.
//
// A request that ends within TargetDelay shows only a lower bound, since the sender may
// have had little to send. So only a late one shrinks the window.
type Window struct {
	TargetDelay time.Duration
	// MaxDelay, unless zero, bounds what a long path adds to TargetDelay. A sender that has only
	// ever seen a queue mistakes it for the path, and would double it.
	MaxDelay time.Duration
	// MaxGrowth, unless zero, bounds SizeBytes to that multiple of the bytes that were in flight.
	// A low latency says little about the rate at a much higher load.
	MaxGrowth float64
	// SizeBytes is the estimate. Its initial value holds until the first measurement.
	SizeBytes int

	deliveredBytes int64
	minLatency     time.Duration
}

// Mark is the state of a Window when a request was sent.
type Mark struct {
	deliveredBytes int64
	time           time.Time
}

// Start returns the mark of a request that is sent at now.
func (w *Window) Start(now time.Time) Mark { return Mark{w.deliveredBytes, now} }

// Finish records that the request with mark has delivered sizeBytes at now.
func (w *Window) Finish(mark Mark, sizeBytes int, now time.Time) {
	latency := max(now.Sub(mark.time), time.Microsecond)
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	w.deliveredBytes += int64(sizeBytes)
	horizon := max(w.TargetDelay, latencyMultiple*w.minLatency)
	horizon = min(horizon, cmp.Or(w.MaxDelay, horizon))
	growth := float64(horizon) / float64(latency)
	growth = min(growth, cmp.Or(w.MaxGrowth, growth))
	const maxSizeBytes = 1 << 30
	sample := int(min(float64(w.deliveredBytes-mark.deliveredBytes)*growth, maxSizeBytes))
	if latency > w.TargetDelay || sample > w.SizeBytes {
		w.SizeBytes = sample
	}
}
