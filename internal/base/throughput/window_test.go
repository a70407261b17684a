package throughput

import (
	"testing"
	"time"
)

// runPath keeps w full of requests of requestBytes on a first-in, first-out path, and returns
// the rate and the latency of the last ones.
func runPath(w *Window, now *time.Time, bytesPerSecond float64, roundTrip time.Duration) (rate float64, latency time.Duration) {
	const requestBytes, duration = 4096, 30 * time.Second
	type request struct {
		mark               Mark
		sendTime, doneTime time.Time
	}
	var inFlight []request
	var deliveredBytes int
	busyUntil := *now
	for end := now.Add(duration); now.Before(end); inFlight = inFlight[1:] {
		for len(inFlight)*requestBytes < max(w.SizeBytes, requestBytes) {
			if busyUntil.Before(*now) {
				busyUntil = *now
			}
			busyUntil = busyUntil.Add(time.Duration(requestBytes / bytesPerSecond * float64(time.Second)))
			inFlight = append(inFlight, request{w.Start(*now), *now, busyUntil.Add(roundTrip)})
		}
		*now = inFlight[0].doneTime
		latency = now.Sub(inFlight[0].sendTime)
		w.Finish(inFlight[0].mark, requestBytes, *now)
		if end.Sub(*now) < duration/2 {
			deliveredBytes += requestBytes
		}
	}
	return float64(deliveredBytes) / (duration / 2).Seconds(), latency
}

func TestWindowFillsThePathWithABoundedQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 100 * time.Millisecond, 700 * time.Millisecond} {
		w := Window{TargetDelay: 500 * time.Millisecond}
		now := time.Unix(1000, 0)
		for _, bytesPerSecond := range []float64{1e6, 10e6, 2e6} {
			rate, latency := runPath(&w, &now, bytesPerSecond, roundTrip)
			if maxLatency := max(w.TargetDelay, 2*roundTrip) * 11 / 10; rate < 0.98*bytesPerSecond || latency > maxLatency {
				t.Errorf("round_trip=%v: rate=%.0f latency=%v, expected %.0f and at most %v", roundTrip, rate, latency, bytesPerSecond, maxLatency)
			}
		}
	}
}

func TestIdleSenderKeepsItsWindow(t *testing.T) {
	w := Window{TargetDelay: time.Second, SizeBytes: 1 << 20}
	now := time.Unix(1000, 0)
	w.Finish(w.Start(now), 10, now.Add(time.Millisecond))
	if w.SizeBytes != 1<<20 {
		t.Errorf("SizeBytes = %d after a small, timely request, expected it unchanged", w.SizeBytes)
	}
}

func TestWindowGrowsWithTheBytesInFlight(t *testing.T) {
	w := Window{TargetDelay: 500 * time.Millisecond, MaxGrowth: 4}
	now := time.Unix(1000, 0)
	w.Finish(w.Start(now), 4096, now.Add(time.Millisecond))
	if expected := 4 * 4096; w.SizeBytes != expected {
		t.Errorf("SizeBytes = %d after one fast request, expected %d", w.SizeBytes, expected)
	}
	const bytesPerSecond = 10e6
	if rate, _ := runPath(&w, &now, bytesPerSecond, 100*time.Millisecond); rate < 0.98*bytesPerSecond {
		t.Errorf("rate = %.0f, expected %.0f", rate, bytesPerSecond)
	}
}

func TestLateFirstResponseDoesNotDoubleTheQueue(t *testing.T) {
	w := Window{TargetDelay: 500 * time.Millisecond, MaxDelay: time.Second}
	now := time.Unix(1000, 0)
	w.Finish(w.Start(now), 4000, now.Add(4*time.Second))
	if expected := 1000; w.SizeBytes != expected {
		t.Errorf("SizeBytes = %d after 4000 bytes in 4s, expected %d", w.SizeBytes, expected)
	}
}
