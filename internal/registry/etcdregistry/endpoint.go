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
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// endpoint is the connection to one etcd node. It is safe for concurrent use.
type endpoint struct {
	name, hostPort string
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
	// dial returns a new, idle connection.
	dial func() (*grpc.ClientConn, error)

	mutex sync.Mutex
	conn  *grpc.ClientConn
}

// openEndpoint returns an endpoint that calls onConnect before each handshake.
func openEndpoint(text string, tlsConfig *tls.Config, onConnect func()) (*endpoint, error) {
	name, address, hasName := strings.Cut(strings.TrimSpace(text), "=")
	if !hasName {
		name, address = "", name
	}
	hostPort, tlsConfig, err := parseAddress(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	dial := func() (*grpc.ClientConn, error) { return dialWithCallback(hostPort, tlsConfig, onConnect) }
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	return &endpoint{name: cmp.Or(name, hostPort), hostPort: hostPort, tlsConfig: tlsConfig, dial: dial, conn: conn}, nil
}

// refreshConn returns the connection, after replacing a failed one with an idle one.
// gRPC redials a failed connection in the background, so a registry that returns would
// get a TLS handshake from every server on every node.
func (e *endpoint) refreshConn() *grpc.ClientConn {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.conn.GetState() == connectivity.TransientFailure {
		_ = e.conn.Close()
		e.conn, _ = e.dial() // It succeeded in openEndpoint.
	}
	return e.conn
}

func (e *endpoint) close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.conn.Close()
}

// callEndpoint makes one attempt, which dials if e is not connected.
func callEndpoint[Response any](ctx context.Context, e *endpoint, call func(context.Context, *grpc.ClientConn) (Response, error)) (Response, error) {
	defer e.refreshConn()
	return call(ctx, e.refreshConn())
}

// targetScheme makes every connection attempt resolve the host name. gRPC's DNS
// resolver would keep a stale address for 30 s.
const targetScheme = "passthrough:///"

// Dial returns a lazy connection to the etcd node at [http://|https://]HOST:PORT.
func Dial(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	hostPort, tlsConfig, err := parseAddress(address, tlsConfig)
	if err != nil {
		return nil, err
	}
	return dialWithCallback(hostPort, tlsConfig, func() {})
}

// parseAddress also returns the TLS configuration for address, which is nil if it is not encrypted.
func parseAddress(address string, tlsConfig *tls.Config) (string, *tls.Config, error) {
	hostPort, isPlain := strings.CutPrefix(strings.TrimSuffix(address, "/"), "http://")
	hostPort, isEncrypted := strings.CutPrefix(hostPort, "https://")
	host, port, _ := net.SplitHostPort(hostPort)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return "", nil, fmt.Errorf("registry endpoint is %q, expected HOST:PORT", address)
	}
	if !isEncrypted && (tlsConfig == nil || isPlain) {
		return hostPort, nil, nil
	}
	return hostPort, cmp.Or(tlsConfig, &tls.Config{}), nil
}

func dialWithCallback(hostPort string, tlsConfig *tls.Config, onConnect func()) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient(targetScheme+hostPort,
		grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(),
		// Only the TCP connection has a short timeout. A node that a whole fleet dials at
		// once needs seconds for the TLS handshakes, and would never finish repeated ones.
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := platform.DialSocket(ctx, address, 3*time.Second)
			if err == nil {
				onConnect()
			}
			return conn, err
		}),
		// No call waits for the backoff, because refreshConn replaces a failed connection.
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 10 * time.Second}),
		// Timeout also becomes TCP_USER_TIMEOUT, so a connection is replaced after
		// a partition instead of waiting for TCP's retransmission backoff.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
}
