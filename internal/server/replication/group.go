package replication

import (
	"slices"
	"time"
)

// See journal/packs.md.
const (
	// minGroupBytes ends a group of batches that share one sync, so that a busy disk still shows progress.
	minGroupBytes = 4 << 20
	// A hard disk needs 35 ms for any sync. Its groups may take twice that to transfer at 200 MB/s, up to maxGroupBytes.
	groupBytesPerSecond = 400e6
	maxGroupBytes       = 16 << 20
)

// groupSizer takes the fastest recent write for the fixed cost of a sync. Replica.mutex guards it.
type groupSizer struct {
	durations  [8]time.Duration
	writeCount int
	// extraBytes is what a group may have beyond minGroupBytes.
	extraBytes uint64
}

func (s *groupSizer) recordWrite(duration time.Duration) {
	s.durations[s.writeCount%len(s.durations)] = duration
	s.writeCount++
	fixedCost := slices.Min(s.durations[:])
	s.extraBytes = min(max(minGroupBytes, uint64(fixedCost.Seconds()*groupBytesPerSecond)), maxGroupBytes) - minGroupBytes
}

func (s *groupSizer) limitBytes() uint64 { return minGroupBytes + s.extraBytes }

// fitsLargeBatchInGroup reports whether slow syncs leave room for another large batch. One per
// round trip would be too few. The caller holds mutex.
func (r *Replica) fitsLargeBatchInGroup() bool {
	var sizeBytes uint64
	for position := 0; position < len(r.window) && sizeBytes < r.groups.extraBytes; position++ {
		if pending := &r.window[position]; pending.queue == &r.largeWrites {
			sizeBytes += uint64(len(pending.Bytes))
		}
	}
	return sizeBytes < r.groups.extraBytes
}
