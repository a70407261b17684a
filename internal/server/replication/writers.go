package replication

import (
	"encoding/binary"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// A batch costs the chain as much CPU as about 20 small appends. So while fewer
	// than 1 in writerDivisor of the recent writers have a write queued, the next
	// batch waits until batchInterval after the previous one. A few writers
	// therefore never wait. See journal/batching.md.
	batchInterval = 3 * time.Millisecond
	writerDivisor = 4

	countingInterval = 250 * time.Millisecond
	writerSlotCount  = 1024
)

// writerCounter estimates the number of distinct recent writers. It undercounts
// when their IDs share slots. It is not safe for concurrent use.
type writerCounter struct {
	isSeen               [writerSlotCount]bool
	count, previousCount int
	start                time.Time
}

func (c *writerCounter) addWriter(writer *record.Digest) {
	if slot := binary.LittleEndian.Uint16(writer[:]) % writerSlotCount; !c.isSeen[slot] {
		c.isSeen[slot] = true
		c.count++
	}
}

// advance forgets the writers that were not seen in the last full interval.
func (c *writerCounter) advance(now time.Time) {
	if now.Sub(c.start).Abs() >= countingInterval {
		*c = writerCounter{previousCount: c.count, start: now}
	}
}

// computeBatchThreshold returns the number of queued writes that end the wait.
func (c *writerCounter) computeBatchThreshold() int {
	return max(c.count, c.previousCount) / writerDivisor
}
