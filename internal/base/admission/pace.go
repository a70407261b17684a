package admission

import "time"

const (
	// PaceInterval is how often a blocked transfer calls Pace.IsSlow.
	PaceInterval = 50 * time.Millisecond
	// uncontendedInterval replaces PaceInterval while nobody waits for the transfer's pool.
	uncontendedInterval = 500 * time.Millisecond
	// A transfer is slow if, at its rate, it would hold its memory for longer than maxHoldTime.
	maxHoldTime = 2 * time.Second
)

// Pace decides whether a transfer is too slow to keep a reservation that others may need.
// The zero value is a transfer that has not blocked yet.
type Pace struct {
	start      time.Time
	startBytes int
}

// IsSlow is called while a transfer that holds heldBytes is blocked. transferredBytes never decreases.
func (p *Pace) IsSlow(now time.Time, transferredBytes, heldBytes int, isContended bool) bool {
	elapsed := now.Sub(p.start)
	isRestarted := p.start.IsZero() || elapsed < 0
	if !isRestarted && (elapsed < PaceInterval || elapsed < uncontendedInterval && !isContended) {
		return false
	}
	progressBytes := transferredBytes - p.startBytes
	*p = Pace{now, transferredBytes}
	return !isRestarted && float64(progressBytes)*maxHoldTime.Seconds() < float64(heldBytes)*elapsed.Seconds()
}
