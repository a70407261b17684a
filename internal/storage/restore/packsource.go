package restore

import (
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

// ReadPack returns a range of whole blocks of a pack's file from the device, valid or not.
// A block that is valid only in another local file of the pack comes from that file.
func (s *Service) ReadPack(requester diskqueue.Requester, id pack.ID, blocks rangeset.Range) (*buffer.Buffer, error) {
	var data *buffer.Buffer
	view, err := s.config.Extents.Read(requester, id.Log, id.Start, func(view extent.View) (err error) {
		if !view.IsPack || view.Range != id.Range {
			return extent.ErrChanged
		}
		data, err = view.Segment.ReadPackBlocks(requester, blocks)
		return err
	})
	var invalid rangeset.Set
	if err == nil {
		invalid = id.FindInvalidBlocks(data.Bytes, blocks.Start)
	}
	if view.IsPack && view.Range == id.Range && (disk.IsDamage(err) || len(invalid) > 0) {
		s.config.Extents.SuspectBlocks(view, blocks)
	}
	if err != nil {
		return nil, fmt.Errorf("read blocks %v of %v: %w", blocks, id, err)
	}
	s.mergeUnusedBlocks(requester.Class, view.Segment, data.Bytes, blocks.Start, invalid)
	return data, nil
}

// NewLocalFetch returns a source of the blocks of the pack id that ReadPack supplies.
func (s *Service) NewLocalFetch(class diskqueue.Class, id pack.ID) packfile.Fetch {
	return func(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
		return func(yield func(*buffer.Buffer) bool) {
			if data, err := s.ReadPack(diskqueue.Requester{Class: class}, id, blocks); err == nil {
				yield(data)
			}
		}
	}
}
