package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// mapRefreshInterval is the mean time between map refreshes of an active client.
	mapRefreshInterval = time.Minute
	// While a chain is silent, a refresh tries up to roundLength servers in each failureRefreshInterval.
	failureRefreshInterval = 6 * time.Second
	// refusalTimeout ends the first discovery if every endpoint refuses or closes connections.
	// A write goes on waiting for servers that are not listening.
	refusalTimeout = 2 * time.Second
)

// topology caches the cluster map and the projections of the chains in use. Both
// move forward, within the cluster of the first map, but see supersedesProjection.
// It is safe for concurrent use.
type topology struct {
	// lastChangeAddress is the server that last committed a change of the map for this client, or nil.
	lastChangeAddress atomic.Pointer[string]

	runtime    platform.Runtime
	pool       *connectionPool
	endpoints  []string
	clusterMap atomic.Pointer[cluster.Map]
	// acceptsStartTimes is true if the map's format excludes the servers that refuse WriteRequest.StartMilliseconds.
	acceptsStartTimes atomic.Bool
	mapPoller         poller
	// isUnencrypted is true for plain TCP, on which any cluster's server is accepted.
	isUnencrypted bool
	// pinnedClusterID is Config.ClusterID.
	pinnedClusterID string

	mutex          sync.Mutex
	chains         map[uint32]*chainView
	nextMapRefresh time.Time
	lastMapRefresh time.Time
}

// chainView is what a client knows about one chain.
type chainView struct {
	id         uint32
	projection atomic.Pointer[cluster.Projection]
	poller     poller
	breakers   [roleCount]circuitBreaker
	// Small writes have their own window, so that they do not wait for a large one's receipt.
	smallWindow, largeWindow sendWindow
	readers                  chainReaders
	waiters                  chainWaiters
	rateQueues               rateQueues
	// load belongs to the router.
	load chainLoad
}

func (c *chainView) selectWindow(sizeBytes int) *sendWindow {
	if sizeBytes >= placement.LargeBlobBytes {
		return &c.largeWindow
	}
	return &c.smallWindow
}

func selectMember(projection *cluster.Projection, serverRole role) cluster.Member {
	if serverRole == roleHead {
		return projection.Head()
	}
	return projection.Tail()
}

// locateServer returns the address of the server that has serverRole in the chain's latest
// known epoch, or else in its preferred order.
func (t *topology) locateServer(chain *chainView, serverRole role) string {
	if projection := chain.projection.Load(); projection != nil {
		return selectMember(projection, serverRole).Address
	}
	servers := t.clusterMap.Load().Chains[chain.id].UsableServers()
	if serverRole == roleHead {
		return servers[0].Address
	}
	return servers[len(servers)-1].Address
}

func newTopology(runtime platform.Runtime, pool *connectionPool, endpoints []string) *topology {
	t := &topology{runtime: runtime, pool: pool, endpoints: endpoints, chains: map[uint32]*chainView{}}
	_, t.isUnencrypted = pool.network.(platform.TCP)
	t.mapPoller = poller{topology: t}
	return t
}

// findChain returns the view of a chain of the cluster map, and creates it on first use.
func (t *topology) findChain(id uint32) *chainView {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chain := t.chains[id]
	if chain == nil {
		chain = &chainView{id: id, smallWindow: newSmallWindow(), largeWindow: newLargeWindow()}
		chain.poller = poller{topology: t, chain: chain}
		t.chains[id] = chain
	}
	return chain
}

// listServers returns the servers of m that are not lost, spares last.
func listServers(m *cluster.Map) []cluster.Server {
	var servers []cluster.Server
	for index := range m.Chains {
		servers = append(servers, m.Chains[index].UsableServers()...)
	}
	return append(servers, m.Spares...)
}

func listAddresses(servers []cluster.Server) []string {
	addresses := make([]string, len(servers))
	for index, server := range servers {
		addresses[index] = server.Address
	}
	return addresses
}

func (t *topology) listAllAddresses() []string {
	addresses := slices.Clone(t.endpoints)
	if m := t.clusterMap.Load(); m != nil {
		addresses = append(addresses, listAddresses(listServers(m))...)
	}
	return t.shuffleDistinct(addresses)
}

// listMapSources is listAllAddresses with the servers of the chains that are being polled last, since those may all be gone.
func (t *topology) listMapSources() []string {
	isPolled := map[string]bool{}
	t.mutex.Lock()
	chains := slices.Collect(maps.Values(t.chains))
	t.mutex.Unlock()
	for _, chain := range chains {
		if chain.poller.isPolling() {
			for _, server := range t.clusterMap.Load().Chains[chain.id].UsableServers() {
				isPolled[server.Address] = true
			}
		}
	}
	var preferred, polled []string
	for _, address := range t.listAllAddresses() {
		if isPolled[address] {
			polled = append(polled, address)
		} else {
			preferred = append(preferred, address)
		}
	}
	return append(preferred, polled...)
}

// listChainAddresses returns the servers of chain, in the order that needs the fewest new connections. First are those
// that are answering. The second member follows, since it succeeds a failed head or tail. Silent and replaced servers are last.
func (t *topology) listChainAddresses(chain *chainView) []string {
	addresses := listAddresses(t.clusterMap.Load().Chains[chain.id].UsableServers())
	usable := slices.Clone(addresses)
	var secondAddress string
	if projection := chain.projection.Load(); projection != nil {
		secondAddress = projection.Members[min(1, len(projection.Members)-1)].Address
		for _, member := range projection.Members {
			addresses = append(addresses, member.Address)
		}
	}
	addresses = t.shuffleDistinct(addresses)
	// A server whose silence has started a poll must not count as answering.
	answerLifetime := t.clusterMap.Load().FailureTimeout() / pollDelayDivisor / 2
	ranks := map[string]int{}
	for _, address := range addresses {
		switch isAnswering, isInUse := t.pool.inspect(address, answerLifetime); {
		case isAnswering:
			ranks[address] = -2
		case isInUse || !slices.Contains(usable, address):
			ranks[address] = 1
		case address == secondAddress:
			ranks[address] = -1
		}
	}
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return addresses
}

// shuffleDistinct removes duplicates and shuffles addresses in place.
func (t *topology) shuffleDistinct(addresses []string) []string {
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	for index := range addresses {
		other := t.runtime.Uint64() % uint64(index+1)
		addresses[index], addresses[other] = addresses[other], addresses[index]
	}
	return addresses
}

// addJitter returns a random duration between 0.75 and 1.25 times mean.
func addJitter(runtime platform.Runtime, mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(runtime.Uint64()%uint64(mean/2+1))
}

// encodeRequest asks for no projection up to knownEpoch, which is zero unless the server's chain is known.
// Unless awaitedEpoch is zero, the server may hold the request until it has that epoch.
func (t *topology) encodeRequest(knownEpoch, awaitedEpoch uint64) []byte {
	request := protocol.TopologyRequest{MapFormat: cluster.LatestFormat, KnownEpoch: knownEpoch, AwaitedEpoch: awaitedEpoch}
	if m := t.clusterMap.Load(); m != nil {
		request.KnownMapVersion = m.Version
	}
	// The newline makes an HTTP server on a mistaken port refuse the request, instead of
	// waiting for the end of a request line.
	return append(transport.EncodeJSON(request), '\n')
}

// acceptResponse is observeResponse for an encoded response, which it releases. It may block for the first map.
func (t *topology) acceptResponse(address string, body *buffer.Buffer) error {
	var response protocol.TopologyResponse
	if err := decodeJSON(body, &response); err != nil {
		return err
	}
	if t.clusterMap.Load() == nil && response.Map != nil {
		if err := t.checkFirstCluster(address, response.Map); err != nil {
			return err
		}
	}
	return t.observeResponse(address, &response)
}

// observeResponse adopts whatever is newer in the response of the server at address.
func (t *topology) observeResponse(address string, response *protocol.TopologyResponse) error {
	if response.Map != nil {
		if err := response.Map.Validate(); err != nil {
			return protocol.Errorf(ErrUnavailable, "server %s sent an invalid cluster map: %v", address, err)
		}
		t.observeMap(response.Map)
	}
	switch m := t.clusterMap.Load(); {
	case m == nil:
		return protocol.Errorf(ErrUnavailable, "server %s has no cluster map yet", address)
	case m.ClusterID != response.ClusterID:
		return protocol.Errorf(ErrUnavailable, "server %s belongs to cluster %q, expected %q", address, response.ClusterID, m.ClusterID)
	}
	if count := int64(response.ConnectionCount); count > t.pool.maxConnectionCount.Load() {
		t.pool.maxConnectionCount.Store(count)
	}
	t.observeProjection(response.Projection)
	return nil
}

// observeMap adopts next if it is newer. next must be valid.
func (t *topology) observeMap(next *cluster.Map) {
	t.mutex.Lock()
	current := t.clusterMap.Load()
	isNewer := current == nil && t.mayUseCluster(next.ClusterID) ||
		current != nil && next.ClusterID == current.ClusterID && next.Version > current.Version && len(next.Chains) >= len(current.Chains)
	if isNewer {
		t.acceptsStartTimes.Store(next.SelectFormat() > cluster.HandoverFormat)
		t.clusterMap.Store(next)
		t.nextMapRefresh = t.runtime.Now().Add(addJitter(t.runtime, mapRefreshInterval))
	}
	t.mutex.Unlock()
	if isNewer {
		t.mapPoller.notifyWatchers()
		t.notifyWaiters()
	}
}

// notifyWaiters wakes the calls that wait for any chain.
func (t *topology) notifyWaiters() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.chains)) {
		t.chains[id].waiters.notifyAll()
	}
}

// observeProjection adopts next if it is newer. next may be nil.
func (t *topology) observeProjection(next *cluster.Projection) {
	m := t.clusterMap.Load()
	if next == nil || m == nil || next.ClusterID != m.ClusterID {
		return
	}
	if next.MapVersion > m.Version {
		t.mapPoller.refresh()
	}
	if int(next.Chain) >= len(m.Chains) {
		return
	}
	chain := t.findChain(next.Chain)
	for current := chain.projection.Load(); supersedesProjection(&m.Chains[next.Chain], next, current); current = chain.projection.Load() {
		if chain.projection.CompareAndSwap(current, next) {
			chain.poller.notifyWatchers()
			chain.waiters.notifyAll()
		}
	}
}

// refreshMapIfDue starts the periodic refresh, which finds chains that were added.
func (t *topology) refreshMapIfDue(now time.Time) {
	t.mutex.Lock()
	isDue := now.After(t.nextMapRefresh)
	if isDue {
		t.nextMapRefresh = now.Add(addJitter(t.runtime, mapRefreshInterval))
	}
	t.mutex.Unlock()
	if isDue {
		t.mapPoller.refresh()
	}
}

// refreshMapAfterFailure looks for a chain's replacement servers, at most once per
// failureRefreshInterval however many chains fail.
func (t *topology) refreshMapAfterFailure(now time.Time) {
	t.mutex.Lock()
	isDue := now.Sub(t.lastMapRefresh).Abs() >= failureRefreshInterval
	if isDue {
		t.lastMapRefresh = now
		t.mapPoller.hasFreeDial.Store(true)
	}
	t.mutex.Unlock()
	if isDue {
		t.mapPoller.refresh()
	}
}

// waitForMap returns a cluster map with at least minimumVersion.
func (o *operation) waitForMap(minimumVersion uint64) (*cluster.Map, error) {
	t := o.client.topology
	if m := t.clusterMap.Load(); m != nil && m.Version >= minimumVersion {
		t.refreshMapIfDue(o.startTime)
		return m, nil
	}
	start := t.runtime.Now()
	isFirstDiscovery := t.clusterMap.Load() == nil
	defer t.mapPoller.unwatch(o.signal)
	for {
		// Watching before loading ensures that no update is missed.
		outcome := t.mapPoller.watch(o.signal)
		m := t.clusterMap.Load()
		now := t.runtime.Now()
		switch cause := o.checkExpiry(now); {
		case m != nil && m.Version >= minimumVersion:
			if isFirstDiscovery {
				// The rest of the wait was an outage or a silent endpoint, and is no sample of the latency.
				answerDuration := min(t.mapPoller.getAnswerDuration(), now.Sub(start))
				// Nor is a lookup, which would hide a silent head for as long.
				o.client.router.recordDiscovery(answerDuration - time.Duration(t.mapPoller.lookupDuration.Load()))
				o.extendDeadline(o.deadline, answerDuration)
			}
			return m, nil
		case cause != nil:
			return nil, newExpiryError(cause, outcome.err)
		case outcome.isFatal():
			return nil, outcome.err
		case o.isWrite && outcome.hasDialFailure:
			// The refusals of an outage do not count towards refusalTimeout.
			start = now
		case m == nil && outcome.isAllRefused && now.Sub(start) >= refusalTimeout:
			return nil, outcome.err
		}
		o.wait(now.Add(recheckInterval))
	}
}

// findMapWithChain returns a cluster map that has the chain id.
func (o *operation) findMapWithChain(id uint64) (*cluster.Map, error) {
	m, err := o.waitForMap(0)
	if err != nil || id < uint64(len(m.Chains)) {
		return m, err
	}
	for {
		m, err = o.sampleMapWithChain(id)
		if err == nil || !isRetryable(classifyError(err).Code) {
			return m, err
		}
		if cause := o.pause(addJitter(o.client.runtime, maxBackoff)); cause != nil {
			return nil, newExpiryError(cause, classifyError(err))
		}
	}
}

// sampleMapWithChain is one attempt of findMapWithChain.
func (o *operation) sampleMapWithChain(id uint64) (*cluster.Map, error) {
	m, isConfirmed, err := o.sampleMap()
	if err != nil || id < uint64(len(m.Chains)) {
		return m, err
	}
	code := ErrUnavailable
	if isConfirmed {
		code = ErrInvalidArgument
	}
	return nil, protocol.Errorf(code, "chain %d is not in version %d of the cluster map, which has chains 0 to %d", id, m.Version, len(m.Chains)-1)
}
