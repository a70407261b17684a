package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ScrubState is the scrubber's progress on one disk.
type ScrubState = disk.ScrubState

// ListDiskIDs includes the missing and the lost disks.
func (s *Store) ListDiskIDs() []string { return s.disks.ListIDs() }

// LoadScrubState returns the zero state if none was saved. diskID is one of ListDiskIDs.
func (s *Store) LoadScrubState(diskID string) ScrubState {
	return s.disks.Find(diskID).LoadScrubState()
}

// SaveScrubState stores state on the disk that it describes. diskID is one of ListDiskIDs.
func (s *Store) SaveScrubState(diskID string, state ScrubState) error {
	return s.disks.Find(diskID).SaveScrubState(state)
}

// ScrubRequest selects the part of a log that is on one disk, from Cursor up to Length.
type ScrubRequest struct {
	DiskID    string
	Log       cluster.EpochID
	Cursor    protocol.DiskCursor
	Length    uint64
	StepBytes uint64
}

// ScrubResult reports one step. CheckedBytes is zero if the disk has no more of the log.
type ScrubResult struct {
	Next                       protocol.DiskCursor
	CheckedBytes, DamagedBytes uint64
}

// Scrub reads about request.StepBytes from the device, and marks what is invalid as Damaged.
func (s *Store) Scrub(request ScrubRequest) (ScrubResult, error) {
	var view extentView
	s.withMutex(func() {
		extents := s.logs[request.Log].listExtentsFrom(request.Cursor.Offset)
		if position := slices.IndexFunc(extents, func(e *extent) bool { return e.segment.Disk.ID == request.DiskID }); position >= 0 {
			view = extents[position].view()
		}
	})
	start := max(request.Cursor.Offset, view.Start)
	if view.extent == nil || start >= request.Length {
		return ScrubResult{}, nil
	}
	view.Requester.Class = diskqueue.Scrub
	next, err := s.verifyExtent(view, rangeset.Range{Start: start, End: min(start+request.StepBytes, request.Length)})
	if err != nil {
		return ScrubResult{}, err
	}
	// Damage that hides the batch boundaries can extend beyond the visible log.
	checked := rangeset.Range{Start: start, End: min(next, request.Length)}
	return ScrubResult{
		Next:         protocol.DiskCursor{LogPosition: protocol.LogPosition{Epoch: request.Log.Number, Offset: checked.End}},
		CheckedBytes: checked.Length(), DamagedBytes: s.State(request.Log).Damaged.Intersect(rangeset.Set{checked}).Length(),
	}, nil
}
