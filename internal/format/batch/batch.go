// Package batch defines the unit of a log: the same bytes are replicated, written
// and repaired. It does no I/O.
//
// Layout, little-endian:
//
//	offset  size  field
//	0       4     magic "CSLB"
//	4       4     format version, 1
//	8       8     checksum of the bytes from offset 16 to the end of the metadata
//	16      16    log: epoch number and epoch checksum
//	32      8     log offset of the batch
//	40      8     commit watermark known when the batch was built
//	48      8     the head's wall clock, Unix nanoseconds
//	56      4     chain
//	60      4     length of the batch, a multiple of Alignment
//	64      4     length of the metadata, including this header
//	68      4     record count
//	72            per record: the fields of appendRecord, then its block checksums
//	              the payloads in record order, then zeros
package batch

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// Alignment divides the offset and length of every batch, so that writing one
	// never touches a sector of another.
	Alignment = buffer.Alignment
	// HeaderBytes is the size of the fixed header.
	HeaderBytes = 72
	// MaxBytes bounds the length of a batch.
	MaxBytes = record.MaxBlobBytes + 2<<20

	magicAndVersion = "CSLB\x01\x00\x00\x00"
	checksumStart   = 16
)

// ErrCorrupt is wrapped by every error that reports invalid batch bytes.
var ErrCorrupt = errors.New("corrupt batch")

// Header is the position of a batch and the state of the head that built it.
type Header struct {
	Chain     uint32
	Log       cluster.EpochID
	Offset    uint64
	Watermark uint64
	UnixNanos int64
}

// Batch is a decoded batch. Its entries share no memory with Bytes.
type Batch struct {
	Header
	Entries []record.Entry
	Bytes   []byte
	// Storage is nil, or the buffer that has Bytes. A write that may outlast its caller retains it instead of copying Bytes.
	Storage *buffer.Buffer

	metadataBytes int
}

// Range returns the log range of b.
func (b *Batch) Range() rangeset.Range {
	return rangeset.Range{Start: b.Offset, End: b.Offset + uint64(len(b.Bytes))}
}

// Payload returns the bytes of one of b's entries.
func (b *Batch) Payload(entry *record.Entry) []byte {
	return b.Bytes[entry.Location.Position-b.Offset:][:entry.PayloadBytes()]
}

// CountPaddingBytes returns the number of zeros that follow the last payload.
func (b *Batch) CountPaddingBytes() int {
	if len(b.Entries) == 0 {
		return len(b.Bytes) - b.metadataBytes
	}
	return len(b.Bytes) - int(b.locatePayload(&b.Entries[len(b.Entries)-1]).End)
}

// Item is a record to be logged, with the results of record.ComputeChecksums.
type Item struct {
	Record         record.Record
	BlockChecksums []checksum.Sum
	Payload        []byte
}

// EstimateBytes returns an upper bound of the bytes that item adds to a batch.
func (item *Item) EstimateBytes() int {
	const fixedFieldBytes = 96
	return fixedFieldBytes + len(item.Record.Name) + len(item.Record.Attributes) + 8*len(item.BlockChecksums) + len(item.Payload)
}

// Build encodes items. The batch is valid until the caller releases storage.
func Build(header Header, items []Item) (b *Batch, storage *buffer.Buffer) {
	b, storage = Prepare(header, items)
	for index := range items {
		b.CopyPayload(index, items[index].Payload)
	}
	return b, storage
}

// Prepare is Build, except that the batch is valid only after CopyPayload for each item.
// The first HeaderBytes of every aligned block are already final, so FindSafeOffset is too.
func Prepare(header Header, items []Item) (b *Batch, storage *buffer.Buffer) {
	estimatedBytes := HeaderBytes
	payloadBytes := 0
	for index := range items {
		estimatedBytes += items[index].EstimateBytes()
		payloadBytes += len(items[index].Payload)
	}
	storage = buffer.GetContiguous(alignLength(estimatedBytes))
	data := storage.Bytes[:HeaderBytes]
	for index := range items {
		data = appendRecordAndChecksums(data, &items[index].Record, items[index].BlockChecksums)
	}
	storage.Bytes = storage.Bytes[:alignLength(len(data)+payloadBytes)]
	if len(storage.Bytes) > MaxBytes {
		panic(fmt.Sprintf("batch: length %d exceeds %d", len(storage.Bytes), MaxBytes))
	}
	b = &Batch{Header: header, Entries: make([]record.Entry, len(items)), Bytes: storage.Bytes, metadataBytes: len(data)}
	encodeHeader(data, header, len(b.Bytes), len(items))
	payloadStart := len(data)
	for index := range items {
		item := &items[index]
		b.Entries[index] = b.newEntry(item.Record, item.BlockChecksums, payloadStart)
		b.copyBlockPrefixes(payloadStart, item.Payload)
		payloadStart += len(item.Payload)
	}
	clear(b.Bytes[payloadStart:])
	return b, storage
}

// copyBlockPrefixes copies those bytes of the payload at payloadStart that are among the first HeaderBytes of an aligned block.
func (b *Batch) copyBlockPrefixes(payloadStart int, payload []byte) {
	payloadEnd := payloadStart + len(payload)
	for blockStart := payloadStart / Alignment * Alignment; blockStart < payloadEnd; blockStart += Alignment {
		start, end := max(blockStart, payloadStart), min(blockStart+HeaderBytes, payloadEnd)
		if start < end {
			copy(b.Bytes[start:end], payload[start-payloadStart:])
		}
	}
}

// CopyPayload stores the payload of the item at index of Prepare.
func (b *Batch) CopyPayload(index int, payload []byte) {
	copy(b.Bytes[b.Entries[index].Location.Position-b.Offset:], payload)
}

func alignLength(length int) int { return (length + Alignment - 1) / Alignment * Alignment }

// encodeHeader fills the first HeaderBytes of metadata, whose records are in place.
func encodeHeader(metadata []byte, header Header, lengthBytes, recordCount int) {
	data := record.AppendLog(metadata[:checksumStart], header.Log)
	for _, field := range [...]uint64{header.Offset, header.Watermark, uint64(header.UnixNanos)} {
		data = codec.AppendUint64(data, field)
	}
	for _, field := range [...]int{int(header.Chain), lengthBytes, len(metadata), recordCount} {
		data = codec.AppendUint32(data, uint32(field))
	}
	copy(data, magicAndVersion)
	binary.LittleEndian.PutUint64(data[len(magicAndVersion):], uint64(checksum.Compute(metadata[checksumStart:])))
}

func (b *Batch) newEntry(stored record.Record, blockChecksums []checksum.Sum, payloadStart int) record.Entry {
	location := record.Location{Log: b.Log, Batch: b.Range(), Position: b.Offset + uint64(payloadStart), BlockChecksums: blockChecksums}
	return record.Entry{Record: stored, UnixNanos: b.UnixNanos, Location: location}
}

type fixedHeader struct {
	Header
	checksum                          checksum.Sum
	length, metadataBytes, entryCount int
}

func decodeFixedHeader(data []byte, log cluster.EpochID, offset uint64) (fixedHeader, error) {
	var h fixedHeader
	if len(data) < HeaderBytes || string(data[:len(magicAndVersion)]) != magicAndVersion {
		return h, newCorruptError(log, offset, "no header of format version 1")
	}
	decoder := codec.NewDecoder(data[len(magicAndVersion):HeaderBytes])
	h.checksum = checksum.Sum(decoder.ReadUint64())
	h.Log = record.ReadLog(decoder)
	h.Offset = decoder.ReadUint64()
	h.Watermark = decoder.ReadUint64()
	h.UnixNanos = int64(decoder.ReadUint64())
	h.Chain = decoder.ReadUint32()
	h.length = int(decoder.ReadUint32())
	h.metadataBytes = int(decoder.ReadUint32())
	h.entryCount = int(decoder.ReadUint32())
	switch {
	case h.Log != log || h.Offset != offset:
		return h, newCorruptError(log, offset, "header names log %v offset %d", h.Log, h.Offset)
	case h.length%Alignment != 0 || h.length > MaxBytes || h.metadataBytes < HeaderBytes || h.metadataBytes > h.length || h.Watermark > offset:
		return h, newCorruptError(log, offset, "length=%d metadata_length=%d watermark=%d", h.length, h.metadataBytes, h.Watermark)
	}
	return h, nil
}

func newCorruptError(log cluster.EpochID, offset uint64, format string, arguments ...any) error {
	return fmt.Errorf("%w at log %v offset %d: %s", ErrCorrupt, log, offset, fmt.Sprintf(format, arguments...))
}

// PeekLength returns the length of the batch at the start of data, which needs
// only HeaderBytes. It checks the position but no checksum.
func PeekLength(data []byte, log cluster.EpochID, offset uint64) (int, error) {
	header, err := decodeFixedHeader(data, log, offset)
	return header.length, err
}

// PeekOffset returns the log offset that the header at the start of data states, without any check.
func PeekOffset(data []byte) uint64 {
	const offsetStart = 32
	return codec.NewDecoder(data[min(offsetStart, len(data)):]).ReadUint64()
}

// DecodeMetadata decodes the batch at the start of data, which must be the one at
// offset of log. It does not verify the payloads.
func DecodeMetadata(data []byte, log cluster.EpochID, offset uint64) (*Batch, error) {
	header, err := decodeFixedHeader(data, log, offset)
	if err != nil {
		return nil, err
	}
	if len(data) < header.length {
		return nil, newCorruptError(log, offset, "%d of %d bytes are present", len(data), header.length)
	}
	if checksum.Compute(data[checksumStart:header.metadataBytes]) != header.checksum {
		return nil, newCorruptError(log, offset, "metadata checksum mismatch")
	}
	const minimumRecordBytes = 32
	b := &Batch{Header: header.Header, Bytes: data[:header.length], metadataBytes: header.metadataBytes}
	b.Entries = make([]record.Entry, 0, min(header.entryCount, header.metadataBytes/minimumRecordBytes))
	decoder := codec.NewDecoder(data[HeaderBytes:header.metadataBytes])
	payloadStart := header.metadataBytes
	for len(b.Entries) < header.entryCount && decoder.Err() == nil {
		var stored record.Record
		readRecord(decoder, &stored)
		if stored.PayloadBytes() > uint64(header.length-payloadStart) {
			return nil, newCorruptError(log, offset, "payload of %d bytes exceeds the batch", stored.Length)
		}
		var blockChecksums []checksum.Sum
		for range record.CountBlocks(stored.PayloadBytes()) {
			blockChecksums = append(blockChecksums, checksum.Sum(decoder.ReadUint64()))
		}
		b.Entries = append(b.Entries, b.newEntry(stored, blockChecksums, payloadStart))
		payloadStart += int(stored.PayloadBytes())
	}
	if err := decoder.Finish(); err != nil {
		return nil, newCorruptError(log, offset, "%v", err)
	}
	return b, nil
}
