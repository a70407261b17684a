package admin

import (
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestSnapshotRefusesAnUnsupportedRelease(t *testing.T) {
	for mapFormat, isSupported := range map[int]bool{0: false, cluster.HandoverFormat: false, cluster.OldestSupportedFormat: true} {
		listener, err := platform.TCP{}.Listen("127.0.0.1:0")
		testutil.RequireNoError(t, err)
		defer listener.Close()
		answerStatus := servertest.Handler(func(request *transport.Request) {
			request.ReplyJSON(protocol.ServerStatus{Name: "a", ClusterID: "test", MapFormat: mapFormat}, nil)
		})
		server := transport.NewServer(platform.System{}, slog.New(slog.DiscardHandler))
		defer server.Close()
		go func() { _ = server.Serve(listener, nil, func(platform.Conn) transport.Session { return answerStatus }) }()

		address := listener.(interface{ Addr() net.Addr }).Addr().String()
		session, err := NewSession(client.Config{Endpoints: []string{address}})
		testutil.RequireNoError(t, err)
		defer session.Close()
		m := cluster.NewMap("test", [][]cluster.Server{{{Name: "a", Address: address, State: cluster.ServerActive}}})
		_, err = session.takeSnapshot(t.Context(), m, listUsableServers)
		if (err == nil) != isSupported || err != nil && !strings.Contains(err.Error(), "a runs a release before") {
			t.Errorf("is_supported=%t: error = %v", isSupported, err)
		}
	}
}
