// Package network simulates TCP between hosts on a scheduler's virtual clock:
// latency, bandwidth, flow control, resets, retransmission with exponential backoff across
// partitions, and hosts that lose power without closing their connections.
package network

import (
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// synInterval is the time after which a dial sends its SYN again.
const synInterval = time.Second

// Network connects hosts. Its exported fields may change at any time.
type Network struct {
	// MaxLatency bounds the one-way latency between healthy hosts.
	MaxLatency time.Duration
	// ResetProbability is the chance that a delivery resets its connection instead.
	ResetProbability float64
	// WindowBytes is the number of unread bytes at which a writer blocks.
	WindowBytes int
	// OnWrite and OnArrival, unless nil, observe the data of each write: first at the
	// writing end, then at the other end whenever a part data[start:end] arrives.
	OnWrite   func(conn *Conn, data []byte)
	OnArrival func(conn *Conn, data []byte, start, end int)

	scheduler *scheduler.Scheduler
	hosts     map[string]*Host
	// blockCounts counts, by sender and receiver, the faults that drop packets.
	blockCounts map[[2]*Host]int
}

// New returns a network without hosts.
func New(s *scheduler.Scheduler) *Network {
	return &Network{MaxLatency: time.Millisecond, WindowBytes: 1 << 20, scheduler: s, hosts: map[string]*Host{}, blockCounts: map[[2]*Host]int{}}
}

// Host is a machine with one address.
type Host struct {
	Address string
	// ExtraLatency is added to everything that the host sends or receives.
	ExtraLatency time.Duration
	// BytesPerSecond, unless zero, limits each direction of the host's link.
	BytesPerSecond int
	// EgressBytesPerSecond, unless zero, replaces BytesPerSecond for what the host sends.
	EgressBytesPerSecond int

	network *Network
	// sockets belong to the running process, if there is one.
	sockets                            *Sockets
	isPoweredOff                       bool
	uplinkBusyUntil, downlinkBusyUntil time.Duration
}

func (h *Host) String() string { return h.Address }

// AddHost returns a running host without a process.
func (n *Network) AddHost(address string) *Host {
	n.hosts[address] = &Host{Address: address, network: n}
	return n.hosts[address]
}

// Block drops every packet from sender to receiver until unblock is called.
func (n *Network) Block(sender, receiver *Host) (unblock func()) {
	link := [2]*Host{sender, receiver}
	n.blockCounts[link]++
	return func() {
		n.blockCounts[link]--
		if n.blockCounts[link] == 0 {
			delete(n.blockCounts, link)
		}
	}
}

// CanDeliver reports whether a packet from sender would reach receiver now.
func (n *Network) CanDeliver(sender, receiver *Host) bool {
	return !receiver.isPoweredOff && n.blockCounts[[2]*Host{sender, receiver}] == 0
}

// DrawLatency returns the time that one packet takes.
func (n *Network) DrawLatency(sender, receiver *Host) time.Duration {
	return n.scheduler.DrawDuration(n.MaxLatency/10, n.MaxLatency) + sender.ExtraLatency + receiver.ExtraLatency
}

// Sockets is the platform.Network of one process.
type Sockets struct {
	host     *Host
	process  *scheduler.Process
	listener *listener
	conns    []*Conn
}

// Attach powers the host on and makes process its only process.
func (h *Host) Attach(process *scheduler.Process) *Sockets {
	h.isPoweredOff = false
	h.sockets = &Sockets{host: h, process: process}
	return h.sockets
}

// CloseSockets does what the kernel does when the host's process ends.
func (h *Host) CloseSockets() {
	if h.sockets == nil {
		return
	}
	for len(h.sockets.conns) > 0 {
		_ = h.sockets.conns[0].Close() // An open connection closes without an error.
	}
	h.sockets = nil
}

// PowerOff makes the host silent until Attach. Its peers are told nothing.
func (h *Host) PowerOff() {
	if h.sockets != nil {
		for _, conn := range h.sockets.conns {
			conn.isClosed = true
			conn.unsent = nil
		}
	}
	h.isPoweredOff = true
	h.sockets = nil
}

// Listen implements platform.Network.
func (s *Sockets) Listen(address string) (platform.Listener, error) {
	if address != s.host.Address || s.listener != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	s.listener = &listener{sockets: s, acceptable: s.host.network.scheduler.NewSignal()}
	return s.listener, nil
}

// Dial implements platform.Network.
func (s *Sockets) Dial(address string, timeout time.Duration) (platform.Conn, error) {
	n := s.host.network
	target := s.host.network.hosts[address]
	if target == nil {
		return nil, newDialError(syscall.EHOSTUNREACH)
	}
	deadline := n.scheduler.Now() + timeout
	for delay := time.Duration(0); ; delay = synInterval {
		delay += n.DrawLatency(s.host, target) + n.DrawLatency(target, s.host)
		remaining := deadline - n.scheduler.Now()
		n.scheduler.Sleep(min(delay, remaining))
		switch {
		case delay > remaining:
			return nil, newDialError(os.ErrDeadlineExceeded)
		case !n.CanDeliver(s.host, target) || !n.CanDeliver(target, s.host):
		case target.sockets == nil || target.sockets.listener == nil:
			return nil, newDialError(syscall.ECONNREFUSED)
		default:
			local, remote := s.newConn(), target.sockets.newConn()
			local.peer, remote.peer = remote, local
			target.sockets.listener.backlog = append(target.sockets.listener.backlog, remote)
			target.sockets.listener.acceptable.Notify()
			return local, nil
		}
	}
}

func newDialError(cause error) error { return &net.OpError{Op: "dial", Net: "tcp", Err: cause} }

type listener struct {
	sockets    *Sockets
	backlog    []*Conn
	acceptable *scheduler.Signal
}

func (l *listener) Accept() (platform.Conn, error) {
	for len(l.backlog) == 0 {
		if l.sockets.listener != l {
			return nil, net.ErrClosed
		}
		l.acceptable.WaitFor(platform.NoTimeout)
	}
	conn := l.backlog[0]
	l.backlog = slices.Delete(l.backlog, 0, 1)
	return conn, nil
}

func (l *listener) Close() error {
	l.sockets.listener = nil
	l.acceptable.Notify()
	return nil
}
