package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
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
}

// packedRecords is what the runs of a pack say about a log range.
type packedRecords struct {
	*damagedPack
	// entries are those whose batches overlap the range. lostRuns may have had more.
	entries  []record.Entry
	lostRuns []index.NamedRun
}

func (s *Store) readPackedRecords(requester diskqueue.Requester, file segment.Segment, r rangeset.Range) (packedRecords, error) {
	return s.readPackedRecordsWith(s.files.NewPackReader(requester, file, 0), requester.Class, file, r)
}

func (s *Store) readPackedRecordsWith(reader pack.Reader, class diskqueue.Class, file segment.Segment, r rangeset.Range) (found packedRecords, err error) {
	found.damagedPack = s.latestDamagedPack.Load()
	if found.damagedPack == nil || found.file != file {
		summary, err := readPackSummary(class, file)
		if err != nil {
			return found, err
		}
		found.damagedPack = &damagedPack{file: file, summary: summary}
		s.latestDamagedPack.Store(found.damagedPack)
	}
	runs, err := found.summary.ListRuns(r)
	for _, run := range runs {
		encoded, err := reader.ReadRun(run.Run)
		if err != nil {
			return found, err
		}
		if encoded == nil {
			found.lostRuns = append(found.lostRuns, run)
			continue
		}
		entries, err := run.DecodeEntries(encoded)
		if err != nil {
			return found, err
		}
		found.entries = append(found.entries, slices.DeleteFunc(entries, func(entry record.Entry) bool { return !entry.Location.Batch.Overlaps(r) })...)
	}
	return found, err
}

// hasRecordInDamagedPack is HasArchivedRecord without the batch table, and with the checksums of the record instead of those of its blocks.
func (s *Store) hasRecordInDamagedPack(view extentView, batchRange, payload rangeset.Range) bool {
	if !view.IsReadable || !s.State(view.Segment.Log).Damaged.Contains(batchRange) {
		return false
	}
	return view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		found, err := s.readPackedRecordsWith(reader, view.Requester.Class, view.Segment, batchRange)
		if err != nil {
			return err
		}
		position := slices.IndexFunc(found.entries, func(entry record.Entry) bool {
			return LocatePayload(&entry.Location, rangeset.Range{End: entry.PayloadBytes()}).Range == payload
		})
		// Records without a payload can share a position, so a lost one may be the requested one.
		if position < 0 || payload.IsEmpty() && slices.ContainsFunc(found.lostRuns, func(run index.NamedRun) bool { return run.Name == "" }) {
			return pack.ErrCorrupt
		}
		return verifyPackedPayload(reader, &found.entries[position])
	}) == nil
}

func verifyPackedPayload(reader pack.Reader, entry *record.Entry) error {
	data := buffer.Get(int(entry.PayloadBytes()))
	defer data.Release()
	if err := ignoreCorruption(reader.ReadContent(data.Bytes, entry.Location.PackPosition)); err != nil {
		return err
	}
	for offset := uint64(0); offset < entry.PayloadBytes(); offset += record.BlockBytes {
		if checksum.Compute(data.Bytes[offset:min(offset+record.BlockBytes, entry.PayloadBytes())]) != entry.BlockChecksum(offset/record.BlockBytes) {
			return pack.ErrCorrupt
		}
	}
	return nil
}

// readStoredLog fills destination with the unverified bytes at a log offset of file. Where the batch table of
// a pack is damaged, it still supplies the payloads.
func (s *Store) readStoredLog(requester diskqueue.Requester, file segment.Segment, destination []byte, offset uint64) error {
	isTableDamaged, err := s.files.ReadLogAndCheckTable(requester, file, destination, offset)
	if err != nil || !isTableDamaged {
		return err
	}
	requested := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	found, err := s.readPackedRecords(requester, file, requested)
	for position := 0; position < len(found.entries) && ignoreCorruption(err) == nil; position++ {
		entry := &found.entries[position]
		start := entry.Location.Position
		if part := requested.Intersect(rangeset.Range{Start: start, End: start + entry.PayloadBytes()}); !part.IsEmpty() {
			err = s.files.NewPackReader(requester, file, 0).ReadContent(destination[part.Start-offset:part.End-offset], entry.Location.PackPosition+part.Start-start)
		}
	}
	return ignoreCorruption(err)
}

func ignoreCorruption(err error) error {
	if errors.Is(err, pack.ErrCorrupt) {
		return nil
	}
	return err
}

// ListLostRuns names the unreadable parts of the runs whose index is damaged, and that may have records in r, which
// lies in one extent. isComplete is true if ListRecords returns all other records of r.
func (s *Store) ListLostRuns(log cluster.EpochID, r rangeset.Range) (records []protocol.LostRecord, isComplete bool, err error) {
	view, _ := s.viewExtent(log, r.Start) // Without an extent the view is empty.
	if !view.isPack || !view.IsReadable {
		return nil, false, nil
	}
	found, err := s.readPackedRecords(diskqueue.Requester{Class: diskqueue.Scrub}, view.Segment, r)
	if err != nil {
		return nil, false, nil //nolint:nilerr // Without a summary no run has a name.
	}
	for _, run := range found.lostRuns {
		lost := rangeset.Set{run.Range}
		if run.Name != "" && !run.IsObject {
			if lost, err = s.findLostPayloads(found.damagedPack, run.Run); err != nil {
				return nil, false, err
			}
		}
		if run.Name != "" && len(lost) > 0 {
			records = append(records, protocol.LostRecord{Name: run.Name, IsManifest: run.IsObject, Ranges: lost})
		}
	}
	return records, !found.summary.IsPartial && len(records) == len(found.lostRuns), nil
}

// findLostPayloads returns the file ranges of run that are in invalid blocks. ReadArchived supplies the others.
func (s *Store) findLostPayloads(p *damagedPack, run index.Run) (lost rangeset.Set, err error) {
	if cached, isCached := p.lostRanges.Load(run.Offset); isCached {
		return cached.(rangeset.Set), nil
	}
	payloads := rangeset.Range{Start: run.LocatePayload(run.Range.Start), End: run.LocatePayload(run.Range.End)}
	err = p.file.WithPackReader(diskqueue.Scrub, func(reader pack.Reader) error {
		invalid, err := s.findInvalidBlocks(reader, pack.LocateBlocks(payloads), func(uint64) {})
		for _, blocks := range invalid {
			part := pack.LocateContent(blocks).Intersect(payloads)
			// findInvalidBlocks also returns what it could not read, which may be intact.
			for start := part.Start; start < part.End && err == nil; start += packChunkBytes {
				err = ignoreCorruption(reader.ReadContent(make([]byte, min(packChunkBytes, part.End-start)), start))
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

// LostRunError reports that the index of a run is damaged in a pack, and that no other local file has its batches.
// Its text is the same on every server that has the pack.
type LostRunError struct {
	Pack     pack.ID
	Position uint64
}

func (e *LostRunError) Error() string {
	return fmt.Sprintf("the index at position %d of %v is damaged", e.Position, e.Pack)
}

// Unwrap returns index.ErrRunLost.
func (e *LostRunError) Unwrap() error { return index.ErrRunLost }

// readRunForQuery is readRun that tells a lost run from an unreadable one.
func (s *Store) readRunForQuery(requester diskqueue.Requester, run index.Run) ([]byte, error) {
	data, err := s.readRun(requester, run)
	if errors.Is(err, pack.ErrCorrupt) && s.isOnlyCopy(requester, run) {
		return nil, &LostRunError{pack.ID{Log: run.Log, Range: rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}}, run.Offset}
	}
	return data, err
}

// isOnlyCopy reports whether the pack of run is Damaged on the device, and is the only file with the run's batches.
func (s *Store) isOnlyCopy(requester diskqueue.Requester, run index.Run) bool {
	batches := rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd}
	view, _ := s.viewExtent(run.Log, run.ExtentStart) // Without an extent the view is empty.
	damaged := s.State(run.Log).Damaged.Intersect(rangeset.Set{batches})
	hasOtherCopy := false
	return len(damaged) > 0 && s.visitCopies(run.Log, batches, func(g segment.Segment) error {
		end, err := g.FindEnd()
		if err != nil || hasOtherCopy || g == view.Segment || end <= batches.Start {
			return err
		}
		other := segment.Slice{Range: rangeset.Range{Start: g.Start, End: end}, Segment: g, IsReadable: true, Requester: requester}
		hasOtherCopy = !isRestoreAttempt(view, g, end) || !hasInvalidMetadata(other, damaged)
		return nil
	}) == nil && !hasOtherCopy
}

// hasInvalidMetadata reports whether a batch of file that overlaps ranges has invalid metadata. It is false after a read error.
func hasInvalidMetadata(file segment.Slice, ranges rangeset.Set) bool {
	scanner := segment.NewScanner(file)
	defer scanner.Close()
	for _, r := range ranges {
		for offset := scanner.FindBatchStart(r.Start - r.Start%batch.Alignment); offset < r.End; {
			found := scanner.Scan(offset, offset)
			if found.Batch == nil {
				return scanner.Err == nil
			}
			offset = found.End
		}
	}
	return false
}
