package diskqueue

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const (
	// A gap of up to maxGapBytes costs an SSD less than another request, and one of up to
	// maxSeekGapBytes costs a hard disk less than a seek.
	maxGapBytes     = 16 << 10
	maxSeekGapBytes = uint64(seekCost)
	// On a fast disk, a read of more than maxLoadedBytes gains nothing from a preceding load.
	maxLoadedBytes = 64 << 10
	// On a fast disk, one range in probeInterval is looked up in the page cache. Looking
	// up all would slow cached reads by a tenth.
	probeInterval = 8
	// alignmentBytes keeps the parts of a direct transfer aligned.
	alignmentBytes = 4096
)

type filePosition struct {
	file   filesystem.File
	offset uint64
}

// plan is how the queue currently divides and merges requests.
type plan struct {
	isSeekLimited bool
	turnCost      cost
}

func (q *Queue) makePlan() plan {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return plan{q.device.isSeekLimited(), q.device.computeTurnCost(q.hasLiveLog(q.runtime.Now()))}
}

func (p plan) computeTurnBytes() int {
	return int(p.turnCost-seekCost) / alignmentBytes * alignmentBytes
}

// ReadAt is file.ReadAt. A read that the page cache can serve does not queue.
func (q *Queue) ReadAt(requester Requester, file filesystem.File, destination []byte, offset int64) (int, error) {
	return q.readAt(q.adaptRequester(requester), file, destination, offset)
}

func makeRange(offset int64, length int) rangeset.Range {
	return rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(length)}
}

func (q *Queue) readAt(requester Requester, file filesystem.File, destination []byte, offset int64) (int, error) {
	if requester.Class == Live || len(destination) == 0 || offset < 0 {
		return file.ReadAt(destination, offset)
	}
	cached, hasCache := file.(filesystem.CachedFile)
	if hasCache && cached.ReadCached(destination, offset) {
		return len(destination), nil
	}
	p := q.makePlan()
	if hasCache && p.isSeekLimited {
		isLoaded, err := q.loadInTurns(requester, cached, []rangeset.Range{makeRange(offset, len(destination))}, 0)
		if err != nil {
			return 0, err
		}
		if isLoaded && cached.ReadCached(destination, offset) {
			return len(destination), nil
		}
		if isLoaded && !q.isArchive.Load() {
			return file.ReadAt(destination, offset)
		}
	}
	return q.readInTurns(requester, file, destination, offset, p.computeTurnBytes())
}

func (q *Queue) readInTurns(requester Requester, file filesystem.File, destination []byte, offset int64, partBytes int) (count int, err error) {
	for part := range slices.Chunk(destination, partBytes) {
		o := &operation{Requester: requester, cost: seekCost + cost(len(part)), isContinuation: count > 0}
		partCount, err := q.readTurn(o, file, part, offset+int64(count))
		count += partCount
		if err != nil {
			return count, err
		}
	}
	return count, nil
}

// recordRead makes o a measurement of the device, unless it is a small read just behind the
// previous one. A hard disk serves that from its cache, as fast as an SSD.
func (q *Queue) recordRead(o *operation, file filesystem.File, r rangeset.Range) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isSequential := q.lastRead.file == file && r.Start-q.lastRead.offset <= maxSeekGapBytes
	if !isSequential || r.Length() >= minMeasuredBytes {
		o.measuredCost = o.cost
	}
	q.lastRead = filePosition{file, r.End}
}

// Load brings ranges of file, which are not empty, into the page cache with few device
// requests. On a seek-limited disk it also reads ahead, at most to the offset readAheadEnd.
// If isLoaded, the caller reads the ranges from file, and otherwise with ReadAt, which
// reports any I/O error. The only errors of Load are refusals.
func (q *Queue) Load(requester Requester, file filesystem.File, ranges []rangeset.Range, readAheadEnd uint64) (isLoaded bool, err error) {
	requester = q.adaptRequester(requester)
	cached, hasCache := file.(filesystem.CachedFile)
	if !hasCache || requester.Class == Live {
		return false, nil
	}
	p := q.makePlan()
	if p.isSeekLimited {
		missing := slices.DeleteFunc(joinRanges(ranges, 0), cached.IsCached)
		return q.loadInTurns(requester, cached, joinRanges(missing, maxSeekGapBytes), readAheadEnd)
	}
	small := slices.DeleteFunc(slices.Clone(ranges), func(r rangeset.Range) bool { return r.Length() > maxLoadedBytes })
	if len(small) < 2 {
		return false, nil
	}
	isLoaded = len(small) == len(ranges)
	small = joinRanges(small, maxGapBytes)
	if isProbablyCached(cached, small) {
		return isLoaded, nil
	}
	for isContinuation := false; len(small) > 0; isContinuation = true {
		var turn []rangeset.Range
		turn, small = splitTurn(small, q.makePlan().turnCost)
		o := &operation{Requester: requester, cost: computeCost(turn), measuredCost: computeCost(turn), isContinuation: isContinuation}
		if err := q.runDetachable(o, func() error { return cached.StartLoad(turn)() }, func() {}); IsRefusal(err) {
			return false, err
		} else if err != nil {
			return false, nil
		}
	}
	return isLoaded, nil
}

func isProbablyCached(file filesystem.CachedFile, ranges []rangeset.Range) bool {
	for group := range slices.Chunk(ranges, probeInterval) {
		if !file.IsCached(group[len(group)-1]) {
			return false
		}
	}
	return true
}
