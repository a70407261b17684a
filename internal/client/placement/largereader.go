package placement

import "time"

// See journal/member-reads.md.
const (
	// A large read leaves a member that needs over minLargeHedgeDelay, and hedgeMultiple times as long as another.
	minLargeHedgeDelay = 500 * time.Millisecond
	// minLiveHedgeDelay replaces that for a LiveRead, which needs no disk. A follower has only a few pieces in flight,
	// so a member that needs 0.3 s for each would limit its rate, and its lag would grow without bound.
	minLiveHedgeDelay = 100 * time.Millisecond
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
	// responseBytes has the sum of each member's responses.
	responseBytes [ReaderCount]uint64
	// lastRates, in bytes per second, has that of each member's latest response, which came at responseTimes.
	lastRates     [ReaderCount]float64
	responseTimes [ReaderCount]time.Time
}

// Select returns preferredRank, unless that member was recently far slower than another one, or than an unmeasured one may be.
func (s *LargeReaderSelector) Select(class ReadClass, preferredRank, memberCount int, now time.Time) (rank int) {
	for other, latency := range s.latencies[:memberCount] {
		if latency < s.latencies[rank] {
			rank = other
		}
	}
	latency := s.latencies[preferredRank]
	if latency < s.SelectHedgeDelay(class, rank) || now.Sub(s.observeTimes[preferredRank]).Abs() > min(avoidanceMultiple*latency, maxReaderAvoidance) {
		return preferredRank
	}
	return rank
}

// SelectHedgeDelay returns how long a read waits without any data from another member before it also asks the one at rank.
func (s *LargeReaderSelector) SelectHedgeDelay(class ReadClass, rank int) time.Duration {
	latency := s.latencies[rank]
	for _, other := range s.latencies {
		// The members have a follower's bytes in memory, so a higher latency than another's is probably outdated.
		if class == LiveRead && other > 0 {
			latency = min(latency, other)
		}
	}
	return max(selectMinHedgeDelay(class), hedgeMultiple*latency)
}

func selectMinHedgeDelay(class ReadClass) time.Duration {
	if class == LiveRead {
		return minLiveHedgeDelay
	}
	return minLargeHedgeDelay
}

// ObserveResponse records the latency of an answer.
func (s *LargeReaderSelector) ObserveResponse(rank, sizeBytes int, latency time.Duration, now time.Time) {
	s.responseBytes[rank] += uint64(sizeBytes)
	s.lastRates[rank], s.responseTimes[rank] = float64(sizeBytes)/max(latency, time.Microsecond).Seconds(), now
	s.observeTimes[rank] = now
	if mean := &s.latencies[rank]; *mean == 0 || latency < *mean/8 {
		*mean = latency
	} else {
		*mean += (latency - *mean) / 4
	}
}

// PendingRead is a large read that waits for the member at Rank.
type PendingRead struct {
	Rank, SizeBytes int
	SendTime        time.Time
	// StartBytes is a result of CountResponseBytes from before SendTime.
	StartBytes uint64
}

// CountResponseBytes returns the sum of the responses of the member at rank.
func (s *LargeReaderSelector) CountResponseBytes(rank int) uint64 { return s.responseBytes[rank] }

// ReviewRead records how long read has waited, so that later ones avoid its member. It reports whether another member has
// meanwhile delivered far faster than that one can have. The client's link is then not the cause, and has room for a second transfer.
func (s *LargeReaderSelector) ReviewRead(read PendingRead, now time.Time) (isOvertaken bool) {
	waitTime := now.Sub(read.SendTime)
	s.ObserveLoss(read.Rank, waitTime, now)
	maxRate := float64(s.responseBytes[read.Rank]-read.StartBytes+uint64(read.SizeBytes)) / waitTime.Seconds()
	for rank, rate := range s.lastRates {
		if rank != read.Rank && s.responseTimes[rank].After(read.SendTime) && rate > overtakingMultiple*maxRate {
			return true
		}
	}
	return false
}

// ObserveLoss records that the member at rank had not answered after waitTime, when another one did.
func (s *LargeReaderSelector) ObserveLoss(rank int, waitTime time.Duration, now time.Time) {
	s.latencies[rank], s.observeTimes[rank] = max(s.latencies[rank], waitTime), now
}

// ObserveFailure records that the member at rank could not answer.
func (s *LargeReaderSelector) ObserveFailure(rank int, now time.Time) {
	s.ObserveLoss(rank, minLargeHedgeDelay, now)
}
