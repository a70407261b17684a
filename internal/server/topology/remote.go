package topology

import "github.com/rivenmoor/chainstore/internal/format/cluster"

// FindRemote returns the connections to a server of any chain. They open on first use.
func (t *Tracker) FindRemote(server cluster.Server) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remote := t.remotes[server.Address]
	if remote == nil {
		remote = newPeer(t.Runtime, t.Network, server)
		t.remotes[server.Address] = remote
		t.openPeers = append(t.openPeers, remote)
	}
	return remote
}
