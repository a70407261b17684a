package platform

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// staleResultDelay is how long a caller waits for a lookup if an earlier one has a result.
	staleResultDelay = 100 * time.Millisecond
	// lookupTimeout exceeds the time that the system's resolver needs to reach its third name server.
	lookupTimeout = 30 * time.Second
)

// hostCache keeps the last result for each host name. The system's resolver needs 5 s to skip a silent
// name server, which is longer than the timeout of a connection. Every use starts a new lookup unless one
// is running, so a changed address takes effect as soon as a lookup returns it. It is safe for concurrent use.
type hostCache struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mutex   sync.Mutex
	entries map[string]*hostEntry
}

// hostEntry is the state of one name. hostCache.mutex guards it.
type hostEntry struct {
	// running is nil between lookups. definite is the last one that found addresses or their absence, or nil.
	running, definite *hostLookup
	// isSlow is true if the last lookup took longer than staleResultDelay.
	isSlow bool
}

// hostLookup is immutable once done is closed.
type hostLookup struct {
	done      chan struct{}
	addresses []netip.Addr
	err       error
}

var systemHosts = &hostCache{lookUp: func(ctx context.Context, network, host string) ([]netip.Addr, error) {
	return findSystemResolver().LookupNetIP(ctx, network, host)
}}

// resolveHost returns the read-only addresses of host, which are the last known ones while
// the name servers are slow or fail. The lookup outlives ctx, so that a retry finds its result.
func (c *hostCache) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if host == "" {
		return []netip.Addr{netip.IPv4Unspecified()}, nil
	}
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	entry := c.startLookup(host)
	var expiry <-chan time.Time
	if entry.definite != nil && entry.isSlow {
		return entry.definite.addresses, entry.definite.err
	} else if entry.definite != nil {
		expiry = time.After(staleResultDelay)
	}
	select {
	case <-entry.running.done:
		if entry.running.isDefinite() || entry.definite == nil {
			return entry.running.addresses, entry.running.err
		}
	case <-expiry:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer yet", Name: host, IsTimeout: true}
	}
	return entry.definite.addresses, entry.definite.err
}

// startLookup returns a copy of the entry of host, in which a lookup is running.
func (c *hostCache) startLookup(host string) hostEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[string]*hostEntry{}
	}
	entry := c.entries[host]
	if entry == nil {
		entry = &hostEntry{}
		c.entries[host] = entry
	}
	if entry.running == nil {
		entry.running = &hostLookup{done: make(chan struct{})}
		go c.runLookup(host, entry, entry.running)
	}
	return *entry
}

func (c *hostCache) runLookup(host string, entry *hostEntry, lookup *hostLookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	start := time.Now()
	lookup.addresses, lookup.err = c.lookUp(ctx, "ip", host)
	for index, address := range lookup.addresses {
		lookup.addresses[index] = address.Unmap()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.running = nil
	entry.isSlow = time.Since(start) > staleResultDelay
	if lookup.isDefinite() {
		entry.definite = lookup
	}
	close(lookup.done)
}

func (c *hostCache) hasEntry(host string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[host] != nil
}

func (l *hostLookup) isDefinite() bool { return l.err == nil || isHostNotFound(l.err) }

func isHostNotFound(err error) bool {
	failure, isDNSError := errors.AsType[*net.DNSError](err)
	return isDNSError && failure.IsNotFound
}
