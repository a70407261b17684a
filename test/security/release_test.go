//go:build linux

package security_test

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// earlierReleaseNetwork hides its TLS from a transport.Client, which then sends no hello.
type earlierReleaseNetwork struct{ platform.Network }

func (n earlierReleaseNetwork) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	conn, err := n.Network.Dial(address, timeout)
	return struct{ platform.Conn }{conn}, err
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
		sendsHello      bool
		statedFormat    int
		expected        error
	}{
		{"this release", unlisted, true, 0, nil},
		{"server whose status has the format", listed, false, 0, nil},
		{"server of an unknown format", unlisted, false, 0, protocol.Unavailable},
		{"server of an older format", listed, false, cluster.RevocationListFormat - 1, protocol.Unavailable},
	} {
		config := loadNodeTLS(t, testCase.directory)
		var network platform.Network = platform.TLS{Client: func() *tls.Config { return config }}
		if !testCase.sendsHello {
			network = earlierReleaseNetwork{network}
		}
		relay := transport.NewClient(platform.System{}, network, projections[len(projections)-1].Head().Address, "")
		defer relay.Disconnect()
		if testCase.statedFormat != 0 {
			testutil.RequireNoError(t, relay.CallJSON(t.Context(), protocol.TypeHello, protocol.HelloRequest{MapFormat: testCase.statedFormat}, nil, requestTimeout))
		}
		if err := relay.CallJSON(t.Context(), protocol.TypeSpace, epoch, nil, requestTimeout); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: relayed request = %v, expected %v", testCase.name, err, testCase.expected)
		}
		heartbeat := protocol.Heartbeat{ClusterID: next.ClusterID, Name: c.Inventory.Servers[1].Name}
		if err := relay.CallJSON(t.Context(), protocol.TypeHeartbeat, heartbeat, nil, requestTimeout); !errors.Is(err, testCase.expected) {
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
