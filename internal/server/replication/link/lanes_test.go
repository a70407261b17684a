package link

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
)

func TestShortLinkUsesSeveralLanesOnlyWhileItIsBusy(t *testing.T) {
	const rateInterval = throughput.MeterInterval
	const busyBytes = minFastBytesPerSecond * int64(rateInterval) / int64(time.Second)
	synctest.Test(t, func(t *testing.T) {
		l := &Lanes{runtime: platform.System{}, lanes: []*lane{{}, {}, {}}}
		l.lanes[1].queuedBytes.Store(1)
		for _, step := range []struct {
			name               string
			writtenBytes       int64
			elapsed, roundTrip time.Duration
			expected           []int
		}{
			{"new", 0, 0, 0, []int{0, 0}},
			{"below the rate", busyBytes - 1, rateInterval, 0, []int{0, 0}},
			{"within an interval", busyBytes, rateInterval / 2, 0, []int{0, 0}},
			{"busy", 0, rateInterval / 2, 0, []int{0, 2}},
			{"after a pause", busyBytes, 2 * rateInterval, 0, []int{0, 0}},
			{"long", 0, 0, minLongRoundTrip, []int{0, 2}},
		} {
			l.roundTrip = step.roundTrip
			l.meter.Add(int(step.writtenBytes))
			time.Sleep(step.elapsed)
			if actual := []int{slices.Index(l.lanes, l.selectLane()), slices.Index(l.lanes, l.selectLane())}; !slices.Equal(actual, step.expected) {
				t.Errorf("%s: lanes = %v, expected %v", step.name, actual, step.expected)
			}
		}
	})
}

func TestBacklogOfALongLinkIsMeasuredTwicePerRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Lanes{runtime: platform.System{}, lanes: []*lane{{}, {}}, roundTrip: 2 * minLongRoundTrip}
		l.lanes[0].queuedBytes.Store(2)
		l.lanes[1].queuedBytes.Store(1)
		for _, step := range []struct {
			elapsed  time.Duration
			expected int
		}{{0, 1}, {minLongRoundTrip - 1, 1}, {1, 0}} {
			time.Sleep(step.elapsed)
			if actual := slices.Index(l.lanes, l.selectLane()); actual != step.expected {
				t.Errorf("lane after a further %v = %d, expected %d", step.elapsed, actual, step.expected)
			}
			l.lanes[0].queuedBytes.Store(0)
		}
	})
}
