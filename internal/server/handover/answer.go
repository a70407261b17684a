package handover

import (
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// queriesPerTask lets the cold lookups of a batch overlap, without a task for each cached one.
const queriesPerTask = 16

// Answer replies to another owner of this chain's slots. It blocks.
func (r *Resolver) Answer(request *transport.Request, frozen *protocol.FrozenRequest) {
	platform.GrowStack()
	view := r.Epochs.View()
	isOpen := frozen.End == cluster.EpochID{}
	// A restarted server has its history, but no map if the stored one is damaged.
	if !isOpen && !view.History.Contains(frozen.End) || r.Topology.Snapshot().Chain == nil {
		r.Epochs.RequestCatchUp()
		request.Fail(protocol.Errorf(protocol.Unavailable, "%s does not know epoch %v, or has no cluster map", r.Name, frozen.End))
		return
	}
	if isOpen {
		if err := r.checkOpenTenure(view, frozen.Queries); err != nil {
			request.Fail(err)
			return
		}
	}
	answers := make([]protocol.FrozenAnswer, len(frozen.Queries))
	taskCount := (len(answers) + queriesPerTask - 1) / queriesPerTask
	platform.RunParallel(r.Runtime, taskCount, taskCount, func(task int) {
		for index := task; index < len(answers); index += taskCount {
			var err error
			if query := frozen.Queries[index]; query.IsForKey() {
				answers[index], err = r.answerKey(view, frozen.End.Number, query)
			} else {
				answers[index], err = r.answerObject(view, frozen, query, request)
			}
			if err != nil {
				answers[index] = protocol.FrozenAnswer{Outcome: protocol.FrozenFailed, Failure: protocol.AsError(err)}
			}
		}
	})
	var body []byte
	for index := range answers {
		body = answers[index].Append(body)
	}
	request.Reply(body, nil)
}

// findRecord also returns the outcome if the record exists.
func (r *Resolver) findRecord(view *epoch.View, search lookup.Search) (*record.Entry, protocol.FrozenOutcome, error) {
	result, err := r.Finder.FindResult(view, search)
	return search.SelectMatch(result.Entries), selectPresence(result), err
}

func selectPresence(result lookup.Result) protocol.FrozenOutcome {
	if result.MayBeSuperseded {
		return protocol.FrozenSupersedable
	}
	return protocol.FrozenPresent
}

func (r *Resolver) answerKey(view *epoch.View, endEpoch uint64, query protocol.FrozenQuery) (protocol.FrozenAnswer, error) {
	binding, presence, err := r.findRecord(view, lookup.NewKeySearch(query.Name, query.Key).Before(endEpoch))
	if binding != nil || err != nil {
		return protocol.FrozenAnswer{Outcome: presence}, err
	}
	forward, _, err := r.findRecord(view, lookup.NewForwardSearch(query.Name, query.Key, 0).Before(endEpoch))
	if forward == nil {
		return protocol.FrozenAnswer{Outcome: protocol.FrozenAbsent}, err
	}
	return protocol.FrozenAnswer{Outcome: protocol.FrozenForwarded, NextChain: uint32(forward.Offset)}, nil
}

func (r *Resolver) answerObject(view *epoch.View, frozen *protocol.FrozenRequest, query protocol.FrozenQuery, request *transport.Request) (protocol.FrozenAnswer, error) {
	search := lookup.NewObjectSearch(query.Name).Before(frozen.End.Number)
	if query.IsForDirectory() {
		search.Kind = protocol.QueryObjects
	}
	if frozen.NeedsManifest {
		search = search.ForReader(diskqueue.Requester{Class: diskqueue.SmallRead, Caller: request.Caller()})
	}
	result, err := r.Finder.FindResult(view, search)
	// A write needs no flag.
	if result.HasUnidentifiedLoss && (frozen.NeedsManifest || query.IsForDirectory()) {
		return protocol.FrozenAnswer{Outcome: protocol.FrozenWaived}, nil
	}
	object := search.SelectMatch(result.Entries)
	if object == nil {
		return protocol.FrozenAnswer{Outcome: protocol.FrozenAbsent}, err
	}
	answer := protocol.FrozenAnswer{Outcome: selectPresence(result)}
	if !frozen.NeedsManifest {
		return answer, nil
	}
	if err := request.ReserveResponse(int(object.Length)); err != nil {
		return answer, err
	}
	answer.Manifest = make([]byte, object.Length)
	return answer, r.Finder.ReadPayload(search.Requester, object, 0, answer.Manifest)
}
