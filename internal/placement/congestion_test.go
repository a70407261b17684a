package placement

import (
	"testing"
	"time"
)

func TestCongestionMovesAreRareInUniformOverload(t *testing.T) {
	var detector CongestionDetector
	now := time.Unix(1000, 0)
	expectMoves := func(receiptCount, sizeBytes int, latency time.Duration, expected int) {
		t.Helper()
		actual := 0
		for range receiptCount {
			if now = now.Add(latency); detector.Observe(sizeBytes, latency, now) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d receipts of %d bytes after %v caused %d moves, expected %d", receiptCount, sizeBytes, latency, actual, expected)
		}
	}
	expectMoves(100, 4096, 100*time.Millisecond, 0)
	expectMoves(100, 8<<20, time.Second, 0)
	expectMoves(320, 4096, 200*time.Millisecond, 6)
	expectMoves(250, 4096, 200*time.Millisecond, 0)
	expectMoves(16, 4096, 10*time.Millisecond, 0)
	expectMoves(3, 4096, 200*time.Millisecond, 1)
}
