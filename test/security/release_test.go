//go:build linux && long

package security_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// callOnConn sends one request on conn, which has none in flight, and returns its refusal.
func callOnConn(t *testing.T, conn *transport.Conn, requestType protocol.Type, request any) error {
	conn.Send(transport.Frame{Type: requestType, CallID: 1, Prefix: transport.EncodeJSON(request)})
	header, body, err := clustertest.ReadResponse(conn)
	testutil.RequireNoError(t, err)
	return transport.DecodeResponse(header, body)
}

func TestEarlierReleaseCannotUndoRevocations(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HasUnfinishedUpgrade: true})
	admin := createWriter(t, c)
	admin.token = createToken(t, c, "administrator", "--role=admin")
	head, epoch := connectToHead(t, c, admin, 0)
	projections, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	config := loadNodeTLS(t, c.Directory.NodeDirectory(c.Inventory.Servers[1]))
	// callAsServer sends no hello if statedFormat is zero.
	callAsServer := func(statedFormat int, requestType protocol.Type, request any) error {
		stream, err := platform.TLS{Client: func() *tls.Config { return config }}.Dial(projections[len(projections)-1].Head().Address, requestTimeout)
		testutil.RequireNoError(t, err)
		conn := transport.NewConn(platform.System{}, stream)
		defer conn.Close()
		if statedFormat != 0 {
			testutil.RequireNoError(t, callOnConn(t, conn, protocol.TypeHello, protocol.HelloRequest{MapFormat: statedFormat}))
		}
		return callOnConn(t, conn, requestType, request)
	}
	expectResult := func(name string, actual, expected error) {
		if !errors.Is(actual, expected) {
			t.Errorf("%s = %v, expected %v", name, actual, expected)
		}
	}

	expectResult("relay without a hello", callAsServer(0, protocol.TypeSpace, epoch), protocol.Unavailable)
	expectResult("relay of an unsupported release", callAsServer(cluster.HandoverFormat, protocol.TypeSpace, epoch), protocol.Unavailable)
	expectResult("relay of the oldest supported release", callAsServer(cluster.OldestSupportedFormat, protocol.TypeSpace, epoch), nil)

	next := c.FetchClusterMap().Next()
	next.MinimumFormat = cluster.LatestFormat
	expectResult("change of the format by the oldest supported release", callAsServer(cluster.OldestSupportedFormat, protocol.TypeChangeMap, next), nil)
	expectResult("relay of a server that cannot read the map", callAsServer(cluster.HandoverFormat, protocol.TypeSpace, epoch), protocol.Unavailable)
	heartbeat := protocol.Heartbeat{ClusterID: next.ClusterID, Name: c.Inventory.Servers[1].Name}
	expectResult("heartbeat of a server that cannot read the map", callAsServer(cluster.HandoverFormat, protocol.TypeHeartbeat, heartbeat), protocol.Unavailable)
	seal := protocol.SealRequest{ClusterID: next.ClusterID, MapFormat: cluster.HandoverFormat, Epoch: projections[len(projections)-1].ID()}
	expectResult("seal by a server that cannot read the map", callAsServer(cluster.HandoverFormat, protocol.TypeSeal, seal), protocol.Unavailable)
	// The new format makes the chain start an epoch with marks.
	testutil.WaitUntilTrue(t, "a relay names the current epoch", func() bool {
		projections, err = c.Client.Epochs(t.Context(), 0)
		testutil.RequireNoError(t, err)
		err = callAsServer(cluster.LatestFormat, protocol.TypeSpace, projections[len(projections)-1].ID())
		return !errors.Is(err, protocol.WrongEpoch)
	})
	expectResult("relay of this release", err, nil)
	expectResult("change by a command that cannot read the map", callAsServer(cluster.HandoverFormat, protocol.TypeChangeMap, next.Next()), protocol.InvalidArgument)
	expectResult("change by this release", head.CallJSON(t.Context(), protocol.TypeChangeMap, next.Next(), nil, requestTimeout), nil)

	freeze := protocol.FreezeRequest{ClusterID: next.ClusterID, MapFormat: cluster.HandoverFormat}
	expectResult("freeze by a command that cannot read the map", head.CallJSON(t.Context(), protocol.TypeFreeze, freeze, nil, requestTimeout), protocol.InvalidArgument)
	freeze.MapFormat = cluster.LatestFormat
	expectResult("freeze by this release", head.CallJSON(t.Context(), protocol.TypeFreeze, freeze, nil, requestTimeout), nil)
}
