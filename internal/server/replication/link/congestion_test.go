package link

import (
	"net"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func TestLaneIsLossyOnlyAfterSustainedLoss(t *testing.T) {
	const drainBytes = lossBurstBytes * lossDivisor
	var meter lossMeter
	for _, step := range []struct {
		name                   string
		sentBytes, resentBytes uint64
		expected               bool
	}{
		{"no loss", 100 * drainBytes, 0, false},
		{"a burst", 0, lossBurstBytes, false},
		{"loss at the limit", 100 * drainBytes, 100 * lossBurstBytes, false},
		{"loss above the limit", 0, 1, true},
		{"an outage", 0, 100 * lossBurstBytes, true},
		{"nearly drained", 2*drainBytes - lossDivisor, 0, true},
		{"drained", lossDivisor, 0, false},
	} {
		wasLossy := meter.isLossy
		hasChanged := meter.addSample(meter.sentBytes+step.sentBytes, meter.resentBytes+step.resentBytes)
		if meter.isLossy != step.expected || hasChanged != (wasLossy != step.expected) {
			t.Fatalf("%s: is_lossy=%t has_changed=%t, expected is_lossy=%t", step.name, meter.isLossy, hasChanged, step.expected)
		}
	}
}

func TestLaneReplacesOnlyBBRAndRestoresItAfterLoss(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := platform.TCP{}.Dial(listener.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	expectAlgorithm := func(expected string) {
		t.Helper()
		if actual := platform.GetCongestionControl(socket); actual != expected {
			t.Fatalf("congestion control = %q, expected %q", actual, expected)
		}
	}
	platform.SetCongestionControl(socket, "reno")
	if newCongestionSelector(socket) != nil {
		t.Fatal("a socket with Reno has a selector, expected none")
	}
	platform.SetCongestionControl(socket, "bbr")
	if platform.GetCongestionControl(socket) != "bbr" {
		t.Skip("this host does not allow BBR")
	}
	selector := newCongestionSelector(socket)
	expectAlgorithm("reno")
	selector.loss.excessBytes = 2 * lossBurstBytes
	selector.recordWrite(lossSampleBytes - 1)
	expectAlgorithm("reno")
	selector.recordWrite(1)
	expectAlgorithm("bbr")
}
