package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/restore"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListLostRuns names the unreadable parts of the runs whose index is damaged, and that may have records in r, which
// lies in one extent. isComplete is true if ListRecords returns all other records of r.
func (s *Store) ListLostRuns(log cluster.EpochID, r rangeset.Range) (records []protocol.LostRecord, isComplete bool, err error) {
	view, _ := s.extents.Find(log, r.Start) // Without an extent the view is empty.
	if !view.IsPack || !view.IsReadable {
		return nil, false, nil
	}
	return s.packs.ListLostRuns(view.Segment, r)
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
func (s *Store) readRunForQuery(requester diskqueue.Requester, run index.Run, omitsLostRuns bool) ([]byte, error) {
	data, err := s.readRun(requester, run)
	if errors.Is(err, pack.ErrCorrupt) && s.isOnlyCopy(requester, run) {
		if omitsLostRuns && s.isRunGone(requester, run) {
			return nil, index.ErrRunOmitted
		}
		return nil, &LostRunError{pack.ID{Log: run.Log, Range: rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}}, run.Offset}
	}
	return data, err
}

// isRunGone reports whether the batches of run were declared lost, and no block of its index and its payloads is
// valid. The blobs in a valid block stay readable by range. It is false after a read error.
func (s *Store) isRunGone(requester diskqueue.Requester, run index.Run) (isGone bool) {
	view, _ := s.extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	if !view.IsPack || !s.config.Chain.FindCommittedLength(run.Log).Lost.Contains(rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd}) {
		return false
	}
	blocks := pack.LocateBlocks(rangeset.Range{Start: run.Offset, End: run.Offset + run.Length + run.Range.Length()})
	err := view.Segment.WithPackReader(requester.Class, func(reader pack.Reader) (err error) {
		isGone, err = reader.AreBlocksInvalid(blocks)
		return err
	})
	return err == nil && isGone
}

// isOnlyCopy reports whether the pack of run is Damaged on the device, and is the only file with the run's batches.
func (s *Store) isOnlyCopy(requester diskqueue.Requester, run index.Run) bool {
	batches := rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd}
	view, _ := s.extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	damaged := s.State(run.Log).Damaged.Intersect(rangeset.Set{batches})
	hasOtherCopy := false
	return len(damaged) > 0 && s.VisitCopies(run.Log, batches, func(g segment.Segment) error {
		end, err := g.FindEnd()
		if err != nil || hasOtherCopy || g == view.Segment || end <= batches.Start {
			return err
		}
		other := segment.Slice{Range: rangeset.Range{Start: g.Start, End: end}, Segment: g, IsReadable: true, Requester: requester}
		hasOtherCopy = !restore.IsAttempt(view, g, end) || !hasInvalidMetadata(other, damaged)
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
