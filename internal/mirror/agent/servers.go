package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// controlTimeout exceeds a tail's confirmation of its epoch.
	controlTimeout = 2500 * time.Millisecond
	// fetchTimeout is how long a server may send nothing before the next one is asked.
	fetchTimeout = 5 * time.Second
	// maxKnownEndpoints servers of the last map, and as many spares, are asked for the next one, besides Config.Endpoints.
	maxKnownEndpoints = 9
)

// lane separates the connections to one server, so that a pack delays no chunk, and a chunk no position.
type lane int

// laneWidth connections carry each kind of data. With Linux's default buffers, one carries at most 4 MiB per round trip,
// and one core encrypts it.
const laneWidth = 4

const (
	laneControl lane = 0
	// Each of these is the first of laneWidth.
	laneChunks  = laneControl + 1
	lanePacks   = laneChunks + laneWidth
	laneResults = lanePacks + laneWidth
	laneCount   = laneResults + laneWidth
)

// selectLane returns the lane of the request with that index, among those that start with first.
func selectLane(first lane, index uint64) lane { return first + lane(index%laneWidth) }

// serverPool holds the connections to the servers. It is safe for concurrent use.
type serverPool struct {
	config Config

	mutex   sync.Mutex
	clients map[string][laneCount]*transport.Client
	// knownEndpoints outlive the replacement of every server in Config.Endpoints.
	knownEndpoints []string
	// clusterID is empty until the configuration or a map has named the cluster.
	clusterID string
}

func newServerPool(config Config) *serverPool {
	return &serverPool{config: config, clusterID: config.ClusterID, clients: map[string][laneCount]*transport.Client{}}
}

// close fails the calls in flight.
func (p *serverPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(p.clients)) {
		for _, client := range p.clients[address] {
			client.Disconnect()
		}
	}
}

func (p *serverPool) findClient(address string, selected lane) *transport.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clients, exists := p.clients[address]
	if !exists {
		for index := range clients {
			clients[index] = transport.NewClient(p.config.Runtime, p.config.Network, address, p.config.Token)
		}
		p.clients[address] = clients
	}
	return clients[selected]
}

func (p *serverPool) callJSON(ctx context.Context, address string, requestType protocol.Type, request, response any) error {
	return addAddress(address, p.findClient(address, laneControl).CallJSON(ctx, requestType, request, response, controlTimeout))
}

func addAddress(address string, err error) error {
	if err == nil {
		return nil
	}
	failure := protocol.AsError(err)
	return protocol.Errorf(failure.Code, "server %s: %s", address, strings.TrimPrefix(failure.Message, "server "+address+": "))
}

// fetchMap returns the map of a server, or nil unless that is newer than knownVersion.
func (p *serverPool) fetchMap(ctx context.Context, address string, knownVersion uint64) (*cluster.Map, error) {
	var response protocol.TopologyResponse
	err := p.callJSON(ctx, address, protocol.TypeTopology, protocol.TopologyRequest{KnownMapVersion: knownVersion, MapFormat: cluster.LatestFormat}, &response)
	if err != nil || response.Map == nil {
		return nil, err
	}
	if err := response.Map.Validate(); err != nil {
		return nil, addAddress(address, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clusterID != "" && response.Map.ClusterID != p.clusterID {
		return nil, protocol.Errorf(protocol.Unavailable, "server %s belongs to cluster %q, expected %q", address, response.Map.ClusterID, p.clusterID)
	}
	p.knownEndpoints = nil
	for _, chain := range response.Map.Chains[:min(len(response.Map.Chains), maxKnownEndpoints/cluster.ReplicaCount)] {
		p.knownEndpoints = append(p.knownEndpoints, listAddresses(&chain)...)
	}
	for _, spare := range response.Map.Spares[:min(len(response.Map.Spares), maxKnownEndpoints)] {
		p.knownEndpoints = append(p.knownEndpoints, spare.Address)
	}
	return response.Map, nil
}

// discoverMap returns the newest map that the endpoints have.
func (p *serverPool) discoverMap(ctx context.Context) (newest *cluster.Map, err error) {
	p.mutex.Lock()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.config.Endpoints, p.knownEndpoints))))
	p.mutex.Unlock()
	results, failures := make([]*cluster.Map, len(addresses)), make([]error, len(addresses))
	platform.RunParallel(p.config.Runtime, len(addresses), len(addresses), func(index int) {
		// Another role would get a map without the revoked tokens.
		failures[index] = p.callJSON(ctx, addresses[index], protocol.TypeListPacks, protocol.PackListRequest{}, nil)
		if errors.Is(failures[index], protocol.PermissionDenied) {
			failures[index] = fmt.Errorf("%w; the mirror needs a token with the role mirror", failures[index])
		} else if failures[index] == nil {
			results[index], failures[index] = p.fetchMap(ctx, addresses[index], 0)
		}
	})
	for _, m := range results {
		if m != nil && newest != nil && m.ClusterID != newest.ClusterID {
			return nil, protocol.Errorf(protocol.InvalidArgument, "the endpoints belong to the clusters %s and %s", m.ClusterID, newest.ClusterID)
		}
		if m != nil && (newest == nil || m.Version > newest.Version) {
			newest = m
		}
	}
	if newest == nil {
		return nil, cmp.Or(selectFailure(failures), errors.New("no endpoint has a cluster map of a format that this release reads"))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clusterID = newest.ClusterID
	return newest, nil
}

// selectFailure prefers a refusal of the agent to an outage.
func selectFailure(failures []error) error {
	if index := slices.IndexFunc(failures, isConfigurationError); index >= 0 {
		return failures[index]
	}
	return cmp.Or(failures...)
}

func listAddresses(chain *cluster.Chain) (addresses []string) {
	for _, server := range chain.UsableServers() {
		addresses = append(addresses, server.Address)
	}
	return addresses
}

// fetchPosition returns the position that the tail of a chain confirms, or else the highest one of any of its servers.
func (p *serverPool) fetchPosition(ctx context.Context, m *cluster.Map, chainID uint32, target *protocol.ChainPosition) (best protocol.MirrorPosition, address string, err error) {
	addresses := listAddresses(&m.Chains[chainID])
	var mutex sync.Mutex
	var changed platform.Condition
	var failures []error
	var result protocol.MirrorPosition
	var source string
	for _, candidate := range addresses {
		p.config.Runtime.Go(func() {
			var position protocol.MirrorPosition
			err := p.callJSON(ctx, candidate, protocol.TypeMirrorPosition, protocol.MirrorPositionRequest{Target: target}, &position)
			if err == nil && (position.ClusterID != m.ClusterID || position.Chain != chainID) {
				err = fmt.Errorf("server %s is in chain %d of cluster %s", candidate, position.Chain, position.ClusterID)
			}
			mutex.Lock()
			defer mutex.Unlock()
			failures = append(failures, err)
			order := cmp.Or(cmp.Compare(position.Committed.Epoch.Number, result.Committed.Epoch.Number), cmp.Compare(position.Committed.Bytes, result.Committed.Bytes))
			if err == nil && !result.IsConfirmed && (position.IsConfirmed || source == "" || order > 0) {
				result, source = position, candidate
			}
			changed.Broadcast()
		})
	}
	mutex.Lock()
	defer mutex.Unlock()
	changed.WaitUntil(p.config.Runtime, &mutex, platform.NoTimeout, func() bool { return result.IsConfirmed || len(failures) == len(addresses) })
	// A server whose seal is still provisional does not know that target is lost.
	if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, protocol.DataLost) }); index >= 0 {
		return result, "", failures[index]
	}
	if source == "" {
		return result, "", selectFailure(failures)
	}
	return result, source, nil
}

// fetchProjections returns the projections [firstEpoch, lastEpoch] of a server's chain.
func (p *serverPool) fetchProjections(ctx context.Context, address string, firstEpoch, lastEpoch uint64) (projections []*cluster.Projection, err error) {
	for next := firstEpoch; next <= lastEpoch; next = firstEpoch + uint64(len(projections)) {
		var response protocol.HistoryResponse
		if err := p.callJSON(ctx, address, protocol.TypeHistory, protocol.HistoryRequest{FromEpoch: next}, &response); err != nil {
			return nil, err
		}
		if len(response.Projections) == 0 {
			return nil, protocol.Errorf(protocol.Unavailable, "server %s lacks epoch %d", address, next)
		}
		projections = append(projections, response.Projections[:min(uint64(len(response.Projections)), lastEpoch-next+1)]...)
	}
	return projections, nil
}

// tryEach calls attempt for each of addresses until one succeeds, and otherwise returns a failure.
func tryEach(addresses []string, attempt func(address string) error) error {
	var failures []error
	for _, address := range addresses {
		err := attempt(address)
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return selectFailure(failures)
}
