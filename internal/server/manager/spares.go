package manager

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// spareTimeout covers the handshakes of a new connection on a slow link.
	spareTimeout    = 5 * time.Second
	spareRetryDelay = time.Second
	// spareProbeInterval separates the test writes of a server in no chain, which has no other writes.
	spareProbeInterval = 30 * time.Second
)

// changeServers commits next, the successor of current, unless it assigns a spare that cannot join the chain, or hold its data.
func (m *Manager) changeServers(current, next *cluster.Map) {
	for _, spare := range current.Spares {
		if next.FindChain(spare.Name) == nil {
			continue
		}
		if err := m.checkSpare(current, spare); err != nil {
			m.mutex.Lock()
			isRepeated := m.monitor.RecordSpareFailure(spare.Name)
			m.mutex.Unlock()
			if !isRepeated {
				m.Logger.Warn("a spare is skipped", "spare", spare.Name, "error", err)
			}
			m.Runtime.Sleep(spareRetryDelay)
			return
		}
	}
	m.changeMap(next)
}

func (m *Manager) checkSpare(current *cluster.Map, spare cluster.Server) error {
	client := m.Topology.FindRemote(spare).Control
	defer client.Disconnect()
	var status protocol.ServerStatus
	if err := client.CallJSON(context.Background(), protocol.TypeStatus, nil, &status, spareTimeout); err != nil {
		return err
	}
	if status.Name != spare.Name || status.ClusterID != m.ClusterID {
		return fmt.Errorf("server %q of cluster %q answers at its address %s", status.Name, status.ClusterID, spare.Address)
	}
	peerBytes, _ := m.findCopyBytes()
	dataBytes := min(m.Repairer.FindDeficit(m.Epochs.View()).VisibleBytes, protocol.SumUsedBytes(m.Store.Health().Disks), peerBytes)
	return cmp.Or(status.CheckUnused(current), status.CheckSpace(dataBytes))
}
