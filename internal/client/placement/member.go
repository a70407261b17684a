package placement

import (
	"context"
	"time"
)

// ReadClass tells what the latency of a request says about a member.
type ReadClass int

const (
	// SmallRead has a latency that shows the member's load.
	SmallRead ReadClass = iota
	// Listing follows the small reads, but may itself read many indexes.
	Listing
	// LargeRead has a latency that depends on the links too.
	LargeRead
	// LiveRead is a follower's LargeRead of bytes that have just been written.
	LiveRead
)

// IsLarge reports whether c is LargeRead or LiveRead.
func (c ReadClass) IsLarge() bool { return c >= LargeRead }

// Read describes a request that any of MemberCount members can answer.
type Read struct {
	Class       ReadClass
	MemberCount int
	// StripeNumber, unless zero, assigns a LargeRead to a member. A pack is on one
	// disk of each member, so the tail alone would deliver one disk's rate. See journal/disk-scheduler.md.
	StripeNumber uint64
}

// MemberSelector chooses the member of one chain that gets a request, and when another one gets it
// too. The zero value is ready for use. It is not safe for concurrent use.
type MemberSelector struct {
	small ReaderSelector
	Large LargeReaderSelector
	// lastResponses is indexed by class and rank.
	lastResponses [LiveRead + 1][ReaderCount]response
}

type response struct {
	receiveTime time.Time
	latency     time.Duration
}

type readerKey struct{}

// WithReader makes the reads of ctx go first to the member whose rank is number modulo the member
// count. The checkers use it to compare the answers of all members.
func WithReader(ctx context.Context, number int) context.Context {
	return context.WithValue(ctx, readerKey{}, number)
}

type liveKey struct{}

// WithLiveReads makes each large read of ctx a LiveRead.
func WithLiveReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, liveKey{}, true)
}

// IsLive reports whether ctx derives from a result of WithLiveReads.
func IsLive(ctx context.Context) bool { return ctx.Value(liveKey{}) != nil }

// SelectRank returns the member that gets read first.
func (s *MemberSelector) SelectRank(ctx context.Context, read Read, now time.Time) (rank int) {
	if number, isSet := ctx.Value(readerKey{}).(int); isSet {
		return number % read.MemberCount
	}
	if !read.Class.IsLarge() {
		return s.small.Select(read.MemberCount)
	}
	return s.Large.Select(read.Class, int(read.StripeNumber%uint64(read.MemberCount)), read.MemberCount, now)
}

// SelectFallback returns the member before the tail that gets a request next, or zero if each isTried. That is
// the nearest to the tail, unless it has been late, and a further one has not been as slow.
func (s *MemberSelector) SelectFallback(class ReadClass, isTried []bool) (rank int) {
	latencies, lateDelay := &s.small.latencies, minReadHedgeDelay
	if class.IsLarge() {
		latencies, lateDelay = &s.Large.latencies, selectMinHedgeDelay(class)
	}
	for other := 1; other < len(isTried); other++ {
		if !isTried[other] && (rank == 0 || latencies[rank] >= lateDelay && latencies[other] < latencies[rank]/hedgeMultiple) {
			rank = other
		}
	}
	return rank
}

// SelectHedgeDelay returns how long a request waits for another member before it also asks the one at rank.
func (s *MemberSelector) SelectHedgeDelay(class ReadClass, rank int) time.Duration {
	if class.IsLarge() {
		return s.Large.SelectHedgeDelay(class, rank)
	}
	return s.small.SelectHedgeDelay(rank, class == SmallRead)
}

// EstimateQueueEnd returns until when the queue of the member at rank explains that a request of sendTime has no answer: the member
// keeps answering, and its last answer took a similar time. Such a request gets no hedge. The member would serve it anyway, since
// a cancellation waits behind it, so hedges would multiply an overload. See journal/read-pacing.md.
func (s *MemberSelector) EstimateQueueEnd(class ReadClass, rank int, sendTime time.Time) time.Time {
	last := s.lastResponses[class][rank]
	overdueTime, silenceTime := sendTime.Add(hedgeMultiple*last.latency), last.receiveTime.Add(max(last.latency, minReadHedgeDelay))
	if silenceTime.Before(overdueTime) {
		return silenceTime
	}
	return overdueTime
}

// ObserveResponse records the latency of an answer.
func (s *MemberSelector) ObserveResponse(class ReadClass, rank, sizeBytes int, latency time.Duration, now time.Time) {
	s.lastResponses[class][rank] = response{now, latency}
	switch class {
	case SmallRead:
		s.small.ObserveResponse(rank, latency)
	case LargeRead, LiveRead:
		s.Large.ObserveResponse(rank, sizeBytes, latency, now)
	case Listing:
	}
}

// ObserveLoss records that the member at rank had not answered after waitTime, when another one did.
func (s *MemberSelector) ObserveLoss(class ReadClass, rank int, waitTime time.Duration, now time.Time) {
	if class.IsLarge() {
		s.Large.ObserveLoss(rank, waitTime, now)
	} else {
		s.small.ObserveLoss(rank, waitTime)
	}
}

// ObserveFailure records that the member at rank could not answer.
func (s *MemberSelector) ObserveFailure(class ReadClass, rank int, now time.Time) {
	if class.IsLarge() {
		s.Large.ObserveFailure(rank, now)
	} else {
		s.small.ObserveFailure(rank)
	}
}
