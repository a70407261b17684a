package lookup

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/waiver"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// This file finds the log ranges that an index does not cover, and the waivers for them.

// findGaps returns LookupResponse.Gaps and Waived.
func (f *Finder) findGaps(history *cluster.History, request protocol.LookupRequest) (gaps, waived []protocol.LogRanges) {
	listIdentified := func(log cluster.EpochID) rangeset.Set { return f.Store.State(log).ListIdentified() }
	for _, number := range f.coverage.ListUnsettled(history, f.Store.RegressionCount(), listIdentified) {
		if number < request.FromEpoch {
			continue
		}
		log := history.FindID(number)
		state := f.Store.State(log)
		missing := state.ListIdentified().Gaps(rangeset.Range{End: history.VisibleLength(log, request.Watermark)})
		// No waiver applies to a name or key that a catalog had.
		excused := missing.Subtract(state.RetainedNames.Locate(&request.Query))
		if applied := excused.Intersect(waiver.ListAppliedRanges(history, number, state)); len(applied) > 0 {
			missing = missing.Subtract(applied)
			waived = addLogRanges(waived, number, applied)
		}
		gaps = addLogRanges(gaps, number, missing)
	}
	for _, end := range f.listLostEnds(history) {
		if end.Epoch >= request.FromEpoch {
			waived = addLogRanges(waived, end.Epoch, rangeset.Set{end.Range})
		}
	}
	waived = slices.DeleteFunc(waived, func(log protocol.LogRanges) bool { return !f.mayHaveRecord(history, request, log.Epoch) })
	for _, log := range waived {
		gaps = addLogRanges(gaps, log.Epoch, log.Ranges)
	}
	return gaps, waived
}

// listLostEnds includes those of the cluster map, because a proposer of v0.5 does not put them into the projection.
func (f *Finder) listLostEnds(history *cluster.History) []cluster.Waiver {
	var seals []cluster.Seal
	chain := f.findChain()
	for _, number := range chain.WaivedEpochs {
		if history.IsFinal(history.FindID(number)) {
			seals = append(seals, cluster.Seal{Epoch: number, Length: history.FindSeal(number).Bytes})
		}
	}
	ends := chain.ListLostEnds(seals)
	for _, recorded := range history.Waivers() {
		if recorded.Range.End == cluster.UnknownEnd {
			ends = append(ends, recorded)
		}
	}
	return ends
}

var noChain cluster.Chain

func (f *Finder) findChain() *cluster.Chain { return cmp.Or(f.Topology.Snapshot().Chain, &noChain) }

// mayHaveRecord reports whether the log of epochNumber may have a record that request asks for. The appends and
// the reservations of a file are in the log of its epoch, so a later log has only writes to a reservation.
func (f *Finder) mayHaveRecord(history *cluster.History, request protocol.LookupRequest, epochNumber uint64) bool {
	query := &request.Query
	if !concernsBytes(query.Kind) {
		return true
	}
	file, err := record.ParseFileName(query.Name)
	switch {
	case err != nil || epochNumber == file.Epoch.Number:
		return true
	case epochNumber < file.Epoch.Number || query.Kind == protocol.QueryReservations:
		return false
	case query.Kind == protocol.QueryFiles:
		query.Range = rangeset.Range{End: record.MaxOffset}
	}
	query.Kind, query.Limit = protocol.QueryReservations, 1
	reservations, err := f.queryStore(diskqueue.Requester{Class: diskqueue.SmallRead}, history, request)
	return err != nil || len(reservations) > 0
}

// concernsBytes reports whether a query of kind is about the byte ranges of files, and not about names or keys.
func concernsBytes(kind protocol.QueryKind) bool {
	return kind == protocol.QueryChunks || kind == protocol.QueryReservations || kind == protocol.QueryFiles
}

// checkWaiversEnded fails if one of entries may be a record that a waiver still lets other servers report as absent.
func (f *Finder) checkWaiversEnded(history *cluster.History, entries []record.Entry) error {
	if len(history.Waivers()) == 0 {
		return nil
	}
	for index := range entries {
		location := &entries[index].Location
		for _, candidate := range waiver.ListOfEpoch(history, location.Log.Number) {
			if candidate.IsEnded || !candidate.Range.Overlaps(location.Batch) {
				continue
			}
			knowledge := waiver.CompareKnowledge(f.Store.State(location.Log), candidate.UnidentifiedLoss)
			if knowledge == waiver.KnowsMore || knowledge == waiver.KnowledgePending {
				return protocol.Errorf(protocol.Unavailable, "records of %v may have been restored, and no epoch has ended its waiver yet", candidate.UnidentifiedLoss)
			}
		}
	}
	return nil
}

// listUnreportedGaps returns the part of localGaps that a peer with an older map, or of v0.5, has too and does not report.
func (f *Finder) listUnreportedGaps(history *cluster.History, localGaps []protocol.LogRanges) (unreported []protocol.LogRanges) {
	for _, gap := range localGaps {
		lostEnd := rangeset.Range{Start: history.FindSeal(gap.Epoch).Bytes, End: cluster.UnknownEnd}
		if gap.Ranges.Contains(lostEnd) {
			unreported = addLogRanges(unreported, gap.Epoch, rangeset.Set{lostEnd})
		}
		unreported = addLogRanges(unreported, gap.Epoch, gap.Ranges.Intersect(f.Topology.Snapshot().Chain.ListFormerlyWaivedRanges(gap.Epoch)))
	}
	return unreported
}

// addWaivedGaps adds the ranges that response does not list to both its Gaps and its Waived.
func addWaivedGaps(response *protocol.LookupResponse, added []protocol.LogRanges) {
	for _, log := range added {
		ranges := log.Ranges.Subtract(findLogRanges(response.Gaps, log.Epoch))
		response.Gaps = addLogRanges(response.Gaps, log.Epoch, ranges)
		response.Waived = addLogRanges(response.Waived, log.Epoch, ranges)
	}
}

// hasUnwaivedGap reports whether response has a gap outside its Waived.
func hasUnwaivedGap(response *protocol.LookupResponse) bool {
	return slices.ContainsFunc(response.Gaps, func(gap protocol.LogRanges) bool {
		return len(gap.Ranges.Subtract(findLogRanges(response.Waived, gap.Epoch))) > 0
	})
}

// hasUnconfirmedGap reports whether a part of gaps is stored, with records that repair may still make known.
func (f *Finder) hasUnconfirmedGap(history *cluster.History, gaps []protocol.LogRanges) bool {
	return slices.ContainsFunc(gaps, func(gap protocol.LogRanges) bool {
		state := f.Store.State(history.FindID(gap.Epoch))
		awaitsSalvage := func(partial storage.PartialPack) bool {
			return partial.Digest == nil && slices.ContainsFunc(gap.Ranges, partial.Overlaps)
		}
		return slices.ContainsFunc(state.PartialPacks, awaitsSalvage) || awaitsAdoption(state.Ambiguous, gap.Ranges)
	})
}

// hasHeardEveryServer reports whether responses come from all servers, with their disks accounted for and no ambiguous batch in doubt.
func (f *Finder) hasHeardEveryServer(responses []protocol.LookupResponse) bool {
	return len(responses) == len(f.Topology.Snapshot().Peers)+1 && !hasAwaitedHeader(responses) &&
		!slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool { return !response.HasAllDisks })
}

// listCommonGaps returns the log ranges without a waiver that every response lacks.
func listCommonGaps(responses []protocol.LookupResponse) (gaps []protocol.LogRanges) {
	if len(responses) == 0 {
		return nil
	}
	for _, common := range responses[0].Gaps {
		for _, response := range responses {
			common.Ranges = common.Ranges.Intersect(findLogRanges(response.Gaps, common.Epoch)).Subtract(findLogRanges(response.Waived, common.Epoch))
		}
		gaps = addLogRanges(gaps, common.Epoch, common.Ranges)
	}
	return gaps
}

func searchLogRanges(logs []protocol.LogRanges, epochNumber uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(logs, epochNumber, func(log protocol.LogRanges, number uint64) int { return cmp.Compare(log.Epoch, number) })
}

// findLogRanges returns the ranges of epochNumber in logs, which are in epoch order.
func findLogRanges(logs []protocol.LogRanges, epochNumber uint64) rangeset.Set {
	if index, isFound := searchLogRanges(logs, epochNumber); isFound {
		return logs[index].Ranges
	}
	return nil
}

// addLogRanges modifies logs, which stay in epoch order and without an empty element.
func addLogRanges(logs []protocol.LogRanges, epochNumber uint64, ranges rangeset.Set) []protocol.LogRanges {
	if len(ranges) == 0 {
		return logs
	}
	index, isFound := searchLogRanges(logs, epochNumber)
	if !isFound {
		return slices.Insert(logs, index, protocol.LogRanges{Epoch: epochNumber, Ranges: ranges})
	}
	logs[index].Ranges = logs[index].Ranges.Union(ranges)
	return logs
}
