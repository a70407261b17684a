package tail

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
)

// A confirmation takes the chain as much CPU time as several reads, so one that many connections need waits for more of them. See journal/read-cost.md.
const (
	sizingPeriod = 4 * time.Millisecond
	// A batch waits up to maxFillDelay for one read per connectionsPerRead connections of the last sizingPeriod. Clients that
	// wait for each answer keep about that share of their reads in a confirmation anyway, so they lose no throughput.
	connectionsPerRead = 4
	maxFillDelay       = time.Millisecond
	// Fewer connections than minConnectionCount would save little, and do not wait.
	minConnectionCount = 32
)

// batchSizer chooses the number of reads for which a batch waits. The zero value is ready for use. It is not safe for concurrent use.
type batchSizer struct {
	// connections has those that have sent a read since periodStart.
	connections map[admission.ClientID]struct{}
	periodStart time.Time
	readCount   int
}

// recordRead returns the size of a full batch, which is zero if no read is to wait.
func (s *batchSizer) recordRead(connection admission.ClientID, now time.Time) (readCount int) {
	if age := now.Sub(s.periodStart).Abs(); age >= sizingPeriod {
		s.readCount = 0
		if age < 2*sizingPeriod && len(s.connections) >= minConnectionCount {
			s.readCount = len(s.connections) / connectionsPerRead
		}
		clear(s.connections)
		s.periodStart = now
	}
	if s.connections == nil {
		s.connections = map[admission.ClientID]struct{}{}
	}
	s.connections[connection] = struct{}{}
	return s.readCount
}
