package placement

import (
	"testing"
	"time"
)

// countReads returns how many of readCount reads each rank gets if it always has the given latency.
func countReads(s *ReaderSelector, latencies [ReaderCount]time.Duration, readCount int) (counts [ReaderCount]int) {
	for range readCount {
		rank := s.Select(ReaderCount)
		counts[rank]++
		s.ObserveResponse(rank, latencies[rank])
	}
	return counts
}

func TestReadsLeaveOnlyASlowerTail(t *testing.T) {
	const readCount, fast, slow = 3200, 200 * time.Microsecond, 10 * time.Millisecond
	for name, testCase := range map[string]struct {
		latencies              [ReaderCount]time.Duration
		expectedRank, minCount int
	}{
		"a fast tail":         {[...]time.Duration{2 * fast, fast, fast}, 0, readCount},
		"equally slow":        {[...]time.Duration{slow, slow * 9 / 10, slow}, 0, 3100},
		"a saturated tail":    {[...]time.Duration{slow, fast, 2 * fast}, 1, 3000},
		"only a fast head":    {[...]time.Duration{slow, slow, fast}, 2, 3000},
		"a slow other member": {[...]time.Duration{slow, 10 * slow, slow}, 0, 3100},
	} {
		if counts := countReads(&ReaderSelector{}, testCase.latencies, readCount); counts[testCase.expectedRank] < testCase.minCount {
			t.Errorf("%s: counts = %v, expected at least %d at rank %d", name, counts, testCase.minCount, testCase.expectedRank)
		}
	}
}

func TestReadsAvoidALateTailAtOnceAndReturn(t *testing.T) {
	const latency = 200 * time.Microsecond
	var s ReaderSelector
	latencies := [...]time.Duration{latency, latency, latency}
	countReads(&s, latencies, 100)
	s.ObserveLoss(0, minReadHedgeDelay)
	s.ObserveResponse(1, latency)
	if rank := s.Select(ReaderCount); rank != 1 {
		t.Errorf("rank after the tail's loss = %d, expected 1", rank)
	}
	countReads(&s, latencies, 2000)
	if counts := countReads(&s, latencies, 100); counts[0] != 100 {
		t.Errorf("counts after the tail's recovery = %v, expected all at rank 0", counts)
	}
}

func TestSelectedRankIsAMember(t *testing.T) {
	for memberCount := 1; memberCount <= ReaderCount; memberCount++ {
		s := ReaderSelector{latencies: [...]time.Duration{time.Second, time.Second, time.Millisecond}}
		for range 10 * sampleInterval {
			if rank := s.Select(memberCount); rank >= memberCount {
				t.Fatalf("rank = %d, expected less than member_count=%d", rank, memberCount)
			}
		}
	}
}
