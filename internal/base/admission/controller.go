package admission

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// SmallBytes is the largest size of the small class: a 64 KiB block and its framing.
	SmallBytes = 68 << 10

	// Bodies leave the rest of Controller.Slow to responses. A body that is not refused at
	// its start can continue in the completion pool, so its later chunks stop earlier.
	chunkCeilingBytes  = 80 << 20
	prefixCeilingBytes = 104 << 20
)

// Classes has a pool per size class, so that neither class waits for the other.
type Classes struct{ Small, Large *Pool }

// Select returns the pool for sizeBytes.
func (c Classes) Select(sizeBytes int) *Pool {
	if sizeBytes <= SmallBytes {
		return c.Small
	}
	return c.Large
}

// Controller holds all pools of one server process. It is safe for concurrent use.
//
// A task that holds memory of a pool waits only for pools in later rows, or with a timeout:
//
//	Streams, Excess, Slow
//	completion
//	Gateway, Requests, Responses, Peers
type Controller struct {
	Requests, Responses Classes
	// Peers is for the requests between servers, and their responses.
	Peers Classes
	// Gateway is for HTTP requests. It is separate because each causes further requests.
	Gateway Classes
	// Streams is for the buffers of large HTTP transfers, which are held at the caller's speed.
	Streams *Pool
	// Excess bounds the part of Streams that ReserveExcess takes, and is acquired before that part.
	// It has no memory of its own, so Status omits it.
	Excess *Pool
	// Slow is for the memory that is held until a client sends or reads.
	Slow *Pool
	// completion holds slow bodies in full once Slow is exhausted. Those can always finish,
	// so half-received bodies cannot deadlock.
	completion *Pool

	runtime      platform.Runtime
	pools        []*Pool
	limitDivisor int
	streamCount  atomic.Int64
}

// NewController returns a controller whose pools total 896 MiB. Those of the clients are
// divided by limitDivisor, which is 1 except in tests.
func NewController(runtime platform.Runtime, limitDivisor int) *Controller {
	c := &Controller{runtime: runtime, limitDivisor: limitDivisor}
	addPool := func(name string, limitBytes int, stallTimeout, waitTimeout time.Duration) *Pool {
		pool := NewPool(runtime, PoolConfig{name, limitBytes / limitDivisor, stallTimeout, waitTimeout})
		c.pools = append(c.pools, pool)
		return pool
	}
	addClasses := func(name string, smallBytes, largeBytes int) Classes {
		return Classes{
			addPool("small_"+name, smallBytes, 500*time.Millisecond, 4*time.Second),
			addPool("large_"+name, largeBytes, time.Second, 4*time.Second),
		}
	}
	c.Requests = addClasses("requests", 64<<20, 96<<20)
	// A page of a listing and a chunk of a log must fit, however small the blobs of a test are.
	c.Responses = addClasses("responses", 16<<20, max(96<<20, limitDivisor*2<<20))
	c.Peers = addClasses("peers", limitDivisor*8<<20, limitDivisor*56<<20)
	c.Gateway = addClasses("http", 32<<20, 48<<20)
	c.Streams = addPool("http_streams", 288<<20, time.Second, 4*time.Second)
	c.Excess = NewPool(runtime, PoolConfig{"http_streams_excess", (160 << 20) / limitDivisor, time.Second, 4 * time.Second})
	c.Slow = addPool("slow_transfers", 128<<20, time.Second, 4*time.Second)
	c.completion = addPool("slow_completions", 64<<20, time.Second, platform.NoTimeout)
	return c
}

// tryAcquireSlow takes sizeBytes of Slow up to ceilingBytes, which it divides like the limit.
func (c *Controller) tryAcquireSlow(client ClientID, sizeBytes, ceilingBytes int) (Reservation, bool) {
	return c.Slow.TryAcquire(client, sizeBytes, ceilingBytes/c.limitDivisor)
}

// Status returns the usage of every pool.
func (c *Controller) Status() []PoolStatus {
	statuses := make([]PoolStatus, len(c.pools))
	for index, pool := range c.pools {
		statuses[index] = pool.Status()
	}
	return statuses
}

// SumStatus returns the totals of all pools.
func (c *Controller) SumStatus() (total PoolStatus) {
	for _, status := range c.Status() {
		total.LimitBytes += status.LimitBytes
		total.UsedBytes += status.UsedBytes
		total.WaitingBytes += status.WaitingBytes
		total.RefusalCount += status.RefusalCount
	}
	return total
}
