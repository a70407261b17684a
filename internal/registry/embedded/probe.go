package embedded

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

// phase is what a node's peer listener reveals.
type phase string

const (
	phaseUnreachable phase = "unreachable"
	// phaseEmpty and phaseRestarting nodes have not started etcd. The latter have data.
	phaseEmpty      phase = "empty"
	phaseRestarting phase = "restarting"
	phaseRunning    phase = "running"
)

const (
	// phaseHeader carries the phase in the answer of a node that has not started etcd.
	phaseHeader = "Chainstore-Registry-Phase"
	// probeTimeout bounds each of the two steps of a probe.
	probeTimeout       = time.Second
	maxMemberListBytes = 1 << 20
)

// peerState is the result of probing one node.
type peerState struct {
	Peer
	// phase is empty for the probing node itself.
	phase phase
	// voterCount, clientURL and members are from the node's own, possibly stale, membership.
	voterCount int
	clientURL  string
	members    []membership.Member
	// registryID is the etcd cluster ID of a running node.
	registryID string
	// configuredAddresses is the node's peersHeader, if it sent one.
	configuredAddresses []string
	// hasLeader is true for a voter that knows a leader.
	hasLeader bool
	// isLeader and memberID are set only with hasLeader.
	isLeader bool
	memberID uint64
	// committedMembers is the result of a linearizable read, which proves a quorum, or nil.
	committedMembers []*etcdserverpb.Member
	// err is why the probe ended early, or nil.
	err error
}

// buildClientTLS returns the configuration for p's client listener, or nil. That listener may
// advertise an IP address that the certificate lacks, but has the peer listener's certificate.
func (n *node) buildClientTLS(p Peer) *tls.Config {
	config := n.clientTLS()
	if config != nil {
		config.ServerName, _, _ = net.SplitHostPort(p.Address)
	}
	return config
}

// ownsMember reports whether member is a present or former process of p. A member
// has no name until it first runs, and a replaced machine has a new address.
func (p Peer) ownsMember(member *etcdserverpb.Member) bool {
	return member.Name == p.Name || p.ownsAnyURL(member.PeerURLs)
}

func (p Peer) ownsAnyURL(urls []string) bool {
	return slices.ContainsFunc(urls, func(url string) bool { return strings.HasSuffix(url, "://"+p.Address) })
}

// peerStates is indexed like Config.Peers.
type peerStates []peerState

func (s peerStates) count(phases ...phase) (count int) {
	for _, peer := range s {
		if slices.Contains(phases, peer.phase) {
			count++
		}
	}
	return count
}

// findQuorum returns a node that is part of a working quorum, or nil.
func (s peerStates) findQuorum() *peerState {
	if index := slices.IndexFunc(s, func(peer peerState) bool { return peer.committedMembers != nil }); index >= 0 {
		return &s[index]
	}
	return nil
}

func (s peerStates) String() string {
	var descriptions []string
	for _, peer := range s {
		if peer.err != nil {
			descriptions = append(descriptions, fmt.Sprintf("%s is %s (%v)", peer.Name, peer.phase, peer.err))
		} else if peer.phase != "" {
			descriptions = append(descriptions, peer.Name+" is "+string(peer.phase))
		}
	}
	return strings.Join(descriptions, ", ")
}

// answerProbes serves the node's phase on its peer address until stop is called.
func (n *node) answerProbes() (stop func(), err error) {
	listener, err := net.Listen("tcp", n.peerListenAddress())
	if err != nil {
		return nil, err
	}
	if tlsConfig := n.serverTLS(); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		ReadTimeout: probeTimeout,
		ErrorLog:    slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if n.directory.hasData() {
				response.Header().Set(phaseHeader, string(phaseRestarting))
			} else {
				response.Header().Set(phaseHeader, string(phaseEmpty))
			}
			for _, address := range n.listPeerAddresses() {
				response.Header().Add(peersHeader, address)
			}
			// etcd's transport also gets this answer. It takes 403 and 410 for its own removal.
			response.WriteHeader(http.StatusServiceUnavailable)
		}),
	}
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(listener) }) // It returns when the server is closed.
	return func() {
		server.Close()
		group.Wait()
	}, nil
}

// probePeers probes all other nodes in parallel.
func (n *node) probePeers(ctx context.Context) peerStates {
	states := make(peerStates, len(n.Peers))
	var group sync.WaitGroup
	for index, peer := range n.Peers {
		state := &states[index]
		state.Peer = peer
		if peer.Name == n.Name {
			continue
		}
		group.Go(func() {
			state.phase = phaseUnreachable
			state.err = n.probePhase(ctx, state)
			if state.err == nil && state.clientURL != "" {
				state.err = n.probeQuorum(ctx, state)
			}
			if err := n.checkSameRegistry(state); err != nil {
				*state = peerState{Peer: peer, phase: phaseUnreachable, err: err}
			}
			if state.err != nil {
				n.Logger.Debug("probe failed", "peer", peer.Name, "error", state.err)
			}
		})
	}
	group.Wait()
	return states
}

// probePhase requests the member list, which etcd serves to peers without a quorum.
func (n *node) probePhase(ctx context.Context, state *peerState) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.formatURL(state.Address).JoinPath("members").String(), nil)
	if err != nil {
		return err
	}
	client := http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: n.clientTLS(), DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	state.configuredAddresses = response.Header.Values(peersHeader)
	if reported := phase(response.Header.Get(phaseHeader)); reported == phaseEmpty || reported == phaseRestarting {
		state.phase = reported
		return nil
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxMemberListBytes)).Decode(&state.members); err != nil {
		return err
	}
	state.phase = phaseRunning
	state.registryID = response.Header.Get("X-Etcd-Cluster-ID")
	for _, member := range state.members {
		if member.IsLearner {
			continue
		}
		state.voterCount++
		if state.ownsAnyURL(member.PeerURLs) && len(member.ClientURLs) > 0 {
			state.clientURL = member.ClientURLs[0]
		}
	}
	return nil
}

// probeQuorum asks a voter for its leader and for a linearizable member list.
func (n *node) probeQuorum(ctx context.Context, state *peerState) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := etcdregistry.Dial(state.clientURL, n.buildClientTLS(state.Peer))
	if err != nil {
		return err
	}
	defer conn.Close()
	var header metadata.MD
	status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{}, grpc.Header(&header))
	state.configuredAddresses = header.Get(peersHeader)
	if err != nil || status.Leader == 0 {
		return err
	}
	state.hasLeader = true
	state.memberID = status.Header.GetMemberId()
	state.isLeader = status.Leader == state.memberID
	list, err := etcdserverpb.NewClusterClient(conn).MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	state.committedMembers = list.GetMembers()
	return err
}
