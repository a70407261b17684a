package daemon

import "testing"

// A fixed limit of 400 MiB makes a head with 19,000 writers collect garbage continuously.
func TestMemoryLimitGrowsWithConnections(t *testing.T) {
	for _, testCase := range []struct {
		connectionCount, admittedMiB int
		expectedMiB                  int64
	}{{0, 0, 400}, {1023, 0, 400}, {1024, 0, 422}, {19000, 160, 796}, {0, 400, 624}} {
		if actual := computeMemoryLimit(testCase.connectionCount, testCase.admittedMiB<<20) >> 20; actual != testCase.expectedMiB {
			t.Errorf("limit for %d connections and %d MiB admitted = %d MiB, expected %d", testCase.connectionCount, testCase.admittedMiB, actual, testCase.expectedMiB)
		}
	}
}
