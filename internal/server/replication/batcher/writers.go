package batcher

import (
	"encoding/binary"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// A batch does not wait for more writes once 1 in writerDivisor of the recent writers have
	// one queued. A few writers therefore never wait.
	writerDivisor = 4

	countingInterval = 250 * time.Millisecond
	writerSlotCount  = 1024
)

// writerCounter estimates the number of recent writes and of distinct writers. It undercounts
// writers whose IDs share slots. It is not safe for concurrent use.
type writerCounter struct {
	isSeen                         [writerSlotCount]bool
	count, previousCount           int
	writeCount, previousWriteCount int
	start                          time.Time
}

func (c *writerCounter) addWriter(writer *record.Digest) {
	c.writeCount++
	if slot := binary.LittleEndian.Uint16(writer[:]) % writerSlotCount; !c.isSeen[slot] {
		c.isSeen[slot] = true
		c.count++
	}
}

// advance forgets the writers that were not seen in the last full interval.
func (c *writerCounter) advance(now time.Time) {
	if now.Sub(c.start).Abs() >= countingInterval {
		*c = writerCounter{previousCount: c.count, previousWriteCount: c.writeCount, start: now}
	}
}

// estimateWriteCount returns the number of writes that are expected in duration.
func (c *writerCounter) estimateWriteCount(duration time.Duration) float64 {
	return float64(max(c.writeCount, c.previousWriteCount)) * duration.Seconds() / countingInterval.Seconds()
}

// computeBatchThreshold returns the number of queued writes that end the wait.
func (c *writerCounter) computeBatchThreshold() int {
	return max(c.count, c.previousCount) / writerDivisor
}
