package repair

import (
	"context"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Source supplies copies of a chain's logs. Repair verifies every byte of them, and a Source
// proves nothing by what it lacks.
//
// A Source is safe for concurrent use, and equals another value for the same source under ==.
// It returns a refusal as a *protocol.Error. Any other error means that it did not answer.
type Source interface {
	// Name identifies the source in messages.
	Name() string
	// ListHoldings returns the ranges of whole batches that the source has of log, or none if it does not answer.
	ListHoldings(log cluster.EpochID) rangeset.Set
	// ListPacks returns the first packs that overlap request.Ranges.
	ListPacks(request protocol.PackListRequest) (protocol.PackListResponse, error)
	// StartLogFetch requests log bytes without blocking. A source may refuse every mode but FetchRaw.
	StartLogFetch(request protocol.FetchRequest) PendingFetch
	// StartPackFetch requests blocks of a pack's file without blocking.
	StartPackFetch(request protocol.PackFetchRequest) PendingFetch
}

// PendingFetch is a request to a Source. Its caller ends it with one call of either method.
type PendingFetch interface {
	// Wait returns the bytes, which the caller releases. It fails once none has arrived for timeout.
	Wait(timeout time.Duration) (*buffer.Buffer, error)
	// Abandon discards the result without blocking.
	Abandon()
}

// listPeerSources returns the answering peers, starting at a random one to spread the reads.
func (r *Repairer) listPeerSources() []Source {
	peers := r.Topology.Snapshot().ListAnsweringPeers()
	first := r.Runtime.Uint64() % uint64(max(len(peers), 1))
	return r.newPeerSources(slices.Concat(peers[first:], peers[:first]))
}

func (r *Repairer) listFallbackSources() []Source {
	if r.ListFallbackSources == nil {
		return nil
	}
	return r.ListFallbackSources()
}

func (r *Repairer) newPeerSources(peers []*topology.Peer) (sources []Source) {
	for _, peer := range peers {
		sources = append(sources, NewPeerSource(r.Runtime, peer))
	}
	return sources
}

// peerSource is a Source that speaks the servers' protocol.
type peerSource struct {
	runtime *platform.TaskGroup
	peer    *topology.Peer
}

// NewPeerSource returns the Source that uses the connections of peer.
func NewPeerSource(runtime *platform.TaskGroup, peer *topology.Peer) Source {
	return peerSource{runtime, peer}
}

func (s peerSource) Name() string { return s.peer.Name }

func (s peerSource) ListHoldings(log cluster.EpochID) (held rangeset.Set) {
	if s.peer.Control.CallJSON(context.Background(), protocol.TypeHoldings, log, &held, holdingsTimeout) != nil {
		return nil
	}
	return held
}

func (s peerSource) ListPacks(request protocol.PackListRequest) (response protocol.PackListResponse, err error) {
	err = s.peer.Control.CallJSON(context.Background(), protocol.TypeListPacks, request, &response, holdingsTimeout)
	return response, err
}

func (s peerSource) StartLogFetch(request protocol.FetchRequest) PendingFetch {
	return s.startFetch(s.peer.SelectFetchClient(request), protocol.TypeFetch, request)
}

func (s peerSource) StartPackFetch(request protocol.PackFetchRequest) PendingFetch {
	return s.startFetch(s.peer.SelectCopyClient(), protocol.TypeFetchPack, request)
}

func (s peerSource) startFetch(client *transport.Client, requestType protocol.Type, request any) PendingFetch {
	return peerFetch{client, client.Start(requestType, transport.EncodeJSON(request), nil, s.runtime.NewSignal())}
}

type peerFetch struct {
	client *transport.Client
	call   *transport.Call
}

func (f peerFetch) Wait(timeout time.Duration) (*buffer.Buffer, error) {
	isDone := f.call.Wait(context.Background(), timeout)
	body, err := f.call.Finish()
	if !isDone {
		// The fault may affect only this connection, as when a firewall has dropped its state.
		f.client.DisconnectIfSilent(timeout)
	}
	return body, err
}

func (f peerFetch) Abandon() {
	body, _ := f.call.Finish()
	body.Release()
}
