package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListLostRuns names the unreadable parts of the runs whose index is damaged, and that may have records in r, which
// lies in one extent. isComplete is true if ListRecords returns all other records of r.
func (s *Store) ListLostRuns(log cluster.EpochID, r rangeset.Range) (records []protocol.LostRecord, isComplete bool, err error) {
	view, _ := s.extents.Find(log, r.Start) // Without an extent the view is empty.
	if !view.IsPack || !view.IsReadable {
		return nil, false, nil
	}
	return s.packs.ListLostRuns(view.Segment, r, index.FindSupplement(s.ListSupplements(), log, view.Start))
}

// LostRunError reports that the index of a run is damaged in a pack, and that other local files have only the records of its supplement.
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
func (s *Store) readRunForQuery(requester diskqueue.Requester, run index.Run, omitsLostRuns bool, supplements []*index.Supplement) ([]byte, error) {
	data, err := s.readRun(requester, run)
	if !errors.Is(err, pack.ErrCorrupt) {
		return data, err
	}
	data, searchErr := s.SearchRunCopies(requester, run, supplements)
	switch {
	case data != nil:
		return data, nil
	case searchErr != nil:
		return nil, err
	case omitsLostRuns && s.isRunGone(requester, run):
		return nil, index.ErrRunOmitted
	}
	return nil, &LostRunError{pack.ID{Log: run.Log, Range: rangeset.Range{Start: run.ExtentStart, End: run.PackEnd}}, run.Offset}
}

// listSurvivors is index.Search.ListSurvivors.
func (s *Store) listSurvivors(requester diskqueue.Requester, run index.Run, cause error) ([]record.Entry, error) {
	view, _ := s.extents.Find(run.Log, run.ExtentStart) // Without an extent the view is empty.
	if !errors.Is(cause, pack.ErrCorrupt) && !errors.Is(cause, index.ErrRunLost) || !view.IsReadable || !isPackOf(view, &run) {
		return nil, nil
	}
	return s.packs.ListSurvivors(requester, view.Segment, run)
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
