package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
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

// ScrubResult reports one step. Next is zero if the disk has no more of the log.
type ScrubResult struct {
	Next                       protocol.DiskCursor
	CheckedBytes, DamagedBytes uint64
	// IsBusyLogDisk is true if the step read a hard disk that takes the live log for the archiver. Appends
	// need all of that disk's time, and the archiver verifies its segments anyway.
	IsBusyLogDisk bool
}

// Scrub reads about request.StepBytes from the device, and marks what is invalid as Damaged.
// It waits while the scans of other disks use their memory.
func (s *Store) Scrub(request ScrubRequest) (result ScrubResult, err error) {
	view := s.findScrubbedExtent(request)
	if view.Extent == nil {
		return ScrubResult{}, nil
	}
	memoryBytes := uint64(extent.ScanBytes)
	if view.IsPack {
		memoryBytes = min(memoryBytes, request.StepBytes)
	}
	// The extent may be replaced during the wait.
	s.extents.RunScan(view.Segment.Disk, int(memoryBytes), func() { result, err = s.scrubExtent(s.findScrubbedExtent(request), request) })
	return result, err
}

func (s *Store) findScrubbedExtent(request ScrubRequest) extent.View {
	return s.extents.FindNext(request.Log, request.Cursor.Offset, func(d *disk.Disk) bool { return d.ID == request.DiskID })
}

func (s *Store) scrubExtent(view extent.View, request ScrubRequest) (ScrubResult, error) {
	start := max(request.Cursor.Offset, view.Start)
	if view.Extent == nil || start >= request.Length {
		return ScrubResult{}, nil
	}
	view.Requester.Class = diskqueue.Scrub
	if view.IsPack {
		return s.scrubPack(view, request)
	}
	next, err := s.extents.Verify(view, rangeset.Range{Start: start, End: min(start+request.StepBytes, request.Length)})
	if err != nil {
		return ScrubResult{}, err
	}
	// Damage that hides the batch boundaries can extend beyond the visible log.
	checked := rangeset.Range{Start: start, End: min(next, request.Length)}
	return ScrubResult{
		Next:         protocol.DiskCursor{LogPosition: protocol.LogPosition{Epoch: request.Log.Number, Offset: checked.End}},
		CheckedBytes: checked.Length(), DamagedBytes: s.State(request.Log).Damaged.Intersect(rangeset.Set{checked}).Length(),
		IsBusyLogDisk: view.Segment.Disk.IsBusyLogDisk(),
	}, nil
}

// scrubPack reads a part of the file. It counts the same share of the log range as checked, and
// the batches that depend on an invalid block as damaged.
func (s *Store) scrubPack(view extent.View, request ScrubRequest) (result ScrubResult, err error) {
	result.Next.LogPosition = protocol.LogPosition{Epoch: request.Log.Number, Offset: view.Start}
	var start uint64
	if request.Cursor.Offset == view.Start {
		start = request.Cursor.PackOffset
	}
	end := start + request.StepBytes/pack.BlockBytes*pack.BlockBytes
	fileBytes, damaged, err := s.extents.VerifyPackStep(view, rangeset.Range{Start: start, End: end})
	if err != nil {
		return ScrubResult{}, err
	}
	scaleOffset := func(fileOffset uint64) uint64 {
		return uint64(float64(min(fileOffset, fileBytes)) / float64(fileBytes) * float64(view.Length()))
	}
	if end >= fileBytes || damaged.Contains(view.Range) {
		end = fileBytes
		result.Next.Offset = view.End
		s.MarkAttemptUnverified(view)
	} else {
		result.Next.PackOffset = end
	}
	result.CheckedBytes = scaleOffset(end) - scaleOffset(start)
	result.DamagedBytes = damaged.Length()
	return result, nil
}
