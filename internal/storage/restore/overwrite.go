package restore

import (
	"bytes"
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

var errNeedsNewFile = errors.New("the damage cannot be repaired in place")

// overwriteDamage replaces the wrong blocks of the damaged batches in the segment itself, and
// returns the ranges that no peer supplied. After an error the extent is as Damaged as before.
//
// A torn write can destroy a whole block, so a block is written only if it is wrong and another
// file has its whole batch. Read errors, truncation and a lost index call for a new file.
func (r *restorer) overwriteDamage(damage rangeset.Set) (remaining rangeset.Set, err error) {
	if r.scanner.Err != nil {
		return nil, errNeedsNewFile
	}
	return r.overwriteWith(func(file filesystem.File) (rangeset.Set, error) { return r.overwriteBatches(file, damage) })
}

// overwriteWith clears the damage of the batches that write returns, once they are synced and read back.
func (r *restorer) overwriteWith(write func(filesystem.File) (rangeset.Set, error)) (remaining rangeset.Set, err error) {
	s := r.service
	e := r.view.Extent
	if !r.mayKeepFile() || r.view.Segment.IsPack() {
		return nil, errNeedsNewFile
	}
	// A concurrent trim would otherwise truncate the repaired batches of an older version of the segment.
	if err := s.config.Extents.Trim(r.view.Segment); err != nil {
		return nil, err
	}
	// Unsynced blocks read as intact after a restart, so the catalog records the damage first.
	if err := s.config.Extents.Publish(e, nil); err != nil {
		return nil, err
	}
	file, err := r.view.Segment.OpenForUpdate(r.view.Requester.Class, r.view.Segment.Path())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	repaired, err := write(file)
	if err != nil {
		return nil, err
	}
	if err := r.view.Segment.Disk.TrackWrite(r.view.Requester.Class, 0, file.Sync); err != nil {
		return nil, err
	}
	if !r.readsBackIntact(repaired) {
		return nil, errNeedsNewFile
	}
	s.config.Logger.Info("repaired a segment in place", "path", r.view.Segment.Path(), "ranges", repaired)
	return s.config.Extents.ClearDamage(e, repaired), nil
}

// overwriteBatches returns the ranges of the batches that it wrote to.
func (r *restorer) overwriteBatches(file filesystem.File, damage rangeset.Set) (written rangeset.Set, err error) {
	for _, damaged := range damage {
		for offset := damaged.Start; offset < damaged.End; {
			for _, found := range r.obtainSpans(offset) {
				offset = found.End
				if !found.IsIntact {
					continue
				}
				if err := r.overwriteBatch(file, found.Batch); err != nil {
					return nil, err
				}
				written = written.Add(found.Range)
			}
		}
	}
	if r.hasFetchedPart {
		return nil, errNeedsNewFile // This file is the only one that will have all valid blocks of that batch.
	}
	return written, nil
}

func (r *restorer) overwriteBatch(file filesystem.File, valid *batch.Batch) error {
	// valid may share the scanner's buffer, which Peek replaces.
	correct := buffer.Copy(valid.Bytes)
	defer correct.Release()
	stored := r.scanner.Peek(valid.Offset, len(correct.Bytes))
	if r.hasMerged || r.scanner.Err != nil || len(stored) != len(correct.Bytes) {
		return errNeedsNewFile
	}
	fileOffset := valid.Offset - r.view.Segment.Start
	wrong := findDifferentBlocks(stored, correct.Bytes, fileOffset)
	if len(wrong) == 0 {
		return errNeedsNewFile // The device or the page cache returned other bytes before.
	}
	return r.view.Segment.Disk.WriteRanges(r.view.Requester.Class, file, correct, fileOffset, wrong)
}

// findDifferentBlocks compares two versions of the bytes at fileOffset, and returns file ranges.
func findDifferentBlocks(first, second []byte, fileOffset uint64) (different rangeset.Set) {
	for start := uint64(0); start < uint64(len(first)); start += batch.Alignment {
		end := start + batch.Alignment
		if !bytes.Equal(first[start:end], second[start:end]) {
			different = different.Add(rangeset.Range{Start: fileOffset + start, End: fileOffset + end})
		}
	}
	return different
}

func (r *restorer) readsBackIntact(ranges rangeset.Set) bool {
	scanner := segment.NewScanner(r.view.Slice)
	defer scanner.Close()
	for _, written := range ranges {
		for found := range scanner.ScanRange(written) {
			if !found.IsIntact {
				return false
			}
		}
	}
	return true
}

// mayKeepFile is false if only a new file can repair the extent, because its disk has failed or its index is lost.
func (r *restorer) mayKeepFile() bool {
	return r.view.Segment.Disk.IsUsable() && !r.refreshView().NeedsRestoredIndex
}
