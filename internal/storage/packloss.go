package storage

import (
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// A declared range can be a whole pack of which only a few blocks are lost. Other damage in that range may be on
// this server alone, so a waiver covers only the blocks that were confirmed to be invalid in every server's copy.

// ListUnconfirmedPacks returns the Damaged packs of log that overlap ranges and need ConfirmLostBlocks. It does no I/O.
func (s *Store) ListUnconfirmedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(e *extent) bool { return len(e.lostBlocks) == 0 || e.hasNewDamage })
}

// ListDamagedPacks is ListUnconfirmedPacks that includes the confirmed ones.
func (s *Store) ListDamagedPacks(log cluster.EpochID, ranges rangeset.Set) []pack.ID {
	return s.selectDamagedPacks(log, ranges, func(*extent) bool { return true })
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

// ConfirmLostBlocks repairs the pack id in place. If isExhaustive then reports that fetch has yielded
// the copy of every other server each time, it durably records the blocks that stay invalid as lost.
func (s *Store) ConfirmLostBlocks(id pack.ID, fetch FetchPack, isExhaustive func() bool) error {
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
		if len(o.invalidBlocks) == 0 || !isExhaustive() {
			return err
		}
		return o.recordLostBlocks()
	})
}

// copyRunIndexes follows repairDamage. It replaces the damaged run indexes in o.invalidBlocks with intact ones from
// fetch. An index has its own checksum, so a waiver would otherwise hide records here that a peer returns.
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

// recordLostBlocks follows repairDamage, which has given the catalog the rows that the valid blocks yield.
func (o *packOverwriter) recordLostBlocks() (err error) {
	s, e := o.store, o.view.extent
	s.withMutex(func() {
		if e.isPartial && !e.hasCurrentRows {
			err = errors.New("the catalog lacks the current rows of the pack")
			return
		}
		e.hasNewDamage = false
		s.setLostBlocks(e, o.invalidBlocks)
	})
	if err != nil {
		return err
	}
	return s.publishExtent(e, nil)
}

// setLostBlocks needs the mutex.
func (s *Store) setLostBlocks(e *extent, blocks rangeset.Set) {
	e.lostBlocks = blocks
	if table := s.logs[e.segment.Log]; e.isPack && table.findExtent(e.Start) == e {
		table.updatePartial(e)
	}
}

// noteInvalidBlocks has new damage repaired in a pack whose batches may be Damaged already.
func (s *Store) noteInvalidBlocks(view extentView, invalid rangeset.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := view.extent
	e.hasNewDamage = e.hasNewDamage || len(e.lostBlocks) > 0 && len(invalid.Subtract(e.lostBlocks)) > 0
}

// isRunConfirmedLost reports whether the index of run has a block that is invalid on every server.
func (s *Store) isRunConfirmedLost(run index.Run) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	blocks := pack.LocateRunBlocks(run)
	e := s.logs[run.Log].findExtent(run.ExtentStart)
	return e != nil && slices.ContainsFunc(e.lostBlocks, blocks.Overlaps)
}
