package client

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// slowDownHead makes chain answer every probe in less than the longest silence timeout, and take a second for each write.
func (m *mockCluster) slowDownHead(chain int) {
	m.chains[chain].load = &protocol.Load{IsStarved: true}
	m.chains[chain].intercept = func(requestType protocol.Type) error {
		if requestType == protocol.TypeWrite {
			m.scheduler.Sleep(time.Second)
		} else {
			m.scheduler.Sleep(120 * time.Millisecond)
		}
		return nil
	}
}

// openWarmStream returns a stream whose client has seen pauses, which have raised its silence timeout.
func (m *mockCluster) openWarmStream(c *Client) (stream *Stream, chain int) {
	stream = m.openStream(c, StreamConfig{}).Stream
	chain = m.warmUp(c)
	for range 10 {
		c.router.timers[roleHead].ObserveSilence(500 * time.Millisecond)
	}
	return stream, chain
}

func TestStreamLeavesASlowHeadThatAnswersItsProbes(t *testing.T) {
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		stream, home := m.openWarmStream(c)
		m.slowDownHead(home)
		writeCount := len(m.chains[home].writes)
		for range 50 {
			start := m.scheduler.Now()
			m.requireSuccess(errors.Join(stream.WriteFrame([]byte("frame")), stream.Flush()))
			if actual, limit := m.scheduler.Now()-start, 500*time.Millisecond; actual > limit {
				t.Fatalf("a frame took %v, expected at most %v", actual, limit)
			}
			m.scheduler.Sleep(100 * time.Millisecond)
		}
		if actual := len(m.chains[home].writes) - writeCount; actual > 1 {
			t.Errorf("%d parts tried the slow chain, expected 1", actual)
		}
	})
}

func TestStreamStaysWhileEveryHeadIsSlow(t *testing.T) {
	runMockWithLoad(t, 3, func(m *mockCluster, c *Client) {
		stream, _ := m.openWarmStream(c)
		for chain := range m.chains {
			m.slowDownHead(chain)
		}
		const frameCount = 10
		writeCount := m.countWrites()
		for range frameCount {
			m.requireSuccess(errors.Join(stream.WriteFrame([]byte("frame")), stream.Flush()))
		}
		if actual := m.countWrites() - writeCount; actual != frameCount {
			t.Errorf("%d writes, expected %d", actual, frameCount)
		}
	})
}

func TestStreamStaysAwayFromAChainWhoseQueueIsOverdue(t *testing.T) {
	const commitDelay, maxLatency = 560 * time.Millisecond, 450 * time.Millisecond
	frame := generateBytes(8 << 20)
	runMockWithLoad(t, 2, func(m *mockCluster, c *Client) {
		stream, home := m.openWarmStream(c)
		for _, chain := range m.chains {
			chain.isForgetful = true
		}
		// The head answers at once, and its tail is slow.
		m.chains[home].intercept = interceptWrites(func() error {
			m.scheduler.After(commitDelay/2, func() { m.chains[home].load = &protocol.Load{QueueDelay: commitDelay / 2} })
			m.scheduler.Sleep(commitDelay)
			m.chains[home].load = &protocol.Load{}
			return nil
		})
		var writeCount int
		for index := range 3 {
			start := m.scheduler.Now()
			m.requireSuccess(errors.Join(stream.WriteFrame(frame), stream.Flush()))
			if actual := m.scheduler.Now() - start; actual > maxLatency {
				t.Errorf("a frame took %v, expected at most %v", actual, maxLatency)
			}
			if index == 0 {
				writeCount = len(m.chains[home].writes)
			}
			m.scheduler.Sleep(commitDelay / 2)
		}
		if actual := len(m.chains[home].writes) - writeCount; actual > 0 {
			t.Errorf("%d parts of later frames tried the slow chain, expected none", actual)
		}
	})
}
