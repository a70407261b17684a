package placement

import (
	"testing"
	"time"
)

func TestLargeReadsLeaveOnlyAFarSlowerMemberAndReturn(t *testing.T) {
	const fast, slow = 20 * time.Millisecond, 2 * time.Second
	now := time.Unix(1e9, 0)
	for name, testCase := range map[string]struct {
		latencies    [ReaderCount]time.Duration
		age          time.Duration
		expectedRank int
	}{
		"slower, but below the minimum": {[...]time.Duration{20 * fast, fast, fast}, 0, 0},
		"a slow link of the client":     {[...]time.Duration{slow, slow / 2, slow}, 0, 0},
		"a slow member":                 {[...]time.Duration{slow, 2 * fast, fast}, slow, 2},
		"an unmeasured member":          {[...]time.Duration{slow, slow, 0}, 0, 2},
		"an old measurement":            {[...]time.Duration{slow, fast, fast}, 9 * slow, 0},
	} {
		var s LargeReaderSelector
		for rank, latency := range testCase.latencies {
			s.ObserveResponse(rank, latency, now)
		}
		if actual := s.Select(0, ReaderCount, now.Add(testCase.age)); actual != testCase.expectedRank {
			t.Errorf("%s: rank = %d, expected %d", name, actual, testCase.expectedRank)
		}
	}
}
