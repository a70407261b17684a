package manager

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	heartbeatInterval = 330 * time.Millisecond
	// minimumHeartbeatInterval bounds the heartbeats that events trigger.
	minimumHeartbeatInterval = 5 * time.Millisecond
	probeInterval            = 500 * time.Millisecond
	// reconnectTimeout covers the TCP and TLS handshakes at membership.MaximumRoundTrip.
	reconnectTimeout = 4 * time.Second
	// A finished write describes the disk for latencyLifetime, and a write error keeps
	// the server out of new epochs for failureLifetime.
	latencyLifetime = 2 * time.Second
	failureLifetime = 2 * time.Second
)

// buildHeartbeat returns this server's state. The caller holds mutex.
func (m *Manager) buildHeartbeat(view *epoch.View) protocol.Heartbeat {
	now := m.Runtime.Now()
	m.monitor.Tick(now)
	isWithin := func(at time.Time, lifetime time.Duration) bool { return !at.IsZero() && now.Sub(at).Abs() < lifetime }
	measureLatency := func(activity stats.DiskActivity) time.Duration {
		latency := m.monitor.MeasureSince(activity.RunningSince)
		if isWithin(activity.SucceededAt, latencyLifetime) {
			// Both terms exclude pauses of this process.
			latency = max(latency, m.monitor.MeasureSince(activity.StartedAt)-m.monitor.MeasureSince(activity.SucceededAt))
		}
		return latency
	}
	snapshot, health, writes, probes := m.Topology.Snapshot(), m.Store.Health(), m.LogWrites.Activity(), m.probes.Activity()
	marks := m.MarkWrites.Activity()
	failedAt := slices.MaxFunc([]time.Time{writes.FailedAt, marks.FailedAt}, time.Time.Compare)
	heartbeat := protocol.Heartbeat{
		ClusterID: m.ClusterID, Chain: snapshot.Chain.ID, Name: m.Name, Incarnation: m.Incarnation,
		MapVersion: snapshot.Map.Version, Epoch: view.Projection.ID(), IsServing: view.IsServing(),
		DiskLatency:  measureLatency(probes),
		HasFailed:    isWithin(failedAt, failureLifetime) || health.LacksLogDisk || m.Epochs.IsAdoptionFailing() || m.Epochs.HaltCause() != nil,
		IsProbeValid: isWithin(probes.SucceededAt, latencyLifetime) && probes.SucceededAt.After(probes.FailedAt),
		HasAllDisks:  health.HasAllDisks && health.IsCatalogReady && !m.isRereading.Load(),
		MissingBytes: m.Repairer.FindDeficit(view).ReportMissingBytes(),
	}
	if certificate := m.certificate.Load(); certificate != nil {
		heartbeat.CertificateID, heartbeat.CertificateError = certificate.id, certificate.failure
		heartbeat.HasFailed = heartbeat.HasFailed || certificate.failure != ""
	}
	if heartbeat.IsServing {
		heartbeat.Watermark = view.Replica.Watermark()
		// A write of an earlier epoch, running or finished, delays no commit of this one.
		heartbeat.DiskLatency = max(heartbeat.DiskLatency, measureLatency(view.LogWrites.Activity()), measureLatency(view.MarkWrites.Activity()))
	} else if !writes.RunningSince.IsZero() || !marks.RunningSince.IsZero() {
		// Probation waits for the last log write. After a successful test write, a chain that lacks a second member still admits this server.
		if !heartbeat.IsProbeValid {
			heartbeat.DiskLatency = max(heartbeat.DiskLatency, m.monitor.MeasureSince(writes.RunningSince), m.monitor.MeasureSince(marks.RunningSince))
		}
		heartbeat.IsProbeValid = false
	}
	heartbeat.IsLogUnwritable = probes.FailedAt.After(probes.SucceededAt) && !protocol.HasWorkingLogDisk(health.Disks)
	heartbeat.IsFetching = m.IsFetching != nil && m.IsFetching()
	heartbeat.AcceptIdleTime = m.monitor.MeasureSince(m.LastAcceptTime())
	heartbeat.UsedBytes = new(protocol.SumUsedBytes(health.Disks))
	health = m.DeductMissingBytes(health, snapshot.Chain, heartbeat.MissingBytes)
	heartbeat.AvailableBytes = sumAvailableBytes(health.Disks)
	heartbeat.IngestLimit = health.IngestLimit
	m.ownIngestLimit.Store(health.IngestLimit)
	heartbeat.MapFormat = cluster.LatestFormat
	heartbeat.IsSpaceLow = handover.IsSpaceLow(health.Disks)
	heartbeat.StorageFault = m.Store.FindFault(&health, heartbeat.IsSpaceLow)
	// v0.6 ignores StorageFault, and would end the probation of this server.
	if heartbeat.StorageFault != "" && !heartbeat.IsServing && m.monitor.IsImpaired(m.Name) {
		heartbeat.IsProbeValid = false
	}
	if health.IsExhausted {
		heartbeat.Space = protocol.SpaceExhausted
		heartbeat.HasForwardSpace = health.HasForwardSpace
	} else if health.IsFull {
		heartbeat.Space = protocol.SpaceFull
	}
	for _, peer := range snapshot.Peers {
		m.monitor.AddLinkState(&heartbeat, peer.Name)
	}
	m.monitor.AddEpochState(&heartbeat)
	m.monitor.AddCPUState(&heartbeat)
	return heartbeat
}

func (m *Manager) probeDisk() {
	if err := m.probes.Measure(m.Runtime, m.Store.Probe); err != nil {
		m.Logger.Warn("test write failed", "error", err)
	}
	m.Runtime.Sleep(probeInterval)
}

// checkChain refuses a message from another cluster or chain.
func (m *Manager) checkChain(clusterID string, chainID uint32) error {
	if chain := m.Topology.Snapshot().Chain; chain == nil || chain.ID != chainID || clusterID != m.ClusterID {
		m.Epochs.RequestCatchUp()
		return protocol.Errorf(protocol.InvalidArgument, "%s is not in chain %d of cluster %q", m.Name, chainID, clusterID)
	}
	return nil
}

// AnswerHeartbeat returns this server's state. A heartbeat counts as evidence
// only when it is a reply, which proves both directions of the link; a request
// that shows a changed state triggers one, and any postpones a removal a little. It does not block.
func (m *Manager) AnswerHeartbeat(request protocol.Heartbeat) (protocol.Heartbeat, error) {
	if err := m.checkChain(request.ClusterID, request.Chain); err != nil {
		return protocol.Heartbeat{}, err
	}
	if err := m.checkMapFormat(request.Name, request.MapFormat); err != nil {
		return protocol.Heartbeat{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response := m.buildHeartbeat(m.Epochs.View())
	if peer := m.Topology.Snapshot().FindPeer(request.Name); peer == nil {
		m.Epochs.RequestCatchUp()
	} else if signal := m.heartbeatSignals[peer]; signal != nil {
		m.monitor.RecordRequest(peer.Name)
		if hasStateChanged(peer.LastHeartbeat(), &request) {
			signal.Notify()
		}
	}
	response.Padding = request.Padding
	return response, nil
}

// hasStateChanged reports whether next differs from previous in a way that can change the membership.
func hasStateChanged(previous, next *protocol.Heartbeat) bool {
	return previous.Incarnation != next.Incarnation || previous.Epoch != next.Epoch || previous.HasFailed != next.HasFailed ||
		previous.IsServing != next.IsServing || previous.Space != next.Space || len(previous.Reaches) < len(next.Reaches) ||
		previous.ChangeReason != next.ChangeReason || previous.CPUAvailability != next.CPUAvailability || previous.StorageFault != next.StorageFault
}

// runHeartbeats watches one peer until it leaves the cluster map or Runtime stops.
func (m *Manager) runHeartbeats(peer *topology.Peer, signal platform.Signal) {
	var isCatchingUp atomic.Bool
	verifier := &certificateVerifier{network: m.Network, address: peer.Address}
	for m.Topology.Snapshot().FindPeer(peer.Name) == peer && !m.Runtime.IsStopped() {
		wasSilent := peer.IsSilent()
		if heartbeat, err := m.exchangeHeartbeats(peer, verifier); err != nil {
			// After a broken connection, the next dial tells whether the process is gone.
			if !wasSilent {
				m.Logger.Info("peer stopped answering", "peer", peer.Name, "error", err)
				signal.Notify()
			}
		} else if view := m.Epochs.View(); view.History.Contradicts(heartbeat.Epoch) {
			m.Epochs.Halt(fmt.Errorf("%w: %s has epoch %v, this server has %v", cluster.ErrConflict, peer.Name, heartbeat.Epoch, view.History.FindID(heartbeat.Epoch.Number)))
		} else if heartbeat.Epoch.Number > view.History.Length() || heartbeat.MapVersion > m.Topology.Snapshot().MapVersion() {
			m.startExclusive(&isCatchingUp, func() {
				if err := m.Epochs.CatchUpFromPeer(peer); err != nil {
					m.Logger.Warn("catching up from a peer failed", "peer", peer.Name, "error", err)
				}
			})
		}
		if m.waitForSignal(signal, heartbeatInterval) {
			m.Runtime.Sleep(minimumHeartbeatInterval)
		}
	}
	peer.Close()
	m.Epochs.Unsubscribe(signal)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.heartbeatSignals, peer)
}

// sendHeartbeat decodes the reply of peer into response. roundTrip excludes the handshakes with a silent peer.
func (m *Manager) sendHeartbeat(peer *topology.Peer, response *protocol.Heartbeat) (roundTrip time.Duration, err error) {
	timeout := membership.AnswerTimeout
	if peer.IsSilent() {
		if err := peer.Control.Connect(reconnectTimeout); err != nil {
			return 0, err
		}
		// The last heartbeat may have failed because the round trip has grown.
		timeout *= 2
	}
	m.mutex.Lock()
	request := m.buildHeartbeat(m.Epochs.View())
	m.mutex.Unlock()

	start := m.Runtime.Now()
	err = peer.Control.CallJSON(context.Background(), protocol.TypeHeartbeat, request, response, timeout)
	return min(m.Runtime.Now().Sub(start).Abs(), membership.MaximumRoundTrip), err
}

// hasRestartedUnnoticed reports whether response is from a new process of peer, although no heartbeat has failed.
// Another call has then received the reset of the control connection.
func hasRestartedUnnoticed(peer *topology.Peer, response *protocol.Heartbeat) bool {
	previous := peer.LastHeartbeat()
	return !peer.IsSilent() && previous.Name != "" && previous.Incarnation != response.Incarnation
}

func (m *Manager) exchangeHeartbeats(peer *topology.Peer, verifier *certificateVerifier) (*protocol.Heartbeat, error) {
	response := &protocol.Heartbeat{}
	roundTrip, err := m.sendHeartbeat(peer, response)
	if err == nil && response.Name != peer.Name {
		err = fmt.Errorf("address %s answers as %q, expected %q", peer.Address, response.Name, peer.Name)
	}
	if err == nil {
		m.peerMapFormats.Store(peer.Name, response.MapFormat)
		err = m.checkMapFormat(peer.Name, response.MapFormat)
	}
	if err == nil {
		err = verifier.verifyIfChanged(response.CertificateID, roundTrip)
	}
	if err != nil || hasRestartedUnnoticed(peer, response) {
		// If the peer's machine restarted, its other connections are broken too. A call that awaits
		// its response would last until its timeout, and an idle connection would fail its next call.
		peer.Disconnect()
	}
	if errors.Is(err, transport.ErrTimeout) {
		if view := m.Epochs.View(); view.IsServing() {
			view.Replica.ResetLink(peer.Name)
		}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.Tick(m.Runtime.Now())
	if err != nil || hasStateChanged(peer.LastHeartbeat(), response) {
		m.tickSignal.Notify()
	}
	if err != nil {
		peer.RecordHeartbeat(nil)
		m.monitor.RecordFailure(peer.Name, errors.Is(err, syscall.ECONNREFUSED))
		return nil, err
	}
	peer.RecordHeartbeat(response)
	peer.SetRoundTrip(roundTrip)
	m.monitor.RecordReply(*response)
	m.monitor.RecordRoundTrip(peer.Name, roundTrip)
	return response, nil
}
