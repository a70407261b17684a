// Package manager is the chain manager of one server. It exchanges heartbeats
// with the chain's other servers, carries out the decisions of package
// membership, and answers other proposers.
package manager

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// Each tick wakes the process, so a stable chain ticks less often. Both scale with the failure timeout, like heartbeatInterval.
	tickInterval       = 100 * time.Millisecond
	stableTickInterval = 500 * time.Millisecond
	// proposalRetryDelay follows a proposal that did not end in a new epoch.
	proposalRetryDelay = 250 * time.Millisecond
)

// Manager is safe for concurrent use.
type Manager struct {
	Config
	// IsFetching, unless nil, reports whether a fill makes progress. It is set before the first use of the manager.
	IsFetching func() bool
	// Peaks has the rates of the chain's log. PeakSignal is notified when the peak of a day rises.
	Peaks      stats.PeakMeter
	PeakSignal platform.Signal
	// tickSignal makes Run decide at once.
	tickSignal         platform.Signal
	probes             stats.DiskTimer
	ownSpaceLevel      atomic.Uint32
	isRefusingForwards atomic.Bool
	isLogUnwritable    atomic.Bool
	hasLateTimer       atomic.Bool
	ownIngestLimit     atomic.Pointer[uint64]
	// certificate is nil without TLS.
	certificate atomic.Pointer[certificateState]
	// peerMapFormats holds, by server name, the MapFormat of its last answer to a heartbeat.
	peerMapFormats sync.Map
	// At most one task of each kind runs.
	isProposing, isProbing, isChangingMap, isRereading atomic.Bool

	mutex   sync.Mutex
	monitor *membership.Monitor
	// heartbeatSignals wakes the heartbeat task of each watched peer.
	heartbeatSignals map[*topology.Peer]platform.Signal
	// usageChangeTime is since when the map's UsedPercent has been out of date, or zero.
	usageChangeTime time.Time
	// serverChangeTime is since when a change of the chain's servers has been due, or zero.
	serverChangeTime   time.Time
	wasRemovalImminent bool
	admissionBackoff   admissionBackoff
}

// New returns a manager that answers peers. Run makes it act.
func New(config Config) *Manager {
	return &Manager{
		Config: config, tickSignal: config.Runtime.NewSignal(), PeakSignal: config.Runtime.NewSignal(),
		monitor: membership.NewMonitor(config.Name, config.Runtime.Now()), heartbeatSignals: map[*topology.Peer]platform.Signal{},
	}
}

// SpaceLevel returns the level of the member with the least space.
// It follows the membership at once, because a write that a new member cannot store ends the epoch.
func (m *Manager) SpaceLevel() protocol.SpaceLevel {
	level, projection := protocol.SpaceLevel(m.ownSpaceLevel.Load()), m.Epochs.View().Projection
	for _, peer := range m.Topology.Snapshot().Peers {
		if peerLevel := peer.LastHeartbeat().Space; peerLevel > level && projection.FindMember(peer.Name) >= 0 {
			level = peerLevel
		}
	}
	return level
}

// HasForwardSpace reports whether every member stores a forward, whatever SpaceLevel returns.
func (m *Manager) HasForwardSpace() bool {
	projection := m.Epochs.View().Projection
	return !m.isRefusingForwards.Load() && !slices.ContainsFunc(m.Topology.Snapshot().Peers, func(peer *topology.Peer) bool {
		return projection.FindMember(peer.Name) >= 0 && refusesForwards(peer.LastHeartbeat())
	})
}

func refusesForwards(heartbeat *protocol.Heartbeat) bool {
	return heartbeat.Space == protocol.SpaceExhausted && !heartbeat.HasForwardSpace
}

// HasUnwritableMember reports whether a member can store no batch, so that a write would end the epoch.
func (m *Manager) HasUnwritableMember() bool {
	projection := m.Epochs.View().Projection
	return m.isLogUnwritable.Load() || slices.ContainsFunc(m.Topology.Snapshot().Peers, func(peer *topology.Peer) bool {
		return peer.LastHeartbeat().IsLogUnwritable && projection.FindMember(peer.Name) >= 0
	})
}

// IngestLimit returns the lowest limit of a member in bytes per second, or nil if none has one.
func (m *Manager) IngestLimit() *uint64 {
	limit := m.ownIngestLimit.Load()
	projection := m.Epochs.View().Projection
	for _, peer := range m.Topology.Snapshot().Peers {
		peerLimit := peer.LastHeartbeat().IngestLimit
		if peerLimit != nil && (limit == nil || *peerLimit < *limit) && projection.FindMember(peer.Name) >= 0 {
			limit = peerLimit
		}
	}
	return limit
}

// Run watches the chain until Runtime stops.
func (m *Manager) Run() {
	if network, isCertified := m.Network.(platform.CertifiedNetwork); isCertified {
		m.Runtime.Go(func() { m.runCertificateChecks(network) })
	}
	lastProbeTime := m.Runtime.Now()
	for !m.Runtime.IsStopped() {
		interval := tickInterval
		snapshot := m.Topology.Snapshot()
		if snapshot.Chain == nil && m.Runtime.Now().Sub(lastProbeTime).Abs() >= spareProbeInterval {
			lastProbeTime = m.Runtime.Now()
			m.Store.StartProbes()
		}
		if snapshot.Chain != nil && m.tick(snapshot) {
			interval = stableTickInterval
		}
		m.waitForSignal(m.tickSignal, interval)
	}
}

func (m *Manager) tick(snapshot *topology.Snapshot) (isStable bool) {
	view := m.Epochs.View()
	if snapshot.Chain.IsLost(m.Name) {
		m.Epochs.Halt(errors.New("this server was declared lost; power it off"))
	}
	state := membership.State{History: view.History, Chain: snapshot.Chain, ChainsVersion: snapshot.Map.ChainsVersion, SealedAt: m.Epochs.SealedAt()}
	state.FailureTimeout = snapshot.Map.FailureTimeout()
	state.MapFormat = snapshot.Map.SelectFormat()
	state.IsWaiverDue = len(m.ListWaiverChanges(view.History)) > 0
	if view.IsServing() {
		state.ArrivedBytes = view.Replica.MeasureArrivedBytes()
		progress := view.Replica.Progress()
		state.HasPartialBatch = state.ArrivedBytes > progress.Received
		state.CommitPendingSince, state.CommitTime = progress.PendingSince, progress.CommitTime
		state.ReceiptPendingSince = view.Replica.FindOldestPendingTime()
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	own := m.buildHeartbeat(view)
	m.monitor.RecordReply(own)
	m.ownSpaceLevel.Store(uint32(own.Space))
	m.isRefusingForwards.Store(refusesForwards(&own))
	m.isLogUnwritable.Store(own.IsLogUnwritable)
	for _, peer := range snapshot.Peers {
		if m.heartbeatSignals[peer] == nil {
			signal := m.Epochs.Subscribe()
			m.heartbeatSignals[peer] = signal
			m.Runtime.Go(func() { m.runHeartbeats(peer, signal) })
		}
	}

	// Test writes of a server on probation are compared with those of the members.
	if !view.IsServing() || len(view.Projection.Members) <= len(snapshot.ListAnsweringPeers()) {
		m.startExclusive(&m.isProbing, m.probeDisk)
	}
	progress := m.Handovers.Advance(view, &own)
	state.IsHandoverDue = progress.IsDue
	previousTimeout := m.monitor.FailureTimeout()
	if plan := m.monitor.Decide(state); plan != nil && !m.admissionBackoff.isDelaying(view, plan, m.Runtime.Now()) {
		m.startExclusive(&m.isProposing, func() { m.runProposal(view, snapshot.Chain, plan) })
	}
	if timeout := m.monitor.FailureTimeout(); timeout != previousTimeout {
		m.Logger.Info("the failure timeout changed", "timeout", timeout, "configured", state.FailureTimeout)
		m.wakeHeartbeats()
	}
	m.startCPUTest()
	if m.monitor.IsSendingDelayedBatch() {
		m.ReportDelayedCommit()
	}
	// A registry node that hangs is thus found while the fault is being detected, and not by the proposal.
	isRemovalImminent := m.monitor.IsRemovalImminent()
	if isRemovalImminent && !m.wasRemovalImminent {
		m.Epochs.RequestCatchUp()
	}
	m.wasRemovalImminent = isRemovalImminent
	for _, peer := range snapshot.Peers {
		if m.monitor.StartLinkTest(peer.Name) {
			timeout := m.monitor.ComputeLinkTestTimeout(peer.Name)
			m.Runtime.Go(func() { m.testLink(peer, own, timeout) })
		}
	}
	if test := m.monitor.StartBandwidthTest(); test != nil {
		m.Runtime.Go(func() { m.testBandwidth(test, own) })
	}
	if m.Peaks.Observe(m.Runtime.Now(), own.Epoch.Number, own.Watermark) {
		m.PeakSignal.Notify()
	}
	if view.IsServing() {
		m.startMapChanges(snapshot, view, own)
	}
	return m.monitor.IsStable() && !progress.IsBusy
}

// startMapChanges commits the changes of the map that are due on a serving member. The caller holds mutex.
func (m *Manager) startMapChanges(snapshot *topology.Snapshot, view *epoch.View, own protocol.Heartbeat) {
	stagger := time.Duration(view.Replica.Index) * handover.MemberStagger
	if next := m.planUsageChange(snapshot, view, own, usageDelay+stagger); next != nil {
		m.startExclusive(&m.isChangingMap, func() { m.changeMap(next) })
	}
	next := m.monitor.PlanMapChange(snapshot.Map, view.History)
	if next == nil {
		m.serverChangeTime = time.Time{}
		return
	}
	if m.serverChangeTime.IsZero() {
		m.serverChangeTime = m.Runtime.Now()
	}
	if m.Runtime.Now().Sub(m.serverChangeTime).Abs() >= stagger {
		m.startExclusive(&m.isChangingMap, func() { m.changeServers(snapshot.Map, next) })
	}
}

func (m *Manager) startExclusive(isRunning *atomic.Bool, task func()) {
	if isRunning.CompareAndSwap(false, true) {
		m.Runtime.Go(func() {
			task()
			isRunning.Store(false)
		})
	}
}

func (m *Manager) changeMap(next *cluster.Map) {
	err := m.Topology.RefreshMap()
	if err == nil && m.Topology.Snapshot().MapVersion() == next.Version-1 {
		var isCommitted bool
		if isCommitted, err = m.Topology.CommitMap(next); isCommitted {
			m.Logger.Info("the chain changed in the cluster map", "version", next.Version)
		}
	}
	if err != nil {
		m.Logger.Warn("changing the cluster map failed", "version", next.Version, "error", err)
	}
	m.Runtime.Sleep(time.Second)
}
