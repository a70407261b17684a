package extent

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/storage/task"
)

// SuspectBlocks verifies a range of a pack's file in the background, unless the pack is being examined.
func (t *Table) SuspectBlocks(view View, blocks rangeset.Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e := view.Extent
	if e.isIndexSuspect || e.damaged.Contains(e.Range) {
		return
	}
	e.isIndexSuspect = true
	view.Requester = diskqueue.Requester{Class: diskqueue.Repair}
	t.config.Tasks.Start(func() {
		selectBlocks := func(fileBytes uint64) rangeset.Range { return blocks.Intersect(packfile.SelectWholeFile(fileBytes)) }
		if damaged, err := t.VerifyPack(view, selectBlocks); err == nil && len(damaged) == 0 {
			// A cached descriptor may belong to a file that was replaced.
			t.config.Files.Invalidate(segment.FileKey{Segment: view.Segment})
		}
		t.mutex.WithLock(func() { e.isIndexSuspect = false })
	})
}

// VerifyPack reads the blocks that selectBlocks chooses from the device, and returns and marks the batches
// that depend on an invalid one as Damaged. It fails only if the process lacks resources or is closing.
func (t *Table) VerifyPack(view View, selectBlocks func(fileBytes uint64) rangeset.Range) (damaged rangeset.Set, err error) {
	if !view.IsReadable {
		return rangeset.Set{view.Range}, nil
	}
	err = view.Segment.WithPackReader(view.Requester.Class, func(reader pack.Reader) error {
		header, err := reader.ReadHeader()
		if err != nil {
			return err
		}
		invalid, err := t.config.Packs.FindInvalidBlocks(reader, selectBlocks(header.FileBytes()), func(uint64) {})
		if err == nil && len(invalid) > 0 {
			t.NoteInvalidBlocks(view, invalid)
			damaged, err = reader.ListAffectedBatches(header, invalid)
		}
		return err
	})
	if err != nil {
		if !disk.IsDamage(err) || errors.Is(err, task.ErrStopped) {
			return nil, err
		}
		damaged = rangeset.Set{view.Range}
	}
	t.MarkRangesDamaged(view, damaged)
	return damaged, nil
}

// VerifyPackStep is VerifyPack for the part of blocks that is in the file. If the header is unreadable,
// fileBytes is blocks.End, so that the step is the last one.
func (t *Table) VerifyPackStep(view View, blocks rangeset.Range) (fileBytes uint64, damaged rangeset.Set, err error) {
	// Reading the header for each step would cost a third seek.
	t.mutex.WithLock(func() { fileBytes = view.Extent.packFileBytes })
	selectStored := func(pack.Reader) (rangeset.Set, error) {
		return rangeset.Set{}.Add(blocks.Intersect(packfile.SelectWholeFile(fileBytes))), nil
	}
	if fileBytes > 0 && t.config.Packs.AreBlocksValid(view.Slice, selectStored) {
		return fileBytes, nil, nil
	}
	fileBytes = blocks.End
	damaged, err = t.VerifyPack(view, func(sizeBytes uint64) rangeset.Range {
		fileBytes = sizeBytes
		t.mutex.WithLock(func() { view.Extent.packFileBytes = sizeBytes })
		return blocks.Intersect(packfile.SelectWholeFile(fileBytes))
	})
	return fileBytes, damaged, err
}

// NoteInvalidBlocks has new damage repaired in a pack whose batches may be Damaged already.
func (t *Table) NoteInvalidBlocks(view View, invalid rangeset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(invalid.Subtract(view.Extent.listUnrepairableBlocks())) > 0 {
		view.Extent.unrepairableBlocks = nil
	}
}

// RecordUnrepairableBlocks follows a repair of the locked pack e that has examined all its damage, and left invalid.
func (t *Table) RecordUnrepairableBlocks(e *Extent, invalid rangeset.Set) {
	t.mutex.WithLock(func() { e.unrepairableBlocks = &invalid })
}

// NarrowUnrepairableBlocks follows a repair of the locked pack e after which only invalid may still be so.
func (t *Table) NarrowUnrepairableBlocks(e *Extent, invalid rangeset.Set) {
	t.mutex.WithLock(func() { e.unrepairableBlocks = new(e.listUnrepairableBlocks().Intersect(invalid)) })
}

// MarkIndexRestored follows the recovery of the header of the locked pack e.
func (t *Table) MarkIndexRestored(e *Extent) { t.mutex.WithLock(func() { t.setIndexLost(e, false) }) }
