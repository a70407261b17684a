package servertest

import (
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// callTimeout exceeds every timeout of a component.
const callTimeout = time.Minute

// RefusingNetwork is a network on which no process listens.
type RefusingNetwork struct{ platform.Network }

// Dial implements platform.Network.
func (RefusingNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

// Handler is a transport.Session that accepts every request.
type Handler func(request *transport.Request)

// Screen implements transport.Session.
func (Handler) Screen(transport.Header) (isUrgent bool, err error) { return true, nil }

// Handle implements transport.Session.
func (h Handler) Handle(request *transport.Request) { h(request) }

// Connect returns a client whose requests go to handler.
func Connect(t *testing.T, handler Handler) *transport.Client {
	pipes := pipeNetwork{conns: make(chan platform.Conn, 1)}
	server, client := transport.NewServer(platform.System{}, Logger), transport.NewClient(platform.System{}, pipes, "pipe", "")
	go func() { _ = server.Serve(pipes, nil, func(platform.Conn) transport.Session { return handler }) }() // It fails when pipes is closed.
	t.Cleanup(func() {
		client.Disconnect()
		synctest.Wait()
		close(pipes.conns)
	})
	return client
}

// Call gives handler a request and returns its reply, or transport.ErrTimeout if there is none.
func Call(t *testing.T, handler Handler) ([]byte, error) {
	body, err := Connect(t, handler).Call(t.Context(), protocol.TypeStatus, nil, nil, callTimeout)
	if err != nil {
		return nil, err
	}
	return body.Bytes, nil
}

// NewPeer returns a peer whose requests go to handler. If that is nil, the peer refuses connections.
func NewPeer(t *testing.T, name string, handler Handler) *topology.Peer {
	client := transport.NewClient(platform.System{}, RefusingNetwork{}, name, "")
	if handler != nil {
		client = Connect(t, handler)
	}
	return &topology.Peer{Name: name, Control: client, Reads: client, Bulk: client}
}

// pipeNetwork is a network and its only listener.
type pipeNetwork struct {
	platform.Network
	conns chan platform.Conn
}

func (n pipeNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	client, server := net.Pipe()
	n.conns <- pipeConn{server}
	return pipeConn{client}, nil
}

func (n pipeNetwork) Accept() (platform.Conn, error) {
	conn, isOpen := <-n.conns
	if !isOpen {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (pipeNetwork) Close() error { return nil }

type pipeConn struct{ net.Conn }

func (c pipeConn) WriteBuffers(buffers [][]byte) error {
	_, err := c.Write(slices.Concat(buffers...))
	return err
}
