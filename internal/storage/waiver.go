package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// WaiverScope is the stored form of protocol.WaiverScope.
type WaiverScope protocol.WaiverScope

// excludesRun reports whether run is in w.Pack, and its index has none of w.Blocks or was intact.
func (w WaiverScope) excludesRun(run index.Run) bool {
	blocks := pack.LocateRunBlocks(run)
	return w.Pack == rangeset.Range{Start: run.ExtentStart, End: run.PackEnd} &&
		(!slices.ContainsFunc(w.Blocks, blocks.Overlaps) || slices.Contains(w.IntactRuns, run.Offset))
}

// ListLostBlocks returns the file ranges that ConfirmLostBlocks has recorded for the pack id. It does no I/O.
func (s *Store) ListLostBlocks(id pack.ID) rangeset.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.logs[id.Log].findExtent(id.Start); e != nil && e.Range == id.Range {
		return e.lostBlocks
	}
	return nil
}

// ListIntactRuns returns the sorted positions of the runs of the pack id whose index overlaps
// the file ranges blocks and is valid on the device. With an error, the list may be incomplete.
func (s *Store) ListIntactRuns(id pack.ID, blocks rangeset.Set) (positions []uint64, err error) {
	view, _ := s.viewExtent(id.Log, id.Start) // Without an extent the view is empty.
	if !view.isPack || view.Range != id.Range || !view.IsReadable {
		return nil, errExtentsChanged
	}
	summary, err := readPackSummary(diskqueue.Repair, view.Segment)
	if err != nil {
		return nil, ignoreCorruption(err)
	}
	runs, err := summary.ListRuns(id.Range)
	if err != nil {
		return nil, err
	}
	err = view.Segment.WithPackReader(diskqueue.Repair, func(reader pack.Reader) error {
		for _, run := range runs {
			if !slices.ContainsFunc(blocks, pack.LocateRunBlocks(run.Run).Overlaps) {
				continue
			}
			encoded, err := reader.ReadRun(run.Run)
			if err != nil {
				return err
			}
			if encoded != nil {
				positions = append(positions, run.Offset)
			}
		}
		return nil
	})
	slices.Sort(positions)
	return slices.Compact(positions), err
}
