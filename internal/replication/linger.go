package replication

import (
	"encoding/binary"
	"time"

	"github.com/rivenmoor/chainstore/internal/protocol"
)

const (
	// A batch costs the chain as much CPU as about 20 small appends. So while fewer
	// than 1 in quorumDivisor of the recent writers have a write queued, the next
	// batch waits until lingerInterval after the previous one. A few writers
	// therefore never wait. See journal/batching.md.
	lingerInterval = 3 * time.Millisecond
	quorumDivisor  = 4

	censusInterval = 250 * time.Millisecond
	censusSlots    = 1024
)

// writerCensus estimates the number of distinct recent writers. It undercounts
// when their IDs share slots. It is not safe for concurrent use.
type writerCensus struct {
	isSeen               [censusSlots]bool
	count, previousCount int
	start                time.Time
}

func (c *writerCensus) addWriter(writer *protocol.Digest) {
	if slot := binary.LittleEndian.Uint16(writer[:]) % censusSlots; !c.isSeen[slot] {
		c.isSeen[slot] = true
		c.count++
	}
}

// advance forgets the writers that were not seen in the last full interval.
func (c *writerCensus) advance(now time.Time) {
	if now.Sub(c.start).Abs() >= censusInterval {
		*c = writerCensus{previousCount: c.count, start: now}
	}
}

// countQuorum returns the number of queued writes that end the wait.
func (c *writerCensus) countQuorum() int { return max(c.count, c.previousCount) / quorumDivisor }
