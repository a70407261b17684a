// Package content defines how the store reads an extent, whichever file format holds it.
package content

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// PayloadRead asks for the bytes of Entry's payload that start at Offset and fill Destination.
type PayloadRead struct {
	Entry       *record.Entry
	Offset      uint64
	Destination []byte
}

// Range returns the requested range of the payload.
func (r PayloadRead) Range() rangeset.Range {
	return rangeset.Range{Start: r.Offset, End: r.Offset + uint64(len(r.Destination))}
}

// Reader reads one copy of one extent. It is safe for concurrent use, holds no resource
// between calls and retains no destination. Offsets are log offsets inside the extent.
// Only Verify checks what it reads.
type Reader interface {
	// ReadPayload may use the page cache.
	ReadPayload(read PayloadRead) error
	// StartPayloadReads is ReadPayload for reads that the implementation may reorder and
	// merge. The caller calls finish exactly once for each index, concurrently; it returns
	// when that destination is filled or the read has failed.
	StartPayloadReads(reads []PayloadRead) (finish func(index int) error)
	// ReadCached reads log bytes of one batch, and may use the page cache.
	ReadCached(destination []byte, offset uint64) error
	// ReadDevice reads log bytes from the device. destination and offset are aligned. After
	// an error, destination has the readable bytes and zeros for the rest.
	ReadDevice(destination []byte, offset uint64) error
	// Verify reads the batches that start in r from the device, calls onDamage for each
	// invalid range, and returns the end of the last batch. It fails only if the process
	// lacks resources.
	Verify(r rangeset.Range, onDamage func(rangeset.Range)) (next uint64, err error)
}
