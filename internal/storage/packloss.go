package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// A declared range can be a whole pack of which only a few blocks are lost. A pass of repair
// skips that range, so salvage and verify repair any other damage in it.

// ListDamagedPacks returns the Damaged packs of log that overlap ranges. It does no I/O.
func (s *Store) ListDamagedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(*extent) bool { return true })
}

// ListUnrepairedPacks returns those of ListDamagedPacks with damage that no RepairPack has examined.
func (s *Store) ListUnrepairedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(e *extent) bool { return len(e.unrepairableBlocks) == 0 })
}

func (s *Store) selectDamagedPacks(log cluster.EpochID, ranges rangeset.Set, isSelected func(*extent) bool) (packs []pack.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range ranges {
		for _, e := range s.logs[log].listExtentsIn(r) {
			if e.isPack && isSelected(e) && len(e.damaged) > 0 && !e.needsRestoredIndex && e.segment.Disk.IsUsable() {
				packs = append(packs, e.segment.PackID())
			}
		}
	}
	return slices.Compact(packs)
}

// RepairPack repairs the pack id in place: its blocks, and then the indexes in those blocks of which fetch has no valid copy.
func (s *Store) RepairPack(id pack.ID, fetch FetchPack) error {
	return s.overwritePackByID(id, func(o *packOverwriter) error {
		err := o.repairDamage(fetch)
		hasCopied, copyErr := o.copyRunIndexes(fetch)
		if copyErr != nil {
			return copyErr
		}
		if hasCopied {
			// A copied index can make its block valid, or yield further rows.
			o.invalidBlocks = nil
			err = o.repairDamage(fetch)
		}
		if len(o.invalidBlocks) == 0 {
			return err
		}
		s.withMutex(func() { o.view.extent.unrepairableBlocks = o.invalidBlocks })
		return nil
	})
}

// copyRunIndexes follows repairDamage. It replaces the damaged run indexes in o.invalidBlocks with intact ones from
// fetch. An index has its own checksum, so it can be intact in a block that is invalid on every server.
func (o *packOverwriter) copyRunIndexes(fetch FetchPack) (hasCopied bool, err error) {
	if len(o.invalidBlocks) == 0 {
		return false, nil
	}
	summary, err := readPackSummary(diskqueue.Repair, o.view.Segment)
	if err != nil {
		return false, ignoreCorruption(err)
	}
	runs, err := summary.ListRuns(o.view.Range)
	if err != nil {
		return false, err
	}
	for _, run := range runs {
		if !slices.ContainsFunc(o.invalidBlocks, pack.LocateRunBlocks(run.Run).Overlaps) {
			continue
		}
		isCopied, err := o.copyRunIndex(run.Run, fetch)
		if err != nil {
			return false, err
		}
		hasCopied = hasCopied || isCopied
	}
	return hasCopied, nil
}

func (o *packOverwriter) copyRunIndex(run index.Run, fetch FetchPack) (isCopied bool, err error) {
	if encoded, err := o.reader.ReadRun(run); encoded != nil || err != nil {
		return false, err
	}
	for blocks := range fetch(pack.LocateRunBlocks(run)) {
		encoded := pack.ExtractRun(run, blocks.Bytes)
		blocks.Release()
		if encoded != nil {
			return true, o.reader.WriteRun(run, encoded, o.writeAndSyncBlocks)
		}
	}
	return false, nil
}

// overwritePackByID is overwritePack that excludes transfers of the pack id. It does nothing if the pack is intact.
func (s *Store) overwritePackByID(id pack.ID, repair func(*packOverwriter) error) error {
	incoming := s.beginIncoming(id)
	if incoming == nil {
		return nil
	}
	view, _ := s.viewExtent(id.Log, id.Start) // Without an extent the view is empty.
	if !view.isPack || view.Range != id.Range {
		s.endIncoming(incoming)
		return errExtentsChanged
	}
	return s.runIncoming(incoming, view.Segment, func() error { return s.overwritePack(view.extent, repair) })
}

// noteInvalidBlocks has new damage repaired in a pack whose batches may be Damaged already.
func (s *Store) noteInvalidBlocks(view extentView, invalid rangeset.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(invalid.Subtract(view.extent.unrepairableBlocks)) > 0 {
		view.extent.unrepairableBlocks = nil
	}
}
