package placement

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestShareOfClientsThatDialFollowsTheirDrainTime(t *testing.T) {
	const clientCount, duration, seed = 2000, 3 * time.Second, 1
	testCases := []struct {
		name                                         string
		queuedBytes, bytesPerSecond, connectionCount int
		minShare, maxShare                           float64
	}{
		{"few connections", 20 << 10, 100 << 10, FreeConnectionCount, 1, 1},
		{"large backlog", minDialBytes, minDialBytes, 1100, 1, 1},
		{"usual chain", 300 << 10, 100 << 10, 1100, 0.26, 0.38},
		{"slow chain", 300 << 10, 10 << 10, 1100, 1, 1},
	}
	for _, testCase := range testCases {
		for _, callsPerSecond := range []int{2, 100} {
			random, dialCount := rand.New(rand.NewPCG(seed, 0)), 0
			for range clientCount {
				var dials StandbyDials
				for elapsed := time.Duration(0); elapsed <= duration; elapsed += time.Second / time.Duration(callsPerSecond) {
					dials.RecordReceipt(testCase.bytesPerSecond / callsPerSecond)
					if dials.IsDue(testCase.queuedBytes, testCase.connectionCount, time.Unix(1000, 0).Add(elapsed), random.Uint64) {
						dialCount++
						break
					}
				}
			}
			if actual := float64(dialCount) / clientCount; actual < testCase.minShare || actual > testCase.maxShare {
				t.Errorf("seed=%d %s, calls_per_second=%d: share = %.2f, expected %v to %v", seed, testCase.name, callsPerSecond, actual, testCase.minShare, testCase.maxShare)
			}
		}
	}
}

func TestDialStaysDueUntilItStarts(t *testing.T) {
	var dials StandbyDials
	start := time.Unix(1000, 0)
	isDue := func(elapsed time.Duration) bool {
		return dials.IsDue(300<<10, 1100, start.Add(elapsed), func() uint64 { return 0 })
	}
	if isDue(0) || !isDue(minRateInterval) || !isDue(minRateInterval+time.Millisecond) {
		t.Errorf("expected a dial from %v after the first call", minRateInterval)
	}
	dials.RecordDial(start.Add(2 * minRateInterval))
	if isDue(2*minRateInterval + time.Millisecond) {
		t.Error("IsDue = true after RecordDial, expected false")
	}
	if end := start.Add(2*minRateInterval + maxRateInterval); !dials.HadBacklog(end) || dials.HadBacklog(end.Add(time.Millisecond)) {
		t.Errorf("expected HadBacklog for %v", maxRateInterval)
	}
}
