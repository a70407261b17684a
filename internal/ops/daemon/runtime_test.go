package daemon

import "testing"

// A fixed limit of 400 MiB makes a head with 19,000 writers collect garbage continuously.
func TestMemoryLimitGrowsWithConnections(t *testing.T) {
	for _, testCase := range []struct {
		connectionCount int
		expectedMiB     int64
	}{{0, 400}, {1023, 400}, {1024, 422}, {19000, 796}} {
		if actual := computeMemoryLimit(testCase.connectionCount) >> 20; actual != testCase.expectedMiB {
			t.Errorf("limit for %d connections = %d MiB, expected %d", testCase.connectionCount, actual, testCase.expectedMiB)
		}
	}
}
