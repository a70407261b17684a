package replication

import (
	"slices"
	"sync/atomic"
	"time"
)

// See journal/packs.md and journal/log-reuse.md.
const (
	// minGroupBytes ends a group of batches that share one sync, so that a busy disk still shows progress.
	minGroupBytes = 4 << 20
	// A hard disk needs 8 to 37 ms for any sync. Its groups may take transferMultiple times that to transfer, up to maxGroupBytes.
	hardDiskBytesPerSecond = 200e6
	transferMultiple       = 8
	maxGroupBytes          = 16 << 20
)

// groupSizer takes the least time that a recent write needed beyond a hard disk's transfer
// for the fixed cost of a sync. Only limitBytes may be called concurrently.
type groupSizer struct {
	durations  [8]time.Duration
	writeCount int
	// extraBytes is what a group may have beyond minGroupBytes.
	extraBytes atomic.Uint64
}

func (s *groupSizer) recordWrite(duration time.Duration, sizeBytes uint64) {
	transferTime := time.Duration(float64(sizeBytes) / hardDiskBytesPerSecond * float64(time.Second))
	s.durations[s.writeCount%len(s.durations)] = max(0, duration-transferTime)
	s.writeCount++
	fixedCost := slices.Min(s.durations[:])
	s.extraBytes.Store(min(max(minGroupBytes, uint64(fixedCost.Seconds()*transferMultiple*hardDiskBytesPerSecond)), maxGroupBytes) - minGroupBytes)
}

func (s *groupSizer) limitBytes() uint64 { return minGroupBytes + s.extraBytes.Load() }
