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
			s.ObserveResponse(rank, 1<<20, latency, now)
		}
		if actual := s.Select(LargeRead, 0, ReaderCount, now.Add(testCase.age)); actual != testCase.expectedRank {
			t.Errorf("%s: rank = %d, expected %d", name, actual, testCase.expectedRank)
		}
	}
}

func TestTailIsOvertakenOnlyByAFarFasterConnection(t *testing.T) {
	const pieceBytes = 1 << 20
	sendTime := time.Unix(1e9, 0)
	for name, testCase := range map[string]struct {
		tailPieceCount              int
		memberLatency, responseTime time.Duration
		expected                    bool
	}{
		"a slow tail":                     {1, 10 * time.Millisecond, time.Second / 2, true},
		"a queue on a shared link":        {10, 100 * time.Millisecond, time.Second / 2, false},
		"a response from before the read": {0, 10 * time.Millisecond, -time.Second, false},
	} {
		for rank := range ReaderCount {
			var s LargeReaderSelector
			read := PendingRead{Rank: rank, SizeBytes: pieceBytes, SendTime: sendTime, StartBytes: s.CountResponseBytes(rank)}
			s.ObserveResponse(rank, testCase.tailPieceCount*pieceBytes, time.Second, sendTime)
			s.ObserveResponse((rank+1)%ReaderCount, pieceBytes, testCase.memberLatency, sendTime.Add(testCase.responseTime))
			if actual := s.ReviewRead(read, sendTime.Add(time.Second)); actual != testCase.expected {
				t.Errorf("%s at rank %d: isOvertaken = %t, expected %t", name, rank, actual, testCase.expected)
			}
		}
	}
}

func TestHedgeDelayOfALiveReadFollowsTheFastestMember(t *testing.T) {
	var s LargeReaderSelector
	s.ObserveResponse(1, 1<<20, time.Second, time.Unix(1e9, 0))
	s.ObserveResponse(2, 1<<20, 50*time.Millisecond, time.Unix(1e9, 0))
	for class, expected := range map[ReadClass]time.Duration{LargeRead: 3 * time.Second, LiveRead: 150 * time.Millisecond} {
		if actual := s.SelectHedgeDelay(class, 1); actual != expected {
			t.Errorf("class %d: hedge delay = %v, expected %v", class, actual, expected)
		}
	}
}
