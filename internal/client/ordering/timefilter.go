package ordering

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/timerange"
)

// TimeFilter keeps most blobs outside a time range from a Merger, which would sort them all. A blob has the time
// of its earliest copy, so the merger still needs each record before the range that may be a copy of one in it.
//
// Copies have the same bucket and sequence. A scan therefore admits the earlier records from the lowest selected
// sequence of their bucket on. If it lowers that below a record that was skipped, the skipped ones are listed again.
// A TimeFilter takes at most a few MB, and is not safe for concurrent use.
type TimeFilter struct {
	times timerange.Range
	// These hold sequences plus 1, by bucket. admitted does not change during a scan, whose own are in selected.
	skipped, admitted, selected map[uint16]uint64
}

// NewTimeFilter returns a filter for the blobs in times.
func NewTimeFilter(times timerange.Range) *TimeFilter {
	return &TimeFilter{times: times, skipped: map[uint16]uint64{}, admitted: map[uint16]uint64{}, selected: map[uint16]uint64{}}
}

// classifyRecord returns what r shares with its copies. sequence is positive.
func classifyRecord(r *Record) (bucket uint16, sequence uint64) {
	digest, sequence := r.Request.Writer, max(r.Request.Sequence+1, 1)
	if r.hasKey() {
		digest, sequence = r.Key, 1
	}
	for offset := 0; offset < len(digest); offset += 2 {
		bucket ^= binary.LittleEndian.Uint16(digest[offset:])
	}
	return bucket, sequence
}

func (f *TimeFilter) isEarlier(r *Record) bool {
	return time.Unix(0, r.UnixNanos).Before(f.times.Since)
}

func isAtOrAbove(lowest map[uint16]uint64, bucket uint16, sequence uint64) bool {
	return lowest[bucket] != 0 && sequence >= lowest[bucket]
}

// Admit reports whether the merger needs r, a new record of the current scan. It needs every part of a stream.
func (f *TimeFilter) Admit(r *Record) bool {
	bucket, sequence := classifyRecord(r)
	switch {
	case r.IsPart():
		return true
	case f.times.Contains(time.Unix(0, r.UnixNanos)):
		if !isAtOrAbove(f.admitted, bucket, sequence) && !isAtOrAbove(f.selected, bucket, sequence) {
			f.selected[bucket] = sequence
		}
		return true
	case !f.isEarlier(r):
		return false
	case isAtOrAbove(f.admitted, bucket, sequence):
		return true
	}
	f.skipped[bucket] = max(f.skipped[bucket], sequence)
	return false
}

// NeedsSkippedRecords reports whether the caller must pass the blobs of all scans to Readmit before EndScan.
func (f *TimeFilter) NeedsSkippedRecords() bool {
	for bucket, lowest := range f.selected {
		if f.skipped[bucket] >= lowest {
			return true
		}
	}
	return false
}

// Readmit reports whether r, which is no part, was skipped and the merger needs it now.
func (f *TimeFilter) Readmit(r *Record) bool {
	bucket, sequence := classifyRecord(r)
	return f.isEarlier(r) && isAtOrAbove(f.selected, bucket, sequence) && !isAtOrAbove(f.admitted, bucket, sequence)
}

// EndScan precedes the next scan.
func (f *TimeFilter) EndScan() {
	maps.Copy(f.admitted, f.selected)
	clear(f.selected)
}
