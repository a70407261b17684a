package membership

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestLinkWhoseTestsPassSlowlyStaysLinked(t *testing.T) {
	const testDuration, tickInterval = 6 * time.Second, 100 * time.Millisecond
	now := time.Unix(1000, 0)
	m := NewMonitor("a", now)
	m.RecordReply(protocol.Heartbeat{Name: "b"})
	for testIndex := range 3 {
		if !m.StartLinkTest("b") {
			t.Fatalf("test %d is not due", testIndex)
		}
		for range testDuration / tickInterval {
			now = now.Add(tickInterval)
			m.Tick(now)
			m.RecordReply(protocol.Heartbeat{Name: "b"})
			m.updateTimers("b")
		}
		var heartbeat protocol.Heartbeat
		m.AddLinkState(&heartbeat, "b")
		if testIndex > 0 && len(heartbeat.FailedLinks) > 0 {
			t.Errorf("failed_links=%v during test %d, expected none", heartbeat.FailedLinks, testIndex)
		}
		m.FinishLinkTest("b", true)
	}
}

func TestRestartedServerAwaitsItsFirstHeartbeats(t *testing.T) {
	for isRefused, expected := range map[bool]time.Duration{false: 4 * MaximumRoundTrip, true: 2 * groupDelay} {
		f := newFixture(t, "b", serverNames...)
		f.silent = []string{"a", "c"}
		f.adjust = func(heartbeat *protocol.Heartbeat) { heartbeat.Incarnation, heartbeat.IsServing = 2, false }
		f.monitor.RecordFailure("a", true)
		f.monitor.RecordFailure("c", isRefused)
		f.expectPlan(expected, expected+2*step, "b")
	}
}
