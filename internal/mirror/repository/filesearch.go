package repository

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file finds and reads the records of a file in one chunk, salvaged range or pack.

func (f *fileReader) searchObject(object Entry) (pieces []piece, err error) {
	fileName := f.name.String()
	var lost rangeset.Set
	if f.clusterMap != nil && int(f.name.Chain) < len(f.clusterMap.Chains) {
		lost = f.clusterMap.Chains[f.name.Chain].ListLostRanges(object.Log.Number)
	}
	addEntry := func(entry record.Entry, position uint64, isUnindexed bool) {
		if entry.Name == fileName && (entry.Kind == record.KindAppend || entry.Kind == record.KindWrite) && entry.Range().Overlaps(f.unread) {
			pieces = append(pieces, piece{entry, object, position, isUnindexed, slices.ContainsFunc(lost, entry.Location.Batch.Overlaps)})
		}
	}
	switch object.Kind {
	case layout.KindChunk:
		err = f.repository.ReadChunk(f.ctx, object.Key, func(b *batch.Batch) {
			for _, entry := range b.Entries {
				addEntry(entry, entry.Location.Position-object.Range.Start, false)
			}
		})
	case layout.KindSalvaged:
		err = f.searchSalvaged(object, addEntry)
	default:
		err = f.searchPack(object, addEntry)
	}
	return pieces, err
}

// searchSalvaged visits each run of valid blocks of each record, as a record of its own.
func (f *fileReader) searchSalvaged(object Entry, visit func(entry record.Entry, position uint64, isUnindexed bool)) error {
	salvaged, err := f.repository.ReadSalvaged(f.ctx, object.Key)
	if err != nil {
		return err
	}
	for _, entry := range salvaged.Entries {
		for _, valid := range listValidBlocks(&entry, salvaged.Bytes, object.Range.Start) {
			part := entry
			part.Offset, part.Length = entry.Offset+valid.Start, valid.Length()
			visit(part, entry.Location.Position-object.Range.Start+valid.Start, false)
		}
	}
	return nil
}

// searchPack visits the records of the runs of the file that overlap the unread range.
func (f *fileReader) searchPack(object Entry, visit func(entry record.Entry, position uint64, isUnindexed bool)) error {
	reader, err := f.repository.RecoverPack(f.ctx, object)
	if err != nil {
		return err
	}
	header, err := reader.RecoverHeader()
	if err != nil {
		return err
	}
	summary, err := reader.ReadSummary(header)
	if errors.Is(err, pack.ErrCorrupt) {
		summary, err = reader.RecoverSummary(header)
	}
	if err != nil {
		return err
	}
	runs, err := summary.ListRuns(object.Range)
	if err != nil {
		return f.repository.NewDamageError(object.Key, err)
	}
	fileName := f.name.String()
	for _, run := range runs {
		if run.Name != fileName || run.IsObject || !run.Range.Overlaps(f.unread) {
			continue
		}
		entries, err := f.readRun(reader, object, run.Run)
		isUnindexed := errors.Is(err, protocol.ChecksumMismatch) || IsUnreadable(err)
		if isUnindexed {
			entries = splitRun(run, f.unread)
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			visit(entry, run.LocatePayload(entry.Offset), isUnindexed)
		}
	}
	return nil
}

// splitRun stands in for the lost index of run, whose payloads are contiguous. The entries cover its part of bounds.
func splitRun(run index.NamedRun, bounds rangeset.Range) (entries []record.Entry) {
	location := record.Location{Log: run.Log, Batch: rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd}, Position: run.FirstBatchEnd - 1}
	for rest := run.Range.Intersect(bounds); !rest.IsEmpty(); rest.Start += record.BlockBytes {
		part := record.Record{Kind: record.KindAppend, Name: run.Name, Offset: rest.Start, Length: min(rest.Length(), record.BlockBytes)}
		entries = append(entries, record.Entry{Record: part, Location: location})
	}
	return entries
}

// readChecked returns the content at position of a pack. Its own checksum decides, since an invalid block may be damaged elsewhere.
func (f *fileReader) readChecked(reader pack.Reader, object Entry, position, length uint64, expected checksum.Sum) ([]byte, error) {
	data := make([]byte, length)
	if err := reader.ReadContent(data, position); err != nil && !errors.Is(err, pack.ErrCorrupt) {
		return nil, err
	}
	if checksum.Compute(data) != expected {
		return nil, f.repository.NewDamageError(object.Key, fmt.Errorf("checksum mismatch in %d bytes at position %d", length, position))
	}
	return data, nil
}

func (f *fileReader) readRun(reader pack.Reader, object Entry, run index.Run) ([]record.Entry, error) {
	encoded, err := f.readChecked(reader, object, run.Offset, run.Length, run.Checksum)
	if err != nil {
		return nil, err
	}
	entries, err := run.DecodeEntries(encoded)
	return entries, f.repository.classifyReadError(object.Key, nil, err)
}

// openObject returns a function that reads the verified payload of a piece of object.
func (f *fileReader) openObject(object Entry) (func(piece) ([]byte, error), error) {
	if object.Kind == layout.KindPack {
		reader, err := f.repository.RecoverPack(f.ctx, object)
		return func(p piece) ([]byte, error) {
			if !p.isUnindexed {
				return f.readChecked(reader, object, p.position, p.Length, p.Checksum)
			}
			payload := make([]byte, p.Length)
			return payload, reader.ReadContent(payload, p.position)
		}, err
	}
	batches, err := f.repository.ReadLogBytes(f.ctx, object.Key)
	return func(p piece) ([]byte, error) { return batches[p.position:][:p.Length], nil }, err
}
