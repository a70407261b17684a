package platform

import "time"

// CPUTester is a Runtime whose tasks can be starved of processor time.
type CPUTester interface {
	// MeasureCPUAvailability keeps one processor busy for at least duration. It returns the fraction
	// of that time in which the process could run, which is positive and at most 1.
	MeasureCPUAvailability(duration time.Duration) float64
}
