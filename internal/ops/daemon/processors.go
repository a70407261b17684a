package daemon

import (
	"math"
	"runtime"
	"syscall"
	"time"
)

// With an idle processor, the runtime wakes a thread for each task that becomes runnable. With a
// single one, the thread that read a batch also builds, forwards and writes it. So a server uses only
// the processors that its load needs. See journal/run-to-completion.md.
const (
	// maxProcessorCount keeps the scheduler and the collector of each server small
	// on a host that runs many.
	maxProcessorCount = 8
	// Above growUtilization of its processors a server takes all. After shrinkDelay it keeps
	// as many as its peak would have used at targetUtilization.
	growUtilization   = 0.75
	targetUtilization = 0.6
	shrinkDelay       = 500 * time.Millisecond
	// Each sample wakes the process, so one that uses less than idleCores is sampled less often.
	busySampleInterval = 50 * time.Millisecond
	idleSampleInterval = 125 * time.Millisecond
	idleCores          = 0.02
)

// processorSizer chooses GOMAXPROCS from samples of the CPU usage.
type processorSizer struct {
	count, maxCount int
	// peakCores is the highest usage of the last peakAge.
	peakCores float64
	peakAge   time.Duration
}

// recordUsage updates count after an interval in which the process used that many cores.
func (s *processorSizer) recordUsage(cores float64, interval time.Duration) {
	s.peakCores = max(s.peakCores, cores)
	s.peakAge += interval
	switch {
	case cores > growUtilization*float64(s.count):
		*s = processorSizer{count: s.maxCount, maxCount: s.maxCount}
	case s.peakAge >= shrinkDelay:
		neededCount := max(1, int(math.Ceil(s.peakCores/targetUtilization)))
		*s = processorSizer{count: min(s.count, neededCount), maxCount: s.maxCount}
	}
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// adjustProcessorCount never returns.
func adjustProcessorCount(maxCount int) {
	sizer := processorSizer{count: maxCount, maxCount: maxCount}
	lastTime, lastCPUTime := time.Now(), measureCPUTime()
	for interval := busySampleInterval; ; {
		runtime.GOMAXPROCS(sizer.count) // This stops the world only for a change.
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
