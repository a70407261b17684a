package platform

import (
	"runtime"
	"slices"
	"testing"
)

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	const sampleCount = int(shrinkDelay / busySampleInterval)
	repeat := func(cores float64, count int) []float64 { return slices.Repeat([]float64{cores}, count) }
	testCases := []struct {
		name     string
		count    int
		samples  []float64
		expected int
	}{
		{"low load", 8, repeat(0.1, sampleCount), 1},
		{"idle", 1, repeat(0.01, 2*sampleCount), 8},
		{"short pause", 8, repeat(0.1, sampleCount-1), 8},
		{"one peak", 8, append(repeat(0.1, sampleCount-1), 2), 4},
		{"old peak", 8, append([]float64{2}, repeat(0.1, 2*sampleCount-1)...), 1},
		{"burst", 1, []float64{0.8}, 8},
		{"steady high load", 8, repeat(3, 3*sampleCount), 6},
		{"overload", 1, []float64{1, 7}, 16},
		{"steady overload", 8, append([]float64{7}, repeat(7, 3*sampleCount)...), 14},
		{"end of an overload", 16, repeat(0.1, sampleCount), 1},
		{"between the thresholds", 1, repeat(0.7, 3*sampleCount), 1},
		{"burst restarts the delay", 1, slices.Concat(repeat(0.1, sampleCount-2), []float64{1}, repeat(0.1, sampleCount-1)), 8},
	}
	for _, testCase := range testCases {
		sizer := processorSizer{count: testCase.count, maxCount: 8, overloadCount: 16}
		for _, cores := range testCase.samples {
			sizer.recordUsage(cores, busySampleInterval)
		}
		if sizer.count != testCase.expected {
			t.Errorf("%s: count = %d, expected %d", testCase.name, sizer.count, testCase.expected)
		}
	}
}

func TestBlockingCallsGetAllProcessors(t *testing.T) {
	sizer := &processorSizer{count: 1, maxCount: 3, overloadCount: 5}
	defer processors.apply(&processorSizer{count: runtime.GOMAXPROCS(0), maxCount: runtime.GOMAXPROCS(0)})
	processors.apply(sizer)
	for _, testCase := range []struct{ callCount, expectedDuring, expectedAfter int }{{0, 1, 1}, {sporadicCallCount, 3, 1}, {sporadicCallCount + 1, 3, 3}, {frequentCallCount + 1, 3, 5}, {frequentCallCount, 5, 3}, {0, 3, 1}} {
		for range testCase.callCount {
			PrepareToBlock()
		}
		during := runtime.GOMAXPROCS(0)
		processors.apply(sizer)
		if after := runtime.GOMAXPROCS(0); during != testCase.expectedDuring || after != testCase.expectedAfter {
			t.Errorf("GOMAXPROCS is %d during the interval and %d after it, expected %+v", during, after, testCase)
		}
	}
}
