package recovery

// Each chain reaches the mirror by itself. So a chain's log may have an object whose slot it got in a handover that the
// mirror lacks. Nobody would find that object, and its name could be written a second time. This file ends such a log before it.

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/logreader"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// scanBytes of a log are read at a time. That has at least one batch.
const scanBytes = 2 * batch.MaxBytes

// slotUse is the first object of one slot in one log.
type slotUse struct {
	slot uint32
	// batchStart is in the log of epoch.
	epoch, batchStart uint64
}

func newLog(chainID uint32, id cluster.EpochID) logreader.Log {
	return logreader.Log{Chain: chainID, ID: id}
}

// reconcileChains shortens the histories and logs of site until each depends only on chains and handovers that
// the site has, and sets site.Map.Handovers. stored is the mirror's map.
func (i *Inspector) reconcileChains(site *Site, stored *cluster.Map) error {
	uses := make([][]slotUse, len(site.Histories))
	// A lone chain has every slot.
	if len(uses) > 1 {
		if err := i.runParallel(len(uses), func(chainID int) (err error) {
			uses[chainID], err = i.listSlotUses(site, uint32(chainID))
			return err
		}); err != nil {
			return err
		}
	}
	for {
		site.selectHandovers(stored.Handovers)
		isShortened := false
		for chainID := 0; chainID < len(uses) && !isShortened; chainID++ {
			end, cause := site.findInconsistency(uint32(chainID), uses[chainID])
			if isShortened = cause != ""; !isShortened {
				continue
			}
			if history := site.Histories[chainID]; history.Latest().MapVersion > site.Map.ChainsVersion && len(site.holdings[chainID][history.Length()-1].Held) > 0 {
				i.addMissingMap(stored, uint32(chainID))
			}
			uses[chainID] = slices.DeleteFunc(uses[chainID], func(use slotUse) bool {
				return use.epoch > end.Epoch || use.epoch == end.Epoch && use.batchStart >= end.Offset
			})
			if err := site.shortenChain(uint32(chainID), end, cause); err != nil {
				return err
			}
		}
		if !isShortened {
			return nil
		}
	}
}

// listSlotUses reads the logs of a chain from the checkpoint's first round on, in order. The handover for an earlier
// object was committed before the second round, which the histories contain.
func (i *Inspector) listSlotUses(site *Site, chainID uint32) (uses []slotUse, err error) {
	history, start := site.Histories[chainID], protocol.ChainPosition{Epoch: cluster.EpochID{Number: 1}}
	if site.Checkpoint != nil && int(chainID) < len(site.Checkpoint.FirstRound) {
		start = site.Checkpoint.FirstRound[chainID]
	}
	for epoch, offset := start.Epoch.Number, start.Bytes; epoch <= history.Length(); epoch, offset = epoch+1, 0 {
		visible := rangeset.Range{Start: offset, End: cluster.UnknownEnd}
		if seal := history.FindSeal(epoch); seal.IsFinal {
			visible.End = seal.Bytes
		}
		isUsed := map[uint32]bool{}
		addUses := func(b *batch.Batch) {
			for _, entry := range b.Entries {
				if slot := cluster.ComputeSlot([]byte(entry.Name)); entry.Kind == record.KindObject && !isUsed[slot] {
					isUsed[slot], uses = true, append(uses, slotUse{slot, epoch, b.Range().Start})
				}
			}
		}
		for _, held := range site.holdings[chainID][epoch-1].Held.Intersect(rangeset.Set{}.Add(visible)) {
			if err := i.visitBatches(newLog(chainID, history.FindID(epoch)), held, addUses); err != nil {
				return nil, err
			}
		}
	}
	return uses, nil
}

// visitBatches calls visit for each batch in bounds whose metadata is valid.
func (i *Inspector) visitBatches(log logreader.Log, bounds rangeset.Range, visit func(*batch.Batch)) error {
	for !bounds.IsEmpty() {
		window := bounds.Intersect(rangeset.Range{End: bounds.Start + scanBytes})
		data, _, err := i.logs.ReadLog(log, window, true)
		if err != nil {
			return err
		}
		for !bounds.IsEmpty() && (window.End == bounds.End || bounds.Start+batch.MaxBytes <= window.End) {
			decoded, err := batch.DecodeMetadata(data.Bytes[bounds.Start-window.Start:], log.ID, bounds.Start)
			if err != nil {
				// The reader has reported the damage.
				bounds.Start += batch.Alignment
				continue
			}
			visit(decoded)
			bounds.Start = decoded.Range().End
		}
		data.Release()
	}
	return nil
}

// selectHandovers gives the map each handover of published and of the histories whose slots its chain has by the others.
func (s *Site) selectHandovers(published []cluster.Handover) {
	s.Map.Handovers = nil
	addHandover := func(handover cluster.Handover) (isValid bool) {
		s.Map.Handovers = append(s.Map.Handovers, handover)
		if isValid = s.Map.Validate() == nil; !isValid {
			s.Map.Handovers = s.Map.Handovers[:len(s.Map.Handovers)-1]
		}
		return isValid
	}
	for _, handover := range published {
		history := s.Histories[handover.Chain]
		if handover.FallbackEpoch = min(handover.FallbackEpoch, history.Length()+1); handover.FallbackEpoch > 0 || history.Contains(handover.Epoch) {
			addHandover(handover)
		}
	}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, history := range s.Histories {
			if handover := s.Map.FindUnpublishedHandover(history); handover != nil && addHandover(*handover) {
				hasProgress = true
			}
		}
	}
}

// findInconsistency returns a position of a chain from which on it depends on something that the site lacks, and what that is, or "".
func (s *Site) findInconsistency(chainID uint32, uses []slotUse) (end protocol.LogPosition, cause string) {
	history := s.Histories[chainID]
	if history.Length() == 0 {
		return end, ""
	}
	if latest := history.Latest(); latest.MapVersion > s.Map.ChainsVersion {
		return protocol.LogPosition{Epoch: latest.Epoch - 1, Offset: cluster.UnknownEnd}, "the next epoch knows a chain that the mirror's map lacks"
	}
	if handover := s.Map.FindUnpublishedHandover(history); handover != nil {
		return protocol.LogPosition{Epoch: handover.Epoch.Number - 1, Offset: cluster.UnknownEnd}, "the next epoch hands over slots that it got in a handover which the mirror lacks"
	}
	for _, use := range uses {
		if role := s.Map.ResolveSlot(history, use.slot); !role.IsOwner && role.FreezeEpoch <= use.epoch {
			return protocol.LogPosition{Epoch: use.epoch, Offset: use.batchStart}, fmt.Sprintf("it then has an object of slot %d, which it got in a handover that the mirror lacks", use.slot)
		}
	}
	return end, ""
}

// shortenChain drops all of a chain from end on.
func (s *Site) shortenChain(chainID uint32, end protocol.LogPosition, cause string) error {
	history, err := s.Histories[chainID].Truncate(end.Epoch)
	if err != nil {
		return err
	}
	s.Histories[chainID] = history
	position := fmt.Sprintf("with epoch %d", end.Epoch)
	if end.Offset != cluster.UnknownEnd {
		position = fmt.Sprintf("at offset %d of the log of epoch %d", end.Offset, end.Epoch)
		last, kept := &s.holdings[chainID][end.Epoch-1], rangeset.Set{}.Add(rangeset.Range{End: end.Offset})
		last.Held, last.Damaged = last.Held.Intersect(kept), last.Damaged.Intersect(kept)
	}
	s.Omissions = append(s.Omissions, fmt.Sprintf("chain %d ends %s, because %s", chainID, position, cause))
	if s.Checkpoint != nil && !hasCheckpoint(s.Histories, s.Checkpoint) {
		s.Checkpoint = nil
	}
	return nil
}
