package placement

import (
	"testing"
	"time"
)

func TestProbeDelayFollowsTheLatencyOfItsSizeClass(t *testing.T) {
	testCases := []struct {
		name                   string
		largeLatency, expected time.Duration
	}{
		{"below the minimum", time.Millisecond, minProbeDelay},
		{"twice the latency", 30 * time.Millisecond, 60 * time.Millisecond},
		{"above the maximum", 5 * time.Second, maxLargeProbeDelay},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var timer ProbeTimer
			for range 50 {
				timer.ObserveResponse(LargeBlobBytes, testCase.largeLatency)
			}
			if actual := timer.SelectProbeDelay(LargeBlobBytes).Round(time.Millisecond); actual != testCase.expected {
				t.Errorf("probe delay of a large request = %v, expected %v", actual, testCase.expected)
			}
			if actual := timer.SelectProbeDelay(LargeBlobBytes - 1); actual != minProbeDelay {
				t.Errorf("probe delay of a small request = %v, expected %v", actual, minProbeDelay)
			}
		})
	}
}

func TestRepeatedPausesKeepTheSilenceTimeoutShort(t *testing.T) {
	var timer ProbeTimer
	for range 10 {
		timer.ObserveResponse(1, time.Millisecond)
		timer.ObserveSilence(minFaultDuration - time.Millisecond)
	}
	if actual, expected := timer.SilenceTimeout(), peakMultiple*maxPeakSilence; actual != expected {
		t.Errorf("silence timeout = %v, expected %v", actual, expected)
	}
}

func TestFirstResponseReplacesASlowDiscovery(t *testing.T) {
	var timer ProbeTimer
	timer.ObserveDiscovery(time.Second)
	timer.ObserveResponse(1, 20*time.Millisecond)
	if actual, expected := timer.ProbeDelay(), latencyMultiple*20*time.Millisecond; actual != expected {
		t.Errorf("probe delay = %v, expected %v", actual, expected)
	}
}

func TestHedgeDelayCountsTheWaitBeforeTheReport(t *testing.T) {
	for _, testCase := range []struct{ latency, age, expected time.Duration }{
		{time.Millisecond, 0, baseHedgeDelay + 2*minProbeDelay},
		{100 * time.Millisecond, 100 * time.Millisecond, hedgeAge - 100*time.Millisecond},
		{100 * time.Millisecond, time.Second, baseHedgeDelay},
		{time.Second, time.Second, baseHedgeDelay + 4*time.Second},
	} {
		timer := ProbeTimer{meanLatency: testCase.latency}
		if actual := timer.SelectHedgeDelay(testCase.age); actual != testCase.expected {
			t.Errorf("%+v: delay = %v", testCase, actual)
		}
	}
}
