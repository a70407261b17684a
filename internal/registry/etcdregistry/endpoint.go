package etcdregistry

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

// endpoint is the connection to one etcd node.
type endpoint struct {
	name string
	conn *grpc.ClientConn
}

func openEndpoint(text string, tlsConfig *tls.Config) (endpoint, error) {
	name, address, hasName := strings.Cut(strings.TrimSpace(text), "=")
	if !hasName {
		name, address = "", name
	}
	conn, err := Dial(address, tlsConfig)
	if err != nil {
		return endpoint{}, err
	}
	return endpoint{name: cmp.Or(name, strings.TrimPrefix(conn.Target(), targetScheme)), conn: conn}, nil
}

// targetScheme makes every connection attempt resolve the host name. gRPC's DNS
// resolver would keep a stale address for 30 s.
const targetScheme = "passthrough:///"

// Dial returns a lazy connection to the etcd node at [http://|https://]HOST:PORT.
// It reconnects at least once per second, where gRPC's default backs off to 120 s.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	hostPort, isPlain := strings.CutPrefix(strings.TrimSuffix(address, "/"), "http://")
	hostPort, isEncrypted := strings.CutPrefix(hostPort, "https://")
	host, port, _ := net.SplitHostPort(hostPort)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return nil, fmt.Errorf("registry endpoint is %q, expected HOST:PORT", address)
	}
	transportCredentials := insecure.NewCredentials()
	if isEncrypted || tlsConfig != nil && !isPlain {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient(targetScheme+hostPort,
		grpc.WithTransportCredentials(transportCredentials),
		// Only the TCP connection has a short timeout. A node that a whole fleet dials at
		// once needs seconds for the TLS handshakes, and would never finish repeated ones.
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "tcp", address)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 800 * time.Millisecond},
			MinConnectTimeout: 10 * time.Second,
		}),
		// Timeout also becomes TCP_USER_TIMEOUT, so a connection is replaced after
		// a partition instead of waiting for TCP's retransmission backoff.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
}

func (e endpoint) fetchRole(ctx context.Context) string {
	status, err := etcdserverpb.NewMaintenanceClient(e.conn).Status(ctx, &etcdserverpb.StatusRequest{})
	switch {
	case err != nil:
		return "unreachable"
	case status.IsLearner:
		return "learner"
	}
	return "voter"
}
