package diskqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// load brings ranges of a file into the page cache of a seek-limited disk. It runs on its
// own task and writes to no requester's memory, so several requesters can share it, and
// each can leave when the disk hangs.
type load struct {
	file filesystem.CachedFile
	// ranges are sorted and disjoint.
	ranges       []rangeset.Range
	readAheadEnd uint64
	// hasFailed is set before the operation is ready.
	hasFailed bool
}

// sharedLoad is a load in the device, and the operations that wait for it.
type sharedLoad struct {
	file    filesystem.CachedFile
	ranges  rangeset.Set
	members []*operation
	// isSubmitted is true once the device has all its requests.
	isSubmitted bool
}

// contains is false if s or l is nil.
func (s *sharedLoad) contains(l *load) bool {
	return s != nil && l != nil && s.file == l.file && !slices.ContainsFunc(l.ranges, func(r rangeset.Range) bool { return !s.ranges.Contains(r) })
}

// continuesLatestLoad reports whether o follows the only operation in the device without a seek.
// It then starts early, so that the device does not idle between them, but not so early that their
// requests interleave. It needs the mutex.
func (q *Queue) continuesLatestLoad(o *operation, now time.Time) bool {
	latest := q.latestLoad
	if latest == nil || !latest.isSubmitted || o.load == nil || o.load.file != latest.file || q.activeCount > 1 || q.hasLiveLog(now) {
		return false
	}
	end, next := latest.ranges[len(latest.ranges)-1].End, o.load.ranges[0]
	return len(o.load.ranges) == 1 && next.Start <= end && end < next.End
}

// loadInTurns loads ranges, which are sorted and disjoint.
func (q *Queue) loadInTurns(requester Requester, file filesystem.CachedFile, ranges []rangeset.Range, readAheadEnd uint64) (isLoaded bool, err error) {
	for isContinuation := false; len(ranges) > 0; isContinuation = true {
		l := &load{file: file}
		l.ranges, ranges = splitTurn(ranges, q.makePlan().turnCost)
		if len(ranges) == 0 {
			l.readAheadEnd = readAheadEnd
		}
		o := &operation{Requester: requester, cost: computeCost(l.ranges), isContinuation: isContinuation, load: l}
		if err := q.submit(o); err != nil || l.hasFailed {
			return false, err
		}
	}
	return true, nil
}

// startLoad starts first together with the waiting loads next to it. It needs the mutex.
func (q *Queue) startLoad(first *operation, now time.Time) {
	file, turnCost := first.load.file, q.device.computeTurnCost(q.hasLiveLog(now))
	members, required := q.takeAdjacentLoads(first, turnCost)
	ranges := slices.Clone(required)
	last := &ranges[len(ranges)-1]
	limit := last.End + uint64(turnCost-min(turnCost, computeCost(required)))
	for _, member := range members {
		member.startTime = now
		last.End = max(last.End, min(member.load.readAheadEnd, limit))
	}
	merged := &operation{Requester: first.Requester, cost: computeCost(ranges)}
	q.start(merged, now)
	shared := &sharedLoad{file: file, ranges: ranges, members: members}
	q.latestLoad = shared
	q.runtime.Go(func() {
		defer q.complete(merged)
		// Another load may have brought the ranges in while these waited.
		if !slices.ContainsFunc(required, func(r rangeset.Range) bool { return !file.IsCached(r) }) && q.skipLoad(shared, required) {
			return
		}
		q.recordRead(merged, file, rangeset.Range{Start: ranges[0].Start, End: last.End})
		wait := file.StartLoad(ranges)
		q.markSubmitted(shared)
		q.finishLoad(shared, wait())
	})
}

// takeAdjacentLoads removes the waiting loads that add no seek to first and keep its cost
// within turnCost. It returns them with first, and the ranges of all. It needs the mutex.
func (q *Queue) takeAdjacentLoads(first *operation, turnCost cost) (members []*operation, ranges []rangeset.Range) {
	members, ranges = []*operation{first}, first.load.ranges
	candidates := q.listWaitingLoads(first.load.file)
	// In the order of their distance, each candidate can be adjacent to those before it.
	start := int64(ranges[0].Start)
	measureDistance := func(o *operation) int64 {
		distance := int64(o.load.ranges[0].Start) - start
		return max(distance, -distance)
	}
	slices.SortStableFunc(candidates, func(a, b *operation) int { return cmp.Compare(measureDistance(a), measureDistance(b)) })
	for _, candidate := range candidates {
		joined := joinRanges(slices.Concat(ranges, candidate.load.ranges), maxSeekGapBytes)
		if len(joined) <= len(ranges) && computeCost(joined) <= turnCost {
			q.waiting.remove(candidate)
			members, ranges = append(members, candidate), joined
		}
	}
	return members, ranges
}

// listWaitingLoads needs the mutex.
func (q *Queue) listWaitingLoads(file filesystem.CachedFile) (operations []*operation) {
	for _, o := range q.waiting.loads {
		if o.load.file == file {
			operations = append(operations, o)
		}
	}
	return operations
}

func (q *Queue) markSubmitted(shared *sharedLoad) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	shared.isSubmitted = true
	q.dispatch(q.runtime.Now())
}

// skipLoad ends shared without its read-ahead, unless a member needs more than the cached ranges.
func (q *Queue) skipLoad(shared *sharedLoad, cached rangeset.Set) (isSkipped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	reduced := &sharedLoad{file: shared.file, ranges: cached}
	if slices.ContainsFunc(shared.members, func(member *operation) bool { return !reduced.contains(member.load) }) {
		return false
	}
	q.releaseMembers(shared, nil)
	return true
}

// finishLoad ends the wait of the members of shared, and of the waiting loads that it contains.
func (q *Queue) finishLoad(shared *sharedLoad, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, o := range q.listWaitingLoads(shared.file) {
		if shared.contains(o.load) {
			q.waiting.remove(o)
			shared.members = append(shared.members, o)
		}
	}
	q.releaseMembers(shared, err)
}

// releaseMembers needs the mutex.
func (q *Queue) releaseMembers(shared *sharedLoad, err error) {
	if q.latestLoad == shared {
		q.latestLoad = nil
	}
	for _, member := range shared.members {
		member.load.hasFailed = err != nil
		member.markReady()
	}
}

// joinRanges returns sorted, disjoint ranges that cover ranges and their gaps of up to gapBytes.
func joinRanges(ranges []rangeset.Range, gapBytes uint64) []rangeset.Range {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b rangeset.Range) int { return cmp.Compare(a.Start, b.Start) })
	joined := sorted[:0]
	for _, r := range sorted {
		if last := len(joined) - 1; last >= 0 && r.Start <= joined[last].End+gapBytes {
			joined[last].End = max(joined[last].End, r.End)
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

func computeCost(ranges []rangeset.Range) (total cost) {
	for _, r := range ranges {
		total += seekCost + cost(r.Length())
	}
	return total
}

// splitTurn divides ranges into a non-empty start that costs at most turnCost, and the rest.
// It divides a range only if that exceeds turnCost by itself.
func splitTurn(ranges []rangeset.Range, turnCost cost) (turn, rest []rangeset.Range) {
	count := 0
	for total := cost(0); count < len(ranges); count++ {
		total += computeCost(ranges[count : count+1])
		if total > turnCost {
			break
		}
	}
	if count > 0 {
		return ranges[:count], ranges[count:]
	}
	middle := ranges[0].Start + uint64(turnCost-seekCost)
	rest = slices.Clone(ranges)
	rest[0].Start = middle
	return []rangeset.Range{{Start: ranges[0].Start, End: middle}}, rest
}
