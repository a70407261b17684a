package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	magicAndVersion = "CSIX\x01\x00\x00\x00"
	headerBytes     = len(magicAndVersion) + 40
	trailerBytes    = 16
)

// ErrCorrupt is wrapped by every error that reports invalid index bytes.
var ErrCorrupt = errors.New("corrupt index")

// Summary is the part of an index file that the catalog stores.
type Summary struct {
	Log   cluster.EpochID
	Range rangeset.Range
	// Watermark is the highest commit watermark in the batch headers.
	Watermark uint64
	// IsPartial is true if damage to a pack has destroyed records that the rows do not show.
	IsPartial bool
	// IsDescribed is true if Describe has found every object of the extent. ObjectTimes then covers them.
	IsDescribed bool
	ObjectTimes protocol.TimeSpan

	// file is the index file that has rows, or nil for a pack.
	rows, file []byte
	// descriptions is nil before Describe. It then has an element for each row of an object, which is nil if unknown.
	descriptions [][]byte
}

// Rows yields the catalog's keys and values, which share memory with the index file.
func (s *Summary) Rows() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for decoder := codec.NewDecoder(s.rows); len(decoder.Remaining()) > 0; {
			key, value := decoder.ReadBytes(decoder.ReadVarint()), decoder.ReadBytes(decoder.ReadVarint())
			if decoder.Err() != nil || !yield(key, value) {
				return
			}
		}
	}
}

// Encode returns the index file, whose bytes depend only on the batches and on CopyAcknowledgments. No call of
// Add, Enqueue or Encode may run concurrently, but lookups may.
func (b *Builder) Encode() []byte {
	b.IndexQueued()
	data := b.encodeRuns()
	summaryOffset := len(data)
	b.EncodeRows(func(row []byte) { data = append(data, row...) })
	data = codec.AppendUint64(data, uint64(summaryOffset))
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

// EncodeRows passes each encoded row of the summary to emit, which must not retain it.
// The runs must have their positions.
func (b *Builder) EncodeRows(emit func(row []byte)) {
	var key, value, row []byte
	appendRow := func(run *memoryRun) {
		key, value = appendRunID(key, &run.Run), run.appendDescriptor(value[:0])
		row = appendEncodedRow(row[:0], key, value)
		emit(row)
	}
	for number := range namedTableCount {
		runs := b.tables[number].runs
		for _, name := range slices.Sorted(maps.Keys(runs)) {
			for _, run := range runs[name] {
				key = binary.BigEndian.AppendUint64(appendNameKey(key[:0], number, name), run.Range.End)
				appendRow(run)
			}
		}
	}
	for _, digest := range sortDigests(b.keys) {
		for _, run := range b.keys[digest] {
			key = appendRequestKey(key[:0], digest, record.RequestID{})
			appendRow(run)
		}
	}
	retrying := maps.Clone(b.writers)
	maps.DeleteFunc(retrying, func(_ record.Digest, writer *writerRequests) bool { return !writer.hasUnacknowledged() })
	for _, digest := range sortDigests(retrying) {
		writer := retrying[digest]
		for _, request := range writer.requests {
			if request.sequence > writer.acknowledged {
				key = appendRequestKey(key[:0], record.Digest{}, record.RequestID{Writer: digest, Sequence: request.sequence})
				appendRow(request.run)
			}
		}
	}
}

func appendEncodedRow(data, key, value []byte) []byte {
	data = append(codec.AppendVarint(data, uint64(len(key))), key...)
	return append(codec.AppendVarint(data, uint64(len(value))), value...)
}

// encodeRuns returns the header and the runs, and records where each run is.
func (b *Builder) encodeRuns() []byte {
	b.mutex.Lock()
	offset := uint64(headerBytes)
	for _, run := range b.runs {
		run.Offset = offset
		run.Length = uint64(len(run.data))
		run.Checksum = checksum.Compute(run.data)
		offset += run.Length
	}
	b.mutex.Unlock()

	const typicalRowBytes = 128
	data := append(make([]byte, 0, int(offset)+b.nameBytes+typicalRowBytes*(len(b.runs)+len(b.keys)+len(b.writers))), magicAndVersion...)
	for _, field := range [...]uint64{b.summary.Log.Number, b.summary.Log.Checksum, b.summary.Range.Start, b.summary.Range.End, b.summary.Watermark} {
		data = codec.AppendUint64(data, field)
	}
	for _, run := range b.runs {
		data = append(data, run.data...)
	}
	return data
}

func sortDigests[Value any](values map[record.Digest]Value) []record.Digest {
	return slices.SortedFunc(maps.Keys(values), func(a, b record.Digest) int { return bytes.Compare(a[:], b[:]) })
}

// DecodeSummary verifies data, the index file of range r of log.
func DecodeSummary(data []byte, log cluster.EpochID, r rangeset.Range) (*Summary, error) {
	if len(data) < headerBytes+trailerBytes || !bytes.HasPrefix(data, []byte(magicAndVersion)) {
		return nil, fmt.Errorf("%w: %d bytes have no header of format version 1", ErrCorrupt, len(data))
	}
	summaryEnd := len(data) - trailerBytes
	header, trailer := codec.NewDecoder(data[len(magicAndVersion):]), codec.NewDecoder(data[summaryEnd:])
	summary := &Summary{Log: record.ReadLog(header), Range: rangeset.Range{Start: header.ReadUint64(), End: header.ReadUint64()}, Watermark: header.ReadUint64()}
	summaryOffset := trailer.ReadUint64()
	expected := checksum.Sum(trailer.ReadUint64())
	switch {
	case checksum.Compute(data[:len(data)-8]) != expected || summaryOffset > uint64(summaryEnd):
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	case summary.Log != log || summary.Range != r:
		return nil, fmt.Errorf("%w: header names log %v range %v, expected log %v range %v", ErrCorrupt, summary.Log, summary.Range, log, r)
	}
	summary.rows, summary.file = data[summaryOffset:summaryEnd], data
	return summary, nil
}
