package storage

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// minSequentialBytes is half of the smallest piece of a client's long read.
const minSequentialBytes = 64 << 10

// errRunMoved reports that a catalog row was read while its extent was being replaced.
var errRunMoved = errors.New("the extent of the run was replaced")

// ReadArchived fills a prefix of destination with verified, visible bytes of the file name from
// offset on, and returns its length. It reads packs only, with one request per run and no
// index. The caller gets the rest, and the reason why it is missing, from Lookup and ReadPayloads.
// An error says that the next bytes are in a pack that could not be read.
func (s *Store) ReadArchived(requester diskqueue.Requester, name string, offset uint64, destination []byte, visibleLength func(cluster.EpochID) uint64) (count int, err error) {
	if !s.extents.HasPacks() {
		return 0, nil
	}
	requested := rangeset.Range{Start: offset, End: offset + uint64(len(destination))}
	for _, run := range s.findPackedRuns(name, requested, visibleLength) {
		part := run.Range.Intersect(requested)
		var readAheadEnd uint64
		if requester.Class == diskqueue.SmallRead && len(destination) > minSequentialBytes && s.continuesScan(run, part.Start) {
			requester.Class = diskqueue.Scan
		}
		if requester.Class == diskqueue.Scan {
			readAheadEnd = run.LocatePayload(min(run.Range.End, protocol.FindStripeEnd(part.End-1)))
		}
		if err := s.readPackContent(requester, run, destination[count:part.End-offset], run.LocatePayload(part.Start), readAheadEnd); err != nil {
			return count, err
		}
		if len(destination) <= MaxCachedReadBytes {
			s.chunkRuns.Add(name, run, nil)
		}
		count = int(part.End - offset)
	}
	return count, nil
}

// FindArchivedEnd returns the end of the prefix of bounds, a range of the file name, that is visible and in packs. It reads no index.
func (s *Store) FindArchivedEnd(name string, bounds rangeset.Range, visibleLength func(cluster.EpochID) uint64) uint64 {
	if !s.extents.HasPacks() {
		return bounds.Start
	}
	runs := s.findPackedRuns(name, bounds, visibleLength)
	if len(runs) == 0 {
		return bounds.Start
	}
	return min(runs[len(runs)-1].Range.End, bounds.End)
}

// continuesScan reports whether a read of run at the file offset start probably follows one that ended there. A
// client's pieces shrink with its share of a busy disk, and without read-ahead each would then cost a seek.
func (s *Store) continuesScan(run index.Run, start uint64) bool {
	if start == run.Range.Start {
		return true
	}
	view, _ := s.extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	position := run.LocatePayload(start)
	return view.IsPack && s.files.IsCached(segment.FileKey{Segment: view.Segment}, pack.LocateBlocks(rangeset.Range{Start: position - 1, End: position}))
}

// findPackedRuns leaves a failure of the catalog to the lookup that follows.
func (s *Store) findPackedRuns(name string, bounds rangeset.Range, visibleLength func(cluster.EpochID) uint64) []index.Run {
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return nil
	}
	defer handle.Release()
	rows, err := handle.NewIterator()
	if err != nil {
		return nil
	}
	runs, err := index.FindPackedRuns(rows, name, bounds, visibleLength)
	if errors.Join(err, rows.Close()) != nil {
		return nil
	}
	return runs
}

func isPackOf(view extent.View, run *index.Run) bool {
	return view.IsPack && view.Range == rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}
}

// readPackContent reads verified content of the pack of run, and loads ahead as far as the
// position readAheadEnd, which may be 0. It has any damage examined in the background.
func (s *Store) readPackContent(requester diskqueue.Requester, run index.Run, destination []byte, position, readAheadEnd uint64) error {
	view, err := s.extents.Read(requester, run.Log, run.ExtentStart, func(view extent.View) error {
		if !isPackOf(view, &run) {
			return errRunMoved
		}
		return s.files.NewPackReader(requester, view.Segment, pack.LocateBlocks(rangeset.Range{End: readAheadEnd}).End).ReadContent(destination, position)
	})
	if invalid, isInvalid := errors.AsType[*pack.InvalidBlocksError](err); isInvalid {
		s.extents.NoteInvalidBlocks(view, invalid.Blocks)
	}
	if disk.IsDamage(err) && view.IsReadable && !errors.Is(err, errRunMoved) {
		s.extents.SuspectBlocks(view, pack.LocateBlocks(rangeset.Range{Start: position, End: position + uint64(len(destination))}))
	}
	return err
}

// HasArchivedRecord reports whether a pack on the device has an intact copy of the record whose
// payload is the range payload of the batch at batchRange. It reads none of the batch's other records, each of
// which would cost two seeks. After false, the record may still be held.
func (s *Store) HasArchivedRecord(log cluster.EpochID, batchRange, payload rangeset.Range) bool {
	view, _ := s.extents.Find(log, batchRange.Start) // Without an extent the view is empty.
	if !view.IsPack || !view.Contains(batchRange) || batchRange.IsEmpty() || !view.Segment.Disk.IsUsable() {
		return false
	}
	view.Requester.Class = diskqueue.SmallRead
	var isValid bool
	refusal := view.Segment.Disk.Queue.RunUnlessHung(func() {
		isValid = s.packs.AreBlocksValid(view.Slice, func(reader pack.Reader) (rangeset.Set, error) {
			return reader.ListRecordBlocks(batchRange.Start, payload)
		}) || s.State(log).Damaged.Contains(batchRange) && s.packs.HasRecord(view.Slice, batchRange, payload)
	})
	return refusal == nil && isValid
}
