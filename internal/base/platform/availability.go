package platform

import "time"

// CPUTester is a Runtime whose tasks can be starved of processor time.
type CPUTester interface {
	// MeasureCPUAvailability keeps one processor busy for at least duration.
	MeasureCPUAvailability(duration time.Duration) CPUTestResult
}

// CPUTestResult describes the processor time that a process got during a test.
type CPUTestResult struct {
	// Availability is the fraction of the time in which the process could run. It is positive and at most 1.
	// A process that spreads a limited CPU time over several processors measures less than one that uses a single one.
	Availability float64
	// Cores is the CPU time of the whole process, divided by the duration.
	Cores float64
}
