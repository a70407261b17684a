// Package lookup finds records and their bytes in the local store or a peer's,
// and decides whether an absence is proven.
package lookup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const peerTimeout = 2 * time.Second

// Finder is safe for concurrent use.
type Finder struct {
	Config
	coverage epoch.CoverageCache
}

// New returns a finder.
func New(config Config) *Finder { return &Finder{Config: config} }

// Search is a query and the evidence that ends it.
type Search struct {
	protocol.Query
	// Requester schedules the reads of the local index. With the zero value they do not wait.
	Requester diskqueue.Requester
	// FromEpoch is the first epoch whose log could hold a matching record.
	FromEpoch uint64
	// EndEpoch, unless zero, hides the logs from that epoch on. It is at most the latest epoch.
	EndEpoch uint64
	// IsSufficient, if set, reports whether entries decide the request even if
	// other records exist.
	IsSufficient func(entries []record.Entry) bool
	// RequiresAllRuns is that of protocol.LookupRequest. FromEpoch must then be the epoch of the file.
	RequiresAllRuns bool
	// isMissExpected saves the query without a proof that otherwise comes first.
	isMissExpected bool
}

// HasEntry is a Search.IsSufficient for which any entry is enough.
func HasEntry(entries []record.Entry) bool { return len(entries) > 0 }

// Find returns entries that are sufficient or proven to be complete, as of a
// time during the call. Otherwise it returns Unavailable or DataLost, which also wraps the
// refusal of a local disk's queue. view must have a replica, unless search has an EndEpoch.
func (f *Finder) Find(view *epoch.View, search Search) (entries []record.Entry, err error) {
	err = repeatAfterLoss(func() (err error) {
		entries, err = f.findOnce(view, search)
		return err
	})
	if err == nil {
		err = waitForCommitRecord(view, entries)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// repeatAfterLoss returns DataLost only if two successive searches do. The servers answer
// at different times, so repair can move the last copy to one that has already answered.
func repeatAfterLoss(search func() error) error {
	if err := search(); !errors.Is(err, protocol.DataLost) {
		return err
	}
	return search()
}

func (f *Finder) findOnce(view *epoch.View, search Search) ([]record.Entry, error) {
	request := protocol.LookupRequest{Epoch: view.Projection.ID(), FromEpoch: search.FromEpoch, Query: search.Query, RequiresAllRuns: search.RequiresAllRuns}
	if search.EndEpoch == 0 {
		request.Watermark = view.Replica.Watermark()
	}
	isSufficient := func(entries []record.Entry) bool { return search.IsSufficient != nil && search.IsSufficient(entries) }
	if search.IsSufficient != nil && !search.isMissExpected {
		// A positive answer needs no coverage.
		entries, err := f.queryStore(search.Requester, view.History, request)
		known := protocol.LookupResponse{Entries: entries}
		search.restrictResponse(&known)
		if err == nil && isSufficient(known.Entries) {
			return known.Entries, nil
		}
		if refusal := convertRefusal(err); refusal != nil {
			return nil, refusal
		}
	}
	provisional := slices.DeleteFunc(view.History.ProvisionalSeals(), func(seal cluster.Seal) bool { return !search.coversEpoch(seal.Epoch) })
	var responses []protocol.LookupResponse
	local, localError := f.Answer(search.Requester, view.History, request)
	var losses []*protocol.Error
	for response, err := range f.queryServers(local, localError, request) {
		if err != nil {
			losses = append(losses, protocol.AsError(err))
			continue
		}
		// A request search has no next page, so a full one may have displaced the record.
		isTruncated := search.Kind == protocol.QueryRequest && len(response.Entries) >= search.Limit
		search.restrictResponse(&response)
		mayOmitGaps := request.RequiresAllRuns && !response.RequiresAllRuns && f.mayHaveWaivedRuns(view.History, search, local.Gaps)
		if isSufficient(response.Entries) || !isTruncated && !mayOmitGaps && len(provisional) == 0 && len(response.Gaps) == 0 {
			return response.Entries, nil
		}
		responses = append(responses, response)
	}
	if diskqueue.IsRefusal(localError) {
		return nil, fmt.Errorf("%w: %w", protocol.Errorf(protocol.Unavailable, "the local index did not answer in time, and no peer did instead"), localError)
	}
	if len(provisional) > 0 {
		return nil, protocol.Errorf(protocol.Unavailable, "absence is unprovable: the seal of epoch %d is provisional until %q report", provisional[0].Epoch, provisional[0].PendingMembers)
	}
	if f.isRunLost(losses, responses) {
		return nil, protocol.Errorf(protocol.DataLost, "%s on every server of chain %d that has it", losses[0].Message, view.Projection.Chain)
	}
	if lost := findCommonGap(responses); lost != nil && len(responses) == len(f.Topology.Snapshot().Peers)+1 {
		return nil, protocol.Errorf(protocol.DataLost, "no server of chain %d has range %v of the log of epoch %d, which could hold the record", view.Projection.Chain, lost.Ranges[0], lost.Epoch)
	}
	return nil, protocol.Errorf(protocol.Unavailable, "absence is unprovable: no server that answers has a complete index from epoch %d on", search.FromEpoch)
}

// mayHaveWaivedRuns reports whether a peer may have a waived partial pack in a log that search covers.
// A partial pack in localGaps counts even without a waiver, since the peer may have a later map.
func (f *Finder) mayHaveWaivedRuns(history *cluster.History, search Search, localGaps []protocol.LogRanges) bool {
	isWaived := func(lost cluster.LostRange) bool { return lost.WaiveProof && search.coversEpoch(lost.Epoch) }
	isPartial := func(gap protocol.LogRanges) bool { return len(f.Store.State(history.FindID(gap.Epoch)).Partial) > 0 }
	chain := f.Topology.Snapshot().Chain
	return chain != nil && slices.ContainsFunc(chain.LostRanges, isWaived) || slices.ContainsFunc(localGaps, isPartial)
}

// isRunLost reports whether every server has answered, with the loss of the same run or with an
// index that lacks the record, although its disks are accounted for.
func (f *Finder) isRunLost(losses []*protocol.Error, responses []protocol.LookupResponse) bool {
	return len(losses) > 0 && len(losses)+len(responses) == len(f.Topology.Snapshot().Peers)+1 &&
		!slices.ContainsFunc(losses, func(loss *protocol.Error) bool { return loss.Message != losses[0].Message }) &&
		!slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool { return !response.HasAllDisks || len(response.Entries) > 0 })
}

// findCommonGap returns log ranges that every response lacks, if all of them
// come from servers whose disks are accounted for.
func findCommonGap(responses []protocol.LookupResponse) *protocol.LogRanges {
	if len(responses) == 0 {
		return nil
	}
	for _, common := range responses[0].Gaps {
		for _, response := range responses {
			index := slices.IndexFunc(response.Gaps, func(gap protocol.LogRanges) bool { return gap.Epoch == common.Epoch })
			if index < 0 || !response.HasAllDisks {
				common.Ranges = nil
				break
			}
			common.Ranges = common.Ranges.Intersect(response.Gaps[index].Ranges)
		}
		if len(common.Ranges) > 0 {
			return &common
		}
	}
	return nil
}

// queryServers yields local unless it failed with localError, then the responses of the peers as they arrive.
// Of the failures it yields only DataLost, by which a server reports that its copy of a run is lost.
func (f *Finder) queryServers(local protocol.LookupResponse, localError error, request protocol.LookupRequest) iter.Seq2[protocol.LookupResponse, error] {
	return func(yield func(protocol.LookupResponse, error) bool) {
		if (localError == nil || errors.Is(localError, protocol.DataLost)) && !yield(local, localError) {
			return
		}
		var calls []*transport.Call
		answered, start := f.Runtime.NewSignal(), f.Runtime.Now()
		for _, peer := range f.Topology.Snapshot().ListAnsweringPeers() {
			calls = append(calls, peer.Reads.Start(protocol.TypeLookup, transport.EncodeJSON(request), nil, answered))
		}
		for isNeeded := true; len(calls) > 0; {
			index := slices.IndexFunc(calls, (*transport.Call).IsDone)
			if index < 0 && isNeeded {
				isNeeded = answered.Wait(context.Background(), peerTimeout-f.Runtime.Now().Sub(start))
				continue
			}
			index = max(index, 0)
			body, err := calls[index].Finish()
			calls = slices.Delete(calls, index, index+1)
			var response protocol.LookupResponse
			if isNeeded && errors.Is(err, protocol.DataLost) {
				isNeeded = yield(response, err)
			} else if isNeeded && err == nil && json.Unmarshal(body.Bytes, &response) == nil {
				isNeeded = yield(response, nil)
				if !isNeeded {
					f.Logger.Debug("lookup answered by a peer", "kind", request.Query.Kind, "entry_count", len(response.Entries))
				}
			}
			body.Release()
		}
	}
}

// Answer runs a query on the local index and states what that index lacks.
func (f *Finder) Answer(requester diskqueue.Requester, history *cluster.History, request protocol.LookupRequest) (protocol.LookupResponse, error) {
	if history.Latest().ID() != request.Epoch {
		return protocol.LookupResponse{}, protocol.Errorf(protocol.WrongEpoch, "request_epoch=%d server_epoch=%d", request.Epoch.Number, history.Length())
	}
	// Coverage can grow through repair and shrink through a catalog rebuild, so it
	// must hold both before and after the query.
	var response protocol.LookupResponse
	if len(f.findGaps(history, request)) > 0 {
		// The disks matter only for gaps, and asking about them costs more than the query.
		health := f.Store.Health()
		response = protocol.LookupResponse{HasAllDisks: health.HasAllDisks && !health.HasUninstalledPack, Gaps: f.findGaps(history, request)}
		response.HasAllDisks = response.HasAllDisks && !f.hasUnconfirmedGap(history, response.Gaps)
	}
	response.RequiresAllRuns = request.RequiresAllRuns
	var err error
	response.Entries, err = f.queryStore(requester, history, request)
	if len(response.Gaps) == 0 {
		response.Gaps = f.findGaps(history, request)
	}
	if lost, isLost := errors.AsType[*storage.LostRunError](err); isLost {
		return response, protocol.Errorf(protocol.DataLost, "%v", lost)
	}
	return response, err
}

// hasUnconfirmedGap reports whether a part of gaps is stored, with records that repair may still make known.
func (f *Finder) hasUnconfirmedGap(history *cluster.History, gaps []protocol.LogRanges) bool {
	return slices.ContainsFunc(gaps, func(gap protocol.LogRanges) bool {
		state := f.Store.State(history.FindID(gap.Epoch))
		return len(state.Unconfirmed.Union(state.Ambiguous).Intersect(gap.Ranges)) > 0
	})
}

func (f *Finder) queryStore(requester diskqueue.Requester, history *cluster.History, request protocol.LookupRequest) ([]record.Entry, error) {
	return f.Store.Lookup(requester, request.Query, func(log cluster.EpochID) uint64 { return history.VisibleLength(log, request.Watermark) })
}

// findGaps returns the visible log ranges that the local index does not cover
// and whose proof no operator has waived. A waiver applies only once no peer can have a record of its range.
func (f *Finder) findGaps(history *cluster.History, request protocol.LookupRequest) []protocol.LogRanges {
	var gaps []protocol.LogRanges
	findIndexed := func(log cluster.EpochID) rangeset.Set {
		state := f.Store.State(log)
		if len(state.Partial) == 0 {
			return state.Indexed
		}
		return state.Indexed.Subtract(state.Partial)
	}
	for _, number := range f.coverage.ListUnsettled(history, f.Store.RegressionCount(), findIndexed) {
		if number < request.FromEpoch {
			continue
		}
		log := history.FindID(number)
		missing := findIndexed(log).Gaps(rangeset.Range{End: history.VisibleLength(log, request.Watermark)})
		if waived := f.Topology.Snapshot().Chain.ListWaivedRanges(number); len(waived) > 0 {
			if partial := f.Store.State(log).Partial; request.RequiresAllRuns && len(partial) > 0 && f.mayHaveChunks(history, request, number) {
				waived = waived.Subtract(partial)
			}
			missing = missing.Subtract(f.ListSalvaged(log).Intersect(waived).Subtract(f.Store.State(log).Unconfirmed))
		}
		if len(missing) > 0 {
			gaps = append(gaps, protocol.LogRanges{Epoch: number, Ranges: missing})
		}
	}
	return gaps
}

// mayHaveChunks reports whether the log of epochNumber may have a chunk that request asks for.
// Appends are in the log of their file's epoch, so a later log has only writes to a reservation.
func (f *Finder) mayHaveChunks(history *cluster.History, request protocol.LookupRequest, epochNumber uint64) bool {
	if epochNumber == request.FromEpoch {
		return true
	}
	request.Query.Kind, request.Query.Limit = protocol.QueryReservations, 1
	reservations, err := f.queryStore(diskqueue.Requester{Class: diskqueue.SmallRead}, history, request)
	return err != nil || len(reservations) > 0
}

// ResolveFile parses a file name and checks that its epoch is in view's history,
// because nothing can be proven about any other file. After a rollback of the
// registry, only a server outside view's epoch may know the file's epoch.
func ResolveFile(view *epoch.View, name string) (record.FileName, error) {
	file, err := protocol.ParseFileName(name)
	if err == nil && (file.Chain != view.Projection.Chain || !view.History.Contains(file.Epoch)) {
		code, scope := protocol.InvalidArgument, "of this cluster"
		if file.Chain == view.Projection.Chain && len(view.Projection.Members) < cluster.ReplicaCount {
			code, scope = protocol.Unavailable, "on its current members; an absent server may know it"
		}
		err = protocol.Errorf(code, "file %q names chain %d and epoch %v, which is not in the history of chain %d %s",
			name, file.Chain, file.Epoch, view.Projection.Chain, scope)
	}
	return file, err
}
