package restore

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A truncation, a read error or a merge normally gets a new segment. Without space for one, each batch is written in place.

// overwriteOnFullDisk follows a restore that failed for lack of space. It returns the ranges that are still damaged.
func (r *restorer) overwriteOnFullDisk(damage rangeset.Set) (remaining rangeset.Set, err error) {
	return r.overwriteWith(func(file filesystem.File) (written rangeset.Set, err error) {
		for _, damaged := range damage {
			for offset := damaged.Start; offset < damaged.End; {
				for _, found := range r.obtainSpans(offset) {
					offset = found.End
					if !found.IsIntact {
						continue
					}
					isWritten, err := r.replaceBatch(file, found.Batch)
					if err != nil {
						return nil, err
					}
					if isWritten {
						written = written.Add(found.Range)
					}
				}
			}
		}
		if len(written) == 0 {
			return nil, disk.ErrNoSpace
		}
		return written, nil
	})
}

// replaceBatch writes all of valid, unless the file has it. A merged batch exists in no other file, so it first gets a backup.
func (r *restorer) replaceBatch(file filesystem.File, valid *batch.Batch) (isWritten bool, err error) {
	// valid may share the scanner's buffer, which Scan replaces.
	correct, batchRange := buffer.Copy(valid.Bytes), valid.Range()
	defer correct.Release()
	if r.scanner.Scan(batchRange.Start, batchRange.Start).IsIntact {
		return false, nil
	}
	if disk.IsInconclusive(r.scanner.Err) {
		return false, r.scanner.Err
	}
	target, class := r.view.Segment, r.view.Requester.Class
	storedEnd, err := target.FindEnd()
	if err != nil {
		return false, err
	}
	// Epoch changes need most of the margin.
	if storedEnd < batchRange.End && !target.Disk.HasAvailableBytes(batchRange.Length()+r.service.config.Disks.MarginBytes()*3/4) {
		return false, nil
	}
	var backup segment.Slice
	if r.hasMerged {
		if backup, err = r.writeBackup(batchRange, correct); err != nil {
			return false, err
		}
	}
	fileRange := rangeset.Range{Start: batchRange.Start - target.Start, End: batchRange.End - target.Start}
	if err := target.Disk.WriteRanges(class, file, correct, fileRange.Start, rangeset.Set{fileRange}); err != nil || !r.hasMerged {
		return err == nil, err
	}
	if err := target.Disk.TrackWrite(class, 0, file.Sync); err != nil {
		return false, err
	}
	if !r.readsBackIntact(rangeset.Set{batchRange}) {
		return false, errNeedsNewFile
	}
	r.service.config.Reclaimer.RemoveSegment(backup)
	return true, nil
}

// writeBackup durably stores data, the bytes of batchRange, in the margin of a disk, as an unused segment that restores search.
func (r *restorer) writeBackup(batchRange rangeset.Range, data *buffer.Buffer) (segment.Slice, error) {
	s, target, class := r.service, r.view.Segment, r.view.Requester.Class
	// A write that keeps failing must not leave another backup with each attempt.
	others, _ := s.ListCandidateSegments(target.Log, batchRange)
	for _, other := range others {
		existing := segment.Slice{Range: batchRange, Segment: other, IsReadable: true}
		if other.IsPack() || other == target || other.Start != batchRange.Start {
			continue
		}
		if end, err := other.FindEnd(); err == nil && end == batchRange.End && s.holdsBytes(extent.View{Slice: existing}, batchRange, batchRange.Start, data.Bytes) {
			return existing, nil
		}
	}
	selected := s.config.Disks.Select(batchRange.Length())
	if selected == nil {
		return segment.Slice{}, disk.ErrNoSpace
	}
	backup := segment.New(s.config.Runtime, selected, target.Log, batchRange.Start, target.Generation()+1)
	return segment.Slice{Range: batchRange, Segment: backup}, writeSegmentFile(class, backup, func(file filesystem.File) error {
		return selected.WriteRanges(class, file, data, 0, rangeset.Set{{End: batchRange.Length()}})
	})
}
