package manager

// This file keeps a server out of the chain if its release is unsupported, or cannot read the cluster map.

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/membership"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// peerRelease is the result of the check of one process of a peer.
type peerRelease struct {
	incarnation uint64
	// refusal is nil for a supported release.
	refusal error
}

// checkMapFormat refuses the server called name if it cannot read the cluster map.
func (m *Manager) checkMapFormat(name string, mapFormat int) error {
	return m.Topology.Snapshot().Map.CheckReaderFormat(name, mapFormat)
}

// checkLogFormats refuses to report on a log whose evidence of a commit this release or the proposer's may overlook.
// This server can have adopted an epoch with marks before the map that excludes such a proposer.
func checkLogFormats(view *epoch.View, request protocol.SealRequest) error {
	for _, log := range request.Logs {
		if !view.History.Contains(log) {
			continue
		}
		format := view.History.Find(log.Number).LogFormat()
		if format > cluster.LatestLogFormat {
			return fmt.Errorf("epoch %d has log_format=%d, expected at most %d: upgrade this server", log.Number, format, cluster.LatestLogFormat)
		}
		if format == cluster.MarkedLog && request.MapFormat < cluster.MarkFormat {
			return fmt.Errorf("epoch %d has log_format=%d, whose marks the proposer would ignore: upgrade it", log.Number, format)
		}
	}
	return nil
}

// verifyPeerRelease fails unless the process that has just answered a heartbeat as incarnation is of a supported
// release. Every release without a negotiated version has protocol.OldestVersion, so its status decides. It blocks.
func (m *Manager) verifyPeerRelease(peer *topology.Peer, incarnation uint64) error {
	if release, isKnown := m.findPeerRelease(peer.Name); isKnown && release.incarnation == incarnation {
		return release.refusal
	}
	version, err := peer.Control.NegotiateVersion(m.Runtime.Context(), membership.AnswerTimeout)
	if err != nil {
		return err
	}
	release := peerRelease{incarnation: incarnation}
	if version == protocol.OldestVersion {
		status, err := topology.FetchStatus(peer.Control, m.ClusterID, peer.Name)
		if err != nil {
			return err
		}
		release = peerRelease{status.Incarnation, status.CheckRelease()}
	}
	if release.refusal != nil {
		m.Logger.Error("peer refused", "peer", peer.Name, "error", release.refusal)
	}
	m.peerReleases.Store(peer.Name, release)
	return release.refusal
}

func (m *Manager) findPeerRelease(name string) (release peerRelease, isKnown bool) {
	stored, _ := m.peerReleases.Load(name)
	release, isKnown = stored.(peerRelease)
	return release, isKnown
}

// CheckSenderRelease refuses a heartbeat of the server called name, on a connection of that version, unless it is known to be of
// a supported release. A server seals and admits only those that answer its heartbeats. It does not block.
func (m *Manager) CheckSenderRelease(name string, version protocol.Version) error {
	if version > protocol.OldestVersion {
		return nil
	}
	release, isKnown := m.findPeerRelease(name)
	if !isKnown {
		m.Epochs.RequestCatchUp()
		return protocol.Errorf(protocol.Unavailable, "%s has not verified the release of %.100q yet", m.Name, name)
	}
	return release.refusal
}

// ListRefusedPeers describes each peer whose last process was of an unsupported release.
func (m *Manager) ListRefusedPeers() (refusals []string) {
	for _, peer := range m.Topology.Snapshot().Peers {
		if release, _ := m.findPeerRelease(peer.Name); release.refusal != nil {
			refusals = append(refusals, release.refusal.Error())
		}
	}
	return refusals
}
