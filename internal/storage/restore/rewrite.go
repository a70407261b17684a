package restore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// replaceFile rewrites the extent in its present format. It returns the ranges that are still damaged.
func (r *restorer) replaceFile() (remaining rangeset.Set, err error) {
	if r.view.IsPack {
		return r.replacePack()
	}
	s := r.service
	var selected *disk.Disk
	if r.view.Segment.Disk.IsArchive {
		selected = s.selectPackDisk(r.view.Length())
	}
	if selected == nil {
		selected = s.config.Disks.Select(r.view.Length() + s.config.Disks.MarginBytes())
	}
	return r.replaceSegment(selected)
}

// replaceSegment writes the new file and its index to selected, which may be nil, makes the catalog
// name them, and only then deletes the old files. It returns the ranges that are still damaged.
func (r *restorer) replaceSegment(selected *disk.Disk) (remaining rangeset.Set, err error) {
	s := r.service
	r.builder = index.NewBuilder(r.view.Segment.Log, r.view.Start)
	replacement, err := r.copyToSegment(selected)
	if err != nil {
		return nil, err
	}
	var encodedIndex []byte
	if builder := cmp.Or(r.builder, r.refreshView().Builder); builder != nil {
		encodedIndex = builder.Encode()
	} else {
		encodedIndex, _, _ = extent.ReadIndex(r.view.Slice) // Lookups fail until a later call completes the index.
	}
	if encodedIndex != nil {
		if err := s.config.Extents.WriteIndex(replacement, r.view.Range, encodedIndex); err != nil {
			return nil, err
		}
	}
	// The old file stays as an unused one, which reads and restores search, while it may have a last copy.
	if s.config.Extents.SwitchFile(r.view, replacement, r.remaining, encodedIndex) && !r.mayLeaveLastCopy() {
		s.config.Reclaimer.RemoveSegment(r.view.Slice)
	}
	return r.remaining, nil
}

// copyToSegment writes the extent's batches to a new segment on selected, which may be nil.
func (r *restorer) copyToSegment(selected *disk.Disk) (copied segment.Segment, err error) {
	if selected == nil {
		return copied, disk.ErrNoSpace
	}
	old := r.view.Segment
	copied = segment.New(r.service.config.Runtime, selected, old.Log, r.view.Start, old.Generation()+1)
	if err := r.writeSegment(copied); err != nil {
		return copied, err
	}
	r.removeSupersededAttempt(copied)
	return copied, nil
}

// removeSupersededAttempt keeps restores that cannot write an index from filling the
// disk: it deletes the previous one's file if replacement has all of its intact batches.
func (r *restorer) removeSupersededAttempt(replacement segment.Segment) {
	if previous := r.refreshView().LatestAttempt; previous != nil && len(r.remaining.Subtract(previous.Damaged)) == 0 {
		if previous.Disk != nil {
			r.service.config.Reclaimer.RemoveSegment(segment.Slice{Range: r.view.Range, Segment: previous.Segment})
		}
	}
	r.service.config.Extents.SetAttempt(r.view.Extent, &extent.Attempt{Segment: replacement, Damaged: r.remaining})
}

// writeSegment durably copies the extent to target.
func (r *restorer) writeSegment(target segment.Segment) error {
	return writeSegmentFile(r.view.Requester.Class, target, func(file filesystem.File) error {
		if err := r.copyBatches(file, target.Disk); err != nil {
			return err
		}
		// A read error may end, so the extent keeps its file unless that is of no use any more.
		if r.mayLeaveLastCopy() && !r.view.IsPack && r.view.Segment.Disk.IsUsable() && !r.service.config.FindCommitted(target.Log).IsAbandoned(r.remaining) {
			return fmt.Errorf("no valid copy of %v is available, and %s may still have one: %w", r.remaining, r.view.Segment.Path(), r.scanner.Err)
		}
		return nil
	})
}

// mayLeaveLastCopy reports whether the old file may have bytes that could not be read, and that the new one lacks.
func (r *restorer) mayLeaveLastCopy() bool {
	return len(r.remaining) > 0 && r.scanner.HasUnreadBytes && !r.view.Segment.Disk.IsLost()
}

// writeSegmentFile gives target its name once what fill has written is durable.
func writeSegmentFile(class diskqueue.Class, target segment.Segment, fill func(filesystem.File) error) error {
	fileSystem := target.Disk.FileSystem
	temporaryPath := target.Path() + filesystem.TemporarySuffix
	var file filesystem.File
	err := target.Disk.TrackWrite(class, 0, func() (err error) {
		file, err = target.Create(filesystem.TemporarySuffix)
		return err
	})
	if err == nil {
		defer file.Close()
		err = fill(file)
	}
	if err == nil {
		err = target.Disk.TrackWrite(class, 0, func() error {
			if err := file.Sync(); err != nil {
				return err
			}
			if err := fileSystem.Rename(temporaryPath, target.Path()); err != nil {
				return err
			}
			return fileSystem.SyncDirectory(target.Directory())
		})
	}
	if err != nil {
		// A file that was renamed stays, as after a crash: its fetched batches may be the last copy by now.
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	return nil
}

// copyBatches obtains and verifies each part of the extent while it writes the previous one.
func (r *restorer) copyBatches(file filesystem.File, target *disk.Disk) (err error) {
	sizeBytes := int(min(r.view.Length(), segment.ReadAheadBytes+extent.TransferBytes))
	first, second := buffer.Get(sizeBytes), buffer.Get(sizeBytes)
	defer first.Release()
	defer second.Release()
	current := r.appendPart(first.Bytes[:0], r.view.Start)
	next := second.Bytes
	for offset := r.view.Start; len(current) > 0 && err == nil; current, next = next, current {
		end := offset + uint64(len(current))
		steps := [...]func(){
			func() { next = r.appendPart(next[:0], end) },
			func() {
				err = target.TrackWrite(r.view.Requester.Class, end-offset, func() error { return file.WriteBuffers([][]byte{current}, int64(offset-r.view.Start)) })
			},
		}
		platform.RunParallel(r.service.config.Runtime, len(steps), len(steps), func(position int) { steps[position]() })
		offset = end
	}
	return err
}

// appendPart appends and indexes segment.ReadAheadBytes or more at offset, or the rest of the extent.
func (r *restorer) appendPart(part []byte, offset uint64) []byte {
	for len(part) < segment.ReadAheadBytes && offset < r.view.End {
		for _, found := range r.obtainSpans(offset) {
			if !found.IsIntact {
				r.remaining = r.remaining.Add(found.Range)
			}
			if found.Batch != nil {
				part = append(part, found.Batch.Bytes...)
			} else {
				// The damaged bytes are kept: with a peer's they may still form a valid batch.
				part = append(part, r.scanner.Peek(offset, int(found.Length()))...)
			}
			// The catalog's rows depend on the order of a batch's records, which only its metadata states.
			if found.Batch == nil || r.undecodable.Contains(found.Range) {
				r.builder = nil
			} else if r.builder != nil {
				r.builder.Add(found.Batch)
			}
			offset = found.End
		}
	}
	return part
}
