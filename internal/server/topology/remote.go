package topology

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const statusTimeout = time.Second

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

// FetchMapFrom installs the newest map that one of servers has, with its revocation lists. It
// fails if none has a newer map than this server's. servers need not be peers. It blocks.
func (t *Tracker) FetchMapFrom(servers []cluster.Server) error {
	responses := make([]protocol.TopologyResponse, len(servers))
	failures := make([]error, len(servers))
	platform.RunParallel(t.Runtime, len(servers), len(servers), func(index int) {
		request := protocol.TopologyRequest{KnownMapVersion: t.Snapshot().MapVersion(), MapFormat: cluster.LatestFormat}
		failures[index] = t.FindRemote(servers[index]).Control.CallJSON(context.Background(), protocol.TypeTopology, request, &responses[index], peerTimeout)
	})
	var newest *cluster.Map
	var source *Peer
	for index, response := range responses {
		if m := response.Map; failures[index] == nil && m != nil && m.ClusterID == t.ClusterID && (newest == nil || m.Version > newest.Version) {
			newest, source = m, t.FindRemote(servers[index])
		}
	}
	if newest == nil {
		return errors.Join(fmt.Errorf("none of %d servers sent a cluster map", len(servers)), errors.Join(failures...))
	}
	if err := newest.Validate(); err != nil {
		return err
	}
	return t.installMap(newest, t.loadRevocationList, func(name string) []byte { return fetchRevocationListFrom([]*Peer{source}, name) })
}

// FetchStatus returns the status of the server at the address of client, if that is the one called name. It blocks.
func FetchStatus(client *transport.Client, clusterID, name string) (*protocol.ServerStatus, error) {
	status := &protocol.ServerStatus{}
	if err := client.CallJSON(context.Background(), protocol.TypeStatus, nil, status, statusTimeout); err != nil {
		return nil, err
	}
	if status.Name != name || status.ClusterID != clusterID {
		return nil, fmt.Errorf("server %q of cluster %q answers at the address of %s", status.Name, status.ClusterID, name)
	}
	return status, nil
}
