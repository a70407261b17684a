// Package faultproxy partitions, delays and limits the links between local processes.
//
// Each process is reached through a TCP proxy, which identifies the caller by
// the process that owns the calling socket. A blocked link behaves like packet
// loss under TCP: it refuses nothing, and what was sent, including the end of
// the stream, arrives once the link works again.
package faultproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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
	// LimitBytes sends all bytes from From to To through Rule.Link. The last such rule applies.
	LimitBytes
)

// Rule applies an Effect to the links from any of From to any of To.
type Rule struct {
	From, To []string
	Effect   Effect
	Delay    time.Duration
	Link     *Link
}

func (r Rule) String() string {
	effects := map[Effect]string{BlockBytes: "block bytes", BlockConnections: "block connections", DelayBytes: "delay by " + r.Delay.String(), DropBytes: "drop bytes", LimitBytes: fmt.Sprint("limit to ", r.Link)}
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
	callers, callees := r.From, r.To
	if f.isResponse && r.Effect != BlockConnections {
		callers, callees = callees, callers
	}
	return slices.Contains(callees, f.callee) && slices.Contains(callers, f.findCaller())
}

// Network is a set of proxies and the rules between them. It is safe for concurrent use.
type Network struct {
	identify func(caller, proxy *net.TCPAddr) string
	// controlSocket is nil for the default socket options.
	controlSocket func(network, address string, socket syscall.RawConn) error
	// chunkBytes is the buffer of each direction of a connection.
	chunkBytes int
	shortage   atomic.Pointer[error]

	mutex sync.Mutex
	// rules is replaced, never modified. nextRemoval is closed when it loses a rule.
	rules       []*Rule
	nextRemoval chan struct{}
	listeners   map[string]net.Listener
}

// New returns a network without proxies. identify names a connection's caller from
// the two addresses of its socket, once there is a rule to match it against.
func New(identify func(caller, proxy *net.TCPAddr) string) *Network {
	return &Network{identify: identify, chunkBytes: 128 << 10, nextRemoval: make(chan struct{}), listeners: map[string]net.Listener{}}
}

// LimitSocketBuffers makes a sender notice a Link as soon as it would a real one.
// It is called before the first Listen.
func (n *Network) LimitSocketBuffers() {
	n.controlSocket = limitSocketBuffers
	n.chunkBytes = receiveBufferBytes
}

// Listen starts the proxy of the process called name, which listens on backendAddress.
func (n *Network) Listen(name, proxyAddress, backendAddress string) error {
	listener, err := (&net.ListenConfig{Control: n.controlSocket}).Listen(context.Background(), "tcp4", proxyAddress)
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
				n.recordShortage(err)
				return
			}
			go n.relay(conn, name, backendAddress)
		}
	}()
	return nil
}

func (n *Network) recordShortage(err error) {
	if errors.Is(err, syscall.EMFILE) {
		n.shortage.Store(new(fmt.Errorf("the proxies ran out of file descriptors, which broke links: %w", err)))
	}
}

// Err returns an error if the proxies have caused a fault that no rule asked for.
func (n *Network) Err() error {
	if shortage := n.shortage.Load(); shortage != nil {
		return *shortage
	}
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
	n.rules = slices.Concat(n.rules, added)
	return func() { n.removeRules(func(rule *Rule) bool { return slices.Contains(added, rule) }) }
}

func (n *Network) removeRules(isRemoved func(*Rule) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = slices.DeleteFunc(slices.Clone(n.rules), isRemoved)
	close(n.nextRemoval)
	n.nextRemoval = make(chan struct{})
}

// Close stops the proxies and removes all rules. A connection ends when either
// of its sides does.
func (n *Network) Close() {
	n.removeRules(func(*Rule) bool { return true })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
}

func (n *Network) relay(caller net.Conn, callee, backendAddress string) {
	findCaller := sync.OnceValue(func() string {
		return n.identify(caller.RemoteAddr().(*net.TCPAddr), caller.LocalAddr().(*net.TCPAddr))
	})
	requests, responses := flow{findCaller, callee, false}, flow{findCaller, callee, true}
	if link, _ := n.waitForLink(requests); link != nil {
		time.Sleep(2 * link.delay) // The TCP handshake takes a round trip.
	}
	backend, err := (&net.Dialer{Control: n.controlSocket}).Dial("tcp4", backendAddress)
	if err != nil {
		n.recordShortage(err)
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
	writer := linkWriter{destination: destination}
	defer writer.close()
	chunk := make([]byte, n.chunkBytes)
	for {
		length, err := source.Read(chunk)
		link, isDropped := n.waitForLink(f)
		if isDropped || err != nil {
			return
		}
		writer.write(link, chunk[:length])
	}
}

// waitForLink returns once no rule blocks f and its delay has passed. link is nil if no rule limits f.
func (n *Network) waitForLink(f flow) (link *Link, isDropped bool) {
	for {
		n.mutex.Lock()
		rules := n.rules
		removal := n.nextRemoval
		n.mutex.Unlock()
		// Identifying a caller takes milliseconds, for which no other link may wait.
		var delay time.Duration
		isBlocked := false
		for _, rule := range rules {
			if rule.appliesTo(f) {
				delay += rule.Delay
				isBlocked = isBlocked || rule.Effect != DelayBytes && rule.Effect != LimitBytes
				link = cmp.Or(rule.Link, link)
				isDropped = isDropped || rule.Effect == DropBytes
			}
		}
		if !isBlocked {
			time.Sleep(delay)
			return link, isDropped
		}
		<-removal
	}
}
