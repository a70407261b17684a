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

func TestStreamDetectsAFaultEarlyUnlessItsLatencyShowsAnOverload(t *testing.T) {
	testCases := []struct {
		name              string
		hasStream         bool
		latency, expected time.Duration
	}{
		{"stream", true, 150 * time.Millisecond, maxUrgentDelay},
		{"no stream", false, 150 * time.Millisecond, 300 * time.Millisecond},
		{"overload", true, 400 * time.Millisecond, 800 * time.Millisecond},
	}
	for _, testCase := range testCases {
		timer := ProbeTimer{HasStream: testCase.hasStream}
		for range 200 {
			timer.ObserveResponse(1, testCase.latency)
		}
		probeDelay, silenceTimeout := timer.SelectProbeDelay(1).Round(time.Millisecond), timer.SilenceTimeout().Round(time.Millisecond)
		if probeDelay != testCase.expected || silenceTimeout != testCase.expected {
			t.Errorf("%s: probe delay = %v, silence timeout = %v, expected %v", testCase.name, probeDelay, silenceTimeout, testCase.expected)
		}
		if actual, expected := timer.IsOverdue(3*testCase.latency), testCase.expected == maxUrgentDelay; actual != expected || timer.IsOverdue(testCase.latency) {
			t.Errorf("%s: IsOverdue(%v) = %t, expected %t, and false for the usual latency", testCase.name, 3*testCase.latency, actual, expected)
		}
	}
}
