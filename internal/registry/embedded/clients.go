package embedded

import (
	"context"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"github.com/rivenmoor/chainstore/internal/base/logqueue"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

const handshakeTimeout = 10 * time.Second

// serveClients serves etcd's gRPC API once the member has caught up, until ctx ends or
// the listener fails. Before that the address refuses connections, so that servers go
// to another node at once.
//
// etcd's own client listener is too slow for a fleet that restarts: it queues connections
// until ReadyNotify, parses the key pair for each handshake, and passes gRPC through
// net/http. See journal/registry-restart.md.
func (n *node) serveClients(ctx context.Context, server *etcdserver.EtcdServer) error {
	for waitForCatchUp(ctx, server) != nil {
		if err := platform.SleepContext(ctx, pollInterval); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", n.ClientAddress)
	if err != nil {
		return err
	}
	auditLog := audit.NewLog(logqueue.SelectDirectHandler(n.Logger), false)
	go auditLog.Run(ctx)
	// Stop closes connections only after every handshake has ended, which may be after etcd has stopped.
	interceptRequest := func(callContext context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if ctx.Err() != nil {
			return nil, rpctypes.ErrGRPCStopped
		}
		if _, isProbe := request.(*etcdserverpb.StatusRequest); isProbe {
			_ = grpc.SetHeader(callContext, metadata.MD{peersHeader: n.listPeerAddresses()}) // Without it the prober uses the membership.
		}
		response, err := callMember(server.Cluster(), server.MemberID(), func() (any, error) { return handler(callContext, request) })
		if status, isStatus := response.(*etcdserverpb.StatusResponse); isStatus && err == nil && n.hasDifferentKeys.Load() {
			status.Errors = append(status.Errors, etcdregistry.DifferentKeysError)
		}
		auditWrite(callContext, auditLog, request, response, err)
		return response, err
	}
	grpcServer := v3rpc.Server(server, n.serverTLS(), interceptRequest, grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}))
	context.AfterFunc(ctx, grpcServer.Stop)
	return grpcServer.Serve(listener)
}

// callMember turns a panic of call into an error if cluster no longer has memberID.
// etcd's Status handler panics between a member's removal and its stop.
func callMember(cluster api.Cluster, memberID types.ID, call func() (any, error)) (response any, err error) {
	defer func() {
		if cluster.Member(memberID) == nil && recover() != nil {
			err = rpctypes.ErrGRPCStopped
		}
	}()
	return call()
}
