package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListPacks returns the first packs of log that overlap ranges and are on a readable disk. It does no I/O.
func (s *Store) ListPacks(log cluster.EpochID, ranges rangeset.Set) protocol.PackListResponse {
	var response protocol.PackListResponse
	var listedEnd uint64
	for view := range s.extents.Iterate(log, ranges...) {
		if len(response.Packs) == protocol.MaxListedPacks {
			break
		}
		if d := view.Segment.Disk; view.IsPack && view.Start >= listedEnd && view.IsReadable {
			response.Packs = append(response.Packs, protocol.FileLocation{Range: view.Range, DiskID: d.ID, IsDiskBusy: s.archiver.IsWritingTo(d)})
			listedEnd = view.End
		}
	}
	response.HasPacks = s.extents.HasPacks() || s.disks.HasArchive()
	return response
}

// FindPack returns the pack that has offset of log, held or not, if the catalog names one.
func (s *Store) FindPack(log cluster.EpochID, offset uint64) (id pack.ID, isFound bool) {
	view, _ := s.extents.Find(log, offset) // Without an extent the view is empty.
	return pack.ID{Log: log, Range: view.Range}, view.IsPack
}
