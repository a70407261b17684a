package batch

import "github.com/rivenmoor/chainstore/internal/base/rangeset"

// ImitationFilter follows one scan of a log in which a payload may be a valid batch for its position. After a header
// that is invalid in every copy, the scan cannot tell a batch from such a payload for MaxBytes. Those batches are ambiguous.
// The scan must start at a known batch boundary. The zero value is for a log without imitations.
type ImitationFilter struct {
	MayHaveImitations bool

	ambiguousEnd uint64
}

// IsAmbiguous reports whether a batch at offset, where the scan has arrived, may be part of a payload.
func (f *ImitationFilter) IsAmbiguous(offset uint64) bool { return offset < f.ambiguousEnd }

// Advance passes the next span of the scan: a batch, or without hasMetadata a range in which batches of unknown length may start.
func (f *ImitationFilter) Advance(span rangeset.Range, hasMetadata, isIntact bool) {
	// An imitation with an invalid payload can extend across a later header.
	mayHideHeader := !hasMetadata || f.IsAmbiguous(span.Start) && !isIntact
	if f.MayHaveImitations && mayHideHeader {
		f.ambiguousEnd = span.End + MaxBytes
	}
}
