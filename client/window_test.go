package client

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func TestGatewayCallerPassesAnothersBacklog(t *testing.T) {
	var window sendWindow
	steps := []struct {
		tag      admission.Tag
		expected bool
		slot     windowSlot
	}{{tag: 1, expected: true}, {tag: 1}, {tag: 0}, {tag: 2, expected: true}, {tag: 2}}
	for index := range steps {
		step := &steps[index]
		o := &operation{ctx: admission.WithTag(t.Context(), step.tag), signal: platform.System{}.NewSignal()}
		if actual := window.acquire(&step.slot, o, minWindowBytes, time.Now()); actual != step.expected {
			t.Errorf("write %d with tag %d: acquire = %t, expected %t", index, step.tag, actual, step.expected)
		}
	}
	for index := range steps {
		window.release(&steps[index].slot, 0, time.Now())
	}
	if window.inFlightBytes != 0 || len(window.slotCounts) != 0 {
		t.Errorf("inFlightBytes=%d slotCounts=%v, expected an empty window", window.inFlightBytes, window.slotCounts)
	}
}

func TestWindowReservesNoBytesForAWriteThatIsTooLate(t *testing.T) {
	const latency = time.Second
	window := sendWindow{minBytes: 1, meanLatency: latency}
	window.estimate.MaxGrowth = 1e-9 // The window stays at one write.
	start := time.Now()
	var slots [4]windowSlot
	for index, timeout := range []time.Duration{time.Hour, 2 * latency, 2 * latency, time.Hour} {
		o := &operation{
			ctx: t.Context(), signal: platform.System{}.NewSignal(),
			startTime: start.Add(time.Duration(index)), deadline: start.Add(timeout), isDeadlineFixed: true,
		}
		window.acquire(&slots[index], o, minWindowBytes, start)
	}
	window.release(&slots[0], latency, start.Add(latency))
	if !window.isGranted(&slots[3]) {
		t.Error("the last write is still queued, expected it to pass the two whose deadline is near")
	}
	for index := range slots {
		window.release(&slots[index], 0, time.Time{})
	}
	if window.inFlightBytes != 0 {
		t.Errorf("inFlightBytes = %d, expected 0", window.inFlightBytes)
	}
}

func TestWindowOfBetterTimesIsNotFilledDuringAPause(t *testing.T) {
	const writeCount, interval, maxSentCount = 100, 100 * time.Millisecond, 6
	window, start := newSmallWindow(), time.Now()
	window.estimate.SizeBytes = 1 << 20
	sentCount := 0
	for index := range writeCount {
		o := &operation{ctx: t.Context(), signal: platform.System{}.NewSignal()}
		if window.acquire(&windowSlot{}, o, minWindowBytes, start.Add(time.Duration(index)*interval)) {
			sentCount++
		}
	}
	if sentCount > maxSentCount {
		t.Errorf("%d writes were sent without a receipt, expected at most %d", sentCount, maxSentCount)
	}
}

func TestOlderBacklogGetsALargerWindow(t *testing.T) {
	for age, expected := range map[time.Duration]int{time.Second: 1, 5 * time.Second: 3, time.Hour: 4} {
		start := time.Now()
		window := sendWindow{minBytes: minWindowBytes, lastAdvance: start.Add(age)}
		for range 10 {
			o := &operation{ctx: t.Context(), signal: platform.System{}.NewSignal(), startTime: start}
			window.enqueue(&windowSlot{}, o, minWindowBytes, window.lastAdvance)
		}
		if actual := 10 - window.countWaiters(); actual != expected {
			t.Errorf("age=%v: %d writes were granted, expected %d", age, actual, expected)
		}
	}
}
