package pack

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// FindBatchBoundary returns the first batch boundary at or after a log offset inside the pack's range. It uses the
// batch table as ReadLog does, so after an error that matches ErrCorrupt, ReadLog has only zeros at offset.
func (r Reader) FindBatchBoundary(offset uint64) (uint64, error) {
	header, err := r.ReadHeader()
	if err != nil {
		return 0, err
	}
	firstByte := rangeset.Range{Start: offset, End: offset + 1}
	batches, err := r.readTable(header, firstByte)
	if errors.Is(err, ErrCorrupt) {
		batches, err = r.decodeTable(header, firstByte, r.readUnverifiedRange)
	}
	if err != nil || batches[0].Offset == offset {
		return offset, err
	}
	return batches[0].logRange().End, nil
}
