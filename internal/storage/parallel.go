package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// These methods let repair divide a log among disks. None does I/O.

// SegmentBytes returns the size at which a segment is closed.
func (s *Store) SegmentBytes() uint64 { return s.config.SegmentBytes }

// ComputeRepairAllowance returns how many bytes of segments repair can add without slowing appends.
func (s *Store) ComputeRepairAllowance() uint64 { return s.archiver.ComputeRepairAllowance() }

// IsDiskFast reports whether the disk id has shown that concurrent transfers cost it no seeks.
func (s *Store) IsDiskFast(id string) bool {
	d := s.disks.Find(id)
	return d != nil && !d.Queue.Status().IsSeekLimited
}

// DescribeDiskAt returns the state of the queue of the disk that has offset of log, or the zero value if none has it.
func (s *Store) DescribeDiskAt(log cluster.EpochID, offset uint64) diskqueue.Status {
	view, err := s.extents.Find(log, offset)
	if err != nil {
		return diskqueue.Status{}
	}
	return view.Segment.Disk.Queue.Status()
}

// ListSegments returns the first extents of log that overlap ranges, are not packs, and have no known damage.
func (s *Store) ListSegments(log cluster.EpochID, ranges rangeset.Set) (segments []protocol.FileLocation) {
	var listedEnd uint64
	for view := range s.extents.Iterate(log, ranges...) {
		if len(segments) == protocol.MaxListedPacks {
			break
		}
		if !view.IsPack && view.Start >= listedEnd && len(view.ListDamage()) == 0 {
			segments = append(segments, protocol.FileLocation{Range: view.Range, DiskID: view.Segment.Disk.ID})
			listedEnd = view.End
		}
	}
	return segments
}

// CloseSegmentsIn is CloseSegments for those that overlap ranges.
func (s *Store) CloseSegmentsIn(log cluster.EpochID, ranges rangeset.Set) {
	for _, view := range slices.Collect(s.extents.Iterate(log, ranges...)) {
		if view.IsOpen {
			s.extents.Close(view.Extent)
		}
	}
}
