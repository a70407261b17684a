package epoch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A server of a chain polls the registry rarely, because heartbeats announce newer
	// epochs and a proposal reads the registry first. A spare has only the polls.
	chainPollInterval = 5 * time.Second
	sparePollInterval = time.Second
	// restartPollInterval precedes the first poll of a server that has stored its chain, so
	// that only proposers use the registry when a fleet restarts (journal/registry-restart.md).
	restartPollInterval = 12 * time.Second
	// minimumPollInterval bounds the registry load that mistaken clients can cause.
	minimumPollInterval = 50 * time.Millisecond
	// A poll is followed by a delay of up to backoffFactor times its duration, so a
	// fleet that overloads the registry, as when it starts at once, sends less.
	backoffFactor  = 6
	maximumBackoff = 5 * time.Second
	peerTimeout    = 2 * time.Second
)

// RequestCatchUp makes RunRegistryPolling look for newer epochs now.
func (t *Tracker) RequestCatchUp() { t.catchUpSignal.Notify() }

// DrawBackoff returns a random delay to follow registry calls that began at start.
func DrawBackoff(runtime platform.Runtime, start time.Time) time.Duration {
	limit := min(backoffFactor*max(runtime.Now().Sub(start), 0), maximumBackoff)
	return limit/4 + time.Duration(runtime.Uint64()%uint64(limit*3/4+1))
}

// RunRegistryPolling keeps the cluster map and the history equal to the registry's, until Runtime stops.
func (t *Tracker) RunRegistryPolling() {
	runtime := t.Runtime
	if t.Topology.Snapshot().Chain != nil {
		t.waitForPoll(restartPollInterval)
	}
	for hasFailed, firstStart := false, runtime.Now(); !runtime.IsStopped(); {
		hadChain, start := t.Topology.Snapshot().Chain != nil, runtime.Now()
		err := t.SynchronizeWithRegistry()
		if err != nil && !hasFailed {
			t.Logger.Warn("registry synchronization failed", "error", err)
		}
		hasFailed = err != nil
		if hasFailed && t.Topology.Snapshot().Map == nil {
			t.fetchMapFromMembers()
		} else if hasFailed {
			t.fetchMapAsSpare()
		}
		if !hadChain {
			t.NotifySubscribers()
		}
		interval := sparePollInterval
		if snapshot := t.Topology.Snapshot(); snapshot.Chain != nil {
			interval = chainPollInterval
		} else if snapshot.Map == nil {
			interval = min(max(start.Sub(firstStart)/4, sparePollInterval/4), 2*sparePollInterval)
		}
		runtime.Sleep(max(minimumPollInterval, DrawBackoff(runtime, start)))
		t.waitForPoll(interval)
	}
}

// fetchMapFromMembers asks the members of the recent epochs for the map, which a rebuild of the
// registry needs every server to have.
func (t *Tracker) fetchMapFromMembers() {
	history := t.View().History
	var servers []cluster.Server
	for _, projection := range history.Page(history.Length()-min(history.Length(), protocol.MaxHistoryPage)+1, protocol.MaxHistoryPage) {
		for _, member := range projection.Members {
			isListed := slices.ContainsFunc(servers, func(server cluster.Server) bool { return server.Address == member.Address })
			if member.Name != t.Name && !isListed {
				servers = append(servers, cluster.Server{Name: member.Name, Address: member.Address})
			}
		}
	}
	if len(servers) == 0 {
		return
	}
	if err := t.Topology.FetchMapFrom(servers); err != nil {
		t.Logger.Warn("fetching the cluster map from former members failed", "error", err)
	}
}

// fetchMapAsSpare asks a random server for the map if this one is in no chain. It gets no
// heartbeats, so without the registry it would not learn that a chain has taken it.
func (t *Tracker) fetchMapAsSpare() {
	snapshot := t.Topology.Snapshot()
	if snapshot.Map == nil || snapshot.Chain != nil {
		return
	}
	chains := snapshot.Map.Chains
	servers := chains[t.Runtime.Uint64()%uint64(len(chains))].UsableServers()
	server := servers[t.Runtime.Uint64()%uint64(len(servers))]
	_ = t.Topology.FetchMapFrom([]cluster.Server{server}) // It also fails if the map is current.
}

// waitForPoll returns after RequestCatchUp, or after half to all of interval, which
// spreads the polls of servers that started together.
func (t *Tracker) waitForPoll(interval time.Duration) {
	t.catchUpSignal.Wait(t.Runtime.Context(), interval/2+time.Duration(t.Runtime.Uint64()%uint64(interval/2)))
}

// SynchronizeWithRegistry adopts the registry's newer map and projections, and
// restores those that it lost in a rollback. After success the registry
// held this server's latest epoch, and no newer one, at some time during the call.
func (t *Tracker) SynchronizeWithRegistry() error {
	if err := t.Topology.RefreshMap(); err != nil || t.Topology.Snapshot().Chain == nil {
		return err
	}
	stream := registry.ChainStream(t.Topology.Snapshot().Chain.ID)
	for {
		history := t.View().History
		projections, err := t.readProjections(stream, history.Length(), protocol.MaxHistoryPage)
		switch {
		case err != nil:
			return err
		case len(projections) == 0 && history.Length() > 0:
			err = t.restoreRegistry(stream, history)
		default:
			err = t.Adopt(projections)
			if len(projections) < protocol.MaxHistoryPage {
				if err == nil {
					// A rollback may have removed the epoch that could not be stored.
					t.isAdoptionFailing.Store(false)
				}
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

func (t *Tracker) readProjections(stream string, fromEpoch uint64, limit int) ([]*cluster.Projection, error) {
	entries, err := t.Registry.Read(stream, fromEpoch, limit, t.Topology.SelectRegistryTimeout())
	if err != nil {
		return nil, fmt.Errorf("read %s from epoch %d: %w", stream, fromEpoch, err)
	}
	projections := make([]*cluster.Projection, len(entries))
	for index, entry := range entries {
		if projections[index], err = cluster.DecodeProjection(entry.Value); err != nil {
			return nil, fmt.Errorf("registry entry %d of %s: %w", entry.Number, stream, err)
		}
	}
	return projections, nil
}

// ReadLatestProjection returns the registry's last projection of any chain, or nil.
func (t *Tracker) ReadLatestProjection(chain uint32) (*cluster.Projection, error) {
	stream := registry.ChainStream(chain)
	latest, err := t.Registry.LatestNumber(stream, t.Topology.SelectRegistryTimeout())
	if err != nil {
		return nil, fmt.Errorf("read the latest epoch of %s: %w", stream, err)
	}
	projections, err := t.readProjections(stream, latest, 1)
	if err != nil || len(projections) == 0 {
		return nil, err
	}
	return projections[0], nil
}

func (t *Tracker) restoreRegistry(stream string, history *cluster.History) error {
	latest, err := t.ReadLatestProjection(history.Latest().Chain)
	if err == nil && latest != nil {
		err = t.Adopt([]*cluster.Projection{latest}) // Detects a conflict.
	}
	if err != nil {
		return err
	}
	for _, projection := range history.Page(latest.ID().Number+1, protocol.MaxHistoryPage) {
		isStored, err := t.Registry.Append(stream, registry.NewProjectionEntry(history.Find(projection.Epoch-1), projection), t.Topology.SelectRegistryTimeout())
		if err != nil || !isStored {
			return err
		}
		t.Logger.Warn("restored an epoch that the registry had lost", "epoch", projection.Epoch)
	}
	return nil
}

// CatchUpFromPeer adopts the newer map and projections that a peer's heartbeat announced.
func (t *Tracker) CatchUpFromPeer(peer *topology.Peer) error {
	heartbeat := peer.LastHeartbeat()
	if known := t.Topology.Snapshot().MapVersion(); heartbeat.MapVersion > known {
		var response protocol.TopologyResponse
		err := peer.Control.CallJSON(context.Background(), protocol.TypeTopology, protocol.TopologyRequest{KnownMapVersion: known, MapFormat: cluster.LatestFormat}, &response, peerTimeout)
		if err == nil && response.Map != nil {
			if err = response.Map.Validate(); err == nil {
				err = t.Topology.InstallMap(response.Map)
			}
		}
		if err != nil {
			return fmt.Errorf("fetch the cluster map: %w", err)
		}
	}
	for heartbeat.Epoch.Number > t.View().History.Length() {
		var response protocol.HistoryResponse
		request := protocol.HistoryRequest{FromEpoch: t.View().History.Length() + 1}
		if err := peer.Control.CallJSON(context.Background(), protocol.TypeHistory, request, &response, peerTimeout); err != nil {
			return fmt.Errorf("fetch the history from epoch %d: %w", request.FromEpoch, err)
		}
		if err := t.Adopt(response.Projections); err != nil || len(response.Projections) < protocol.MaxHistoryPage {
			return err
		}
	}
	return nil
}
