package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// This file rebuilds the summary of a pack from its runs.

// FoundRow is a row in the remains of a summary.
type FoundRow struct {
	Run Run
	// Offsets is the range of the encoded row in the searched bytes.
	Offsets rangeset.Range
	// IsRequest is true for the row of a request ID. Those are the last of a summary.
	IsRequest bool
}

// FindRows yields what looks like a row of the pack of s in encoded, a damaged summary.
func (s *Summary) FindRows(encoded []byte) iter.Seq[FoundRow] {
	return func(yield func(FoundRow) bool) {
		for start := 0; start < len(encoded); start++ {
			decoder := codec.NewDecoder(encoded[start:])
			key, value := decoder.ReadBytes(decoder.ReadVarint()), decoder.ReadBytes(decoder.ReadVarint())
			run, err := decodeDescriptor(value)
			if err != nil || !run.isOfPack(s.Log, s.Range) || !bytes.HasSuffix(key, appendRunID(nil, &run)) {
				continue
			}
			end := len(encoded) - len(decoder.Remaining())
			if !yield(FoundRow{run, rangeset.Range{Start: uint64(start), End: uint64(end)}, table(key[0]) == tableSequences}) {
				return
			}
			start = end - 1
		}
	}
}

func (r *Run) isOfPack(log cluster.EpochID, packRange rangeset.Range) bool {
	return r.Log == log && r.ExtentStart == packRange.Start && r.PackEnd == packRange.End
}

func (t table) hasPayloads() bool { return t == tableChunks || t == tableObjects }

// AddRow adds an encoded row.
func (s *Summary) AddRow(row []byte) { s.rows = append(s.rows, row...) }

// ScanRun yields the records that may form a run of the pack of s at the start of data, each with the
// slot that follows it. A run does not state its length, so the last ones may be bytes of its payloads.
func (s *Summary) ScanRun(data []byte) iter.Seq2[record.Entry, Slot] {
	return func(yield func(record.Entry, Slot) bool) {
		decoder, err := NewRunDecoder(data, s.Log, s.Range.Start)
		if err != nil || !decoder.first.Kind.IsValid() {
			return
		}
		slot := decoder.FirstSlot()
		var payload rangeset.Range
		for range maxPackedRunRecords {
			var entry record.Entry
			slot, err = decoder.DecodeEntry(slot, &entry)
			location := &entry.Location
			if err != nil || location.Position < payload.End || entry.PayloadBytes() > batch.MaxBytes {
				return
			}
			payload = rangeset.Range{Start: location.Position, End: location.Position + entry.PayloadBytes()}
			isInPack := s.Range.Contains(location.Batch) && location.Batch.Length() <= batch.MaxBytes && location.Batch.Contains(payload)
			if !isInPack || !yield(entry, slot) || entry.Kind != record.KindAppend {
				return
			}
		}
	}
}

// AddRun adds the rows of encoded, the verified run at position of the pack, and returns the position of the
// next run. A run does not say which requests were acknowledged, so each one gets a row.
func (s *Summary) AddRun(position uint64, encoded []byte) (next uint64) {
	run := Run{
		Log: s.Log, ExtentStart: s.Range.Start, PackEnd: s.Range.End,
		Offset: position, Length: uint64(len(encoded)), Checksum: checksum.Compute(encoded),
	}
	next = position + run.Length
	var keys [][]byte
	var last record.Entry
	for entry := range s.ScanRun(encoded) {
		if keys == nil {
			run.Range.Start, run.FirstBatchEnd = entry.Offset, entry.Location.Batch.End
		}
		keys = append(keys, appendRequestKey(nil, record.Digest{}, entry.Request))
		if entry.Key != (record.Digest{}) {
			keys = append(keys, appendRequestKey(nil, entry.Key, record.RequestID{}))
		}
		next += entry.PayloadBytes()
		last = entry
	}
	run.Range.End, run.LastBatchEnd = last.Range().End, last.Location.Batch.End
	if table, isNamed := selectTable(last.Kind); isNamed {
		keys = append(keys, binary.BigEndian.AppendUint64(appendNameKey(nil, table, last.Name), run.Range.End))
	}
	value := run.appendDescriptor(nil)
	for _, key := range keys {
		s.rows = appendEncodedRow(s.rows, appendRunID(key, &run), value)
	}
	return next
}

// NamedRun is a run with what its row's key says. Name is empty unless the run has payloads.
type NamedRun struct {
	Run
	Name     string
	IsObject bool
}

// ListRuns returns the runs that may have a record in logRange.
func (s *Summary) ListRuns(logRange rangeset.Range) (runs []NamedRun, err error) {
	indexes := map[uint64]int{} // Several rows can name one run.
	for key, value := range s.Rows() {
		run, err := decodeDescriptor(value)
		if err != nil || len(key) == 0 {
			return nil, fmt.Errorf("%w: a row has no valid run descriptor", ErrCorrupt)
		}
		if !run.hasBatchesIn(rangeset.Range{Start: logRange.Start, End: logRange.End + batch.MaxBytes}) {
			continue
		}
		if _, isListed := indexes[run.Offset]; !isListed {
			indexes[run.Offset] = len(runs)
			runs = append(runs, NamedRun{Run: run})
		}
		if number := table(key[0]); number.hasPayloads() {
			name, _, _ := bytes.Cut(key[1:], []byte{0})
			runs[indexes[run.Offset]] = NamedRun{run, string(name), number == tableObjects}
		}
	}
	return runs, nil
}

// DecodeEntries returns the records of encoded, the verified bytes of r.
func (r *Run) DecodeEntries(encoded []byte) ([]record.Entry, error) {
	return r.appendEntries(nil, encoded, everyOffset, r.LastBatchEnd)
}
