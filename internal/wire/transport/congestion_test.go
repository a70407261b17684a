package transport

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const testLinkBytesPerSecond = 12e6

type fakeSocket struct {
	state          platform.SendState
	bytesPerSecond int
	// readBytesPerSecond, unless 0, is the rate at which the client reads.
	readBytesPerSecond float64
}

func (s *fakeSocket) MeasureSendState() platform.SendState { return s.state }
func (s *fakeSocket) LimitSendRate(bytesPerSecond int)     { s.bytesPerSecond = bytesPerSecond }

// fakeLink divides bytesPerSecond equally among readers that always have a backlog.
type fakeLink struct {
	controller      *CongestionController
	readers         []*fakeSocket
	heartbeat, idle fakeSocket
	bytesPerSecond  float64
}

func newFakeLink(readerCount int) *fakeLink {
	link := &fakeLink{controller: newCongestionController(), bytesPerSecond: testLinkBytesPerSecond}
	link.controller.addHeartbeats(&link.heartbeat)
	link.controller.AddClient(&link.idle)
	for range readerCount {
		reader := &fakeSocket{state: platform.SendState{BacklogBytes: 1 << 20, IsWindowOpen: true}}
		link.readers = append(link.readers, reader)
		link.controller.AddClient(reader)
	}
	return link
}

func (l *fakeLink) advanceTime(duration time.Duration) {
	for range duration / congestionInterval {
		for _, reader := range l.readers {
			rate := l.bytesPerSecond / float64(len(l.readers))
			if reader.bytesPerSecond > 0 {
				rate = min(rate, float64(reader.bytesPerSecond))
			}
			if reader.readBytesPerSecond > 0 {
				reader.state.IsWindowOpen = rate < reader.readBytesPerSecond
				rate = min(rate, reader.readBytesPerSecond)
			}
			reader.state.AcknowledgedBytes += uint64(rate * congestionInterval.Seconds())
		}
		l.controller.update(congestionInterval)
	}
}

func (l *fakeLink) stallHeartbeat(duration time.Duration) {
	l.heartbeat.state.BacklogBytes = 500
	l.advanceTime(duration)
	l.heartbeat.state.BacklogBytes = 0
}

// expectLimit checks the sum of the readers' limits, as a fraction of testLinkBytesPerSecond.
func (l *fakeLink) expectLimit(t *testing.T, minFraction, maxFraction float64) {
	t.Helper()
	var actual float64
	for _, reader := range l.readers {
		actual += float64(reader.bytesPerSecond) / testLinkBytesPerSecond
	}
	if actual < minFraction || actual > maxFraction || l.idle.bytesPerSecond != 0 {
		t.Errorf("reader_limit=%.3f idle_limit=%d, expected %.2f to %.2f and 0", actual, l.idle.bytesPerSecond, minFraction, maxFraction)
	}
}

func TestStalledHeartbeatPacesReadersBelowTheLinkRate(t *testing.T) {
	link := newFakeLink(200)
	link.advanceTime(time.Minute)
	link.expectLimit(t, 0, 0)
	link.stallHeartbeat(time.Second)
	link.expectLimit(t, 0.69, 0.75)
	for range 5 {
		link.advanceTime(congestionInterval)
		link.stallHeartbeat(time.Second)
	}
	link.expectLimit(t, 0.49, 0.55)
	link.advanceTime(2 * time.Minute)
	link.expectLimit(t, 0, 0)
}

func TestStalledHeartbeatPacesNoReaderWithoutCongestion(t *testing.T) {
	for name, prepare := range map[string]func() *fakeLink{
		"few readers": func() *fakeLink { return newFakeLink(minReaderCount - 1) },
		"long round trip": func() *fakeLink {
			link := newFakeLink(200)
			link.heartbeat.state.MinRoundTrip = time.Second
			return link
		},
		"link is down": func() *fakeLink {
			link := newFakeLink(200)
			link.bytesPerSecond = 0
			return link
		},
	} {
		t.Run(name, func(t *testing.T) {
			link := prepare()
			link.stallHeartbeat(time.Second)
			link.expectLimit(t, 0, 0)
		})
	}
}

func TestFastReadersGetWhatSlowReadersLeaveOfTheLimit(t *testing.T) {
	const fastCount, slowCount, slowBytesPerSecond = 2, 40, 50e3
	link := newFakeLink(fastCount + slowCount)
	link.stallHeartbeat(time.Second)
	for _, reader := range link.readers[fastCount:] {
		reader.readBytesPerSecond = slowBytesPerSecond
	}
	// fakeLink gives each reader an equal part of this rate.
	link.bytesPerSecond *= slowCount
	link.advanceTime(10 * time.Second)
	expected := (link.controller.limit - slowCount*slowBytesPerSecond) / fastCount
	if actual := float64(link.readers[0].bytesPerSecond); actual < 0.95*expected || actual > 1.01*expected {
		t.Errorf("limit of a fast reader = %.0f, expected 95 to 101%% of %.0f", actual, expected)
	}
}

func TestPacingEnds(t *testing.T) {
	t.Run("dead peer", func(t *testing.T) {
		link := newFakeLink(200)
		link.stallHeartbeat(2 * time.Minute)
		link.expectLimit(t, 0, 0)
	})
	t.Run("readers finish", func(t *testing.T) {
		link := newFakeLink(200)
		link.stallHeartbeat(time.Second)
		for _, reader := range link.readers[1:] {
			reader.state.BacklogBytes = 0
		}
		link.advanceTime(congestionInterval)
		link.expectLimit(t, 0, 0)
	})
	t.Run("short outage", func(t *testing.T) {
		link := newFakeLink(200)
		link.bytesPerSecond /= 10
		link.stallHeartbeat(time.Second)
		link.expectLimit(t, 0.08, 0.1)
		link.bytesPerSecond *= 10
		link.advanceTime(30 * time.Second)
		link.expectLimit(t, 0, 0)
	})
	t.Run("loss of nearly all packets", func(t *testing.T) {
		link := newFakeLink(40)
		link.bytesPerSecond /= 1000
		link.stallHeartbeat(2 * time.Second)
		link.expectLimit(t, 0, 0)
	})
}

func TestServerPacesOnlyConnectionsThatRead(t *testing.T) {
	server, address := startEmptyReplyServer(t, nil)
	expectSocketCount := func(expected int) {
		t.Helper()
		c := server.Congestion
		if clients, heartbeats := c.listHistories(c.clients), c.listHistories(c.heartbeats); len(clients) != expected || len(heartbeats) != expected {
			t.Errorf("client_count=%d heartbeat_count=%d, expected %d each", len(clients), len(heartbeats), expected)
		}
	}
	for _, requestType := range []protocol.Type{protocol.TypeRead, protocol.TypeHeartbeat, protocol.TypeWrite, protocol.TypeFetch} {
		client := NewClient(platform.System{}, platform.TCP{}, address, "")
		defer client.Disconnect()
		if err := client.CallJSON(t.Context(), requestType, nil, nil, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	gateway, done := NewClient(platform.System{}, platform.TCP{}, address, ""), platform.System{}.NewSignal()
	defer gateway.Disconnect()
	call := gateway.StartTagged(1, protocol.TypeRead, nil, nil, done)
	call.Wait(t.Context(), time.Minute)
	if _, err := call.Finish(); err != nil {
		t.Fatal(err)
	}
	expectSocketCount(1)
	server.Close()
	expectSocketCount(0)
}

func (l *fakeLink) delayCommit(duration time.Duration) {
	for range duration / congestionInterval {
		l.controller.ReportDelayedCommit()
		l.advanceTime(congestionInterval)
	}
}

func TestDelayedCommitPacesFewReaders(t *testing.T) {
	link := newFakeLink(minCompetingReaderCount)
	link.delayCommit(time.Minute)
	link.expectLimit(t, 0.49, 0.55)
	link.advanceTime(2 * time.Minute)
	link.expectLimit(t, 0, 0)
	link.stallHeartbeat(time.Second)
	link.expectLimit(t, 0, 0)

	link = newFakeLink(minCompetingReaderCount - 1)
	link.delayCommit(time.Minute)
	link.expectLimit(t, 0, 0)
}
