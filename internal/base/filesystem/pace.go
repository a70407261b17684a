package filesystem

import (
	"sync"
	"time"
)

// A write through io_uring passes through several threads, but lets a quiet server keep few processors. While nearly
// every write follows the previous one at once, a client is waiting for each, so it blocks its own thread instead. See journal/log-writer.md.
const (
	backToBackGap = 2 * time.Millisecond
	// Such a write adds 1 to the score, and any other subtracts pausePenalty. The score thus rises only if under 1 write in 9 follows a pause.
	pausePenalty    = 8
	backToBackScore = 32
	maxPaceScore    = 2 * backToBackScore
)

// writePace observes the gaps between the synced writes of one file. It is safe for concurrent use.
type writePace struct {
	mutex         sync.Mutex
	latestEndTime time.Time
	score         int
}

func (p *writePace) beginWrite(now time.Time) (isBackToBack bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.latestEndTime) < backToBackGap {
		p.score = min(p.score+1, maxPaceScore)
	} else {
		p.score = max(p.score-pausePenalty, 0)
	}
	return p.score >= backToBackScore
}

func (p *writePace) endWrite(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latestEndTime = now
}
