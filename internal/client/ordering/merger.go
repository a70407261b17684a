// Package ordering turns repeated scans of a prefix into one stream that has each
// blob once, in each writer's order. What exceeds its memory limit goes to temporary files.
//
// A scan is not a snapshot: it may list chain A before a writer's blob n arrives
// there, and chain B after blob n+1 has. But n was acknowledged before n+1 was sent,
// so the next scan contains n. A record is therefore released one scan after the one
// that found it, together with every lower sequence of its writer that is known by
// then. Blobs that a writer had in flight at the same time keep their sequence order
// if they become visible at most one scan apart.
//
// Different writers are interleaved by time. A blob has the time of its earliest copy,
// which lies within the call that stored it; a paused head may log an abandoned copy much
// later. A stalled blob is sorted by the time of its writer's next blob if that is earlier. That
// time also lies within its call, and keeps the writer's order whatever the heads' clocks say.
//
// The next scan may find an older blob of another writer, which must itself wait a scan.
// Later records then wait with it, but only for that one scan, so that a slow clock cannot
// stop the stream. With equal clocks, a blob thus follows every blob that had its receipt
// before it was sent, and the stream has no gap after any scan.
package ordering

import (
	"cmp"
	"context"
	"math"

	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Merger orders and deduplicates the records of successive scans. For each scan, call
// Add with its new records, MarkEarlier if NeedsEarlierScans, and then Advance.
// It is not safe for concurrent use.
type Merger struct {
	// OnCopy, unless nil, is told of each plain blob that is dropped. Only the location of original is set.
	OnCopy func(original, dropped *Record)

	memoryLimit int
	format      spill.Format[Record]
	// found holds the current scan, and pending what earlier scans have not released.
	found, pending *spill.Sorter[Record]
	// recent and older hold the locations of the last memoryLimit to 2*memoryLimit released blobs without
	// a key. evicted holds each writer's highest sequence that has left them.
	recent, older map[Identity]uint64
	evicted       *spill.Map
	// undecided holds the blobs of the current scan that may have been evicted, with the
	// value copyUnknown, or the location of an earlier copy. It is empty unless hasUndecided.
	undecided    *spill.Map
	hasUndecided bool
	// keyed is never evicted, because a key has no order that could rule out a copy.
	// The value is the time of the earliest copy found, or keyTaken.
	keyed       *spill.Map
	firstCopies keyLocations
	// deferredUnixNanos is the latest time of the records that the previous Advance
	// deferred. The next one defers nothing up to that time.
	deferredUnixNanos int64
}

// copyUnknown says that no earlier scan is known to have a copy of an undecided blob. It is below every encoded location.
const copyUnknown = 1

// keyTaken marks a key of which one copy is pending or released. It is below every encoded time.
const keyTaken = 1

func encodeKeyTime(r *Record) uint64 { return uint64(max(r.UnixNanos, 0)) + keyTaken + 1 }

// NewMerger returns a merger that keeps up to memoryLimit entries of each collection in memory.
func NewMerger(memoryLimit int) *Merger {
	m := &Merger{
		memoryLimit: memoryLimit, format: NewRecordFormat(), recent: map[Identity]uint64{}, undecided: spill.NewMap(memoryLimit),
		evicted: spill.NewMap(memoryLimit), keyed: spill.NewMap(memoryLimit), deferredUnixNanos: math.MinInt64,
		firstCopies: keyLocations{locations: spill.NewMap(memoryLimit), fileIndexes: map[string]int{}},
	}
	m.found = m.newSorter(compareRequests)
	m.pending = m.newSorter(compareRequests)
	return m
}

func (m *Merger) newSorter(compare func(a, b Record) int) *spill.Sorter[Record] {
	return spill.NewSorter(m.format, compare, m.memoryLimit)
}

// Close deletes the temporary files.
func (m *Merger) Close() {
	m.found.Close()
	m.pending.Close()
	m.evicted.Close()
	m.undecided.Close()
	m.keyed.Close()
	m.firstCopies.locations.Close()
}

// Add takes a record that no earlier scan had. The scan must have begun after the
// previous one ended.
func (m *Merger) Add(r Record) error {
	if r.hasKey() {
		key := r.computeKeyedIdentity()
		if earliest := m.keyed.Get(key); earliest != 0 && earliest <= encodeKeyTime(&r) {
			return m.keyed.Err()
		}
		m.keyed.Set(key, encodeKeyTime(&r))
	} else if !r.IsPart() {
		if location := max(m.recent[r.Identity()], m.older[r.Identity()]); location != 0 {
			m.reportCopy(location, &r)
			return nil
		}
		if r.Request.Sequence <= m.evicted.Get(r.Request.Writer) {
			m.undecided.Set(r.Identity().Hash(), copyUnknown)
			m.hasUndecided = true
		}
	}
	r.SortUnixNanos = r.UnixNanos
	m.found.Add(r)
	return cmp.Or(m.found.Err(), m.evicted.Err(), m.undecided.Err(), m.keyed.Err())
}

// NeedsEarlierScans reports whether the current scan may have a copy of an evicted
// blob. The caller must then pass every record of the earlier scans to MarkEarlier.
func (m *Merger) NeedsEarlierScans() bool { return m.hasUndecided }

// MarkEarlier drops the copies of r from the current scan.
func (m *Merger) MarkEarlier(r Record) {
	if key := r.Identity().Hash(); m.undecided.Get(key) == copyUnknown {
		m.undecided.Set(key, m.firstCopies.encodeLocation(&r))
	}
}

// HasPending reports whether a record waits for another scan.
func (m *Merger) HasPending() bool { return m.pending.Peek() != nil }

// HasDeferred reports whether the last Advance held back a record of an earlier scan, because an
// older blob had appeared. The next Advance emits both.
func (m *Merger) HasDeferred() bool { return m.deferredUnixNanos != math.MinInt64 }

// Advance ends the current scan and calls emit for the next part of the stream. After
// an error only Close may be called.
func (m *Merger) Advance(ctx context.Context, emit func(Record) error) error {
	released := m.newSorter(compareTimes)
	defer released.Close()
	earliestPending, err := m.releaseRecords(ctx, released)
	if err != nil {
		return err
	}
	limitUnixNanos := max(earliestPending, m.deferredUnixNanos)
	m.deferredUnixNanos = math.MinInt64
	for released.Sort(); released.Peek() != nil; {
		r := released.Pop()
		if r.SortUnixNanos > limitUnixNanos {
			m.pending.Add(r)
			m.deferredUnixNanos = r.SortUnixNanos
			continue
		}
		m.rememberBlob(&r)
		if err := emit(r); err != nil {
			return err
		}
	}
	m.pending.Sort()
	return cmp.Or(released.Err(), m.pending.Err(), m.evicted.Err())
}

// releaseRecords merges found and pending. It adds the pending records and their
// predecessors to released, and the other records become pending. It returns the
// earliest time of those.
func (m *Merger) releaseRecords(ctx context.Context, released *spill.Sorter[Record]) (earliestPending int64, err error) {
	earliestPending = math.MaxInt64
	found := m.found
	pending := m.pending
	defer found.Close()
	defer pending.Close()
	m.found = m.newSorter(compareRequests)
	m.pending = m.newSorter(compareRequests)
	var last Record // the last one that was kept
	// Each writer's sequences descend, so all records from its first pending one on are released.
	var releasedWriter record.Digest
	var hasReleasedWriter, isLastReleased bool
	for found.Sort(); ctx.Err() == nil && (found.Peek() != nil || pending.Peek() != nil); {
		source := found
		nextPending := pending.Peek()
		if nextPending != nil && (found.Peek() == nil || compareRequests(*nextPending, *found.Peek()) < 0) {
			source = pending
		}
		if nextPending != nil && nextPending.Request == source.Peek().Request {
			releasedWriter = nextPending.Request.Writer
			hasReleasedWriter = true
		}
		r := source.Pop()
		if source == found && m.checkCopy(&r) {
			continue
		}
		if r.IsPlainBlob() && r.Identity() == last.Identity() {
			m.reportCopy(m.firstCopies.encodeLocation(&last), &r)
			continue
		}
		if isLastReleased && r.Request.Writer == last.Request.Writer {
			r.SortUnixNanos = min(r.SortUnixNanos, last.SortUnixNanos)
		}
		last = r
		isLastReleased = hasReleasedWriter && releasedWriter == r.Request.Writer
		if isLastReleased {
			released.Add(r)
		} else {
			m.pending.Add(r)
			earliestPending = min(earliestPending, r.SortUnixNanos)
		}
	}
	err = cmp.Or(ctx.Err(), found.Err(), pending.Err(), m.undecided.Err(), m.keyed.Err())
	m.undecided.Close()
	m.undecided = spill.NewMap(m.memoryLimit)
	m.hasUndecided = false
	return earliestPending, err
}

// checkCopy reports whether r is a copy that the window has not dropped, and records its key.
func (m *Merger) checkCopy(r *Record) bool {
	if !r.hasKey() {
		if !m.hasUndecided {
			return false
		}
		location := m.undecided.Get(r.Identity().Hash())
		m.reportCopy(location, r)
		return location > copyUnknown
	}
	key := r.computeKeyedIdentity()
	if m.keyed.Get(key) != encodeKeyTime(r) {
		return true
	}
	m.keyed.Set(key, keyTaken)
	return false
}

// rememberBlob adds a released blob to the window.
func (m *Merger) rememberBlob(r *Record) {
	if r.hasKey() || r.IsPart() {
		return
	}
	if len(m.recent) >= m.memoryLimit {
		for old := range m.older {
			if old.request.Sequence > m.evicted.Get(old.request.Writer) {
				m.evicted.Set(old.request.Writer, old.request.Sequence)
			}
		}
		m.older = m.recent
		m.recent = make(map[Identity]uint64, m.memoryLimit)
	}
	m.recent[r.Identity()] = m.firstCopies.encodeLocation(r)
}

func (m *Merger) reportCopy(location uint64, r *Record) {
	if m.OnCopy != nil && location > unknownLocation {
		m.OnCopy(new(m.firstCopies.decodeLocation(location, r.Length)), new(*r))
	}
}
