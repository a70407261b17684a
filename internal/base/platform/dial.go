package platform

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	// nextAddressDelay is how long a connection attempt runs before the host's next address is also tried.
	nextAddressDelay = 250 * time.Millisecond
	// MaxLinkDelay bounds the time that a slow link adds to a timeout.
	MaxLinkDelay = 20 * time.Second
	// linkDelayRoundTripCount covers a round trip and one retransmission timeout, which starts at three.
	linkDelayRoundTripCount = 4
)

// EstimateLinkDelay returns how long the link of conn may deliver nothing although it works. It is
// zero if conn is no socket. It is safe beside a read or write.
func EstimateLinkDelay(conn Conn) time.Duration {
	socket := findSocket(conn)
	if socket == nil {
		return 0
	}
	return min(linkDelayRoundTripCount*socket.measureRoundTrip(), MaxLinkDelay)
}

// findSocket returns nil if conn is no socket.
func findSocket(conn Conn) *tcpConn {
	switch socket := conn.(type) {
	case *tcpConn:
		return socket
	case *tlsConn:
		return socket.records.tcpConn
	}
	return nil
}

// DialHooks lets the caller of DialWithRetries follow and limit it. Each field may be nil.
type DialHooks struct {
	// OnResolve is called once the host's addresses are known.
	OnResolve func()
	// AdmitRetry decides whether a further attempt starts.
	AdmitRetry func() bool
	// OnAccept is called once the server's kernel has accepted the connection, before any TLS handshake. It may block.
	OnAccept func()
}

// DialWithRetries is network.Dial for a link whose round trip may exceed timeout. The first attempt runs for up to
// MaxLinkDelay or until ctx ends. The kernel's retransmissions back off, so a new attempt accompanies it after
// each timeout. Any network but TCP and TLS gets one plain Dial.
func DialWithRetries(ctx context.Context, network Network, address string, timeout time.Duration, hooks DialHooks) (Conn, error) {
	d := newDialer(timeout, MaxLinkDelay)
	d.hooks = hooks
	switch system := network.(type) {
	case TCP:
		return system.connect(ctx, d, address)
	case TLS:
		return system.connect(ctx, d, address)
	}
	if hooks.OnResolve != nil {
		hooks.OnResolve()
	}
	conn, err := network.Dial(address, timeout)
	if err == nil && hooks.OnAccept != nil {
		hooks.OnAccept()
	}
	return conn, err
}

// DialSocket opens a TCP connection. timeout starts once the host's addresses are known.
func DialSocket(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	attempt := newDialer(timeout, timeout).dial(ctx, address)
	return attempt.conn, attempt.err
}

// dialer opens one TCP connection.
type dialer struct {
	hosts   *hostCache
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	// The first attempt has totalTimeout. Each later one has timeout, which is also their interval.
	timeout, totalTimeout time.Duration
	hooks                 DialHooks
}

// dialResult is the outcome of a connection attempt.
type dialResult struct {
	conn     net.Conn
	duration time.Duration
	err      error
}

func newDialer(timeout, totalTimeout time.Duration) dialer {
	return dialer{hosts: systemHosts, connect: new(net.Dialer).DialContext, timeout: timeout, totalTimeout: totalTimeout}
}

func (d dialer) dial(ctx context.Context, address string) dialResult {
	host, port, err := net.SplitHostPort(address)
	var addresses []netip.Addr
	if err == nil {
		addresses, err = d.hosts.resolveHost(ctx, host)
	}
	if err != nil {
		return dialResult{err: &net.OpError{Op: "dial", Net: "tcp", Err: err}}
	}
	if d.hooks.OnResolve != nil {
		d.hooks.OnResolve()
	}
	if d.totalTimeout <= d.timeout {
		return d.dialAddresses(ctx, addresses, port, d.timeout)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, retries := make(chan dialResult), make(chan dialResult)
	go func() { deliverResult(ctx, first, d.dialAddresses(ctx, addresses, port, d.totalTimeout)) }()
	for ticks := time.Tick(d.timeout); ; {
		select {
		case result := <-first:
			return result
		case result := <-retries:
			if failure, isNetworkError := errors.AsType[net.Error](result.err); !isNetworkError || !failure.Timeout() {
				return result
			}
		case <-ticks:
			if d.hooks.AdmitRetry == nil || d.hooks.AdmitRetry() {
				go func() { deliverResult(ctx, retries, d.dialAddresses(ctx, addresses, port, d.timeout)) }()
			}
		case <-ctx.Done():
			return dialResult{err: &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}}
		}
	}
}

// dialAddresses returns the first connection to any of addresses, which is not empty.
func (d dialer) dialAddresses(ctx context.Context, addresses []netip.Addr, port string, timeout time.Duration) dialResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	receiving, stopReceiving := context.WithCancel(context.Background())
	defer stopReceiving()
	results := make(chan dialResult)
	var failure error
	for pendingCount := 0; pendingCount+len(addresses) > 0; {
		var nextStart <-chan time.Time
		if len(addresses) > 0 {
			address := net.JoinHostPort(addresses[0].String(), port)
			addresses = addresses[1:]
			pendingCount++
			nextStart = time.After(nextAddressDelay)
			go func() {
				start := time.Now()
				conn, err := d.connect(ctx, "tcp", address)
				deliverResult(receiving, results, dialResult{conn, time.Since(start), err})
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result
			}
			pendingCount--
			failure = cmp.Or(failure, result.err)
		case <-nextStart:
		}
	}
	return dialResult{err: failure}
}

// deliverResult closes the connection of result if ctx ends before it is received.
func deliverResult(ctx context.Context, results chan<- dialResult, result dialResult) {
	select {
	case results <- result:
	case <-ctx.Done():
		if result.err == nil {
			_ = result.conn.Close() // Nothing was sent.
		}
	}
}

func (d dialer) openSocket(ctx context.Context, address string) (*tcpConn, error) {
	result := d.dial(ctx, address)
	if result.err != nil {
		return nil, result.err
	}
	if d.hooks.OnAccept != nil {
		d.hooks.OnAccept()
	}
	if err := ctx.Err(); err != nil {
		_ = result.conn.Close() // Nothing was sent.
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	socket := newTCPConn(result.conn)
	socket.connectDuration = result.duration
	return socket, nil
}
