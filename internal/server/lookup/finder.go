// Package lookup finds records and their bytes in the local store or a peer's,
// and decides whether an absence is proven.
package lookup

import (
	"cmp"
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
	// AcceptsUnidentifiedLoss lets a listing of files or chunks omit the unknown records of a waived loss or a lost run.
	// No other search for byte ranges may set it. A search for names or keys always omits those records.
	AcceptsUnidentifiedLoss bool
	// IsProofOptional states that the caller goes on without a proof. It then gets Unavailable for any loss, and never waits for the mirror.
	IsProofOptional bool
	// isMissExpected saves the query without a proof that otherwise comes first.
	isMissExpected bool
	// isForReader limits the current log by epoch.View.FindReadWatermark.
	isForReader bool
	// uncommittedEnd, if it exceeds the watermark, makes the current log visible up to it. No client may get that result.
	uncommittedEnd uint64
}

// HasEntry is a Search.IsSufficient for which any entry is enough.
func HasEntry(entries []record.Entry) bool { return len(entries) > 0 }

// Result is the outcome of a search.
type Result struct {
	Entries []record.Entry
	// HasUnidentifiedLoss is true if Entries are complete only by a waiver.
	HasUnidentifiedLoss bool
	// Waived has the log ranges of that loss.
	Waived []protocol.LogRanges
	// MayBeSuperseded is true if the name or key of the first entry may have been written again on a later owner of its slot.
	MayBeSuperseded bool
}

// AddLoss adds the waived loss of other to r.
func (r *Result) AddLoss(other Result) {
	r.HasUnidentifiedLoss = r.HasUnidentifiedLoss || other.HasUnidentifiedLoss
	for _, log := range other.Waived {
		r.Waived = addLogRanges(r.Waived, log.Epoch, log.Ranges)
	}
}

// ListWaivedIntervals returns protocol.ListResponse.WaivedIntervals. The lost end of a log never becomes visible.
func (r *Result) ListWaivedIntervals(history *cluster.History) []protocol.LogInterval {
	intervals := []protocol.LogInterval{}
	for _, waived := range r.Waived {
		log := history.FindID(waived.Epoch)
		for _, lost := range waived.Ranges.Intersect(rangeset.Set{{End: history.VisibleLength(log, cluster.UnknownEnd)}}) {
			intervals = append(intervals, protocol.LogInterval{Start: protocol.LogCursor{Log: log, Offset: lost.Start}, End: protocol.LogCursor{Log: log, Offset: lost.End}})
		}
	}
	return intervals
}

// Find is FindResult for a caller that needs only the entries.
func (f *Finder) Find(view *epoch.View, search Search) ([]record.Entry, error) {
	result, err := f.FindResult(view, search)
	return result.Entries, err
}

// FindResult returns entries that are sufficient or proven to be complete, as of a
// time during the call. Otherwise it returns Unavailable or DataLost, which also wraps the
// refusal of a local disk's queue. view must have a replica, unless search has an EndEpoch.
func (f *Finder) FindResult(view *epoch.View, search Search) (result Result, err error) {
	err = repeatAfterLoss(func() (err error) {
		result, err = f.findOnce(view, search)
		return err
	})
	if errors.Is(err, protocol.DataLost) && search.Kind == protocol.QueryChunks && search.AcceptsUnidentifiedLoss {
		// The chunks of a run that is lost everywhere are as unknown as those of a gap.
		search.OmitsLostRuns = true
		result, err = f.findOnce(view, search)
		result.HasUnidentifiedLoss = true
	}
	if err == nil {
		err = waitForCommitRecord(view, result.Entries)
	}
	if err != nil {
		return Result{}, err
	}
	return result, nil
}

// repeatAfterLoss returns DataLost only if two successive searches do. The servers answer
// at different times, so repair can move the last copy to one that has already answered.
func repeatAfterLoss(search func() error) error {
	if err := search(); !errors.Is(err, protocol.DataLost) {
		return err
	}
	return search()
}

func (f *Finder) findOnce(view *epoch.View, search Search) (Result, error) {
	request := protocol.LookupRequest{Epoch: view.Projection.ID(), FromEpoch: search.FromEpoch, Query: search.Query, OmitsLostRuns: search.OmitsLostRuns}
	if search.EndEpoch == 0 && search.isForReader {
		request.Watermark = max(view.FindReadWatermark(), search.uncommittedEnd)
	} else if search.EndEpoch == 0 {
		request.Watermark = view.Replica.Watermark()
	}
	if search.IsSufficient != nil && !search.isMissExpected {
		// A positive answer needs no coverage.
		entries, err := f.queryStore(search.Requester, view.History, request)
		known := protocol.LookupResponse{Entries: entries}
		search.restrictResponse(&known)
		if err == nil && search.IsSufficient(known.Entries) && f.findSupersedable(view.History, &search, known.Entries) == nil {
			return Result{Entries: known.Entries}, nil
		}
		if refusal := convertRefusal(err); refusal != nil {
			return Result{}, refusal
		}
	}
	provisional := slices.DeleteFunc(view.History.ProvisionalSeals(), func(seal cluster.Seal) bool { return !search.coversEpoch(seal.Epoch) })
	var responses []protocol.LookupResponse
	local, localError := f.Answer(search.Requester, view.History, request)
	provisional = f.omitUnrelatedGapSeals(view.History, request, &local, provisional)
	unreported := f.listUnreportedGaps(view.History, local.Gaps)
	var losses []*protocol.Error
	// page is complete, but has unreadable entries.
	var page *Result
	for response, err := range f.queryServers(local, localError, request) {
		if err != nil {
			losses = append(losses, protocol.AsError(err))
			continue
		}
		// A request search has no next page, so a full one may have displaced the record.
		isTruncated := search.Kind == protocol.QueryRequest && len(response.Entries) >= search.Limit
		addWaivedGaps(&response, unreported)
		search.restrictResponse(&response)
		if search.IsSufficient != nil && search.IsSufficient(response.Entries) {
			location := f.findSupersedable(view.History, &search, response.Entries)
			if location == nil || coversLaterRecords(&response, provisional, location) {
				return Result{Entries: response.Entries, MayBeSuperseded: location != nil}, nil
			}
		}
		// The row of a lost run shows that the name or key is taken, whatever another catalog says.
		isContradicted := len(losses) > 0 && len(response.Entries) == 0 && (search.Kind == protocol.QueryObject || len(response.Gaps) > 0)
		if page == nil && !isTruncated && !isContradicted && len(provisional) == 0 && search.isCoveredBy(&response) {
			result := Result{Entries: response.Entries, HasUnidentifiedLoss: len(response.Gaps) > 0, Waived: response.Gaps}
			if !hasUnreadableEntry(result.Entries) {
				return result, nil
			}
			page = new(result)
		}
		responses = append(responses, response)
	}
	switch {
	case page != nil:
		return f.completePage(*page, responses)
	case diskqueue.IsRefusal(localError):
		return Result{}, fmt.Errorf("%w: %w", protocol.Errorf(protocol.Unavailable, "the local index did not answer in time, and no peer did instead"), localError)
	case search.IsProofOptional:
		return Result{}, protocol.Errorf(protocol.Unavailable, "absence is unprovable")
	case len(provisional) > 0:
		return Result{}, f.explainProvisionalSeals(view.History, request, &search, provisional, responses)
	}
	return Result{}, f.explainMissingProof(view.History, request, &search, losses, responses)
}

// explainMissingProof returns the error of a search that neither responses nor losses, the reports of a lost run, have decided.
func (f *Finder) explainMissingProof(history *cluster.History, request protocol.LookupRequest, search *Search, losses []*protocol.Error, responses []protocol.LookupResponse) error {
	chainID := history.Latest().Chain
	if f.isRunLost(losses, responses) {
		failure := protocol.Errorf(protocol.DataLost, "%s on every server of chain %d that has it", losses[0].Message, chainID)
		return cmp.Or[error](f.checkMirrorLacks(history, f.listUnheldRanges(history, request), false), failure)
	}
	// Every server has confirmed a waived loss, so this answer needs no other.
	hasOnlyWaivedGaps := func(response protocol.LookupResponse) bool {
		return len(response.Gaps) > 0 && !hasUnwaivedGap(&response)
	}
	if index := slices.IndexFunc(responses, hasOnlyWaivedGaps); index >= 0 && len(losses) == 0 && concernsBytes(search.Kind) {
		gap := responses[index].Gaps[0]
		return newUnidentifiedLossError("chain %d has lost %v, which may have had some of the requested bytes", chainID, cluster.UnidentifiedLoss{Epoch: gap.Epoch, Range: gap.Ranges[0]})
	}
	if lost := listCommonGaps(responses); len(lost) > 0 && f.hasHeardEveryServer(responses) {
		failure := protocol.Errorf(protocol.DataLost, "no server of chain %d has range %v of the log of epoch %d, which could hold the record", chainID, lost[0].Ranges[0], lost[0].Epoch)
		return cmp.Or[error](f.checkMirrorLacks(history, lost, true), failure)
	}
	return protocol.Errorf(protocol.Unavailable, "absence is unprovable: no server that answers has a complete index from epoch %d on", search.FromEpoch)
}

// isRunLost reports whether every server has answered, with the loss of the same run or with an
// index that lacks the record, although its disks are accounted for.
func (f *Finder) isRunLost(losses []*protocol.Error, responses []protocol.LookupResponse) bool {
	return len(losses) > 0 && len(losses)+len(responses) == len(f.Topology.Snapshot().Peers)+1 &&
		!slices.ContainsFunc(losses, func(loss *protocol.Error) bool { return loss.Message != losses[0].Message }) &&
		!slices.ContainsFunc(responses, func(response protocol.LookupResponse) bool { return !response.HasAllDisks || len(response.Entries) > 0 })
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
		peers := f.Topology.Snapshot().ListAnsweringPeers()
		for _, peer := range peers {
			calls = append(calls, peer.Reads.Start(protocol.TypeLookup, transport.EncodeJSON(request), nil, answered))
		}
		for isNeeded := true; len(calls) > 0; {
			index := slices.IndexFunc(calls, (*transport.Call).IsDone)
			if index < 0 && isNeeded {
				if isNeeded = answered.Wait(context.Background(), peerTimeout-f.Runtime.Now().Sub(start)); !isNeeded {
					// Heartbeats use another connection, so nothing else finds that a firewall has dropped this one.
					for _, peer := range peers {
						peer.Reads.DisconnectIfSilent(peerTimeout)
					}
				}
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
	response.Gaps, response.Waived = f.findGaps(history, request)
	if hasUnwaivedGap(&response) {
		// The disks matter only for such gaps, and asking about them costs more than the query.
		health := f.Store.Health()
		response.Gaps, response.Waived = f.findGaps(history, request)
		response.HasAllDisks = health.HasAllDisks && !health.HasUninstalledPack && !f.hasUnconfirmedGap(history, response.Gaps)
		response.AwaitedHeaders = f.listAwaitedHeaders(history, response.Gaps)
	}
	var err error
	response.Entries, err = f.queryStore(requester, history, request)
	if !hasUnwaivedGap(&response) {
		earlier := response.Waived
		response.Gaps, response.Waived = f.findGaps(history, request)
		addWaivedGaps(&response, earlier)
	}
	if _, isLost := errors.AsType[*storage.LostRunError](err); isLost {
		return response, protocol.Errorf(protocol.DataLost, "%v", err)
	}
	return response, err
}

func (f *Finder) queryStore(requester diskqueue.Requester, history *cluster.History, request protocol.LookupRequest) ([]record.Entry, error) {
	request.Query.OmitsLostRuns = request.OmitsLostRuns
	entries, err := f.Store.Lookup(requester, request.Query, func(log cluster.EpochID) uint64 { return history.VisibleLength(log, request.Watermark) })
	if err == nil && !concernsBytes(request.Query.Kind) {
		err = f.checkWaiversEnded(history, entries)
	}
	return entries, err
}

// ResolveFile parses a file name and checks that its epoch is in view's history,
// because nothing can be proven about any other file. After a rollback of the
// registry, only a server outside view's epoch may know the file's epoch. gap is the chain's, or nil.
func ResolveFile(view *epoch.View, gap *cluster.Gap, name string) (record.FileName, error) {
	file, err := protocol.ParseFileName(name)
	if err == nil && (file.Chain != view.Projection.Chain || !view.History.Contains(file.Epoch)) {
		code, scope := protocol.InvalidArgument, "of this cluster"
		if file.Chain == view.Projection.Chain && gap != nil && gap.HasUnknownEpochs {
			return file, newUnidentifiedLossError("file %q names epoch %v, which the mirror lacked when chain %d was restored", name, file.Epoch, file.Chain)
		}
		if file.Chain == view.Projection.Chain && len(view.Projection.Members) < cluster.ReplicaCount {
			code, scope = protocol.Unavailable, "on its current members; an absent server may know it"
		}
		err = protocol.Errorf(code, "file %q names chain %d and epoch %v, which is not in the history of chain %d %s",
			name, file.Chain, file.Epoch, view.Projection.Chain, scope)
	}
	return file, err
}
