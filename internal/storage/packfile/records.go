package packfile

import (
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file finds records and payloads through the runs of a pack that cannot reproduce their batches.

// damagedPack caches what is expensive to learn about one file, until a repair writes to it.
type damagedPack struct {
	file    segment.Segment
	summary *index.Summary
	// lostRanges maps the position of a run to the rangeset.Set of its file that is in invalid blocks.
	lostRanges sync.Map
	// slots maps the position of a run to the []index.Slot of its records.
	slots sync.Map
}

// Records is what the runs of a pack say about a log range.
type Records struct {
	*damagedPack
	// Entries are those whose batches overlap the range. lostRuns may have had more.
	Entries  []record.Entry
	lostRuns []lostRun
}

// lostRun is a run whose index is damaged, and the file ranges of its surviving records.
type lostRun struct {
	index.NamedRun
	survived rangeset.Set
}

// IsComplete reports whether the range has no other records than r.Entries.
func (r Records) IsComplete() bool { return !r.summary.IsPartial && len(r.lostRuns) == 0 }

// InvalidateRecords must follow a write to the blocks of an existing pack.
func (a *Accessor) InvalidateRecords() { a.latestDamagedPack.Store(nil) }

// ReadRecords reads the runs of file that may have records in r.
func (a *Accessor) ReadRecords(requester diskqueue.Requester, file segment.Segment, r rangeset.Range) (Records, error) {
	return a.readRecordsWith(a.Files.NewPackReader(requester, file, 0), requester.Class, file, r)
}

func (a *Accessor) readRecordsWith(reader pack.Reader, class diskqueue.Class, file segment.Segment, r rangeset.Range) (found Records, err error) {
	if found.damagedPack, err = a.loadDamagedPack(class, file); err != nil {
		return found, err
	}
	runs, err := found.summary.ListRuns(r)
	for _, run := range runs {
		encoded, err := reader.ReadRun(run.Run)
		if err != nil {
			return found, err
		}
		var entries []record.Entry
		if encoded == nil {
			entries, err = found.listSurvivors(reader, run)
			lost := lostRun{NamedRun: run}
			for position := range entries {
				lost.survived = lost.survived.Add(entries[position].Range())
			}
			found.lostRuns = append(found.lostRuns, lost)
		} else {
			entries, err = run.DecodeEntries(encoded)
		}
		if err != nil {
			return found, err
		}
		found.Entries = append(found.Entries, slices.DeleteFunc(entries, func(entry record.Entry) bool { return !entry.Location.Batch.Overlaps(r) })...)
	}
	return found, err
}

func (a *Accessor) loadDamagedPack(class diskqueue.Class, file segment.Segment) (*damagedPack, error) {
	if latest := a.latestDamagedPack.Load(); latest != nil && latest.file == file {
		return latest, nil
	}
	summary, err := ReadSummary(class, file)
	if err != nil {
		return nil, err
	}
	loaded := &damagedPack{file: file, summary: summary}
	a.latestDamagedPack.Store(loaded)
	return loaded, nil
}

// ListSurvivors returns the records of run, whose index in file is damaged, that lie in valid blocks.
func (a *Accessor) ListSurvivors(requester diskqueue.Requester, file segment.Segment, run index.Run) ([]record.Entry, error) {
	if !pack.MayHaveSurvivors(run) {
		return nil, nil
	}
	p, err := a.loadDamagedPack(requester.Class, file)
	if err != nil {
		return nil, IgnoreCorruption(err)
	}
	runs, err := p.summary.ListRuns(rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.FirstBatchEnd})
	position := slices.IndexFunc(runs, func(other index.NamedRun) bool { return other.Offset == run.Offset })
	if position < 0 {
		return nil, err
	}
	return p.listSurvivors(a.Files.NewPackReader(requester, file, 0), runs[position])
}

func (p *damagedPack) listSurvivors(reader pack.Reader, run index.NamedRun) ([]record.Entry, error) {
	if !pack.MayHaveSurvivors(run.Run) || run.Name == "" {
		return nil, nil
	}
	slots, isCached := p.slots.Load(run.Offset)
	if !isCached {
		listed, err := reader.ListSlots(run.Run)
		if err != nil {
			return nil, IgnoreCorruption(err)
		}
		slots = listed
		p.slots.Store(run.Offset, listed)
	}
	return reader.ReadSurvivors(run, slots.([]index.Slot))
}

// HasRecord reports whether the pack of view has an intact record whose payload is the range payload of the batch at
// batchRange. It needs no batch table, and uses the checksums of the record instead of those of its blocks.
func (a *Accessor) HasRecord(view segment.Slice, batchRange, payload rangeset.Range) bool {
	return view.IsReadable && view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		found, err := a.readRecordsWith(reader, view.Requester.Class, view.Segment, batchRange)
		if err != nil {
			return err
		}
		position := slices.IndexFunc(found.Entries, func(entry record.Entry) bool {
			return payload == rangeset.Range{Start: entry.Location.Position, End: entry.Location.Position + entry.PayloadBytes()}
		})
		// Records without a payload can share a position, so a lost one may be the requested one.
		if position < 0 || payload.IsEmpty() && slices.ContainsFunc(found.lostRuns, func(run lostRun) bool { return run.Name == "" }) {
			return pack.ErrCorrupt
		}
		return verifyPackedPayload(reader, &found.Entries[position])
	}) == nil
}

func verifyPackedPayload(reader pack.Reader, entry *record.Entry) error {
	data := buffer.Get(int(entry.PayloadBytes()))
	defer data.Release()
	if err := IgnoreCorruption(reader.ReadContent(data.Bytes, entry.Location.PackPosition)); err != nil {
		return err
	}
	for offset := uint64(0); offset < entry.PayloadBytes(); offset += record.BlockBytes {
		if checksum.Compute(data.Bytes[offset:min(offset+record.BlockBytes, entry.PayloadBytes())]) != entry.BlockChecksum(offset/record.BlockBytes) {
			return pack.ErrCorrupt
		}
	}
	return nil
}

// ReadLog fills destination with the unverified bytes at a log offset of file. Where the batch table of
// a pack is damaged, it still supplies the payloads.
func (a *Accessor) ReadLog(requester diskqueue.Requester, file segment.Segment, destination []byte, offset uint64) error {
	isTableDamaged, err := a.Files.ReadLogAndCheckTable(requester, file, destination, offset)
	if err != nil || !isTableDamaged {
		return err
	}
	requested := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	found, err := a.ReadRecords(requester, file, requested)
	for position := 0; position < len(found.Entries) && IgnoreCorruption(err) == nil; position++ {
		entry := &found.Entries[position]
		start := entry.Location.Position
		if part := requested.Intersect(rangeset.Range{Start: start, End: start + entry.PayloadBytes()}); !part.IsEmpty() {
			err = a.Files.NewPackReader(requester, file, 0).ReadContent(destination[part.Start-offset:part.End-offset], entry.Location.PackPosition+part.Start-start)
		}
	}
	return IgnoreCorruption(err)
}

// ListLostRuns names the unreadable parts of the runs whose index is damaged, and that may have records in r.
// isComplete is true if ReadRecords or supplement, which may be nil, has all other records of r.
func (a *Accessor) ListLostRuns(file segment.Segment, r rangeset.Range, supplement *index.Supplement) (records []protocol.LostRecord, isComplete bool, err error) {
	found, err := a.ReadRecords(diskqueue.Requester{Class: diskqueue.Scrub}, file, r)
	if err != nil {
		return nil, false, nil //nolint:nilerr // Without a summary no run has a name.
	}
	isComplete = !found.summary.IsPartial
	for _, run := range found.lostRuns {
		if supplement.HasRun(&run.Run) {
			continue
		}
		lost := rangeset.Set{run.Range}
		if run.Name != "" && !run.IsObject {
			if lost, err = a.findLostPayloads(found.damagedPack, run.Run); err != nil {
				return nil, false, err
			}
			lost = lost.Subtract(run.survived).Subtract(supplement.ListCoveredRanges(run.Name))
		}
		if run.Name != "" && len(lost) > 0 {
			records = append(records, protocol.LostRecord{Name: run.Name, IsManifest: run.IsObject, Ranges: lost})
		} else {
			isComplete = false
		}
	}
	return records, isComplete, nil
}

// findLostPayloads returns the file ranges of run that are in invalid blocks.
func (a *Accessor) findLostPayloads(p *damagedPack, run index.Run) (lost rangeset.Set, err error) {
	if cached, isCached := p.lostRanges.Load(run.Offset); isCached {
		return cached.(rangeset.Set), nil
	}
	payloads := rangeset.Range{Start: run.LocatePayload(run.Range.Start), End: run.LocatePayload(run.Range.End)}
	err = p.file.WithPackReader(diskqueue.Scrub, func(reader pack.Reader) error {
		invalid, err := a.FindInvalidBlocks(reader, pack.LocateBlocks(payloads), func(uint64) {})
		for _, blocks := range invalid {
			part := pack.LocateContent(blocks).Intersect(payloads)
			// FindInvalidBlocks also returns what it could not read, which may be intact.
			for start := part.Start; start < part.End && err == nil; start += ChunkBytes {
				err = IgnoreCorruption(reader.ReadContent(make([]byte, min(ChunkBytes, part.End-start)), start))
			}
			lost = lost.Add(rangeset.Range{Start: run.Range.Start + part.Start - payloads.Start, End: run.Range.Start + part.End - payloads.Start})
		}
		return err
	})
	if err == nil {
		p.lostRanges.Store(run.Offset, lost)
	}
	return lost, err
}
