// Package manager is the chain manager of one server. It exchanges heartbeats
// with the chain's other servers, carries out the decisions of package
// membership, and answers other proposers (R10 to R13).
package manager

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/node"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Each tick wakes the process, so a stable chain ticks less often.
	tickInterval       = 100 * time.Millisecond
	stableTickInterval = 500 * time.Millisecond
	// proposalRetryDelay follows a proposal that did not end in a new epoch.
	proposalRetryDelay = 250 * time.Millisecond
)

// Manager is safe for concurrent use.
type Manager struct {
	node     *node.Node
	keeper   *epoch.Keeper
	repairer *repair.Repairer
	// tickSignal makes Run decide at once.
	tickSignal    platform.Signal
	probes        node.DiskTimer
	ownSpaceLevel atomic.Uint32
	// certificate is nil without TLS.
	certificate atomic.Pointer[certificateState]
	// At most one task of each kind runs.
	isProposing, isProbing, isChangingMap, isRereading atomic.Bool

	mutex   sync.Mutex
	monitor *membership.Monitor
	// heartbeatSignals wakes the heartbeat task of each watched peer.
	heartbeatSignals map[*node.Peer]platform.Signal
}

// New returns a manager that answers peers. Run makes it act.
func New(n *node.Node, keeper *epoch.Keeper, repairer *repair.Repairer) *Manager {
	return &Manager{
		node: n, keeper: keeper, repairer: repairer, tickSignal: n.Runtime.NewSignal(),
		monitor: membership.NewMonitor(n.Name, n.Runtime.Now()), heartbeatSignals: map[*node.Peer]platform.Signal{},
	}
}

// SpaceLevel returns the level of the member with the least space.
// It follows the membership at once, because a write that a new member cannot store ends the epoch.
func (m *Manager) SpaceLevel() protocol.SpaceLevel {
	level, projection := protocol.SpaceLevel(m.ownSpaceLevel.Load()), m.keeper.View().Projection
	for _, peer := range m.node.Topology().Peers {
		if peerLevel := peer.LastHeartbeat().Space; peerLevel > level && projection.FindMember(peer.Name) >= 0 {
			level = peerLevel
		}
	}
	return level
}

// Run watches the chain. It never returns.
func (m *Manager) Run() {
	if network, isCertified := m.node.Network.(platform.CertifiedNetwork); isCertified {
		m.node.Runtime.Go(func() { m.runCertificateChecks(network) })
	}
	for {
		interval := tickInterval
		if topology := m.node.Topology(); topology.Chain != nil && m.tick(topology) {
			interval = stableTickInterval
		}
		m.tickSignal.Wait(context.Background(), interval)
	}
}

func (m *Manager) tick(topology *node.Topology) (isStable bool) {
	n, view := m.node, m.keeper.View()
	if topology.Chain.IsLost(n.Name) {
		m.keeper.Halt(errors.New("this server was declared lost; power it off"))
	}
	state := membership.State{History: view.History, Chain: topology.Chain, ChainsVersion: topology.Map.ChainsVersion, SealedAt: m.keeper.SealedAt()}
	if view.IsServing() {
		state.CommitPendingSince = view.Replica.Progress().PendingSince
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	own := m.buildHeartbeat(view)
	m.monitor.RecordReply(own)
	m.ownSpaceLevel.Store(uint32(own.Space))
	for _, peer := range topology.Peers {
		if m.heartbeatSignals[peer] == nil {
			signal := m.keeper.Subscribe()
			m.heartbeatSignals[peer] = signal
			n.Runtime.Go(func() { m.runHeartbeats(peer, signal) })
		}
	}

	// Test writes of a server on probation are compared with those of the members.
	if !view.IsServing() || len(view.Projection.Members) <= len(topology.ListAnsweringPeers()) {
		m.startExclusive(&m.isProbing, m.probeDisk)
	}
	if plan := m.monitor.Decide(state); plan != nil {
		m.startExclusive(&m.isProposing, func() { m.runProposal(view, topology.Chain, plan) })
	}
	if view.IsServing() && view.Replica.IsHead() {
		if next := m.monitor.PlanMapChange(topology.Map, view.History); next != nil {
			m.startExclusive(&m.isChangingMap, func() { m.changeMap(next) })
		}
	}
	return m.monitor.IsStable()
}

func (m *Manager) startExclusive(isRunning *atomic.Bool, task func()) {
	if isRunning.CompareAndSwap(false, true) {
		m.node.Runtime.Go(func() {
			task()
			isRunning.Store(false)
		})
	}
}

func (m *Manager) changeMap(next *cluster.Map) {
	n := m.node
	err := n.RefreshMap()
	if err == nil && n.Topology().MapVersion() == next.Version-1 {
		var isCommitted bool
		if isCommitted, err = n.CommitMap(next); isCommitted {
			n.Logger.Info("servers of the chain changed in the cluster map", "version", next.Version)
		}
	}
	if err != nil {
		n.Logger.Warn("changing the cluster map failed", "version", next.Version, "error", err)
	}
	platform.Sleep(n.Runtime, time.Second)
}
