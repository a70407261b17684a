// Package waiver decides whether a server applies a waiver, and which waivers the next epoch adds or ends.
//
// A waiver names a fixed set of unknown records: those of a log range that its digest does not cover. A
// server that knows fewer has suffered a later loss, and does not apply it. One that knows more has it ended,
// and returns none of the range's names and keys until then, so that no record is returned and absent later.
package waiver

import (
	"slices"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
)

// Knowledge compares the records that a server knows of a loss with those that the loss's digest covers.
type Knowledge int

const (
	// KnowsSame is the only Knowledge with which a waiver applies.
	KnowsSame Knowledge = iota
	// KnowsFewer follows a later loss, or precedes a repair.
	KnowsFewer
	// KnowsMore includes as many other records.
	KnowsMore
	// KnowledgePending lasts until the digest of a partial pack is computed.
	KnowledgePending
)

// CompareKnowledge returns the Knowledge of the server that has state of the log of loss.
func CompareKnowledge(state storage.LogState, loss cluster.UnidentifiedLoss) Knowledge {
	// No record beyond a final seal is visible.
	if loss.Range.End == cluster.UnknownEnd {
		return KnowsSame
	}
	var digest cluster.RowDigest
	isGap := loss.Digest == cluster.RowDigest{}
	index := slices.IndexFunc(state.PartialPacks, func(partial storage.PartialPack) bool { return partial.Range == loss.Range })
	switch {
	case index >= 0 && state.PartialPacks[index].Digest == nil:
		return KnowledgePending
	case index >= 0:
		digest = *state.PartialPacks[index].Digest
	case isGap && slices.ContainsFunc(state.Indexed, loss.Range.Overlaps), state.ListIdentified().Contains(loss.Range):
		return KnowsMore
	}
	if digest != loss.Digest {
		return compareDigests(digest, loss.Digest)
	}
	return compareDigests(state.RetainedNames.ComputeDigest(loss.Range), loss.RetainedDigest)
}

func compareDigests(own, waived cluster.RowDigest) Knowledge {
	switch {
	case own == waived:
		return KnowsSame
	case own.RowCount < waived.RowCount:
		return KnowsFewer
	}
	return KnowsMore
}

// ListOfEpoch returns the waivers of history for the log of epochNumber. The caller must not modify the slice.
func ListOfEpoch(history *cluster.History, epochNumber uint64) []cluster.Waiver {
	waivers := history.Waivers()
	waivers = waivers[sort.Search(len(waivers), func(index int) bool { return waivers[index].Epoch >= epochNumber }):]
	return waivers[:sort.Search(len(waivers), func(index int) bool { return waivers[index].Epoch > epochNumber })]
}

// ListAppliedRanges returns the ranges of the log of epochNumber whose waivers apply on the server that has state of it.
func ListAppliedRanges(history *cluster.History, epochNumber uint64, state storage.LogState) (applied rangeset.Set) {
	for _, waiver := range ListOfEpoch(history, epochNumber) {
		if !waiver.IsEnded && CompareKnowledge(state, waiver.UnidentifiedLoss) == KnowsSame {
			applied = applied.Add(waiver.Range)
		}
	}
	return applied
}

// MayBeSuperseded reports whether the name or key of the record at location may have been written again. chain may be nil.
func MayBeSuperseded(chain *cluster.Chain, history *cluster.History, location *record.Location) bool {
	return slices.ContainsFunc(ListEverWaived(chain, history, location.Log.Number), location.Batch.Overlaps)
}

// ListEverWaived returns the ranges of the log of epochNumber whose names and keys may have been written again. chain may be nil.
func ListEverWaived(chain *cluster.Chain, history *cluster.History, epochNumber uint64) rangeset.Set {
	ranges := chain.ListFormerlyWaivedRanges(epochNumber)
	for _, waiver := range ListOfEpoch(history, epochNumber) {
		ranges = ranges.Add(waiver.Range)
	}
	return ranges
}
