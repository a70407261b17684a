package manager

// This file keeps a server out of the chain if its release is unsupported, or cannot read the cluster map.

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// checkMapFormat refuses the server called name if its release is unsupported, or it cannot read the cluster map.
func (m *Manager) checkMapFormat(name string, mapFormat int) error {
	return m.Topology.Snapshot().Map.CheckReaderFormat(name, mapFormat)
}

// checkLogFormats refuses to report on a log whose evidence of a commit this release may overlook.
func checkLogFormats(view *epoch.View, request protocol.SealRequest) error {
	for _, log := range request.Logs {
		if !view.History.Contains(log) {
			continue
		}
		format := view.History.Find(log.Number).LogFormat()
		if format > cluster.LatestLogFormat {
			return fmt.Errorf("epoch %d has log_format=%d, expected at most %d: upgrade this server", log.Number, format, cluster.LatestLogFormat)
		}
	}
	return nil
}

// ListRefusedPeers describes each peer whose last answer to a heartbeat failed checkMapFormat.
func (m *Manager) ListRefusedPeers() (refusals []string) {
	for _, peer := range m.Topology.Snapshot().Peers {
		if mapFormat, hasAnswered := m.peerMapFormats.Load(peer.Name); hasAnswered {
			if err := m.checkMapFormat(peer.Name, mapFormat.(int)); err != nil {
				refusals = append(refusals, err.Error())
			}
		}
	}
	return refusals
}
