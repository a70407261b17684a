package client

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// These tests need the kernel's TCP, so their durations are real. Their servers are sockets that answer nothing.

const socketTimeout = 30 * time.Second

// cutConnection is a client's connection whose server's socket drops every packet, and that client's platform.Runtime.
type cutConnection struct {
	platform.System
	// While isAnswering is true, a server seems to answer at the end of each platform.Sleep of the client.
	isAnswering atomic.Bool
	// clockOffset is the time.Duration by which the client's clock is ahead.
	clockOffset atomic.Int64
	pool        *connectionPool
	server      net.Conn
	probe       pooledCall
	state       resumption
}

// answeringSignal records a response after each wait.
type answeringSignal struct {
	platform.Signal
	pool *connectionPool
}

func (s answeringSignal) Wait(ctx context.Context, timeout time.Duration) bool {
	defer func() { s.pool.budget.recordResult(nil, time.Now()) }()
	return s.Signal.Wait(ctx, timeout)
}

func (c *cutConnection) Now() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) }

func (c *cutConnection) NewSignal() platform.Signal {
	if c.isAnswering.Load() {
		return answeringSignal{c.System.NewSignal(), c.pool}
	}
	return c.System.NewSignal()
}

func controlSocket(t *testing.T, conn net.Conn, control func(descriptor int) error) (err error) {
	socket, _ := conn.(syscall.Conn)
	raw, err := socket.SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) }))
	return err
}

// startCall sends a probe to a new server, and returns that server's socket.
func (c *cutConnection) startCall(t *testing.T, isCharged bool) (pooledCall, net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	conn := c.pool.acquire(listener.Addr().String())
	// The hook must not run before the pool knows that the dial is charged.
	c.pool.mutex.Lock()
	call := c.pool.startOn(conn, 0, protocol.TypeTopology, nil, nil, platform.System{}.NewSignal())
	if isCharged {
		c.pool.chargedDials = append(c.pool.chargedDials, call)
	}
	c.pool.mutex.Unlock()
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	testutil.RequireNoError(t, server.SetReadDeadline(time.Now().Add(socketTimeout)))
	return call, server
}

// newCutConnection returns after linkProofLifetime of silence, which outlasts four retransmissions.
func newCutConnection(t *testing.T) *cutConnection {
	c := &cutConnection{}
	client, err := New(platform.Inject(Config{Endpoints: []string{"127.0.0.1:1"}}, c, platform.TCP{}))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	c.pool = client.pool
	c.pool.maxConnectionCount.Store(placement.FreeConnectionCount + 1)
	first, server := c.startCall(t, false)
	if controlSocket(t, server, func(descriptor int) error {
		_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		return err
	}) != nil {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), socketTimeout, func() error {
		if !first.IsAcknowledged() {
			return errors.New("IsAcknowledged = false, expected true")
		}
		return nil
	}))
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testutil.RequireNoError(t, controlSocket(t, server, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	c.server, c.probe = server, c.pool.start(first.conn.address, protocol.TypeTopology, nil, nil, platform.System{}.NewSignal())
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), socketTimeout, func() error {
		if c.pool.reviewConnection(c.probe, &c.state, c.probe.sendTime.Add(retransmissionLimit)); !c.state.isLimited {
			return errors.New("isLimited = false, expected true")
		}
		return nil
	}))
	time.Sleep(linkProofLifetime + 500*time.Millisecond)
	return c
}

func TestConnectionResumesAfterACutAndSparesTheSearchItsHandshake(t *testing.T) {
	t.Parallel()
	c := newCutConnection(t)
	testutil.RequireNoError(t, controlSocket(t, c.server, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}))
	c.isAnswering.Store(true)
	_, other := c.startCall(t, true)
	if count, err := other.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the other server read %d bytes with error %v, expected EOF", count, err)
	}
	// With TCP's own backoff, the next retransmission would be over a second later.
	if !c.probe.IsAcknowledged() || c.probe.IsDone() {
		t.Errorf("is_acknowledged=%t is_done=%t, expected an open connection that has resumed", c.probe.IsAcknowledged(), c.probe.IsDone())
	}
}

func TestSearchConnectsIfTheSilentConnectionDoesNotResume(t *testing.T) {
	t.Parallel()
	_, other := newCutConnection(t).startCall(t, true)
	_, err := other.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
}

func TestSilentConnectionIsReplacedOnlyAfterItHadTimeToResume(t *testing.T) {
	t.Parallel()
	c := newCutConnection(t)
	time.Sleep(disconnectTimeout - linkProofLifetime)
	cutTime := time.Now()
	c.pool.reviewConnection(c.probe, &c.state, cutTime)
	for _, delay := range []time.Duration{disconnectTimeout - time.Millisecond, disconnectTimeout} {
		c.pool.budget.recordResult(nil, cutTime.Add(delay))
		c.pool.reviewConnection(c.probe, &c.state, cutTime.Add(delay))
		if actual, expected := c.probe.IsDone(), delay == disconnectTimeout; actual != expected {
			t.Errorf("%v after the cut: is_closed = %t, expected %t", delay, actual, expected)
		}
	}
}

func TestCutDoesNotCountAsTheSilenceOfASlowHead(t *testing.T) {
	t.Parallel()
	const cutDuration = 10 * time.Second
	c := newCutConnection(t)
	// The probe has waited for the head before the cut.
	c.clockOffset.Store(int64(2 * maxSilence))
	cutEnd := c.Now()
	c.pool.budget.recordResult(nil, cutEnd.Add(-cutDuration))
	c.pool.reviewConnection(c.probe, &c.state, cutEnd)
	testutil.RequireNoError(t, controlSocket(t, c.server, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}))
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), socketTimeout, func() error {
		if !c.probe.IsAcknowledged() {
			return errors.New("IsAcknowledged = false, expected true")
		}
		return nil
	}))
	for _, delay := range []time.Duration{maxSilence - time.Millisecond, maxSilence} {
		c.pool.budget.recordResult(nil, cutEnd.Add(delay))
		c.pool.reviewConnection(c.probe, &c.state, cutEnd.Add(delay))
		if actual, expected := c.probe.IsDone(), delay == maxSilence; actual != expected {
			t.Errorf("%v after the cut: is_closed = %t, expected %t", delay, actual, expected)
		}
	}
	c.pool.endResumption(c.probe, &c.state, true)
	if c.pool.findPollDialTime().Before(cutEnd.Add(maxRetransmissionDelay)) {
		t.Errorf("polls may dial at %v, expected at least %v after %v", c.pool.findPollDialTime(), maxRetransmissionDelay, cutEnd)
	}
}

func TestLateResponseDoesNotRestartTheTimeoutOfALostConnection(t *testing.T) {
	t.Parallel()
	c := newCutConnection(t)
	c.clockOffset.Store(int64(2 * maxSilence))
	cutEnd := c.Now()
	c.pool.budget.recordResult(nil, cutEnd.Add(-disconnectTimeout))
	c.pool.reviewConnection(c.probe, &c.state, cutEnd)
	for _, delay := range []time.Duration{maxRetransmissionDelay - time.Millisecond, maxRetransmissionDelay} {
		c.pool.budget.recordResult(nil, cutEnd.Add(delay))
		c.pool.reviewConnection(c.probe, &c.state, cutEnd.Add(delay))
		if actual, expected := c.probe.IsDone(), delay == maxRetransmissionDelay; actual != expected {
			t.Errorf("%v after the cut: is_closed = %t, expected %t", delay, actual, expected)
		}
	}
}
