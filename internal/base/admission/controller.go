package admission

import (
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/resources"
)

const (
	// SmallBytes is the largest size of the small class: a 64 KiB block and its framing.
	SmallBytes = 68 << 10

	// However short memory is, a pool of the large class holds a frame of 16 MiB, or two blobs.
	minSmallPoolBytes = 2 << 20
	minLargePoolBytes = 18 << 20

	// Bodies leave the rest of Controller.Slow to responses. A body that is not refused at
	// its start can continue in the completion pool, so its later chunks stop earlier.
	chunkCeiling  = 5.0 / 8
	prefixCeiling = 13.0 / 16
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
//	Streams, narrowDownloads, Slow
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
	// narrowDownloads bounds the part of Streams for the downloads that start beyond downloadCeiling, and is
	// acquired before that part. It has no memory of its own, so Status omits it.
	narrowDownloads *Pool
	// Slow is for the memory that is held until a client sends or reads.
	Slow *Pool
	// completion holds slow bodies in full once Slow is exhausted. Those can always finish,
	// so half-received bodies cannot deadlock.
	completion *Pool
	// Reads is no pool. It bounds the processor time of reads and listings, which pass it before they take memory.
	Reads *ReadPacer
	// Writes does the same for the turns of connections with small writes, which thus wait for no read.
	Writes *ReadPacer

	runtime     platform.Runtime
	pools       []*Pool
	streamCount atomic.Int64
}

// NewController returns a controller whose pools total 928 MiB, or less if the process has little memory.
// Those of the clients are divided by limitDivisor, which is 1 except in tests.
func NewController(runtime platform.Runtime, limitDivisor int) *Controller {
	return newController(runtime, resources.ReadLimits(), limitDivisor)
}

func newController(runtime platform.Runtime, limits resources.Limits, limitDivisor int) *Controller {
	c := &Controller{runtime: runtime}
	scale := func(defaultBytes, minBytes int) int {
		return limits.ScaleServerBytes(defaultBytes, minBytes) / limitDivisor
	}
	addPool := func(name string, limitBytes int, stallTimeout, waitTimeout time.Duration) *Pool {
		pool := NewPool(runtime, PoolConfig{name, limitBytes, stallTimeout, waitTimeout})
		c.pools = append(c.pools, pool)
		return pool
	}
	addClasses := func(name string, smallBytes, largeBytes int) Classes {
		return Classes{
			addPool("small_"+name, smallBytes, 500*time.Millisecond, 4*time.Second),
			addPool("large_"+name, largeBytes, time.Second, 4*time.Second),
		}
	}
	// Each of 9,000 instruments can have a small append in the queue. Waiting for the pool costs more CPU than waiting there.
	c.Requests = addClasses("requests", scale(96<<20, minSmallPoolBytes), scale(96<<20, minLargePoolBytes))
	// A page of a listing and a chunk of a log must fit, however small the blobs of a test are.
	c.Responses = addClasses("responses", scale(16<<20, minSmallPoolBytes), max(scale(96<<20, minLargePoolBytes), 2<<20))
	c.Reads, c.Writes = NewReadPacer(runtime), NewReadPacer(runtime)
	c.Peers = addClasses("peers", limits.ScaleServerBytes(8<<20, minSmallPoolBytes), limits.ScaleServerBytes(56<<20, minLargePoolBytes))
	c.Gateway = addClasses("http", scale(32<<20, minSmallPoolBytes), scale(48<<20, minLargePoolBytes))
	c.Streams = addPool("http_streams", scale(288<<20, 2*minLargePoolBytes), time.Second, 4*time.Second)
	c.narrowDownloads = NewPool(runtime, PoolConfig{"http_downloads", c.Streams.ComputeCeiling(narrowDownloadFraction), time.Second, 4 * time.Second})
	c.Slow = addPool("slow_transfers", scale(128<<20, minSmallPoolBytes), time.Second, 4*time.Second)
	c.completion = addPool("slow_completions", scale(64<<20, minLargePoolBytes), time.Second, platform.NoTimeout)
	return c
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
