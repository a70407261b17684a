package pack

import (
	"bytes"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// These estimates of memory decide where a pack ends, so servers must agree on them.
const (
	// MaxIndexBytes admits 4 GiB of 4 KiB blobs.
	MaxIndexBytes = 64 << 20
	runCostBytes  = 512
	// requestIDCostBytes is the cost of a key or a writer.
	requestIDCostBytes = 160

	// A pack replaces the catalog rows of its segments in one atomic insertion, which is in memory. maxRowBytes bounds the
	// names and attributes in it. Each segment has a row for each of its runs, which takes rowCostBytes more.
	maxRowBytes  = 32 << 20
	rowCostBytes = 48
	// Servers end their segments differently, so the estimate assumes the shortest: one with a
	// log of segmentLogBytes, or an index of segmentIndexBytes. See journal/index-memory.md.
	segmentLogBytes   = 256 << 20
	segmentIndexBytes = 16 << 20
	recordCostBytes   = 64
)

// FindWindowEnd returns the lowest multiple of windowBytes above offset.
func FindWindowEnd(offset, windowBytes uint64) uint64 { return (offset/windowBytes + 1) * windowBytes }

// Builder collects the metadata of a pack's batches. It keeps no payload, and is not safe for concurrent use.
type Builder struct {
	id        ID
	watermark uint64
	runs      *index.Builder
	// table is the batch table, with run numbers instead of positions.
	table []byte
	// recordBytes is the size of the records in runs.
	recordBytes int
	scratch     []byte
	records     []tableRecord
	rows        rowEstimate
}

// rowEstimate measures the catalog rows that the installation of a pack adds and deletes.
type rowEstimate struct {
	sizeBytes int
	// The assumed segment starts at the log offset segmentStart, and has an index of indexBytes.
	segmentStart uint64
	indexBytes   int
}

// addRecord counts entry, which is about to join run.
func (e *rowEstimate) addRecord(entry *record.Entry, run *index.Run) {
	if start := entry.Location.Batch.Start; e.indexBytes >= segmentIndexBytes || start-e.segmentStart >= segmentLogBytes {
		e.segmentStart, e.indexBytes = start, 0
	}
	e.indexBytes += recordCostBytes + len(entry.Attributes)
	if run.LastBatchEnd <= e.segmentStart {
		e.indexBytes += runCostBytes + 2*len(entry.Name)
		e.sizeBytes += rowCostBytes + len(entry.Name)
	}
	if run.LastBatchEnd == 0 {
		e.sizeBytes += len(entry.Name)
	}
	if entry.Kind == record.KindObject {
		e.sizeBytes += len(entry.Attributes)
	}
}

// NewBuilder returns an empty pack that starts at the batch boundary start of log.
func NewBuilder(log cluster.EpochID, start uint64) *Builder {
	return &Builder{id: ID{log, rangeset.Range{Start: start, End: start}}, runs: index.NewPackBuilder(log, start), rows: rowEstimate{segmentStart: start}}
}

// ID names the pack of the batches that were added.
func (b *Builder) ID() ID { return b.id }

// IndexBytes estimates the memory that b and its Layout use.
func (b *Builder) IndexBytes() int {
	runCount, requestIDCount := b.runs.CountItems()
	return b.recordBytes + len(b.table) + runCount*runCostBytes + requestIDCount*requestIDCostBytes
}

// IsFull reports whether the pack ends after the last batch that was added.
func (b *Builder) IsFull(windowBytes uint64) bool {
	return b.id.End >= FindWindowEnd(b.id.Start, windowBytes) || b.IndexBytes() >= MaxIndexBytes || b.rows.sizeBytes >= maxRowBytes
}

// Add appends the batch that follows the previous one. It does not examine the payloads. It fails,
// and changes nothing, if a pack cannot reproduce the metadata of next.
func (b *Builder) Add(next *batch.Batch) error {
	b.scratch = batch.EncodeMetadata(b.scratch, next.Header, len(next.Bytes), next.Entries)
	if !bytes.Equal(b.scratch, next.Metadata()) {
		return fmt.Errorf("batch at offset %d of log %v is not in the canonical encoding", next.Offset, next.Log)
	}
	b.records = b.records[:0]
	b.recordBytes += b.runs.AddAndLocate(next, func(entry *record.Entry, runNumber int, slot index.Slot) {
		b.rows.addRecord(entry, b.runs.FindRun(runNumber))
		b.records = append(b.records, tableRecord{
			runStart: uint64(runNumber), slot: slot, payloadBytes: entry.PayloadBytes(), unacknowledgedCount: entry.Request.Sequence - entry.Acknowledged,
		})
	})
	entry := tableBatch{
		Header: next.Header, lengthBytes: uint64(len(next.Bytes)), metadataBytes: uint64(len(b.scratch)),
		metadataChecksum: batch.ReadMetadataChecksum(b.scratch), records: b.records,
	}
	b.table = entry.appendTo(b.table)
	b.id.End = next.Range().End
	b.watermark = max(b.watermark, next.Watermark)
	return nil
}

// Layout is a pack in which everything has its position.
type Layout struct {
	ID     ID
	Header Header

	builder    *Builder
	sortedRuns []*index.Run
	directory  []byte
}

// Finish ends the use of b, which has at least one batch.
func (b *Builder) Finish() *Layout {
	layout := &Layout{ID: b.id, Header: Header{Watermark: b.watermark}, builder: b}
	header := &layout.Header
	layout.sortedRuns, header.tableStart = b.runs.LayOutPack(uint64(headerBytes))

	last := directoryEntry{positions: rangeset.Range{End: header.tableStart}}
	nextListedOffset := b.id.Start
	b.encodeTable(func(logRange rangeset.Range, encoded []byte) {
		last = directoryEntry{logRange.Start, rangeset.Range{Start: last.positions.End, End: last.positions.End + uint64(len(encoded))}}
		for ; nextListedOffset < logRange.End; nextListedOffset += directoryStrideBytes {
			layout.directory = last.appendTo(layout.directory)
		}
	})
	layout.directory = last.appendTo(layout.directory)

	header.directoryStart = last.positions.End
	header.summaryStart = header.directoryStart + uint64(len(layout.directory))
	header.contentEnd = header.summaryStart
	b.runs.EncodeRows(func(row []byte) { header.contentEnd += uint64(len(row)) })
	return layout
}

// encodeTable passes each final entry of the batch table to emit, which must not retain it.
func (b *Builder) encodeTable(emit func(logRange rangeset.Range, encoded []byte)) {
	decoder := codec.NewDecoder(b.table)
	for offset := b.id.Start; offset < b.id.End; {
		entry := readTableBatch(decoder, b.id.Log, offset)
		if err := decoder.Err(); err != nil {
			panic(fmt.Sprintf("pack: the batch table in memory is invalid: %v", err))
		}
		for position := range entry.records {
			r := &entry.records[position]
			run := b.runs.FindRun(int(r.runStart))
			r.runStart, r.runIndexBytes = run.Offset, run.Length
		}
		b.scratch = entry.appendTo(b.scratch[:0])
		emit(entry.logRange(), b.scratch)
		offset += entry.lengthBytes
	}
}
