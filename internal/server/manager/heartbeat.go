package manager

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/node"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	heartbeatInterval = 330 * time.Millisecond
	// minimumHeartbeatInterval bounds the heartbeats that events trigger.
	minimumHeartbeatInterval = 5 * time.Millisecond
	probeInterval            = 500 * time.Millisecond
	// A finished write describes the disk for latencyLifetime, and a write error keeps
	// the server out of new epochs for failureLifetime.
	latencyLifetime = 2 * time.Second
	failureLifetime = 2 * time.Second
)

// buildHeartbeat returns this server's state. The caller holds mutex.
func (m *Manager) buildHeartbeat(view *epoch.View) protocol.Heartbeat {
	n, now := m.node, m.node.Runtime.Now()
	m.monitor.Tick(now)
	isWithin := func(at time.Time, lifetime time.Duration) bool { return !at.IsZero() && now.Sub(at).Abs() < lifetime }
	measureLatency := func(activity node.DiskActivity) time.Duration {
		latency := m.monitor.MeasureSince(activity.RunningSince)
		if isWithin(activity.SucceededAt, latencyLifetime) {
			// Both terms exclude pauses of this process.
			latency = max(latency, m.monitor.MeasureSince(activity.StartedAt)-m.monitor.MeasureSince(activity.SucceededAt))
		}
		return latency
	}
	topology, health, writes, probes := n.Topology(), n.Store.Health(), m.keeper.LogWrites.Activity(), m.probes.Activity()
	heartbeat := protocol.Heartbeat{
		ClusterID: n.ClusterID, Chain: topology.Chain.ID, Name: n.Name, Incarnation: n.Incarnation,
		MapVersion: topology.Map.Version, Epoch: view.Projection.ID(), IsServing: view.IsServing(),
		DiskLatency:  measureLatency(probes),
		HasFailed:    isWithin(writes.FailedAt, failureLifetime) || m.keeper.IsAdoptionFailing() || m.keeper.HaltCause() != nil,
		IsProbeValid: isWithin(probes.SucceededAt, latencyLifetime) && probes.SucceededAt.After(probes.FailedAt),
		HasAllDisks:  health.HasAllDisks && !m.isRereading.Load(),
		MissingBytes: new(m.repairer.FindDeficit(view).MissingBytes),
	}
	if certificate := m.certificate.Load(); certificate != nil {
		heartbeat.CertificateID, heartbeat.CertificateError = certificate.id, certificate.failure
		heartbeat.HasFailed = heartbeat.HasFailed || certificate.failure != ""
	}
	if heartbeat.IsServing {
		heartbeat.Watermark = view.Replica.Watermark()
		if writes.RunningSince.IsZero() || view.Replica.IsWriting() {
			heartbeat.DiskLatency = max(heartbeat.DiskLatency, measureLatency(writes))
		}
	}
	if health.IsExhausted {
		heartbeat.Space = protocol.SpaceExhausted
	} else if health.IsFull {
		heartbeat.Space = protocol.SpaceFull
	}
	for _, peer := range topology.Peers {
		if _, isAnswering := m.monitor.FindHeartbeat(peer.Name); isAnswering {
			heartbeat.Reaches = append(heartbeat.Reaches, peer.Name)
		}
	}
	return heartbeat
}

func (m *Manager) probeDisk() {
	if err := m.probes.Measure(m.node.Runtime, m.node.Store.Probe); err != nil {
		m.node.Logger.Warn("test write failed", "error", err)
	}
	platform.Sleep(m.node.Runtime, probeInterval)
}

// checkChain refuses a message from another cluster or chain.
func (m *Manager) checkChain(clusterID string, chainID uint32) error {
	if chain := m.node.Topology().Chain; chain == nil || chain.ID != chainID || clusterID != m.node.ClusterID {
		m.keeper.RequestCatchUp()
		return protocol.Errorf(protocol.InvalidArgument, "%s is not in chain %d of cluster %q", m.node.Name, chainID, clusterID)
	}
	return nil
}

// AnswerHeartbeat returns this server's state. A heartbeat counts as evidence
// only when it is a reply, which proves both directions of the link; a request
// that shows news merely triggers one. It does not block.
func (m *Manager) AnswerHeartbeat(request protocol.Heartbeat) (protocol.Heartbeat, error) {
	if err := m.checkChain(request.ClusterID, request.Chain); err != nil {
		return protocol.Heartbeat{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer := m.node.Topology().FindPeer(request.Name); peer == nil {
		m.keeper.RequestCatchUp()
	} else if signal := m.heartbeatSignals[peer]; signal != nil && hasNews(peer.LastHeartbeat(), &request) {
		signal.Notify()
	}
	return m.buildHeartbeat(m.keeper.View()), nil
}

func hasNews(previous, next *protocol.Heartbeat) bool {
	return previous.Incarnation != next.Incarnation || previous.Epoch != next.Epoch || previous.HasFailed != next.HasFailed ||
		previous.IsServing != next.IsServing || previous.Space != next.Space || len(previous.Reaches) < len(next.Reaches)
}

// runHeartbeats watches one peer until it leaves the cluster map.
func (m *Manager) runHeartbeats(peer *node.Peer, signal platform.Signal) {
	n := m.node
	var isCatchingUp atomic.Bool
	verifier := &certificateVerifier{network: n.Network, address: peer.Address}
	for n.Topology().FindPeer(peer.Name) == peer {
		wasSilent := peer.IsSilent()
		if heartbeat, err := m.exchangeHeartbeats(peer, verifier); err != nil {
			// After a broken connection, the next dial tells whether the process is gone.
			if !wasSilent {
				n.Logger.Info("peer stopped answering", "peer", peer.Name, "error", err)
				signal.Notify()
			}
		} else if view := m.keeper.View(); view.History.Contradicts(heartbeat.Epoch) {
			m.keeper.Halt(fmt.Errorf("%w: %s has epoch %v, this server has %v", cluster.ErrConflict, peer.Name, heartbeat.Epoch, view.History.Find(heartbeat.Epoch.Number).ID()))
		} else if heartbeat.Epoch.Number > view.History.Length() || heartbeat.MapVersion > n.Topology().MapVersion() {
			m.startExclusive(&isCatchingUp, func() {
				if err := m.keeper.CatchUpFromPeer(peer); err != nil {
					n.Logger.Warn("catching up from a peer failed", "peer", peer.Name, "error", err)
				}
			})
		}
		if signal.Wait(context.Background(), heartbeatInterval) {
			platform.Sleep(n.Runtime, minimumHeartbeatInterval)
		}
	}
	peer.Control.Disconnect()
	peer.Disconnect()
}

func (m *Manager) exchangeHeartbeats(peer *node.Peer, verifier *certificateVerifier) (*protocol.Heartbeat, error) {
	m.mutex.Lock()
	request := m.buildHeartbeat(m.keeper.View())
	m.mutex.Unlock()

	response := &protocol.Heartbeat{}
	err := peer.Control.CallJSON(context.Background(), protocol.TypeHeartbeat, request, response, membership.AnswerTimeout)
	if err == nil && response.Name != peer.Name {
		err = fmt.Errorf("address %s answers as %q, expected %q", peer.Address, response.Name, peer.Name)
	}
	if err == nil {
		err = verifier.verifyIfChanged(response.CertificateID)
	}
	if err != nil {
		// If the peer's machine restarted, the idle connections are broken too, and would fail their next call.
		peer.Disconnect()
	}
	if errors.Is(err, transport.ErrTimeout) {
		if view := m.keeper.View(); view.IsServing() {
			view.Replica.ResetLink(peer.Name)
		}
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.monitor.Tick(m.node.Runtime.Now())
	if err != nil || hasNews(peer.LastHeartbeat(), response) {
		m.tickSignal.Notify()
	}
	if err != nil {
		peer.RecordHeartbeat(nil)
		m.monitor.RecordFailure(peer.Name, errors.Is(err, syscall.ECONNREFUSED))
		return nil, err
	}
	peer.RecordHeartbeat(response)
	m.monitor.RecordReply(*response)
	return response, nil
}
