package restore

import (
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

const (
	// A hard disk reads seekBytes in the time of a seek.
	seekBytes = 1 << 20
	// The blocks of more than maxLocatedBytes of damaged batches are found by reading the whole pack.
	maxLocatedBytes = 16 << 20
)

// packOverwriter repairs the file of a locked pack in place. It writes only to invalid blocks.
type packOverwriter struct {
	service *Service
	view    extent.View
	file    filesystem.File
	reader  pack.Reader
	// invalidBlocks are those for which a repairDamage without another failure found no valid copy.
	invalidBlocks rangeset.Set
}

func (s *Service) withPackOverwriter(view extent.View, repair func(*packOverwriter) error) error {
	// Unsynced blocks read as valid after a restart, so the catalog records the damage first.
	if err := s.config.Extents.Publish(view.Extent, nil); err != nil {
		return err
	}
	fileSystem := view.Segment.Disk.Bind(diskqueue.Repair)
	readable, err := fileSystem.Open(view.Segment.Path(), filesystem.Direct)
	if err != nil {
		return err
	}
	defer readable.Close()
	writable, err := view.Segment.OpenForUpdate(diskqueue.Repair, view.Segment.Path())
	if err != nil {
		return err
	}
	defer writable.Close()
	return repair(&packOverwriter{service: s, view: view, file: writable, reader: pack.Reader{ID: view.Segment.PackID(), File: readable}})
}

// overwritePack is withPackOverwriter for a pack that is not locked yet.
func (s *Service) overwritePack(e *extent.Extent, repair func(*packOverwriter) error) error {
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return extent.ErrChanged
	}
	defer s.config.Extents.Unlock(e)
	return s.withPackOverwriter(view, repair)
}

// repairDamage also clears the damage of batches whose blocks are all valid by now.
func (o *packOverwriter) repairDamage(fetch packfile.Fetch) error {
	s := o.service
	e := o.view.Extent
	damage := s.config.Extents.View(e).Marked
	invalidHeader, err := o.repairBlocks(rangeset.Set{{End: pack.BlockBytes}}, fetch)
	if err != nil {
		return err
	}
	header, err := o.reader.RecoverHeader()
	if errors.Is(err, pack.ErrCorrupt) {
		if err := o.repairEnd(fetch); err != nil {
			return err
		}
		header, err = o.reader.RecoverHeader()
	}
	if errors.Is(err, pack.ErrCorrupt) {
		return errors.Join(packfile.ErrNoValidBlock, err)
	} else if err != nil {
		return err
	}
	s.config.Extents.MarkIndexRestored(e)
	invalid, err := o.repairBlocks(o.listSuspectBlocks(header, damage), fetch)
	if err != nil {
		return err
	}
	invalid = invalid.Union(invalidHeader)
	// Even without a write, since an earlier process may have left valid blocks unsynced.
	if err := o.sync(); err != nil {
		return err
	}
	var remaining rangeset.Set
	if len(invalid) > 0 {
		if remaining, err = o.reader.ListAffectedBatches(header, invalid); err != nil {
			remaining = damage
		}
	}
	s.config.Files.Invalidate(segment.FileKey{Segment: o.view.Segment})
	if err := s.config.Extents.AddRecoveredRows(e); err != nil {
		return err
	}
	o.invalidBlocks = invalid
	s.config.Extents.NarrowUnrepairableBlocks(e, invalid)
	if repaired := damage.Subtract(remaining); len(repaired) > 0 {
		s.config.Logger.Info("repaired a pack in place", "path", o.view.Segment.Path(), "range", repaired[0], "repaired_bytes", repaired.Length())
		s.config.Extents.ClearDamage(e, repaired)
	}
	if len(invalid) > 0 {
		return packfile.NewNoValidBlockError(o.reader.ID, invalid)
	}
	return nil
}

// repairEnd repairs the blocks from which a lost header is derived. Only the header states
// the file's size, so it goes on past the local end for as long as fetch has blocks.
func (o *packOverwriter) repairEnd(fetch packfile.Fetch) error {
	blocks, err := o.reader.LocateEnd()
	if err != nil {
		return err
	}
	for {
		unavailable, err := o.repairBlocks(rangeset.Set{blocks}, fetch)
		if err != nil || blocks.Length() == seekBytes && unavailable.Contains(blocks) {
			return err
		}
		blocks = rangeset.Range{Start: blocks.End, End: blocks.End + seekBytes}
	}
}

// listSuspectBlocks returns the blocks of the batches in damage, or the whole file if that is read sooner.
func (o *packOverwriter) listSuspectBlocks(header pack.Header, damage rangeset.Set) (suspects rangeset.Set) {
	wholeFile := rangeset.Set{packfile.SelectWholeFile(header.FileBytes())}
	if damage.Length() > maxLocatedBytes || damage.Contains(o.view.Range) {
		return wholeFile
	}
	for _, r := range damage {
		blocks, err := o.reader.ListBlocks(header, r)
		if err != nil {
			return wholeFile
		}
		suspects = suspects.Union(blocks)
	}
	if uint64(len(suspects))*seekBytes > header.FileBytes() {
		return wholeFile
	}
	return suspects
}

// repairBlocks overwrites the invalid ones of suspects, and returns those for which fetch has no valid copy.
func (o *packOverwriter) repairBlocks(suspects rangeset.Set, fetch packfile.Fetch) (unavailable rangeset.Set, err error) {
	invalid, err := o.findInvalidBlocks(suspects)
	if err != nil {
		return nil, err
	}
	for _, r := range invalid {
		for start := r.Start; start < r.End; start += packfile.ReceiveChunkBytes {
			blocks := rangeset.Range{Start: start, End: min(start+packfile.ReceiveChunkBytes, r.End)}
			data, missing := packfile.FetchValidBlocks(o.reader.ID, blocks, fetch)
			if data == nil {
				data = buffer.Get(int(blocks.Length()))
			}
			missing = o.service.mergeUnusedBlocks(diskqueue.Repair, o.view.Segment, data.Bytes, blocks.Start, missing)
			err := o.writeBlocks(data, blocks.Start, missing.Gaps(blocks))
			data.Release()
			if err != nil {
				return nil, err
			}
			unavailable = unavailable.Union(missing)
		}
	}
	written := invalid.Subtract(unavailable)
	if len(written) == 0 {
		return unavailable, nil
	}
	if err := o.sync(); err != nil {
		return nil, err
	}
	stillInvalid, err := o.findInvalidBlocks(written)
	if len(stillInvalid) > 0 {
		return nil, &pack.InvalidBlocksError{ID: o.reader.ID, Blocks: stillInvalid}
	}
	return unavailable, err
}

func (o *packOverwriter) findInvalidBlocks(suspects rangeset.Set) (invalid rangeset.Set, err error) {
	for _, r := range suspects {
		found, err := o.service.config.Packs.FindInvalidBlocks(o.reader, r, func(uint64) {})
		if err != nil {
			return nil, err
		}
		invalid = invalid.Union(found)
	}
	return invalid, nil
}

// writeBlocks writes the selected file ranges of data, which starts at fileOffset.
func (o *packOverwriter) writeBlocks(data *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error {
	if len(selected) > 0 {
		o.service.config.Extents.OutdateRows(o.view.Extent)
		defer o.service.config.Packs.InvalidateRecords()
	}
	return o.view.Segment.Disk.WriteRanges(diskqueue.Repair, o.file, data, fileOffset, selected)
}

func (o *packOverwriter) sync() error {
	return o.view.Segment.Disk.TrackWrite(diskqueue.Repair, 0, o.file.Sync)
}

// patchPack is Patch for a locked pack. It fails if the payload cannot be located or read back.
func (s *Service) patchPack(view extent.View, batchRange rangeset.Range, position uint64, data []byte) error {
	s.config.Extents.MarkDamaged(view, batchRange)
	return s.withPackOverwriter(view, func(o *packOverwriter) error {
		if err := o.patchPayload(position, data); err != nil {
			return err
		}
		if !s.holdsBytes(view, batchRange, position, data) {
			return errNeedsNewFile
		}
		// A block that is shared with another damaged payload stays invalid, and its batches Damaged.
		err := o.repairDamage(func(rangeset.Range) iter.Seq[*buffer.Buffer] { return slices.Values[[]*buffer.Buffer](nil) })
		if errors.Is(err, packfile.ErrNoValidBlock) {
			return nil
		}
		return err
	})
}

func (o *packOverwriter) patchPayload(logOffset uint64, data []byte) error {
	header, err := o.reader.ReadHeader()
	if err != nil {
		return err
	}
	positions, err := o.reader.LocatePayload(header, rangeset.Range{Start: logOffset, End: logOffset + uint64(len(data))})
	if err != nil {
		return err
	}
	fileRange := pack.LocateBlocks(positions)
	blocks := buffer.Get(int(fileRange.Length()))
	defer blocks.Release()
	if err := o.reader.ReadBlocks(blocks.Bytes, fileRange.Start); err != nil {
		return err
	}
	if err := o.writeBlocks(blocks, fileRange.Start, o.reader.ID.PatchBlocks(blocks.Bytes, data, positions.Start)); err != nil {
		return err
	}
	return o.sync()
}
