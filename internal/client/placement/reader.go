package placement

import "time"

// See journal/member-reads.md.
const (
	// ReaderCount members may serve reads: the tail, which has the rank 0, and those before it.
	ReaderCount = 3
	// While the tail answers within spillLatency, no read goes elsewhere. That keeps a block in one
	// page cache, a client at one connection per chain, and many reads in each confirmation.
	spillLatency = 5 * time.Millisecond
	// Otherwise one read in sampleInterval measures another member than the fastest.
	sampleInterval = 32
	// A read also goes to a second member after hedgeMultiple times that one's latency, and at least minReadHedgeDelay.
	hedgeMultiple     = 3
	minReadHedgeDelay = 150 * time.Millisecond
	// minListingHedgeDelay applies to a request that may read many indexes.
	minListingHedgeDelay = 500 * time.Millisecond
)

// ReaderSelector chooses the member of one chain that gets a small read. The zero value
// is ready for use. It is not safe for concurrent use.
type ReaderSelector struct {
	// latencies has a moving mean by rank, or zero for a member that was not measured.
	latencies [ReaderCount]time.Duration
	readCount int
}

// Select returns a rank below memberCount. Another member than the tail must be a third faster.
func (s *ReaderSelector) Select(memberCount int) (rank int) {
	if s.latencies[0] < spillLatency {
		return 0
	}
	bestLatency := s.latencies[0] * 2 / 3
	for other, latency := range s.latencies[:memberCount] {
		if latency > 0 && latency < bestLatency {
			rank, bestLatency = other, latency
		}
	}
	s.readCount++
	if s.readCount%sampleInterval == 0 && memberCount > 1 {
		return (rank + 1 + s.readCount/sampleInterval%(memberCount-1)) % memberCount
	}
	return rank
}

// SelectHedgeDelay returns how long a read waits for another member before it also asks the one at rank.
// Members that are all slow, as with busy hard disks, thus get no duplicate reads.
func (s *ReaderSelector) SelectHedgeDelay(rank int, isSmallRead bool) time.Duration {
	if !isSmallRead {
		return max(minListingHedgeDelay, hedgeMultiple*s.latencies[rank])
	}
	return max(minReadHedgeDelay, hedgeMultiple*s.latencies[rank])
}

// ObserveResponse records the latency of an answer. A far lower one has more weight, since it may be one of few samples of a member that has recovered.
func (s *ReaderSelector) ObserveResponse(rank int, latency time.Duration) {
	switch mean := &s.latencies[rank]; {
	case *mean == 0:
		*mean = latency
	case latency < *mean/8:
		*mean /= 4
	default:
		*mean += (latency - *mean) / 8
	}
}

// ObserveLoss records that the member at rank had not answered after waitTime, when another one did.
func (s *ReaderSelector) ObserveLoss(rank int, waitTime time.Duration) {
	s.latencies[rank] = max(s.latencies[rank], waitTime)
}

// ObserveFailure records that the member at rank could not answer.
func (s *ReaderSelector) ObserveFailure(rank int) {
	s.ObserveLoss(rank, minReadHedgeDelay/hedgeMultiple)
}
