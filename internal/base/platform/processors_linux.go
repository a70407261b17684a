package platform

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// With an idle processor, the runtime wakes a thread for each task that becomes runnable. With a
// single one, the thread that read a batch also builds, forwards and writes it. So a server uses only
// the processors that its load needs. See journal/run-to-completion.md.
const (
	// A server with less than minSpareCores unused takes maxCount processors, and overloadCount beyond maxUtilization of those.
	// After shrinkDelay it keeps enough for its peak and targetSpareCores. A batch needs several processors at once, so beyond
	// the first core that minimum is per core, and each core in use adds a spare one. See journal/append-path.md.
	minSpareCores    = 0.25
	targetSpareCores = 0.4
	shrinkDelay      = 500 * time.Millisecond
	// maxUtilization of maxCount is less than the event loops alone may use of it.
	maxUtilization = 0.6
	// Below idleCores, one processor saves nothing. Such a server keeps all for the next burst,
	// and is sampled less often, since each sample wakes it.
	busySampleInterval = 50 * time.Millisecond
	idleSampleInterval = 250 * time.Millisecond
	idleCores          = 0.02
	// After more blocking calls than sporadicCallCount, the next interval keeps all processors too.
	sporadicCallCount = 16
	// More than frequentCallCount are uncached reads at 20,000 a second. The threads that wait for
	// them hold processors, so the server gets up to MaxProcessorCount. See journal/cold-reads.md.
	frequentCallCount = 1000
	// MaxProcessorCount is the most processors that a server takes.
	MaxProcessorCount = 16
)

// processorSizer chooses GOMAXPROCS from samples of the CPU usage.
type processorSizer struct {
	count, maxCount int
	// overloadCount is the count for frequent blocking calls and for a load that maxCount cannot carry, if it exceeds that.
	overloadCount int
	// peakCores is the highest usage of the last peakAge.
	peakCores float64
	peakAge   time.Duration
}

// recordUsage updates count after an interval in which the process used that many cores.
func (s *processorSizer) recordUsage(cores float64, interval time.Duration) {
	s.peakCores = max(s.peakCores, cores)
	s.peakAge += interval
	switch isShort := cores+minSpareCores*max(cores, 1) > float64(s.count); {
	case s.count >= s.maxCount && cores > maxUtilization*float64(s.count):
		s.setCount(max(s.maxCount, s.overloadCount))
	case isShort || cores < idleCores:
		s.setCount(s.maxCount)
	case s.peakAge >= shrinkDelay:
		s.setCount(min(s.count, int(math.Ceil(s.peakCores+targetSpareCores+max(s.peakCores-1, 0)))))
	}
}

func (s *processorSizer) setCount(count int) { s.count, s.peakCores, s.peakAge = count, 0, 0 }

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// processorLimit sets GOMAXPROCS. It is safe for concurrent use.
type processorLimit struct {
	blockingCallCount atomic.Int64
	// liftedCount is the count for blocking calls while GOMAXPROCS is below that, and otherwise zero.
	liftedCount atomic.Int64
	mutex       sync.Mutex
}

var processors processorLimit

// PrepareToBlock precedes a system call that waits for a disk. Its thread keeps a processor until
// the runtime's monitor notices, which takes up to 20 ms, so the other tasks need their own.
func PrepareToBlock() {
	processors.blockingCallCount.Add(1)
	if processors.liftedCount.Load() == 0 {
		return
	}
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	if count := processors.liftedCount.Swap(0); count > 0 {
		runtime.GOMAXPROCS(int(count))
	}
}

// HasFewProcessors reports whether PrepareToBlock would add processors.
func HasFewProcessors() bool { return processors.liftedCount.Load() > 0 }

// apply ends a sample interval. A change stops the world, which also takes the processors from
// the calls that are still blocked.
func (l *processorLimit) apply(sizer *processorSizer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, liftedCount := sizer.count, sizer.maxCount
	callCount := l.blockingCallCount.Swap(0)
	switch {
	case callCount > frequentCallCount:
		count, liftedCount = max(sizer.maxCount, sizer.overloadCount), 0
	case callCount > sporadicCallCount || count >= sizer.maxCount:
		count, liftedCount = max(count, sizer.maxCount), 0
	}
	l.liftedCount.Store(int64(liftedCount))
	runtime.GOMAXPROCS(count)
}

// AdjustProcessorCount keeps GOMAXPROCS between 1 and maxCount, except under a load that needs more. It never returns.
func AdjustProcessorCount(maxCount int) {
	sizer := processorSizer{count: maxCount, maxCount: maxCount, overloadCount: min(runtime.GOMAXPROCS(0), MaxProcessorCount)}
	lastTime, lastCPUTime := time.Now(), measureCPUTime()
	for interval := busySampleInterval; ; {
		processors.apply(&sizer)
		time.Sleep(interval)
		now, cpuTime := time.Now(), measureCPUTime()
		cores := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime))
		lastTime, lastCPUTime = now, cpuTime
		sizer.recordUsage(cores, interval)
		interval = busySampleInterval
		if cores < idleCores {
			interval = idleSampleInterval
		}
	}
}
