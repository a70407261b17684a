package placement

import "time"

// See journal/member-reads.md.
const (
	// A large read leaves a member that needs over minLargeHedgeDelay, and hedgeMultiple times as long as another.
	minLargeHedgeDelay = 500 * time.Millisecond
	// Such a member is tried again after avoidanceMultiple times its latency, which bounds the share of time that the trials take.
	avoidanceMultiple  = 8
	maxReaderAvoidance = 30 * time.Second
	// Connections that share a bottleneck get similar rates. One that is overtakingMultiple times faster than another shares none with it.
	overtakingMultiple = 4
)

// LargeReaderSelector chooses the member of one chain that gets a large read. Its latency may be that of the client's own link,
// so it is compared only with that of other large reads. The zero value is ready for use. It is not safe for concurrent use.
type LargeReaderSelector struct {
	// latencies has a moving mean by rank, or zero for a member that was not measured.
	latencies    [ReaderCount]time.Duration
	observeTimes [ReaderCount]time.Time
	// tailBytes is the sum of the tail's responses.
	tailBytes uint64
	// memberRate, in bytes per second, is that of the latest response of another member, which came at memberTime.
	memberRate float64
	memberTime time.Time
}

// Select returns preferredRank, unless that member was recently far slower than another one, or than an unmeasured one may be.
func (s *LargeReaderSelector) Select(preferredRank, memberCount int, now time.Time) (rank int) {
	for other, latency := range s.latencies[:memberCount] {
		if latency < s.latencies[rank] {
			rank = other
		}
	}
	latency := s.latencies[preferredRank]
	if latency < s.SelectHedgeDelay(rank) || now.Sub(s.observeTimes[preferredRank]).Abs() > min(avoidanceMultiple*latency, maxReaderAvoidance) {
		return preferredRank
	}
	return rank
}

// SelectHedgeDelay returns how long a read waits without any data from another member before it also asks the one at rank.
func (s *LargeReaderSelector) SelectHedgeDelay(rank int) time.Duration {
	return max(minLargeHedgeDelay, hedgeMultiple*s.latencies[rank])
}

// ObserveResponse records the latency of an answer.
func (s *LargeReaderSelector) ObserveResponse(rank, sizeBytes int, latency time.Duration, now time.Time) {
	if rank == 0 {
		s.tailBytes += uint64(sizeBytes)
	} else {
		s.memberRate, s.memberTime = float64(sizeBytes)/max(latency, time.Microsecond).Seconds(), now
	}
	s.observeTimes[rank] = now
	if mean := &s.latencies[rank]; *mean == 0 || latency < *mean/8 {
		*mean = latency
	} else {
		*mean += (latency - *mean) / 4
	}
}

// TailRead is a large read that waits for the tail.
type TailRead struct {
	SizeBytes int
	SendTime  time.Time
	// StartBytes is a result of CountTailBytes from before SendTime.
	StartBytes uint64
}

// CountTailBytes returns the sum of the tail's responses.
func (s *LargeReaderSelector) CountTailBytes() uint64 { return s.tailBytes }

// ReviewTailRead records how long read has waited, so that later ones avoid the tail. It reports whether another member has
// meanwhile delivered far faster than the tail can have. The client's link is then not the cause, and has room for a second transfer.
func (s *LargeReaderSelector) ReviewTailRead(read TailRead, now time.Time) (isOvertaken bool) {
	waitTime := now.Sub(read.SendTime)
	s.ObserveLoss(0, waitTime, now)
	maxTailRate := float64(s.tailBytes-read.StartBytes+uint64(read.SizeBytes)) / waitTime.Seconds()
	return s.memberTime.After(read.SendTime) && s.memberRate > overtakingMultiple*maxTailRate
}

// ObserveLoss records that the member at rank had not answered after waitTime, when another one did.
func (s *LargeReaderSelector) ObserveLoss(rank int, waitTime time.Duration, now time.Time) {
	s.latencies[rank], s.observeTimes[rank] = max(s.latencies[rank], waitTime), now
}

// ObserveFailure records that the member at rank could not answer.
func (s *LargeReaderSelector) ObserveFailure(rank int, now time.Time) {
	s.ObserveLoss(rank, minLargeHedgeDelay, now)
}
