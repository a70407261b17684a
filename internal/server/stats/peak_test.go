package stats

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestPeakMeter(t *testing.T) {
	var meter PeakMeter
	now := time.Unix(100*secondsPerDay, 0)
	for _, step := range []struct {
		name             string
		delay            time.Duration
		epoch, watermark uint64
		expected         []protocol.PeakRate
	}{
		{"first observation", 0, 1, 5000, nil},
		{"within a window", time.Second, 1, 5900, nil},
		{"end of the window", 9 * time.Second, 1, 6000, []protocol.PeakRate{{Day: 100, BytesPerSecond: 100}}},
		{"lower rate", peakWindow, 1, 6100, []protocol.PeakRate{{Day: 100, BytesPerSecond: 100}}},
		{"another epoch", peakWindow, 2, 90_000, []protocol.PeakRate{{Day: 100, BytesPerSecond: 100}}},
		{"idle day", 24 * time.Hour, 2, 90_000, []protocol.PeakRate{{Day: 100, BytesPerSecond: 100}}},
		{"next day", peakWindow, 2, 90_200, []protocol.PeakRate{{Day: 100, BytesPerSecond: 100}, {Day: 101, BytesPerSecond: 20}}},
		{"a week later", 7 * 24 * time.Hour, 2, 90_200, []protocol.PeakRate{{Day: 101, BytesPerSecond: 20}}},
	} {
		now = now.Add(step.delay)
		meter.Observe(now, step.epoch, step.watermark)
		if actual := meter.ListPeaks(); !slices.Equal(actual, step.expected) {
			t.Errorf("%s: peaks = %v, expected %v", step.name, actual, step.expected)
		}
	}
}
