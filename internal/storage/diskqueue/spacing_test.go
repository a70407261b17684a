package diskqueue_test

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
)

func TestBackgroundSyncsAreSpacedOnlyBesideTheLiveLogOfAHardDisk(t *testing.T) {
	const interval, syncCount = 100 * time.Millisecond, 3
	for name, testCase := range map[string]struct {
		model      timeddisk.Model
		hasLiveLog bool
		expected   time.Duration
	}{
		"busy hard disk": {timeddisk.HardDisk, true, syncCount * interval},
		"idle hard disk": {timeddisk.HardDisk, false, 0},
		"busy SSD":       {timeddisk.SSD, true, 0},
	} {
		runFixture(t, testCase.model, func(f *fixture) {
			f.queue.SpaceSyncs(interval)
			if testCase.hasLiveLog {
				f.startLiveLog()
			}
			f.scheduler.Sleep(time.Second)
			start := f.scheduler.Elapsed()
			for range syncCount {
				f.queue.AwaitSyncTurn()
			}
			if actual := (f.scheduler.Elapsed() - start).Round(time.Millisecond); actual != testCase.expected {
				t.Errorf("%s: %d turns took %v, expected %v", name, syncCount, actual, testCase.expected)
			}
		})
	}
}
