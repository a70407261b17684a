package restore

import (
	"bytes"
	"math"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// SubstituteLostRows gives the pack id substitutes for the lost blocks of its header and its summary. The catalogs
// then have the last copies of those rows, so a rebuild or a replacement could otherwise drop intact records.
// If this catalog lacks some rows, the substitutes come from fetch.
func (s *Service) SubstituteLostRows(id pack.ID, fetch packfile.Fetch) error {
	return s.overwritePackByID(id, func(o *packOverwriter) error {
		header, err := o.reader.RecoverHeader()
		hasHeader := err == nil
		var lost rangeset.Set
		if hasHeader {
			lost, err = o.reader.ListLostSummaryBlocks(header)
		}
		if packfile.IgnoreCorruption(err) != nil || hasHeader && len(lost) == 0 {
			return err
		}
		switch {
		case !s.config.Extents.View(o.view.Extent).IsPartial:
			return o.writeSubstitutes()
		case hasHeader:
			err = o.copySubstitutes(header, lost, fetch)
		default:
			err = o.copySubstituteHeader(fetch)
		}
		if err != nil {
			return err
		}
		return s.config.Extents.AddRecoveredRows(o.view.Extent)
	})
}

func (o *packOverwriter) writeSubstitutes() error {
	view := o.view.Slice
	view.Requester.Class = diskqueue.Repair
	// A rebuild then scans the batches, and a block that keeps its checksum can still be repaired by a patch.
	if extent.HasAllMetadata(view) {
		return nil
	}
	handle := o.service.config.Catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	// The pack is locked, so no rebuild changes its rows meanwhile.
	rows, err := extent.CollectPackRows(handle, o.reader.ID, nil, math.MaxInt)
	if err != nil {
		return err
	}
	fileBytes, err := o.file.Size()
	if err != nil {
		return err
	}
	return o.reader.WriteSubstitutes(rows, uint64(fileBytes), o.writeAndSyncBlocks)
}

func (o *packOverwriter) copySubstitutes(header pack.Header, lost rangeset.Set, fetch packfile.Fetch) error {
	// If a substitute header was written to a truncated file, valid blocks at the offset of its summary can hold payloads.
	lost, err := o.findInvalidBlocks(lost)
	if err != nil {
		return err
	}
	for _, r := range lost {
		for start := r.Start; start < r.End; start += packfile.ReceiveChunkBytes {
			for data := range fetch(rangeset.Range{Start: start, End: min(start+packfile.ReceiveChunkBytes, r.End)}) {
				substitutes := o.reader.ID.FindSubstitutes(header, data.Bytes, start).Intersect(lost)
				err := o.writeAndSyncBlocks(data, start, substitutes)
				data.Release()
				if err != nil {
					return err
				}
				lost = lost.Subtract(substitutes)
			}
		}
	}
	return nil
}

// copySubstituteHeader copies a peer's substitute header, if there is one, after the summary that it locates.
func (o *packOverwriter) copySubstituteHeader(fetch packfile.Fetch) error {
	id, firstBlock := o.reader.ID, rangeset.Range{End: pack.BlockBytes}
	block, _ := packfile.FetchValidBlocks(id, firstBlock, fetch) // A substitute is an invalid block.
	defer block.Release()
	if block == nil || !id.IsSubstituteHeader(block.Bytes, 0) {
		return nil
	}
	header, err := pack.Reader{ID: id, File: bytes.NewReader(block.Bytes)}.RecoverHeader()
	if err != nil {
		return err
	}
	lost, err := o.reader.ListLostSummaryBlocks(header)
	if err == nil {
		err = o.copySubstitutes(header, lost, fetch)
	}
	if err != nil {
		return err
	}
	return o.reader.WriteSubstituteHeader(header, o.writeAndSyncBlocks)
}

func (o *packOverwriter) writeAndSyncBlocks(data *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error {
	if err := o.writeBlocks(data, fileOffset, selected); err != nil || len(selected) == 0 {
		return err
	}
	defer o.service.config.Files.Invalidate(segment.FileKey{Segment: o.view.Segment})
	return o.sync()
}
