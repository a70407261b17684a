package lookup

// This file adds the mirror's report to each proof of a loss (R26), and answers for the gap of a restored chain (R27).

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mirrorSearchConcurrency logs are searched in the mirror at once.
const mirrorSearchConcurrency = 16

// Mirror is the off-site copy of the chain's logs. Its calls block, apart from IsEnabled.
type Mirror interface {
	IsEnabled() bool
	// SearchRanges returns what the mirror has of ranges.
	SearchRanges(log cluster.EpochID, ranges rangeset.Set) (protocol.MirrorHoldings, error)
	// FetchCopies is a peer's protocol.FetchCopies.
	FetchCopies(target protocol.LogRange) (*buffer.Buffer, error)
}

func (f *Finder) hasMirror() bool { return f.Mirror != nil && f.Mirror.IsEnabled() }

// FindGap returns nil unless the chain was restored from the mirror.
func (f *Finder) FindGap() *cluster.Gap { return f.findChain().Gap }

func newSilentMirrorError(err error) error {
	return protocol.Errorf(protocol.Unavailable, "the mirror may have what every server lacks, but does not report: %v", err)
}

// checkMirrorLacks returns Unavailable unless the chain has no mirror, or that reports that it holds nothing of logs.
// If includesDamaged, a damaged batch counts too, because some of its records may be intact.
func (f *Finder) checkMirrorLacks(history *cluster.History, logs []protocol.LogRanges, includesDamaged bool) error {
	if !f.hasMirror() {
		return nil
	}
	// During a restore the first log usually decides. Each search that finds nothing lists the store.
	for start, count := 0, 1; start < len(logs); start, count = start+count, mirrorSearchConcurrency {
		errs := make([]error, min(count, len(logs)-start))
		platform.RunParallel(f.Runtime, len(errs), len(errs), func(index int) { errs[index] = f.checkMirrorLacksLog(history, logs[start+index], includesDamaged) })
		if err := cmp.Or(errs...); err != nil {
			return err
		}
	}
	return nil
}

func (f *Finder) checkMirrorLacksLog(history *cluster.History, log protocol.LogRanges, includesDamaged bool) error {
	holdings, err := f.Mirror.SearchRanges(history.FindID(log.Epoch), log.Ranges)
	switch {
	case err != nil:
		return newSilentMirrorError(err)
	case len(holdings.Held) > 0 && holdings.Held[0].Start >= history.FindSeal(log.Epoch).Bytes && log.Epoch < history.Length():
		return protocol.Errorf(protocol.Unavailable, "the mirror holds range %v of the log of epoch %d, beyond its provisional seal: run 'chainstore mirror restore --chain %d'",
			holdings.Held[0], log.Epoch, history.Latest().Chain)
	case len(holdings.Held) > 0:
		return protocol.Errorf(protocol.Unavailable, "range %v of the log of epoch %d has not been copied from the mirror yet", holdings.Held[0], log.Epoch)
	case len(holdings.Damaged) > 0 && includesDamaged:
		return protocol.Errorf(protocol.Unavailable, "only the mirror has a damaged copy of range %v of the log of epoch %d, which the servers use after 'chainstore admin declare-lost range %d'",
			holdings.Damaged[0], log.Epoch, history.Latest().Chain)
	}
	return nil
}

// CheckLogEndsLost fails unless the mirror has nothing beyond the seals of epochs, which a waiver would give up.
func (f *Finder) CheckLogEndsLost(history *cluster.History, epochs []uint64) error {
	return f.checkMirrorLacks(history, addLogEnds(nil, history, epochs), false)
}

func addLogEnds(logs []protocol.LogRanges, history *cluster.History, epochs []uint64) []protocol.LogRanges {
	for _, epoch := range epochs {
		logs = addLogRanges(logs, epoch, rangeset.Set{{Start: history.FindSeal(epoch).Bytes, End: cluster.UnknownEnd}})
	}
	return logs
}

// omitUnrelatedGapSeals returns provisional without the seals of the chain's gap whose logs can have no record that
// request asks for. That rests on the reservations in the local index, so local must be complete.
func (f *Finder) omitUnrelatedGapSeals(history *cluster.History, request protocol.LookupRequest, local *protocol.LookupResponse, provisional []cluster.Seal) []cluster.Seal {
	if len(provisional) == 0 || hasUnwaivedGap(local) {
		return provisional
	}
	gap := f.FindGap()
	return slices.DeleteFunc(provisional, func(seal cluster.Seal) bool {
		return gap.FindLog(seal.Epoch) != nil && !f.mayHaveRecord(history, request, seal.Epoch)
	})
}

// explainProvisionalSeals returns the error of a search that provisional, which is not empty, has left without a proof.
// The end of a log in a gap never returns, so a byte range that may be in it is lost unless a server or the mirror may have it.
func (f *Finder) explainProvisionalSeals(history *cluster.History, request protocol.LookupRequest, search *Search, provisional []cluster.Seal, responses []protocol.LookupResponse) error {
	gap, chainID := f.FindGap(), history.Latest().Chain
	var epochs []uint64
	for _, seal := range provisional {
		if gap.FindLog(seal.Epoch) == nil {
			return protocol.Errorf(protocol.Unavailable, "absence is unprovable: the seal of epoch %d is provisional until %q report", seal.Epoch, seal.PendingMembers)
		}
		epochs = append(epochs, seal.Epoch)
	}
	if !concernsBytes(search.Kind) || search.IsSufficient == nil {
		return protocol.Errorf(protocol.Unavailable, "absence is unprovable: chain %d was restored from the mirror, which may lack the end of the log of epoch %d; see 'chainstore admin declare-lost range %[1]d --waive-proof'",
			chainID, epochs[0])
	}
	var missing []protocol.LogRanges
	if !slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool { return !hasUnwaivedGap(&response) }) {
		if missing = listCommonGaps(responses); len(missing) == 0 || !f.hasHeardEveryServer(responses) {
			return protocol.Errorf(protocol.Unavailable, "chain %d is being restored from the mirror, and no server that answers has a complete index from epoch %d on", chainID, search.FromEpoch)
		}
	}
	mayBeInEnd := slices.ContainsFunc(epochs, func(epoch uint64) bool { return f.mayHaveRecord(history, request, epoch) })
	if !mayBeInEnd && len(missing) == 0 {
		return protocol.Errorf(protocol.Unavailable, "chain %d is being restored from the mirror, and the index of this server is incomplete", chainID)
	}
	if err := f.checkMirrorLacks(history, addLogEnds(missing, history, epochs), true); err != nil {
		return err
	}
	return newUnidentifiedLossError("chain %d was restored from the mirror, which lacks the end of the log of epoch %d, or a part of an earlier one. That may have had some of the requested bytes", chainID, epochs[0])
}

func newUnidentifiedLossError(format string, arguments ...any) error {
	failure := protocol.Errorf(protocol.DataLost, format, arguments...)
	failure.HasUnidentifiedLoss = true
	return failure
}

// listUnheldRanges returns what this server lacks or has damaged of the logs that request searches.
func (f *Finder) listUnheldRanges(history *cluster.History, request protocol.LookupRequest) (logs []protocol.LogRanges) {
	for number := max(request.FromEpoch, 1); f.hasMirror() && number <= history.Length(); number++ {
		log := history.FindID(number)
		state := f.Store.State(log)
		logs = addLogRanges(logs, number, state.Indexed.Subtract(state.Damaged).Gaps(rangeset.Range{End: history.VisibleLength(log, request.Watermark)}))
	}
	return logs
}
