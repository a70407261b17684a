package filesystem

import (
	"testing"
	"time"
)

func TestWritesAreBackToBackOnlyIfPausesAreRare(t *testing.T) {
	const writeCount = 1000
	for writesPerPause, expected := range map[int]bool{1: false, 2: false, 8: false, 20: true, writeCount: true} {
		var pace writePace
		now, backToBackCount := time.Unix(0, 0), 0
		for number := range writeCount {
			now = now.Add(backToBackGap / 2)
			if number%writesPerPause == 0 {
				now = now.Add(backToBackGap)
			}
			if pace.beginWrite(now) {
				backToBackCount++
			}
			pace.endWrite(now)
		}
		if expected && backToBackCount < writeCount*9/10 || !expected && backToBackCount > 0 {
			t.Errorf("writes_per_pause=%d: %d of %d writes were back to back, expected most = %t", writesPerPause, backToBackCount, writeCount, expected)
		}
	}
}
