package index

import (
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// maxPackedRunRecords keeps the index of a run near 200 KB, which a hard disk transfers in
// an eighth of a seek. It is part of the pack format.
const maxPackedRunRecords = 4096

// NewPackBuilder is NewBuilder with the longer runs of a pack.
func NewPackBuilder(log cluster.EpochID, start uint64) *Builder {
	b := NewBuilder(log, start)
	b.runRecordLimit = maxPackedRunRecords
	return b
}

// Slot is the position of a record in its run.
type Slot struct {
	// IndexOffset is relative to the encoded run, and PayloadOffset to the run's first payload.
	IndexOffset, PayloadOffset uint64
}

// AddAndLocate is Add that reports, for each entry in order, the number of its run and its slot there.
// It returns the number of bytes by which the encoded runs grew, apart from their headers.
func (b *Builder) AddAndLocate(next *batch.Batch, report func(entry *record.Entry, runNumber int, slot Slot)) (addedBytes int) {
	b.add(next, func(entry *record.Entry, run *memoryRun) {
		report(entry, run.number, Slot{IndexOffset: uint64(len(run.data)), PayloadOffset: entry.Offset - run.Range.Start})
		const typicalFixedBytes = 46
		addedBytes += typicalFixedBytes + 8*len(entry.Location.BlockChecksums) + len(entry.Attributes)
	})
	return addedBytes
}

// CountItems returns the number of runs, and the number of distinct keys and writers. No call of Add may run concurrently.
func (b *Builder) CountItems() (runCount, requestIDCount int) {
	return len(b.runs), len(b.keys) + len(b.writers)
}

// FindRun returns the run with a number that AddAndLocate reported.
func (b *Builder) FindRun(runNumber int) *Run { return &b.runs[runNumber].Run }

// LayOutPack sorts the runs by table, name and offset, and gives them consecutive positions from start
// on, each followed by room for its payloads. It returns them in that order, and the end of the last.
// No other call may run concurrently, and Add must not follow.
func (b *Builder) LayOutPack(start uint64) (runs []*Run, end uint64) {
	for _, names := range b.tables {
		for _, name := range slices.Sorted(maps.Keys(names.runs)) {
			for _, run := range names.runs[name] {
				runs = append(runs, &run.Run)
			}
		}
	}
	for _, run := range b.runs {
		if _, isNamed := selectTable(run.kind()); !isNamed {
			runs = append(runs, &run.Run)
		}
	}
	end = start
	for _, run := range runs {
		run.PackEnd = b.summary.Range.End
		run.Offset = end
		run.Length = uint64(len(run.data))
		run.Checksum = checksum.Compute(run.data)
		end += run.Length
		if run.kind().HasPayload() {
			end += run.Range.Length()
		}
	}
	return runs, end
}

func (r *Run) kind() record.Kind { return record.Kind(r.data[0]) }

// Encoded returns the bytes of a run of a Builder.
func (r *Run) Encoded() []byte { return r.data }

// LocatePayload returns the position in the pack of the byte at fileOffset, which r.Range contains.
func (r *Run) LocatePayload(fileOffset uint64) uint64 {
	return r.Offset + r.Length + fileOffset - r.Range.Start
}

// RunDecoder reads single records of an encoded run.
type RunDecoder struct {
	data        []byte
	extentStart uint64
	// first has the fields that the run's header gives to its first record.
	first       record.Entry
	headerBytes int
}

// NewRunDecoder decodes the header of data, a run of the extent that starts at offset extentStart of log.
func NewRunDecoder(data []byte, log cluster.EpochID, extentStart uint64) (*RunDecoder, error) {
	decoder := codec.NewDecoder(data)
	first := record.Entry{Record: readRunHeader(decoder), Location: record.Location{Log: log}}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("%w: run header: %w", ErrCorrupt, err)
	}
	return &RunDecoder{data: data, extentStart: extentStart, first: first, headerBytes: len(data) - len(decoder.Remaining())}, nil
}

// NewAppendDecoder is NewRunDecoder for data, an unverified run of appends, whose header it does not read.
func NewAppendDecoder(data []byte, run NamedRun) *RunDecoder {
	first := record.Entry{Record: record.Record{Kind: record.KindAppend, Name: run.Name, Offset: run.Range.Start}, Location: record.Location{Log: run.Log}}
	return &RunDecoder{data: data, extentStart: run.ExtentStart, first: first}
}

// FirstSlot returns the slot of the first record.
func (d *RunDecoder) FirstSlot() Slot { return Slot{IndexOffset: uint64(d.headerBytes)} }

// DecodeEntry sets entry to the record in slot, without Acknowledged, and returns the slot that follows.
func (d *RunDecoder) DecodeEntry(slot Slot, entry *record.Entry) (next Slot, err error) {
	decoder := codec.NewDecoder(d.data)
	decoder.ReadBytes(slot.IndexOffset)
	*entry = d.first
	entry.Offset += slot.PayloadOffset
	entry.Length = decoder.ReadVarint()
	body := decoder.ReadBytes(decoder.ReadVarint())
	err = decoder.Err()
	if err == nil {
		err = decodeRecordBody(body, entry, d.extentStart)
	}
	if err != nil {
		return Slot{}, fmt.Errorf("%w: record at offset %d of a run: %w", ErrCorrupt, slot.IndexOffset, err)
	}
	return Slot{IndexOffset: uint64(len(d.data) - len(decoder.Remaining())), PayloadOffset: slot.PayloadOffset + entry.Length}, nil
}

// NewSummary returns the summary whose rows, as EncodeRows emits them, are concatenated in rows.
func NewSummary(log cluster.EpochID, r rangeset.Range, watermark uint64, rows []byte) *Summary {
	return &Summary{Log: log, Range: r, Watermark: watermark, rows: rows}
}

// FindPackedRuns returns consecutive, wholly visible runs of packs that cover a prefix of the
// range bounds of the file name. The prefix may be empty.
func FindPackedRuns(rows Iterator, name string, bounds rangeset.Range, visibleLength func(cluster.EpochID) uint64) (runs []Run, err error) {
	catalog := &catalogSource{rows: rows}
	catalog.visitRuns(tableChunks, name, bounds.Start, func(run Run) bool {
		length := visibleLength(run.Log)
		if run.FirstBatchEnd > length {
			return true
		}
		if run.PackEnd == 0 || run.LastBatchEnd > length || run.Range.Start > bounds.Start {
			return false
		}
		runs = append(runs, run)
		bounds.Start = run.Range.End
		return !bounds.IsEmpty()
	})
	return runs, catalog.err
}
