package restore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// Patch makes the device hold data at position, inside the Indexed batch batchRange. The
// caller has established that data is what was written there. The batch stays Damaged if
// it has other invalid bytes.
func (s *Service) Patch(log cluster.EpochID, batchRange rangeset.Range, position uint64, data []byte) error {
	view, err := s.config.Extents.Find(log, batchRange.Start)
	if err != nil {
		return err
	}
	if !view.Contains(batchRange) {
		return fmt.Errorf("batch %v of log %v is not inside the extent %v", batchRange, log, view.Range)
	}
	view.Requester.Class = diskqueue.Repair
	if s.holdsBytes(view, batchRange, position, data) {
		return nil
	}
	e := view.Extent
	s.config.Extents.Close(e)
	view, isCurrent := s.config.Extents.Lock(e)
	if !isCurrent {
		return catalog.ErrNotReady
	}
	defer s.config.Extents.Unlock(e)
	view.Requester.Class = diskqueue.Repair
	if view.IsPack && view.Segment.Disk.IsUsable() && s.patchPack(view, batchRange, position, data) == nil {
		return nil
	}
	r := s.newRestorer(view, fetchNothing)
	defer r.scanner.Close()
	r.scanner.Patch = segment.Patch{Range: rangeset.Range{Start: position, End: position + uint64(len(data))}, Data: data}
	remaining, err := r.replaceFile()
	if errors.Is(err, disk.ErrNoSpace) && !view.Segment.IsPack() && view.Segment.Disk.IsUsable() {
		err = r.patchInPlace(batchRange)
	}
	if err == nil && view.IsPack && len(remaining) > 0 {
		err = fmt.Errorf("a pack is replaced only as a whole, and no valid copy of %v is here", remaining)
	}
	if err != nil {
		return fmt.Errorf("patch range %v of log %v: %w", r.scanner.Patch.Range, log, err)
	}
	return nil
}

// patchInPlace overwrites the blocks of the batch at batchRange that the scanner's patch changes. A torn write can
// destroy a whole block, so it first stores the batch in the margin of a disk, as an unused segment that restores search.
func (r *restorer) patchInPlace(batchRange rangeset.Range) error {
	s := r.service
	target, class := r.view.Segment, r.view.Requester.Class
	if err := s.config.Extents.Trim(target); err != nil {
		return err
	}
	storedEnd, err := target.FindEnd()
	if err != nil {
		return err
	}
	stored, err := target.Read(batchRange)
	if err != nil {
		return err
	}
	defer stored.Release()
	patched := buffer.Copy(stored.Bytes)
	defer patched.Release()
	copy(patched.Bytes[r.scanner.Patch.Start-batchRange.Start:], r.scanner.Patch.Data)
	backup, err := r.writeBackup(batchRange, patched)
	if err != nil {
		return err
	}
	// Unsynced blocks read as intact after a restart, so the catalog records the damage first.
	s.config.Extents.MarkDamaged(r.view, batchRange)
	if err := s.config.Extents.Publish(r.view.Extent, nil); err != nil {
		return err
	}
	file, err := target.OpenForUpdate(class, target.Path())
	if err != nil {
		return err
	}
	defer file.Close()
	fileOffset := batchRange.Start - target.Start
	blocks := findDifferentBlocks(stored.Bytes, patched.Bytes, fileOffset)
	if storedEnd < batchRange.End {
		// Truncated blocks read as zeros, so they may not differ.
		firstTruncated := max(storedEnd-storedEnd%batch.Alignment, batchRange.Start)
		blocks = blocks.Add(rangeset.Range{Start: firstTruncated - target.Start, End: batchRange.End - target.Start})
	}
	if err := target.Disk.WriteRanges(class, file, patched, fileOffset, blocks); err != nil {
		return err
	}
	if err := target.Disk.TrackWrite(class, 0, file.Sync); err != nil {
		return err
	}
	if !s.holdsBytes(r.view, batchRange, batchRange.Start, patched.Bytes) {
		return errNeedsNewFile
	}
	s.config.Reclaimer.RemoveSegment(backup)
	if repaired := (rangeset.Set{batchRange}); r.readsBackIntact(repaired) {
		s.config.Extents.ClearDamage(r.view.Extent, repaired)
	}
	return nil
}

// holdsBytes reports whether the device has data at position, inside batchRange.
func (s *Service) holdsBytes(view extent.View, batchRange rangeset.Range, position uint64, data []byte) bool {
	// Reading ahead would report a truncation or a read error after the batch.
	scanned := view.Slice
	scanned.End = batchRange.End
	scanner := segment.NewScanner(scanned)
	defer scanner.Close()
	stored := scanner.Peek(batchRange.Start, int(batchRange.Length()))
	return scanner.Err == nil && bytes.HasPrefix(stored[position-batchRange.Start:], data)
}
