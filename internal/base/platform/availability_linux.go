package platform

import (
	"runtime"
	"time"
)

// MeasureCPUAvailability implements CPUTester. The process's other tasks interrupt the test
// only if they occupy all of its processors, which its CPU time then shows.
func (System) MeasureCPUAvailability(duration time.Duration) CPUTestResult {
	// maxStep is the longest time between two readings of the clock that counts as running.
	const maxStep = 200 * time.Microsecond
	start, startCPUTime, processorCount := time.Now(), measureCPUTime(), runtime.GOMAXPROCS(0)
	var elapsed, running, lastYield time.Duration
	for elapsed < duration {
		previous := elapsed
		elapsed = time.Since(start)
		running += min(elapsed-previous, maxStep)
		// A starved server must not spend its little time on the test while it has work.
		if elapsed-lastYield >= maxStep {
			lastYield = elapsed
			runtime.Gosched()
		}
	}
	cores := float64(measureCPUTime()-startCPUTime) / float64(elapsed)
	return CPUTestResult{Availability: min(max(float64(running)/float64(elapsed), cores/float64(processorCount)), 1), Cores: cores}
}
