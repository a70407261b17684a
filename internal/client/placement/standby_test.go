package placement

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestShareOfClientsThatDialFollowsTheirDrainTime(t *testing.T) {
	const clientCount, duration, seed = 2000, 2 * time.Second, 1
	testCases := []struct {
		name               string
		backlog            Backlog
		connectionCount    int
		minShare, maxShare float64
	}{
		{"few connections", Backlog{20 << 10, time.Second}, FreeConnectionCount, 1, 1},
		{"large backlog", Backlog{minDialBytes, time.Second}, 1100, 1, 1},
		{"usual chain", Backlog{300 << 10, 3 * time.Second}, 1100, 0.12, 0.22},
		{"slow chain", Backlog{300 << 10, 30 * time.Second}, 1100, 0.8, 0.95},
	}
	for _, testCase := range testCases {
		for _, interval := range []time.Duration{10 * time.Millisecond, 500 * time.Millisecond} {
			random, dialCount := rand.New(rand.NewPCG(seed, 0)), 0
			for range clientCount {
				var dials StandbyDials
				for elapsed := time.Duration(0); elapsed <= duration; elapsed += interval {
					if dials.IsDue(testCase.backlog, testCase.connectionCount, time.Unix(1000, 0).Add(elapsed), random.Uint64) {
						dialCount++
						break
					}
				}
			}
			if actual := float64(dialCount) / clientCount; actual < testCase.minShare || actual > testCase.maxShare {
				t.Errorf("seed=%d %s, interval=%v: share = %.2f, expected %v to %v", seed, testCase.name, interval, actual, testCase.minShare, testCase.maxShare)
			}
		}
	}
}
