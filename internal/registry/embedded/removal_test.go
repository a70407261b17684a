package embedded

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestRemovedMemberReturnsAnErrorInsteadOfPanicking(t *testing.T) {
	ports, err := localcluster.ReservePorts(2)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	n := &node{directory: &dataDirectory{path: t.TempDir()}, Config: Config{
		Name: "node", Peers: []Peer{{Name: "node", Address: fmt.Sprint("127.0.0.1:", ports.Base)}},
		ClientAddress: fmt.Sprint("127.0.0.1:", ports.Base+1), Logger: slog.New(slog.DiscardHandler),
	}}
	etcd, err := n.startEtcd(startPlan{mode: modeBootstrap})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { closeEtcd(etcd) })
	var group sync.WaitGroup
	group.Go(func() { _ = n.serveClients(t.Context(), etcd.Server) }) // After an error no probe succeeds.
	t.Cleanup(group.Wait)
	conn, err := etcdregistry.Dial(n.ClientAddress, nil)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	probeStatus := func() error {
		_, err := etcdserverpb.NewMaintenanceClient(conn).Status(t.Context(), &etcdserverpb.StatusRequest{})
		return err
	}
	testutil.WaitUntil(t, "the member answers a probe", probeStatus)
	<-etcd.Server.ReadyNotify()

	// A committed removal does this first, and stops the member later.
	etcd.Server.Cluster().(*membership.RaftCluster).RemoveMember(etcd.Server.MemberID(), membership.ApplyBoth)
	if err := probeStatus(); !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("error = %v, expected ErrGRPCStopped", err)
	}
}
