package handover

import (
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
)

// fixture is the Topology, Epochs and Finder of server a0. Servers without a handler refuse connections.
type fixture struct {
	Finder
	hasUnidentifiedLoss bool
	t                   *testing.T
	view                *epoch.View
	peers               []*topology.Peer
	handlers            map[string]servertest.Handler
	findError           error

	mutex      sync.Mutex
	clusterMap *cluster.Map
	mapSources []cluster.Server
	remotes    map[string]*topology.Peer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, clusterMap: newTestMap(1, 3), handlers: map[string]servertest.Handler{}, remotes: map[string]*topology.Peer{}}
	first := servertest.NewProjection(nil, nil, "a0", "b0")
	f.view = &epoch.View{History: servertest.NewHistory(t, first), Projection: first, Replica: servertest.StartReplica(t, first, "a0")}
	f.peers = []*topology.Peer{{Name: "b0"}}
	return f
}

func (f *fixture) buildConfig() Config {
	return Config{Name: "a0", Runtime: platform.System{}, Logger: servertest.Logger, Topology: f, Epochs: f, Finder: f}
}

func (f *fixture) View() *epoch.View { return f.view }
func (f *fixture) RequestCatchUp()   {}

func (f *fixture) Confirm(*epoch.View) error { return nil }
func (f *fixture) RefreshMap() error         { return nil }

func (f *fixture) FindResult(*epoch.View, lookup.Search) (lookup.Result, error) {
	return lookup.Result{HasUnidentifiedLoss: f.hasUnidentifiedLoss}, f.findError
}

func (f *fixture) Snapshot() *topology.Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.clusterMap == nil {
		return &topology.Snapshot{}
	}
	return &topology.Snapshot{Map: f.clusterMap, Chain: &f.clusterMap.Chains[0], Peers: f.peers}
}

func (f *fixture) CommitMap(next *cluster.Map) (bool, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.clusterMap = next
	return true, nil
}

func (f *fixture) FindRemote(server cluster.Server) *topology.Peer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.remotes[server.Name] == nil {
		f.remotes[server.Name] = servertest.NewPeer(f.t, server.Name, f.handlers[server.Name])
	}
	return f.remotes[server.Name]
}

func (f *fixture) FetchMapFrom(servers []cluster.Server) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.mapSources = append(f.mapSources, servers...)
	return nil
}
