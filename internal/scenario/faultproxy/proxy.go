// Package faultproxy partitions and delays the links between local processes.
//
// Each process is reached through a TCP proxy, which identifies the caller by
// the process that owns the calling socket. A blocked link behaves like packet
// loss under TCP: it refuses nothing, and what was sent, including the end of
// the stream, arrives once the link works again.
package faultproxy

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// Effect is what a Rule does to a link.
type Effect int

const (
	// BlockBytes holds all bytes that From sends to To, whichever side connected.
	BlockBytes Effect = iota
	// BlockConnections holds both directions of the connections that From opened
	// to To. The connections that To opened keep working.
	BlockConnections
	// DelayBytes holds each read that goes from From to To for Rule.Delay.
	DelayBytes
	// DropBytes is BlockBytes, but a connection that had bytes held is closed
	// instead of delivering them, as after a retransmission timeout.
	DropBytes
)

// Rule applies an Effect to the links from any of From to any of To.
type Rule struct {
	From, To []string
	Effect   Effect
	Delay    time.Duration
}

func (r Rule) String() string {
	effects := map[Effect]string{BlockBytes: "block bytes", BlockConnections: "block connections", DelayBytes: "delay by " + r.Delay.String(), DropBytes: "drop bytes"}
	return fmt.Sprintf("%s from %s to %s", effects[r.Effect], strings.Join(r.From, ","), strings.Join(r.To, ","))
}

// Partition returns the rules that block both directions between two groups.
func Partition(first, second []string) []Rule {
	return []Rule{{From: first, To: second}, {From: second, To: first}}
}

// flow is one direction of one connection.
type flow struct {
	findCaller func() string
	callee     string
	isResponse bool
}

func (r Rule) appliesTo(f flow) bool {
	from, to := f.findCaller(), f.callee
	if f.isResponse && r.Effect != BlockConnections {
		from, to = to, from
	}
	return slices.Contains(r.From, from) && slices.Contains(r.To, to)
}

// Network is a set of proxies and the rules between them. It is safe for concurrent use.
type Network struct {
	identify func(caller, proxy *net.TCPAddr) string

	mutex sync.Mutex
	// rulesChanged is signaled when a rule is removed or the network closes.
	rulesChanged sync.Cond
	rules        []*Rule
	listeners    map[string]net.Listener
	isClosed     bool
}

// New returns a network without proxies. identify names a connection's caller from
// the two addresses of its socket, once there is a rule to match it against.
func New(identify func(caller, proxy *net.TCPAddr) string) *Network {
	n := &Network{identify: identify, listeners: map[string]net.Listener{}}
	n.rulesChanged.L = &n.mutex
	return n
}

// Listen starts the proxy of the process called name, which listens on backendAddress.
func (n *Network) Listen(name, proxyAddress, backendAddress string) error {
	listener, err := net.Listen("tcp4", proxyAddress)
	if err != nil {
		return fmt.Errorf("start the proxy of %s: %w", name, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[name] = listener
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.relay(conn, name, backendAddress)
		}
	}()
	return nil
}

// StopListening makes the proxy of a process that has exited refuse
// connections, as that process's own address does.
func (n *Network) StopListening(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if listener := n.listeners[name]; listener != nil {
		listener.Close()
		delete(n.listeners, name)
	}
}

// Apply adds rules and returns the function that removes them.
func (n *Network) Apply(rules ...Rule) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var added []*Rule
	for _, rule := range rules {
		added = append(added, &rule)
	}
	n.rules = append(n.rules, added...)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(rule *Rule) bool { return slices.Contains(added, rule) })
		n.rulesChanged.Broadcast()
	}
}

// Close stops the proxies and disables all rules. A connection ends when
// either of its sides does.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.isClosed = true
	n.rulesChanged.Broadcast()
}

func (n *Network) relay(caller net.Conn, callee, backendAddress string) {
	findCaller := sync.OnceValue(func() string {
		return n.identify(caller.RemoteAddr().(*net.TCPAddr), caller.LocalAddr().(*net.TCPAddr))
	})
	requests, responses := flow{findCaller, callee, false}, flow{findCaller, callee, true}
	n.waitForLink(requests)
	backend, err := net.Dial("tcp4", backendAddress)
	if err != nil {
		n.waitForLink(responses)
		caller.Close()
		return
	}
	go n.forward(requests, caller, backend)
	n.forward(responses, backend, caller)
}

// forward copies source to destination and then closes destination. It ignores
// write errors: source learns of those through the opposite flow and its rules.
func (n *Network) forward(f flow, source, destination net.Conn) {
	defer destination.Close()
	chunk := make([]byte, 128<<10)
	for {
		length, err := source.Read(chunk)
		if isDropped := n.waitForLink(f); isDropped || err != nil {
			return
		}
		_, _ = destination.Write(chunk[:length])
	}
}

// waitForLink returns once no rule blocks f and its delay has passed.
func (n *Network) waitForLink(f flow) (isDropped bool) {
	n.mutex.Lock()
	var delay time.Duration
	for !n.isClosed {
		isBlocked := false
		delay = 0
		for _, rule := range n.rules {
			if rule.appliesTo(f) {
				delay, isBlocked, isDropped = delay+rule.Delay, isBlocked || rule.Effect != DelayBytes, isDropped || rule.Effect == DropBytes
			}
		}
		if !isBlocked {
			break
		}
		n.rulesChanged.Wait()
	}
	n.mutex.Unlock()
	time.Sleep(delay)
	return isDropped
}
