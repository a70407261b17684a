// Package ordering turns repeated scans of a prefix into one stream that has each
// blob once, in each writer's order. It does no I/O.
//
// A scan is not a snapshot: it may list chain A before a writer's blob n arrives
// there, and chain B after blob n+1 has. But n was acknowledged before n+1 was sent,
// so the next scan contains n. A record is therefore released one scan after the one
// that found it, together with every lower sequence of its writer that is known by
// then. Blobs that a writer had in flight at the same time keep their sequence order
// if they become visible at most one scan apart.
package ordering

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/checksum"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

// Record is a visible chunk. It is smaller than an index entry, since a scan holds one
// for every blob that it finds.
type Record struct {
	File      string
	Offset    uint64
	Length    uint64
	Checksum  checksum.Sum
	Request   protocol.RequestID
	Key       protocol.Digest
	UnixNanos int64
}

// NewRecord returns the record for a chunk of file.
func NewRecord(file string, e *protocol.Entry) Record {
	return Record{file, e.Offset, e.Length, e.Checksum, e.Request, e.Key, e.UnixNanos}
}

// Identity is equal for the copies of one blob.
type Identity struct {
	// request holds the key and sequence zero for a keyed blob.
	request  protocol.RequestID
	length   uint64
	checksum checksum.Sum
}

// Identity returns what r shares with its copies.
func (r *Record) Identity() Identity {
	if r.Key != (protocol.Digest{}) {
		return Identity{protocol.RequestID{Writer: r.Key}, r.Length, r.Checksum}
	}
	return Identity{r.Request, r.Length, r.Checksum}
}

// Merger orders and deduplicates the records of successive scans. It is not safe for
// concurrent use.
type Merger struct {
	windowSize int
	// pending holds the records that are not released yet, sorted by compareRequests.
	pending []Record
	// recent and older hold the identities of the last windowSize to 2*windowSize blobs
	// without a key. evicted holds each writer's highest sequence that has left them.
	recent, older map[Identity]bool
	evicted       map[protocol.Digest]uint64
	// keyed is never evicted, because a key has no order that could rule out a copy.
	keyed map[Identity]bool
}

// NewMerger returns a merger that remembers at least windowSize blobs.
func NewMerger(windowSize int) *Merger {
	return &Merger{windowSize: windowSize, recent: map[Identity]bool{}, evicted: map[protocol.Digest]uint64{}, keyed: map[Identity]bool{}}
}

// IsUndecidable reports whether r may be a copy of a blob that has left the window.
// The caller must then search its earlier scans, and omit r if they have its identity.
func (m *Merger) IsUndecidable(r *Record) bool {
	return r.Key == protocol.Digest{} && r.Request.Sequence <= m.evicted[r.Request.Writer] && !m.isKnown(r.Identity())
}

// HasPending reports whether the next Advance releases anything.
func (m *Merger) HasPending() bool { return len(m.pending) > 0 }

// Advance takes over the new records of a scan that began after the previous one
// ended, and returns the next part of the stream.
func (m *Merger) Advance(found []Record) []Record {
	slices.SortFunc(found, compareRequests)
	found = m.dropCopies(found)
	horizons := map[protocol.Digest]uint64{}
	for index := range m.pending {
		horizons[m.pending[index].Request.Writer] = m.pending[index].Request.Sequence
	}
	released := m.pending
	m.pending = slices.DeleteFunc(found, func(r Record) bool {
		isReleased := r.Request.Sequence <= horizons[r.Request.Writer]
		if isReleased {
			released = append(released, r)
		}
		return isReleased
	})
	interleaveWriters(released)
	return released
}

// dropCopies removes known blobs from records, which are sorted by compareRequests,
// and remembers the others.
func (m *Merger) dropCopies(records []Record) []Record {
	records = slices.CompactFunc(records, func(a, b Record) bool { return a.Identity() == b.Identity() })
	records = slices.DeleteFunc(records, func(r Record) bool {
		identity := r.Identity()
		isCopy := m.isKnown(identity)
		if identity.request.Sequence == 0 {
			m.keyed[identity] = true
		}
		return isCopy
	})
	for index := range records {
		if identity := records[index].Identity(); identity.request.Sequence != 0 {
			m.remember(identity)
		}
	}
	return records
}

func (m *Merger) isKnown(identity Identity) bool {
	return m.recent[identity] || m.older[identity] || m.keyed[identity]
}

func (m *Merger) remember(identity Identity) {
	if len(m.recent) >= m.windowSize {
		for old := range m.older {
			m.evicted[old.request.Writer] = max(m.evicted[old.request.Writer], old.request.Sequence)
		}
		m.older, m.recent = m.recent, make(map[Identity]bool, m.windowSize)
	}
	m.recent[identity] = true
}

// compareRequests is a total order by writer and sequence, in which copies are adjacent.
func compareRequests(a, b Record) int {
	if a.Request.Writer != b.Request.Writer {
		return bytes.Compare(a.Request.Writer[:], b.Request.Writer[:])
	}
	if a.Request.Sequence != b.Request.Sequence {
		return cmp.Compare(a.Request.Sequence, b.Request.Sequence)
	}
	return cmp.Or(cmp.Compare(a.Checksum, b.Checksum), cmp.Compare(a.Length, b.Length), CompareLocations(a, b))
}

// CompareLocations orders records by file and offset.
func CompareLocations(a, b Record) int {
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
}

// interleaveWriters sorts records by time, after raising each to the latest time of its
// writer's earlier ones, so that the heads' clocks cannot reorder one writer's blobs.
func interleaveWriters(records []Record) {
	slices.SortFunc(records, compareRequests)
	for index := 1; index < len(records); index++ {
		if previous := &records[index-1]; previous.Request.Writer == records[index].Request.Writer {
			records[index].UnixNanos = max(records[index].UnixNanos, previous.UnixNanos)
		}
	}
	slices.SortFunc(records, func(a, b Record) int {
		if a.UnixNanos != b.UnixNanos {
			return cmp.Compare(a.UnixNanos, b.UnixNanos)
		}
		return compareRequests(a, b)
	})
}
