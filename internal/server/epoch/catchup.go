package epoch

import (
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/node"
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
func (k *Keeper) RequestCatchUp() { k.catchUpSignal.Notify() }

// DrawBackoff returns a random delay to follow registry calls that began at start.
func DrawBackoff(runtime platform.Runtime, start time.Time) time.Duration {
	limit := min(backoffFactor*max(runtime.Now().Sub(start), 0), maximumBackoff)
	return limit/4 + time.Duration(runtime.Uint64()%uint64(limit*3/4+1))
}

// RunRegistryPolling keeps the cluster map and the history equal to the registry's. It never returns.
func (k *Keeper) RunRegistryPolling() {
	runtime := k.node.Runtime
	if k.node.Topology().Chain != nil {
		k.waitForPoll(restartPollInterval)
	}
	for hasFailed, firstStart := false, runtime.Now(); ; {
		hadChain, start := k.node.Topology().Chain != nil, runtime.Now()
		err := k.SynchronizeWithRegistry()
		if err != nil && !hasFailed {
			k.node.Logger.Warn("registry synchronization failed", "error", err)
		}
		if hasFailed = err != nil; !hadChain {
			k.NotifySubscribers()
		}
		interval := sparePollInterval
		if topology := k.node.Topology(); topology.Chain != nil {
			interval = chainPollInterval
		} else if topology.Map == nil {
			interval = min(max(start.Sub(firstStart)/4, sparePollInterval/4), 2*sparePollInterval)
		}
		platform.Sleep(runtime, max(minimumPollInterval, DrawBackoff(runtime, start)))
		k.waitForPoll(interval)
	}
}

// waitForPoll returns after RequestCatchUp, or after half to all of interval, which
// spreads the polls of servers that started together.
func (k *Keeper) waitForPoll(interval time.Duration) {
	k.catchUpSignal.Wait(context.Background(), interval/2+time.Duration(k.node.Runtime.Uint64()%uint64(interval/2)))
}

// SynchronizeWithRegistry adopts the registry's newer map and projections, and
// restores those that it lost in a rollback (R16). After success the registry
// held this server's latest epoch, and no newer one, at some time during the call.
func (k *Keeper) SynchronizeWithRegistry() error {
	n := k.node
	if err := n.RefreshMap(); err != nil || n.Topology().Chain == nil {
		return err
	}
	stream := registry.ChainStream(n.Topology().Chain.ID)
	for {
		history := k.View().History
		projections, err := k.readProjections(stream, history.Length(), protocol.MaxHistoryPage)
		switch {
		case err != nil:
			return err
		case len(projections) == 0 && history.Length() > 0:
			err = k.restoreRegistry(stream, history)
		default:
			if err = k.Adopt(projections); len(projections) < protocol.MaxHistoryPage {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

func (k *Keeper) readProjections(stream string, fromEpoch uint64, limit int) ([]*cluster.Projection, error) {
	entries, err := k.node.Registry.Read(stream, fromEpoch, limit, node.RegistryTimeout)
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
func (k *Keeper) ReadLatestProjection(chain uint32) (*cluster.Projection, error) {
	stream := registry.ChainStream(chain)
	latest, err := k.node.Registry.LatestNumber(stream, node.RegistryTimeout)
	if err != nil {
		return nil, fmt.Errorf("read the latest epoch of %s: %w", stream, err)
	}
	projections, err := k.readProjections(stream, latest, 1)
	if err != nil || len(projections) == 0 {
		return nil, err
	}
	return projections[0], nil
}

func (k *Keeper) restoreRegistry(stream string, history *cluster.History) error {
	n := k.node
	latest, err := k.ReadLatestProjection(history.Latest().Chain)
	if err == nil && latest != nil {
		err = k.Adopt([]*cluster.Projection{latest}) // Detects a conflict.
	}
	if err != nil {
		return err
	}
	for _, projection := range history.Page(latest.ID().Number+1, protocol.MaxHistoryPage) {
		isStored, err := n.Registry.Append(stream, registry.Entry{Number: projection.Epoch, Value: projection.Encoded()}, node.RegistryTimeout)
		if err != nil || !isStored {
			return err
		}
		n.Logger.Warn("restored an epoch that the registry had lost", "epoch", projection.Epoch)
	}
	return nil
}

// CatchUpFromPeer adopts the newer map and projections that a peer's heartbeat announced.
func (k *Keeper) CatchUpFromPeer(peer *node.Peer) error {
	n, heartbeat := k.node, peer.LastHeartbeat()
	if known := n.Topology().MapVersion(); heartbeat.MapVersion > known {
		var response protocol.TopologyResponse
		err := peer.Control.CallJSON(context.Background(), protocol.TypeTopology, protocol.TopologyRequest{KnownMapVersion: known}, &response, peerTimeout)
		if err == nil && response.Map != nil {
			if err = response.Map.Validate(); err == nil {
				err = n.InstallMap(response.Map)
			}
		}
		if err != nil {
			return fmt.Errorf("fetch the cluster map: %w", err)
		}
	}
	for heartbeat.Epoch.Number > k.View().History.Length() {
		var response protocol.HistoryResponse
		request := protocol.HistoryRequest{FromEpoch: k.View().History.Length() + 1}
		if err := peer.Control.CallJSON(context.Background(), protocol.TypeHistory, request, &response, peerTimeout); err != nil {
			return fmt.Errorf("fetch the history from epoch %d: %w", request.FromEpoch, err)
		}
		if err := k.Adopt(response.Projections); err != nil || len(response.Projections) < protocol.MaxHistoryPage {
			return err
		}
	}
	return nil
}
