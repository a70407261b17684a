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
	q.runtime.Go(func() {
		defer q.complete(merged)
		// Another load may have brought the ranges in while these waited.
		if !slices.ContainsFunc(required, func(r rangeset.Range) bool { return !file.IsCached(r) }) {
			q.finishLoads(members, nil, nil)
			return
		}
		q.recordRead(merged, file, rangeset.Range{Start: ranges[0].Start, End: last.End})
		q.finishLoads(members, ranges, file.Load(ranges))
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

// finishLoads ends the wait of members, and of the waiting loads that loaded contains.
func (q *Queue) finishLoads(members []*operation, loaded rangeset.Set, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, member := range members {
		member.load.hasFailed = err != nil
		member.markReady()
	}
	if err != nil {
		return
	}
	for _, o := range q.listWaitingLoads(members[0].load.file) {
		if !slices.ContainsFunc(o.load.ranges, func(r rangeset.Range) bool { return !loaded.Contains(r) }) {
			q.waiting.remove(o)
			o.markReady()
		}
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
