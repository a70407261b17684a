package restore

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

// A declared range can be a whole pack of which only a few blocks are lost. A pass of repair
// skips that range, so salvage and verify repair any other damage in it.

// ListDamagedPacks returns the Damaged packs of log that overlap ranges. It does no I/O.
func (s *Service) ListDamagedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(extent.View) bool { return true })
}

// ListUnrepairedPacks returns those of ListDamagedPacks with damage that no RepairPack has examined.
func (s *Service) ListUnrepairedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(view extent.View) bool { return !view.HasUnrepairableBlocks })
}

func (s *Service) selectDamagedPacks(log cluster.EpochID, ranges rangeset.Set, isSelected func(extent.View) bool) (packs []pack.ID) {
	for view := range s.config.Extents.Iterate(log, ranges...) {
		if view.IsPack && isSelected(view) && len(view.Marked) > 0 && !view.NeedsRestoredIndex && view.Segment.Disk.IsUsable() {
			packs = append(packs, view.Segment.PackID())
		}
	}
	return slices.Compact(packs)
}

// RepairPack repairs the pack id in place: its blocks, and then the indexes in those blocks of which fetch has no valid copy.
func (s *Service) RepairPack(id pack.ID, fetch packfile.Fetch) error {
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
		s.config.Extents.RecordUnrepairableBlocks(o.view.Extent, o.invalidBlocks)
		return nil
	})
}

// copyRunIndexes follows repairDamage. It replaces the damaged run indexes in o.invalidBlocks with intact ones from
// fetch. An index has its own checksum, so it can be intact in a block that is invalid on every server.
func (o *packOverwriter) copyRunIndexes(fetch packfile.Fetch) (hasCopied bool, err error) {
	if len(o.invalidBlocks) == 0 {
		return false, nil
	}
	summary, err := packfile.ReadSummary(diskqueue.Repair, o.view.Segment)
	if err != nil {
		return false, packfile.IgnoreCorruption(err)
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

func (o *packOverwriter) copyRunIndex(run index.Run, fetch packfile.Fetch) (isCopied bool, err error) {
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
func (s *Service) overwritePackByID(id pack.ID, repair func(*packOverwriter) error) error {
	incoming := s.beginIncoming(id)
	if incoming == nil {
		return nil
	}
	view, isFound := s.config.Extents.FindPack(id)
	if !isFound {
		s.endIncoming(incoming)
		return extent.ErrChanged
	}
	return s.overwriteIncoming(incoming, view, repair)
}
