package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/base/spill"
)

// The collector runs continuously once the memory in use approaches its soft limit, so that limit
// follows the measured use. See journal/resource-limits.md.
const (
	minMemoryLimitBytes = 400 << 20
	// The limit moves in steps, because setting it stops the world.
	memoryLimitStepBytes = 32 << 20
	memoryLimitInterval  = 250 * time.Millisecond
	// garbagePercent lets a small heap grow fivefold between collections. For a large one, the limit triggers them.
	garbagePercent = 400
	// The work of a collection grows with the connections, each of which has a goroutine, and hardly with the payloads.
	// With room for garbageBytesPerGoroutine, collections become rarer as they become longer. See journal/connection-cost.md.
	garbageBytesPerGoroutine = 16 << 10
	// The runtime does not count the arena of the batches, the catalog's cache and write buffers, or
	// the kernel's memory. They get unmanagedBytes and 1/unmanagedDivisor of the cgroup's limit.
	unmanagedBytes   = 80 << 20
	unmanagedDivisor = 8
	// Temporary files on a tmpfs count against the cgroup's limit. They get half of that fraction.
	temporaryFileDivisor = 2 * unmanagedDivisor
)

// memoryUsage is a measurement of the runtime's memory.
type memoryUsage struct {
	// liveBytes is the heap that the last collection found reachable.
	liveBytes, stackBytes int
	// overheadBytes is for fragmentation and the runtime's own structures.
	overheadBytes  int
	goroutineCount int
}

func measureMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"},
		{Name: "/memory/classes/other:bytes"},
	}
	metrics.Read(samples)
	usage := memoryUsage{liveBytes: int(samples[0].Value.Uint64()), stackBytes: int(samples[1].Value.Uint64()), goroutineCount: runtime.NumGoroutine()}
	for _, sample := range samples[2:] {
		usage.overheadBytes += int(sample.Value.Uint64())
	}
	return usage
}

// computeMemoryLimit leaves room for garbage of half of the memory that a collection must scan, and for that of each goroutine, unless the cgroup has less.
func computeMemoryLimit(usage memoryUsage, limits resources.Limits) int {
	neededBytes := (usage.liveBytes+usage.stackBytes)*3/2 + usage.goroutineCount*garbageBytesPerGoroutine + usage.overheadBytes
	limitBytes := max(neededBytes/memoryLimitStepBytes*memoryLimitStepBytes, minMemoryLimitBytes)
	return min(limitBytes, limits.MemoryBytes-limits.MemoryBytes/unmanagedDivisor-unmanagedBytes)
}

// configureCollector applies each default that the environment does not override.
func configureCollector(limits resources.Limits) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		go adjustMemoryLimit(limits)
	}
}

// limitTemporaryFiles keeps the sorting for HTTP reads from filling a data disk. That is full
// below twice reserveBytes, and one more covers the writes between two measurements.
func limitTemporaryFiles(limits resources.Limits, reserveBytes uint64) {
	budget := &spill.Budget{
		KeptBytes: 3 * reserveBytes, MemoryBytes: uint64(limits.MemoryBytes / temporaryFileDivisor),
		MeasureSpace: func() (spill.Space, error) {
			space, err := filesystem.OS{}.MeasureSpace(os.TempDir())
			return spill.Space{AvailableBytes: space.AvailableBytes, IsInMemory: space.IsInMemory}, err
		},
	}
	budget.Enforce()
}

// adjustMemoryLimit never returns.
func adjustMemoryLimit(limits resources.Limits) {
	for limitBytes := 0; ; time.Sleep(memoryLimitInterval) {
		if nextBytes := computeMemoryLimit(measureMemoryUsage(), limits); nextBytes != limitBytes {
			limitBytes = nextBytes
			debug.SetMemoryLimit(int64(limitBytes))
		}
	}
}
