package storage

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListPacks returns the first packs of log that overlap ranges and are on a readable disk. It does no I/O.
func (s *Store) ListPacks(log cluster.EpochID, ranges rangeset.Set) protocol.PackListResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := protocol.PackListResponse{HasPacks: s.hasPacks.Load() || s.disks.HasArchive()}
	var listedEnd uint64
	for _, r := range ranges {
		for _, e := range s.logs[log].listExtentsIn(r) {
			if len(response.Packs) == protocol.MaxListedPacks {
				return response
			}
			if e.isPack && e.Start >= listedEnd && e.segment.Disk.IsReadable() {
				response.Packs = append(response.Packs, protocol.PackLocation{Range: e.Range, DiskID: e.segment.Disk.ID, IsDiskBusy: s.isArchivingTo(e.segment.Disk)})
				listedEnd = e.End
			}
		}
	}
	return response
}

// FindPack returns the pack that has offset of log, held or not, if the catalog names one.
func (s *Store) FindPack(log cluster.EpochID, offset uint64) (id pack.ID, isFound bool) {
	view, _ := s.viewExtent(log, offset) // Without an extent the view is empty.
	return pack.ID{Log: log, Range: view.Range}, view.isPack
}

// ReadPack returns a range of whole blocks of a pack's file from the device, valid or not.
// A block that is valid only in another local file of the pack comes from that file.
func (s *Store) ReadPack(requester diskqueue.Requester, id pack.ID, blocks rangeset.Range) (*buffer.Buffer, error) {
	data := buffer.Get(int(blocks.Length()))
	view, err := s.readExtent(requester, id.Log, id.Start, func(view extentView) error {
		if !view.isPack || view.Range != id.Range {
			return errRunMoved
		}
		return view.Segment.ReadPackBlocks(requester, data.Bytes, blocks.Start)
	})
	var invalid rangeset.Set
	if err == nil {
		invalid = id.FindInvalidBlocks(data.Bytes, blocks.Start)
	}
	if view.isPack && view.Range == id.Range && (isDamage(err) || len(invalid) > 0) {
		s.suspectBlocks(view, blocks)
	}
	if err != nil {
		data.Release()
		return nil, fmt.Errorf("read blocks %v of %v: %w", blocks, id, err)
	}
	s.mergeUnusedBlocks(requester.Class, view.Segment, data.Bytes, blocks.Start, invalid)
	return data, nil
}
