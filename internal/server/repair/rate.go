package repair

import "time"

// See journal/repair-speed.md.
const (
	// minimumRate, in bytes per second, guarantees that repair finishes under any load.
	minimumRate = 48 << 20
	initialRate = 256 << 20
	maximumRate = 16 << 30
	// blindRate bounds the rate while the latency of the appends is unknown.
	blindRate = 128 << 20

	// The rate settles where the appends' mean latency is latencyFactor times its baseline, plus latencyMargin.
	latencyFactor = 1.5
	latencyMargin = 200 * time.Microsecond
	// One adjustment multiplies the rate by minimumStep to maximumStep.
	minimumStep = 0.7
	maximumStep = 2

	// Repair pauses to measure the baseline if it would otherwise be slowed by one that is older than
	// minimumBaselineAge, and at the latest after maximumBaselineAge.
	minimumBaselineAge = 2 * time.Second
	maximumBaselineAge = 10 * time.Second
)

// rateController derives the rate of repair from the latency of the appends. It does no I/O.
type rateController struct {
	bytesPerSecond float64
	// baseline is the mean latency without repair, or zero if there was no append. It was measured at baselineTime.
	baseline     time.Duration
	baselineTime time.Time
}

// adjustRate follows an interval in which repair requested achievedRate, and the appends had meanLatency,
// which is zero if none ended. It reports whether the caller should pause repair and call setBaseline.
func (c *rateController) adjustRate(now time.Time, meanLatency time.Duration, achievedRate float64) (needsBaseline bool) {
	baselineAge := now.Sub(c.baselineTime).Abs()
	var step float64
	switch {
	case meanLatency == 0 && c.baseline == 0:
		step = maximumStep
	case meanLatency == 0 || c.baseline == 0:
		// The appends have stalled, ended or begun, which only a new baseline tells apart.
		return baselineAge >= minimumBaselineAge
	default:
		limit := time.Duration(latencyFactor*float64(c.baseline)) + latencyMargin
		step = min(max(float64(limit)/float64(meanLatency), minimumStep), maximumStep)
		// Repair does not speed appends up, so their load has fallen.
		c.baseline -= max(c.baseline-meanLatency, 0) / 8
	}
	// A limit far above what the disks deliver would take many steps to have an effect.
	if step < 1 {
		c.bytesPerSecond = step * min(c.bytesPerSecond, achievedRate)
	} else {
		c.bytesPerSecond = min(step*c.bytesPerSecond, max(c.bytesPerSecond, maximumStep*achievedRate))
	}
	c.bytesPerSecond = min(max(c.bytesPerSecond, minimumRate), maximumRate)
	return c.baseline > 0 && (baselineAge >= maximumBaselineAge || step < 1 && baselineAge >= minimumBaselineAge)
}

// setBaseline takes the mean latency during a pause. The baseline at most doubles, because a short
// pause can still see the backlog that repair has caused.
func (c *rateController) setBaseline(now time.Time, meanLatency time.Duration) {
	if c.baseline > 0 {
		meanLatency = min(meanLatency, 2*c.baseline)
	}
	c.baseline, c.baselineTime = meanLatency, now
}
