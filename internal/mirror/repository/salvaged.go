package repository

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

// maxSalvagedObjectBytes admits the base64 of layout.MaxChunkBytes, and the records of a batch.
const maxSalvagedObjectBytes = 4 * layout.MaxChunkBytes

// SalvagedRange is the content of a layout.KindSalvaged object: whole batches that were declared lost, and are damaged.
type SalvagedRange struct {
	// Entries are all of their records, in log order.
	Entries []record.Entry `json:"records"`
	// Bytes are the best copy of the log range. Only the checksums in Entries show which blocks are valid.
	Bytes []byte `json:"bytes"`
}

// Validate checks that s describes the range of key.
func (s *SalvagedRange) Validate(key layout.Key) error {
	if uint64(len(s.Bytes)) != key.Range.Length() {
		return fmt.Errorf("it has %d bytes, expected %d", len(s.Bytes), key.Range.Length())
	}
	for index := range s.Entries {
		entry := &s.Entries[index]
		location := &entry.Location
		isInside := location.Log == key.Log && !location.Batch.IsEmpty() && key.Range.Contains(location.Batch)
		if isInside && entry.Kind.HasPayload() {
			isInside = location.Position >= location.Batch.Start && location.Position <= location.Batch.End && entry.Length <= location.Batch.End-location.Position
			isInside = isInside && uint64(len(location.BlockChecksums)) == record.CountBlocks(entry.Length)
		}
		if !isInside {
			return errors.New("one of its records is outside its range, or lacks checksums")
		}
	}
	return nil
}

// listValidBlocks returns the ranges of entry's payload that match their checksums in data, which has the log from dataOffset on.
func listValidBlocks(entry *record.Entry, data []byte, dataOffset uint64) (valid rangeset.Set) {
	for start := uint64(0); entry.Kind.HasPayload() && start < entry.Length; start += record.BlockBytes {
		block := rangeset.Range{Start: start, End: min(start+record.BlockBytes, entry.Length)}
		if checksum.Compute(data[entry.Location.Position-dataOffset+start:][:block.Length()]) == entry.BlockChecksum(start/record.BlockBytes) {
			valid = valid.Add(block)
		}
	}
	return valid
}

// ReadSalvaged returns the salvaged range that key names.
func (r *Repository) ReadSalvaged(ctx context.Context, key layout.Key) (salvaged SalvagedRange, err error) {
	content := &boundedWriter{limitBytes: maxSalvagedObjectBytes}
	if err := r.copyContent(ctx, key, content); err != nil {
		return salvaged, err
	}
	if err = json.Unmarshal(content.data, &salvaged); err == nil {
		err = salvaged.Validate(key)
	}
	return salvaged, r.classifyReadError(key, nil, err)
}

// ReadLogBytes returns the log range of a chunk or a salvaged range.
func (r *Repository) ReadLogBytes(ctx context.Context, key layout.Key) ([]byte, error) {
	if key.Kind == layout.KindSalvaged {
		salvaged, err := r.ReadSalvaged(ctx, key)
		return salvaged.Bytes, err
	}
	data := make([]byte, key.Range.Length())
	return data, r.decodeChunk(ctx, key, data, func(*batch.Batch) {})
}
