// Package resources reads the limits that the operating system sets for this process, and
// derives budgets from them. See journal/resource-limits.md.
package resources

import (
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// Unlimited is Limits.MemoryBytes outside a cgroup with a memory limit.
	Unlimited = math.MaxInt

	// A server needs fixedServerBytes for its code, its batches and its catalog's write buffers. Half
	// of the rest is for connections, and half for the budgets that ScaleServerBytes returns.
	fixedServerBytes = 160 << 20
	// With fullServerBytes, that half covers the default size of every such budget.
	fullServerBytes = 3 << 30
	// connectionBytes is the measured cost of a TLS connection that has carried large blobs.
	connectionBytes = 64 << 10
	minServerBytes  = 256 << 20

	// reservedDescriptorCount is for segments, the catalog and outgoing connections.
	reservedDescriptorCount  = 700
	minServerDescriptorCount = 1024
)

// Limits describes what a process may use.
type Limits struct {
	// MemoryBytes is the lowest limit of the process's cgroup and its ancestors, or Unlimited.
	MemoryBytes int
	// DescriptorCount is RLIMIT_NOFILE, which the Go runtime has raised to the hard limit.
	DescriptorCount int
}

// ReadLimits returns the limits that this process had at the first call.
var ReadLimits = sync.OnceValue(func() Limits {
	limits := Limits{MemoryBytes: Unlimited, DescriptorCount: readDescriptorLimit()}
	// Any error means that no limit is visible, as on another system or without the cgroup filesystem.
	if memoryBytes, err := memlimit.FromCgroup(); err == nil {
		limits.MemoryBytes = int(min(memoryBytes, Unlimited))
	}
	return limits
})

// LimitHeap makes the collector keep this process within its cgroup's memory, unless GOMEMLIMIT is set.
func LimitHeap() {
	if memoryBytes := ReadLimits().MemoryBytes; memoryBytes != Unlimited && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(memoryBytes / 3 * 2))
	}
}

// CheckServer returns an error if a server cannot work within l.
func (l Limits) CheckServer() error {
	if l.MemoryBytes < minServerBytes {
		return fmt.Errorf("the cgroup's memory limit is %d MiB, and a server needs at least %d MiB: raise the container's limit or systemd's MemoryMax",
			l.MemoryBytes>>20, minServerBytes>>20)
	}
	if l.DescriptorCount < minServerDescriptorCount {
		return fmt.Errorf("RLIMIT_NOFILE is %d, and a server needs at least %d file descriptors: raise ulimit -n or systemd's LimitNOFILE",
			l.DescriptorCount, minServerDescriptorCount)
	}
	return nil
}

// ScaleServerBytes returns the size of a server's pool or cache: defaultBytes, or less if memory
// is short, but at least minBytes.
func (l Limits) ScaleServerBytes(defaultBytes, minBytes int) int {
	fraction := float64(min(l.MemoryBytes, fullServerBytes)-fixedServerBytes) / (fullServerBytes - fixedServerBytes)
	return max(int(fraction*float64(defaultBytes)), minBytes)
}

// ComputeScanBytes returns the memory for the background reads of all of a server's disks. It has no
// maximum, because a server of 80 disks needs more than one of 3 GiB can spare. See journal/index-memory.md.
func (l Limits) ComputeScanBytes() int { return l.MemoryBytes / 8 }

// ComputeConnectionLimit returns how many connections of clients a server accepts.
func (l Limits) ComputeConnectionLimit() int {
	descriptorCount := max(l.DescriptorCount-reservedDescriptorCount, l.DescriptorCount/2)
	return min(descriptorCount, (l.MemoryBytes-fixedServerBytes)/2/connectionBytes)
}

// LimitClientBytes returns the size of a client's buffers: defaultBytes, or a quarter of the memory if that is less.
func (l Limits) LimitClientBytes(defaultBytes int) int { return min(defaultBytes, l.MemoryBytes/4) }
