package topology

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// storedMapTimeout and one registry read stay within the 5 s in which a revocation takes effect.
const storedMapTimeout = 3 * time.Second

// RefreshStoredMap reads the registry's map soon after start-up, since the stored one may lack
// revocations and the first poll is late. An active server that has heard from a peer needs no
// read: one of them proposes an epoch or is serving, and heartbeats spread its map. It blocks.
func (t *Tracker) RefreshStoredMap() {
	t.Runtime.Sleep(storedMapTimeout)
	snapshot := t.Snapshot()
	if t.Runtime.IsStopped() || snapshot.Chain == nil {
		return
	}
	server := snapshot.Chain.FindServer(t.Name)
	hasHeardPeer := slices.ContainsFunc(snapshot.Peers, func(peer *Peer) bool { return peer.LastHeartbeat().MapVersion > 0 })
	if server != nil && server.State == cluster.ServerActive && hasHeardPeer {
		return
	}
	if err := t.RefreshMap(); err != nil {
		t.Logger.Warn("the stored cluster map may be outdated", "error", err)
	}
}
