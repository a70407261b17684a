//go:build long

package rules

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// memoryRegistry is the state of the registry's quorum. Entry number n is at index n-1, unless a restored map has left a gap.
type memoryRegistry struct {
	streams map[string][]registry.Entry
	// beforeAppend, unless nil, runs once, before a server's next compare-and-swap of a new entry.
	beforeAppend func(entry registry.Entry)
	// latency is added to each call. busyDuration is the sum of all calls' durations.
	latency, busyDuration time.Duration
	// isFull makes every append fail, as at etcd's quota.
	isFull bool
	// appendResponseDelay follows the effect of each append, which times out if its timeout is shorter.
	appendResponseDelay time.Duration
	// readDelay precedes each read, which times out if its timeout is shorter.
	readDelay time.Duration
}

func (r *memoryRegistry) findLatestEntry(stream string) registry.Entry {
	entries := r.streams[stream]
	if len(entries) == 0 {
		return registry.Entry{}
	}
	return entries[len(entries)-1]
}

func (r *memoryRegistry) findLatestNumber(stream string) uint64 {
	return r.findLatestEntry(stream).Number
}

func (r *memoryRegistry) appendEntry(stream string, entry registry.Entry) (isStored bool) {
	isStored = entry.CanFollow(r.findLatestEntry(stream))
	if isStored {
		r.streams[stream] = append(r.streams[stream], entry)
	}
	return isStored
}

// registryClient implements registry.Registry for one machine.
type registryClient struct {
	*memoryRegistry
	machine *machine
}

func (c registryClient) waitForQuorum() error {
	c.machine.startRegistryDelay()
	c.busyDuration += time.Millisecond + c.latency
	c.machine.script.sleep(time.Millisecond + c.latency)
	if c.machine.isRegistryUnreachable {
		return errors.New("the registry is unreachable")
	}
	return nil
}

func (c registryClient) waitForRead(timeout time.Duration) error {
	if delay := c.readDelay; delay > 0 {
		c.machine.script.sleep(min(delay, timeout))
		if delay > timeout {
			return errors.New("the read timed out")
		}
	}
	return c.waitForQuorum()
}

func (c registryClient) LatestNumber(stream string, timeout time.Duration) (uint64, error) {
	if err := c.waitForRead(timeout); err != nil {
		return 0, err
	}
	return c.findLatestNumber(stream), nil
}

func (c registryClient) Read(stream string, from uint64, limit int, timeout time.Duration) ([]registry.Entry, error) {
	if err := c.waitForRead(timeout); err != nil {
		return nil, err
	}
	var entries []registry.Entry
	for _, entry := range c.streams[stream] {
		if entry.Number >= from && len(entries) < limit {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func (c registryClient) Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error) {
	if err := c.waitForQuorum(); err != nil {
		return false, err
	}
	if c.isFull {
		return false, errors.New("database space exceeded")
	}
	if hook := c.beforeAppend; hook != nil && entry.Number > c.findLatestNumber(stream) {
		c.beforeAppend = nil
		hook(entry)
	}
	isStored := c.appendEntry(stream, entry)
	if delay := c.appendResponseDelay; delay > 0 {
		c.machine.script.sleep(min(delay, timeout))
		if delay > timeout {
			return false, errors.New("the append timed out")
		}
	}
	return isStored, nil
}

func (c registryClient) ListNodes(time.Duration) []protocol.RegistryNode { return nil }
