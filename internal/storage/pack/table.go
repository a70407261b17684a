package pack

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	// directoryStrideBytes is the length of log per directory entry.
	directoryStrideBytes = 1 << 20
	directoryEntryBytes  = 3 * 8
)

func countDirectoryEntries(id ID) uint64 {
	return (id.Length()+directoryStrideBytes-1)/directoryStrideBytes + 1
}

// tableBatch is an entry of the batch table: with the runs, all that reproduces a batch.
type tableBatch struct {
	batch.Header
	lengthBytes, metadataBytes uint64
	metadataChecksum           checksum.Sum
	records                    []tableRecord
}

type tableRecord struct {
	// runStart is the position of the run, or its number while the pack is built.
	runStart, runIndexBytes uint64
	slot                    index.Slot
	payloadBytes            uint64
	// unacknowledgedCount is the sequence minus the acknowledged sequence, modulo 2^64.
	unacknowledgedCount uint64
}

func (b *tableBatch) logRange() rangeset.Range {
	return rangeset.Range{Start: b.Offset, End: b.Offset + b.lengthBytes}
}

func (r *tableRecord) indexPositions() rangeset.Range {
	return rangeset.Range{Start: r.runStart, End: r.runStart + r.runIndexBytes}
}

func (r *tableRecord) payloadPositions() rangeset.Range {
	start := r.indexPositions().End + r.slot.PayloadOffset
	return rangeset.Range{Start: start, End: start + r.payloadBytes}
}

func (r *tableRecord) listFields() [6]*uint64 {
	return [...]*uint64{&r.runStart, &r.runIndexBytes, &r.slot.IndexOffset, &r.slot.PayloadOffset, &r.payloadBytes, &r.unacknowledgedCount}
}

func (b *tableBatch) appendTo(data []byte) []byte {
	for _, field := range [...]uint64{b.lengthBytes / batch.Alignment, b.Offset - b.Watermark, uint64(b.Chain), b.metadataBytes, uint64(len(b.records))} {
		data = codec.AppendVarint(data, field)
	}
	data = codec.AppendUint64(codec.AppendUint64(data, uint64(b.UnixNanos)), uint64(b.metadataChecksum))
	for position := range b.records {
		for _, field := range b.records[position].listFields() {
			data = codec.AppendVarint(data, *field)
		}
	}
	return data
}

// readTableBatch decodes the entry of the batch at offset of log. Unless decoder fails, the
// metadata and the payloads fit in the batch.
func readTableBatch(decoder *codec.Decoder, log cluster.EpochID, offset uint64) tableBatch {
	b := tableBatch{Header: batch.Header{Log: log, Offset: offset}}
	b.lengthBytes = decoder.ReadVarint() * batch.Alignment
	b.Watermark = offset - decoder.ReadVarint()
	b.Chain = uint32(decoder.ReadVarint())
	b.metadataBytes = decoder.ReadVarint()
	recordCount := decoder.ReadVarint()
	b.UnixNanos = int64(decoder.ReadUint64())
	b.metadataChecksum = checksum.Sum(decoder.ReadUint64())
	if b.lengthBytes > batch.MaxBytes || b.metadataBytes < batch.HeaderBytes || b.metadataBytes > b.lengthBytes {
		decoder.Fail(fmt.Errorf("batch at offset %d has length=%d metadata_length=%d", offset, b.lengthBytes, b.metadataBytes))
	}
	availableBytes := b.lengthBytes - b.metadataBytes
	for uint64(len(b.records)) < recordCount && decoder.Err() == nil {
		var r tableRecord
		for _, field := range r.listFields() {
			*field = decoder.ReadVarint()
		}
		if r.payloadBytes > availableBytes {
			decoder.Fail(fmt.Errorf("payload of %d bytes exceeds the batch at offset %d", r.payloadBytes, offset))
		}
		availableBytes -= r.payloadBytes
		b.records = append(b.records, r)
	}
	return b
}

// directoryEntry locates one batch in the log and in the batch table.
type directoryEntry struct {
	logOffset uint64
	positions rangeset.Range
}

func (e directoryEntry) appendTo(data []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(data, e.logOffset), e.positions.Start), e.positions.End)
}

func decodeDirectoryEntry(data []byte) directoryEntry {
	decoder := codec.NewDecoder(data)
	return directoryEntry{logOffset: decoder.ReadUint64(), positions: rangeset.Range{Start: decoder.ReadUint64(), End: decoder.ReadUint64()}}
}
