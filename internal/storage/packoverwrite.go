package storage

import (
	"errors"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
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
	store  *Store
	view   extentView
	file   filesystem.File
	reader pack.Reader
	// invalidBlocks are those for which a repairDamage without another failure found no valid copy.
	invalidBlocks rangeset.Set
}

func (s *Store) withPackOverwriter(view extentView, repair func(*packOverwriter) error) error {
	// Unsynced blocks read as valid after a restart, so the catalog records the damage first.
	if err := s.publishExtent(view.extent, nil); err != nil {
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
	return repair(&packOverwriter{store: s, view: view, file: writable, reader: pack.Reader{ID: view.Segment.PackID(), File: readable}})
}

// overwritePackDamage replaces the invalid blocks of the Damaged batches of e with fetched ones.
func (s *Store) overwritePackDamage(e *extent, fetch FetchPack) error {
	return s.overwritePack(e, func(o *packOverwriter) error { return o.repairDamage(fetch) })
}

// overwritePack is withPackOverwriter for a pack that is not locked yet.
func (s *Store) overwritePack(e *extent, repair func(*packOverwriter) error) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return errExtentsChanged
	}
	defer s.unlockExtent(e)
	return s.withPackOverwriter(view, repair)
}

// repairDamage also clears the damage of batches whose blocks are all valid by now.
func (o *packOverwriter) repairDamage(fetch FetchPack) error {
	s := o.store
	e := o.view.extent
	var damage rangeset.Set
	s.withMutex(func() { damage = e.damaged })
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
		return errors.Join(errNoValidBlock, err)
	} else if err != nil {
		return err
	}
	s.withMutex(func() { s.setIndexLost(e, false) })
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
	s.files.Invalidate(segment.FileKey{Segment: o.view.Segment})
	if err := o.addRecoveredRows(); err != nil {
		return err
	}
	o.invalidBlocks = invalid
	s.withMutex(func() { e.unrepairableBlocks = e.unrepairableBlocks.Intersect(invalid) })
	if repaired := damage.Subtract(remaining); len(repaired) > 0 {
		s.logger.Info("repaired a pack in place", "path", o.view.Segment.Path(), "range", repaired[0], "repaired_bytes", repaired.Length())
		s.clearDamage(e, repaired)
	}
	if len(invalid) > 0 {
		return newNoValidBlockError(o.reader.ID, invalid)
	}
	return nil
}

// repairEnd repairs the blocks from which a lost header is derived. Only the header states
// the file's size, so it goes on past the local end for as long as fetch has blocks.
func (o *packOverwriter) repairEnd(fetch FetchPack) error {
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

// addRecoveredRows gives the catalog the records of a partial pack that repaired blocks have made known.
func (o *packOverwriter) addRecoveredRows() error {
	e := o.view.extent
	if !o.store.waitUntil(0, func() bool { return e.isPartial && !e.hasCurrentRows }) {
		return nil
	}
	return o.store.publishExtent(e, nil)
}

// listSuspectBlocks returns the blocks of the batches in damage, or the whole file if that is read sooner.
func (o *packOverwriter) listSuspectBlocks(header pack.Header, damage rangeset.Set) (suspects rangeset.Set) {
	wholeFile := rangeset.Set{selectWholeFile(header.FileBytes())}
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
func (o *packOverwriter) repairBlocks(suspects rangeset.Set, fetch FetchPack) (unavailable rangeset.Set, err error) {
	invalid, err := o.findInvalidBlocks(suspects)
	if err != nil {
		return nil, err
	}
	for _, r := range invalid {
		for start := r.Start; start < r.End; start += receiveChunkBytes {
			blocks := rangeset.Range{Start: start, End: min(start+receiveChunkBytes, r.End)}
			data, missing := fetchValidBlocks(o.reader.ID, blocks, fetch)
			if data == nil {
				data = buffer.Get(int(blocks.Length()))
			}
			missing = o.store.mergeUnusedBlocks(diskqueue.Repair, o.view.Segment, data.Bytes, blocks.Start, missing)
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
		found, err := o.store.findInvalidBlocks(o.reader, r, func(uint64) {})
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
		o.store.withMutex(func() { o.view.extent.hasCurrentRows = false })
		defer o.store.latestDamagedPack.Store(nil)
	}
	return overwriteRanges(o.view.Segment.Disk, diskqueue.Repair, o.file, data, fileOffset, selected)
}

func (o *packOverwriter) sync() error {
	return o.view.Segment.Disk.TrackWrite(diskqueue.Repair, 0, o.file.Sync)
}

// patchPack is Patch for a locked pack. It fails if the payload cannot be located or read back.
func (s *Store) patchPack(view extentView, batchRange rangeset.Range, position uint64, data []byte) error {
	s.markDamaged(view, batchRange)
	return s.withPackOverwriter(view, func(o *packOverwriter) error {
		if err := o.patchPayload(position, data); err != nil {
			return err
		}
		if !s.holdsBytes(view, batchRange, position, data) {
			return errNeedsNewFile
		}
		// A block that is shared with another damaged payload stays invalid, and its batches Damaged.
		err := o.repairDamage(func(rangeset.Range) iter.Seq[*buffer.Buffer] { return slices.Values[[]*buffer.Buffer](nil) })
		if errors.Is(err, errNoValidBlock) {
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
