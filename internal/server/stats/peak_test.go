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

func TestRateCheckpointOfVersion1(t *testing.T) {
	// Day 100 has 513 bytes per second in its window 1.
	fixture := make([]byte, 34569)
	copy(fixture, "\x01\x64\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x02\x00\x00")
	var meter, restored PeakMeter
	meter.Observe(time.Unix(100*secondsPerDay+19, 0), 1, 0)
	meter.Observe(time.Unix(100*secondsPerDay+20, 0), 1, 5130)
	if !slices.Equal(meter.EncodeCheckpoint(), fixture) {
		t.Error("the checkpoint differs from the fixture")
	}
	for _, invalid := range [][]byte{nil, fixture[:100], append([]byte{2}, fixture[1:]...)} {
		restored.MergeCheckpoint(invalid)
	}
	if actual := restored.ListPeaks(); actual != nil {
		t.Errorf("peaks of invalid checkpoints = %v, expected none", actual)
	}
	restored.MergeCheckpoint(fixture)
	if actual, expected := restored.ListPeaks(), []protocol.PeakRate{{Day: 100, BytesPerSecond: 513}}; !slices.Equal(actual, expected) {
		t.Errorf("peaks = %v, expected %v", actual, expected)
	}
}
