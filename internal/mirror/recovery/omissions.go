package recovery

// This file finds what the store holds of a history, and a restore would leave out (R36).

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// cutLog has bytes beyond its final seal, which a rolled-back chain has set.
type cutLog struct {
	epoch uint64
	cause error
}

// logKinds have bytes of a log. A chunk is deleted only after its pack exists.
var logKinds = []layout.Kind{layout.KindChunk, layout.KindPack, layout.KindSalvaged}

// visitLogObjects visits the chunks, packs and salvaged ranges that the generation includes of a chain.
func (i *Inspector) visitLogObjects(chainID uint32, visit func(layout.Key)) error {
	for _, kind := range logKinds {
		if err := i.repository.List(i.ctx, kind.ChainPrefix(chainID), func(entry repository.Entry) {
			if entry.Range = i.repository.LimitRange(entry.Key); !entry.Range.IsEmpty() {
				visit(entry.Key)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// loadEvidence returns what the keys of a chain's logs show. The other generations count only up to
// the start position: an operator has accepted the loss of the rest by starting this one.
func (i *Inspector) loadEvidence(chainID uint32) (*lineage.Evidence, error) {
	evidence, start := &lineage.Evidence{}, i.repository.FindStartPosition(chainID)
	if start.Epoch.Number > 0 {
		for _, kind := range logKinds {
			entries, inaccessible, err := i.allLogs.ListAccessible(i.ctx, i.runtime, kind.LogPrefix(chainID, start.Epoch))
			if err != nil {
				return nil, err
			}
			if len(inaccessible) > 0 {
				evidence.AddPosition(start)
			}
			for _, entry := range entries {
				evidence.AddPosition(protocol.ChainPosition{Epoch: start.Epoch, Bytes: min(entry.Range.End, start.Bytes)})
			}
		}
	}
	return evidence, i.visitLogObjects(chainID, evidence.AddKey)
}

func (i *Inspector) listCutLogs(chain *cluster.Chain, history *cluster.History) (cutLogs []cutLog, err error) {
	evidence, err := i.loadEvidence(chain.ID)
	if err != nil {
		return nil, err
	}
	for epoch := uint64(1); epoch <= history.Length(); epoch++ {
		if err := evidence.CheckSeal(chain, history, epoch); err != nil {
			cutLogs = append(cutLogs, cutLog{epoch, err})
		}
	}
	return cutLogs, nil
}

// checkSeals adds the cut logs of history to the losses, unless an operator has selected its end, and returns a limit for each.
func (i *Inspector) checkSeals(chain *cluster.Chain, history *cluster.History, isEndSelected bool) (limits []layout.LogLimit, err error) {
	cutLogs, err := i.listCutLogs(chain, history)
	for _, cut := range cutLogs {
		limits = append(limits, layout.LogLimit{Epoch: history.FindID(cut.epoch), Bytes: history.FindSeal(cut.epoch).Bytes})
		if isEndSelected {
			i.warn(cut.cause)
			continue
		}
		sealingEpoch := cut.epoch + 1
		for !slices.ContainsFunc(history.Find(sealingEpoch).Seals, func(seal cluster.Seal) bool { return seal.Epoch == cut.epoch && seal.IsFinal() }) {
			sealingEpoch++
		}
		i.losses.add(fmt.Errorf("%w. --last-epoch %d=%v restores those bytes, and gives up the later epochs", cut.cause, chain.ID, history.FindID(sealingEpoch-1)))
	}
	return limits, err
}

// checkOtherGenerations adds a loss if an earlier generation continues history, or has the epoch of the start position that
// history lacks. A new generation gets the epochs one by one, so it may lack some unless it hasCheckpoint.
func (i *Inspector) checkOtherGenerations(chainID uint32, history *cluster.History, hasCheckpoint bool) error {
	start, last := i.repository.FindStartPosition(chainID).Epoch, history.FindID(history.Length())
	lacksStart := start.Number > 0 && !history.Contains(start)
	if hasCheckpoint && !lacksStart {
		return nil
	}
	generations, inaccessible, err := i.allLogs.ListOtherEpochs(i.ctx, i.runtime, chainID)
	for _, generation := range inaccessible {
		i.losses.add(fmt.Errorf("generation %d may have further epochs of chain %d: %w", generation.Number, chainID, generation.Cause))
	}
	continues := func(entries []repository.Entry) bool {
		return !hasCheckpoint && (last.Number == 0 || containsLog(entries, last)) && findLastEpoch(entries).Number > last.Number
	}
	candidates := slices.DeleteFunc(generations, func(entries []repository.Entry) bool {
		return !continues(entries) && (!lacksStart || !containsLog(entries, start))
	})
	if len(candidates) == 0 {
		return err
	}
	if entries := i.selectPredecessor(candidates, start); continues(entries) {
		i.losses.add(fmt.Errorf("generation %d has the epochs of chain %d after %d, which the incomplete generation %d lacks. --generation %[1]d restores those",
			entries[0].Ancestor, chainID, last.Number, i.repository.Root.Generation))
	} else {
		i.losses.add(fmt.Errorf("generation %d has epoch %v of chain %d, which the cluster lost after the start of generation %d. --generation %[1]d restores that",
			entries[0].Ancestor, start, chainID, i.repository.Root.Generation))
	}
	return nil
}

// selectPredecessor returns the projections of the generation that the cluster used before the inspected one, which began at start.
// candidates has the latest first. That is it, unless an earlier one has start or further epochs, or it is a restore that the cluster does not descend from.
func (i *Inspector) selectPredecessor(candidates [][]repository.Entry, start cluster.EpochID) []repository.Entry {
	selected := candidates[0]
	for _, earlier := range candidates[1:] {
		last := findLastEpoch(selected)
		hasStart, hasLast := containsLog(earlier, start), containsLog(earlier, last)
		hasMore := hasStart && !containsLog(selected, start) || hasLast && findLastEpoch(earlier).Number > last.Number
		// A restored site runs in epochs that its parent lacks.
		if hasMore || (hasStart || hasLast) && i.repository.IsRestoreOf(i.ctx, selected[0].Ancestor, earlier[0].Ancestor) {
			selected = earlier
		}
	}
	return selected
}

func findLastEpoch(entries []repository.Entry) (last cluster.EpochID) {
	for _, entry := range entries {
		if entry.Log.Number > last.Number {
			last = entry.Log
		}
	}
	return last
}

func containsLog(entries []repository.Entry, log cluster.EpochID) bool {
	return slices.ContainsFunc(entries, func(entry repository.Entry) bool { return entry.Log == log })
}

// checkChainCount adds a loss if the generation has logs of a chain that m lacks. A log follows its map, so a later map was lost.
func (i *Inspector) checkChainCount(m *cluster.Map) error {
	hasLog := false
	err := i.visitLogObjects(uint32(len(m.Chains)), func(key layout.Key) { hasLog = hasLog || key.Ancestor == 0 })
	if hasLog {
		i.addMissingMap(m, uint32(len(m.Chains)))
	}
	return err
}

func (i *Inspector) addMissingMap(m *cluster.Map, chainID uint32) {
	i.losses.add(fmt.Errorf("chain %d has logs that need a later cluster map than version %d. %s, or use `chainstore mirror read`", chainID, m.Version, restoreObjectAdvice))
}
