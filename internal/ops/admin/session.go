package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// callTimeout is how long a server has to answer before it counts as down.
	callTimeout = 3 * time.Second
	// maxConcurrentCalls bounds the TLS handshakes in progress.
	maxConcurrentCalls = 256
	// maxCommitAttempts bounds how often a plan is recomputed after another change won.
	maxCommitAttempts = 10
	pollInterval      = 100 * time.Millisecond
	// epochChangeTimeout is how long, beyond the failure timeout, a guard waits for the reports of a new epoch.
	epochChangeTimeout = 2 * time.Second
)

// Session is an administrator's connection to a cluster.
type Session struct {
	config  client.Config
	store   *client.Client
	network platform.Network

	mutex   sync.Mutex
	servers map[string]*transport.Client // by address
}

// NewSession returns a session that connects on first use.
func NewSession(config client.Config) (*Session, error) {
	store, err := client.New(config)
	if err != nil {
		return nil, err
	}
	return &Session{config: config, store: store, network: platform.NewClientNetwork(config.TLS), servers: map[string]*transport.Client{}}, nil
}

// Close closes the connections. No other call may be in progress.
func (s *Session) Close() error {
	for _, server := range s.servers {
		server.Disconnect()
	}
	return s.store.Close()
}

func (s *Session) callServer(ctx context.Context, address string, requestType protocol.Type, request, response any) error {
	s.mutex.Lock()
	server := s.servers[address]
	if server == nil {
		server = transport.NewClient(platform.System{}, s.network, address, s.config.Token)
		s.servers[address] = server
	}
	s.mutex.Unlock()
	return server.CallJSON(ctx, requestType, request, response, callTimeout)
}

// callInParallel runs call for every server and returns the first error by index.
func callInParallel(servers []cluster.Server, call func(index int) error) error {
	failures := make([]error, len(servers))
	platform.RunParallel(platform.System{}, len(servers), maxConcurrentCalls, func(index int) { failures[index] = call(index) })
	if index := slices.IndexFunc(failures, func(err error) bool { return err != nil }); index >= 0 {
		return fmt.Errorf("server %s: %w", servers[index].Name, failures[index])
	}
	return nil
}

// FetchStatus returns the status of the server at address.
func (s *Session) FetchStatus(ctx context.Context, address string) (*protocol.ServerStatus, error) {
	status := &protocol.ServerStatus{}
	return status, s.callServer(ctx, address, protocol.TypeStatus, protocol.StatusRequest{ConfirmsEpoch: true}, status)
}

// FetchClusterMap returns the newest map that a sample of the servers has.
func (s *Session) FetchClusterMap(ctx context.Context) (*cluster.Map, error) {
	return s.store.ClusterMap(ctx)
}

// takeSnapshot asks the servers that selectServers picks for their status, and
// starts again whenever one of them has a map newer than m.
func (s *Session) takeSnapshot(ctx context.Context, m *cluster.Map, selectServers func(*cluster.Map) []cluster.Server) (Snapshot, error) {
	for {
		servers := selectServers(m)
		statuses := make([]*protocol.ServerStatus, len(servers))
		failures := make([]error, len(servers))
		err := callInParallel(servers, func(index int) error {
			status, err := s.FetchStatus(ctx, servers[index].Address)
			failures[index] = err
			// A server that refuses the caller is running, and must not count as down.
			if errors.Is(err, protocol.Unauthenticated) || errors.Is(err, protocol.PermissionDenied) {
				return err
			}
			if err == nil && status.Name == servers[index].Name && status.ClusterID == m.ClusterID {
				statuses[index] = status
				return cmp.Or(status.CheckRelease(), ctx.Err())
			}
			return ctx.Err()
		})
		if err != nil {
			return Snapshot{}, err
		}
		snapshot := Snapshot{Map: m, Statuses: map[string]*protocol.ServerStatus{}, runningErrors: map[string]error{}}
		newest := m
		for index, status := range statuses {
			if isFromRunningServer(failures[index], m.ClusterID, servers[index].Name) {
				snapshot.runningErrors[servers[index].Name] = failures[index]
			}
			if status == nil {
				continue
			}
			snapshot.Statuses[status.Name] = status
			if status.MapVersion > newest.Version {
				if newest, err = s.fetchNewerMap(ctx, servers[index], newest); err != nil {
					return Snapshot{}, err
				}
			}
		}
		if newest == m {
			return snapshot, nil
		}
		m = newest
	}
}

// isFromRunningServer reports whether err shows that the server called name runs: it has presented
// its certificate, which may have expired, or has answered that it cannot serve the request.
func isFromRunningServer(err error, clusterID, name string) bool {
	if refusal, isRefusal := errors.AsType[*tls.CertificateVerificationError](err); isRefusal && len(refusal.UnverifiedCertificates) > 0 {
		subject := refusal.UnverifiedCertificates[0].Subject
		return subject.CommonName == name && slices.Contains(subject.Organization, clusterID)
	}
	return errors.Is(err, protocol.Overloaded) || errors.Is(err, protocol.Unavailable)
}

// HasServerWithMap reports whether a server of m answers that it has any version of the cluster map.
func (s *Session) HasServerWithMap(ctx context.Context, m *cluster.Map) (bool, error) {
	snapshot, err := s.takeSnapshot(ctx, m, listUsableServers)
	for _, status := range snapshot.Statuses {
		if status.MapVersion > 0 {
			return true, nil
		}
	}
	return false, err
}

// fetchNewerMap returns the map of server, unless that is not newer than known.
func (s *Session) fetchNewerMap(ctx context.Context, server cluster.Server, known *cluster.Map) (*cluster.Map, error) {
	var topology protocol.TopologyResponse
	if err := s.callServer(ctx, server.Address, protocol.TypeTopology, protocol.TopologyRequest{KnownMapVersion: known.Version, MapFormat: cluster.LatestFormat}, &topology); err != nil {
		return nil, fmt.Errorf("fetch cluster map from server %s: %w", server.Name, err)
	}
	if topology.Map == nil {
		return known, nil
	}
	return topology.Map, topology.Map.Validate()
}

// Change describes one edit of the cluster map.
type Change struct {
	// Plan is called again if another change takes the map's next version, or if it refuses during an epoch change.
	Plan func(Snapshot) (*Plan, error)
	// Candidates are servers outside the map whose status Plan needs.
	Candidates []cluster.Server
	IsDryRun   bool

	// previous, unless nil, is the snapshot of the same command's last change. The servers that
	// did not answer for it are not asked again, since each change would wait callTimeout for them.
	previous *Snapshot
}

func (c *Change) selectServers(m *cluster.Map) []cluster.Server {
	isSilent := func(server cluster.Server) bool { return c.previous != nil && c.previous.Statuses[server.Name] == nil }
	return slices.DeleteFunc(append(listUsableServers(m), c.Candidates...), isSilent)
}

// fetchBaseMap returns the map from which an attempt of change starts its snapshot.
func (s *Session) fetchBaseMap(ctx context.Context, change Change, attempt int) (*cluster.Map, error) {
	if change.previous != nil && attempt == 1 {
		return change.previous.Map, nil
	}
	return s.store.ClusterMap(ctx)
}

// planChange plans change on a snapshot. While a chain is unsettled, a refusal is final only after the time for an epoch change.
func (s *Session) planChange(ctx context.Context, m *cluster.Map, change Change) (Snapshot, *Plan, error) {
	timeout := m.FailureTimeout() + epochChangeTimeout
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		isLastAttempt := time.Now().After(deadline)
		snapshot, err := s.takeSnapshot(ctx, m, change.selectServers)
		if err != nil {
			return snapshot, nil, err
		}
		plan, err := change.Plan(snapshot)
		chain := snapshot.findUnsettledChain()
		if !errors.Is(err, errRefused) || chain == nil {
			return snapshot, plan, err
		}
		if isLastAttempt {
			return snapshot, plan, fmt.Errorf("%w. After %s, the members of chain %d have not all reported their copies in a confirmed epoch, so first see 'chainstore status'", err, timeout, chain.ID)
		}
	}
}

// Apply plans change on a current snapshot and commits it.
func (s *Session) Apply(ctx context.Context, change Change) (*Plan, error) {
	for attempt := 1; ; attempt++ {
		m, err := s.fetchBaseMap(ctx, change, attempt)
		if err != nil {
			return nil, err
		}
		snapshot, plan, err := s.planChange(ctx, m, change)
		if err == nil && plan.Next != nil {
			err = snapshot.checkReaderFormats(plan.Next)
		}
		if err != nil || plan.Next == nil || change.IsDryRun {
			return plan, err
		}
		if err := s.store.ChangeClusterMap(ctx, plan.Next); !errors.Is(err, protocol.Written) || attempt == maxCommitAttempts {
			return plan, err
		}
	}
}

// WaitUntilComplete returns once the servers have carried out a committed plan.
// It calls reportProgress whenever the reason for waiting changes.
func (s *Session) WaitUntilComplete(ctx context.Context, plan *Plan, timeout time.Duration, reportProgress func(pending string)) error {
	if plan.describePending == nil {
		return nil
	}
	m := plan.registryMap
	if m == nil {
		var err error
		if m, err = s.store.ClusterMap(ctx); err != nil {
			return err
		}
	}
	lastPending := ""
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		snapshot, err := s.takeSnapshot(ctx, m, plan.listWatchedServers)
		pending := ""
		switch {
		case err == nil:
			m = snapshot.Map
			pending = plan.describePending(snapshot)
		case ctx.Err() != nil || protocol.AsError(err).Code != protocol.Unavailable:
			return err
		default:
			pending = err.Error()
		}
		if pending == "" && plan.checkResult != nil {
			return plan.checkResult(snapshot)
		} else if pending == "" {
			return nil
		}
		if time.Now().After(deadline) {
			return protocol.Errorf(protocol.Unavailable, "the change is committed, but after %s %s", timeout, pending)
		}
		if pending != lastPending {
			lastPending = pending
			reportProgress(pending)
		}
	}
}

func (p *Plan) listWatchedServers(m *cluster.Map) []cluster.Server {
	if len(p.watchedChains) == 0 {
		return listUsableServers(m)
	}
	var servers []cluster.Server
	for _, chain := range m.Chains {
		if slices.Contains(p.watchedChains, chain.ID) {
			servers = append(servers, chain.UsableServers()...)
		}
	}
	return servers
}
