//go:build linux

package security_test

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// callOnConn sends one request on conn, which has none in flight, and returns its refusal.
func callOnConn(t *testing.T, conn *transport.Conn, requestType protocol.Type, request any) error {
	conn.Send(transport.Frame{Type: requestType, CallID: 1, Prefix: transport.EncodeJSON(request)})
	for {
		header, body, err := conn.ReadFrame()
		testutil.RequireNoError(t, err)
		if err := transport.DecodeResponse(header, body); err != nil || header.CallID != 0 {
			return err
		}
	}
}

func TestEarlierReleaseCannotUndoRevocations(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	admin := createWriter(t, c)
	admin.token = createToken(t, c, "administrator", "--role=admin")
	head, epoch := connectToHead(t, c, admin, 0)
	next := c.FetchClusterMap().Next()
	next.MinimumFormat = cluster.RevocationListFormat
	testutil.RequireNoError(t, head.CallJSON(t.Context(), protocol.TypeChangeMap, next, nil, requestTimeout))

	authority, err := security.OpenAuthority(filepath.Join(string(c.Directory), "authority"))
	testutil.RequireNoError(t, err)
	unlisted := t.TempDir()
	testutil.RequireNoError(t, authority.IssueNode(unlisted, "unlisted", nil, security.KindServer))
	listed := c.Directory.NodeDirectory(c.Inventory.Servers[1])
	projections, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	for _, testCase := range []struct {
		name, directory string
		statedFormat    int
		expected        error
	}{
		{"this release", unlisted, cluster.LatestFormat, nil},
		{"server whose status has the format", listed, 0, nil},
		{"server of an unknown format", unlisted, 0, protocol.Unavailable},
		{"server of an older format", listed, cluster.RevocationListFormat - 1, protocol.Unavailable},
	} {
		config := loadNodeTLS(t, testCase.directory)
		stream, err := platform.TLS{Client: func() *tls.Config { return config }}.Dial(projections[len(projections)-1].Head().Address, requestTimeout)
		testutil.RequireNoError(t, err)
		relay := transport.NewConn(platform.System{}, stream)
		defer relay.Close()
		if testCase.statedFormat != 0 {
			testutil.RequireNoError(t, callOnConn(t, relay, protocol.TypeHello, protocol.HelloRequest{MapFormat: testCase.statedFormat}))
		}
		if err := callOnConn(t, relay, protocol.TypeSpace, epoch); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: relayed request = %v, expected %v", testCase.name, err, testCase.expected)
		}
		heartbeat := protocol.Heartbeat{ClusterID: next.ClusterID, Name: c.Inventory.Servers[1].Name}
		if err := callOnConn(t, relay, protocol.TypeHeartbeat, heartbeat); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: heartbeat = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}

	freeze := protocol.FreezeRequest{ClusterID: next.ClusterID}
	if err := head.CallJSON(t.Context(), protocol.TypeFreeze, freeze, nil, requestTimeout); !errors.Is(err, protocol.InvalidArgument) {
		t.Errorf("freeze by an earlier command = %v, expected %v", err, protocol.InvalidArgument)
	}
	freeze.MapFormat = cluster.RevocationListFormat
	testutil.RequireNoError(t, head.CallJSON(t.Context(), protocol.TypeFreeze, freeze, nil, requestTimeout))
}
