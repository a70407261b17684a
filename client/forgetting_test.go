package client

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

const testPositionWriters = 4

func keepFewWriters(o *catOptions) { o.positionWriters, o.memoryBlobs = testPositionWriters, 8 }

// storeWriters stores one frame with each of count new writers.
func (m *mockCluster) storeWriters(c *Client, count int) (frames []string) {
	for range count {
		frames = append(frames, fmt.Sprint("frame ", len(m.chains[0].entries)))
		s := m.openStream(c, StreamConfig{})
		s.storeFrames(frames[len(frames)-1])
		m.requireSuccess(s.Close())
	}
	return frames
}

// copyPart stores the part with index on chain 0 again, as a retry or a restored spool does.
func (m *mockCluster) copyPart(index int) {
	chain := m.chains[0]
	entry := chain.entries[index]
	entry.Offset, entry.UnixNanos = chain.entries[len(chain.entries)-1].Range().End, m.process.Now().UnixNano()
	chain.entries, chain.payloads = append(chain.entries, entry), append(chain.payloads, chain.payloads[index])
}

// TestPositionForgetsWritersAndReturnsEachFrameOnce mixes short writers, idle ones, the runs of a spool and late copies.
func TestPositionForgetsWritersAndReturnsEachFrameOnce(t *testing.T) {
	for seed := range uint64(5) {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			random := rand.New(rand.NewPCG(seed, 0))
			idle, disk, position := m.openStream(c, StreamConfig{}), memoryfilesystem.New(), &Position{}
			for round := range 20 {
				expected := m.storeWriters(c, 1+random.IntN(2*testPositionWriters))
				m.copyPart(random.IntN(len(m.chains[0].entries)))
				frame, s := fmt.Sprint("round ", round), idle
				if random.IntN(2) == 0 {
					s = m.openStream(c, StreamConfig{SpoolDirectory: "/spool"}, disk)
				}
				s.storeFrames(frame)
				if s != idle {
					m.requireSuccess(s.Close())
				}
				m.expectFrames(c, position, append(expected, frame), keepFewWriters)
				var decoded struct {
					Files   map[string][]any
					Writers map[string]any
				}
				encoded, err := json.Marshal(position)
				m.requireSuccess(err)
				m.requireSuccess(json.Unmarshal(encoded, &decoded))
				if ranges := decoded.Files[m.chains[0].entries[0].Name]; len(decoded.Writers) > testPositionWriters || len(ranges) > 2 {
					t.Fatalf("seed=%d round=%d: position = %s, expected at most %d writers and one hole", seed, round, encoded, testPositionWriters)
				}
			}
			m.requireSuccess(idle.Close())
		})
	}
}

func TestPositionIsRefusedIfAPartOfAForgottenWriterIsLost(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		position := &Position{}
		m.expectFrames(c, position, m.storeWriters(c, 3*testPositionWriters), keepFewWriters)
		m.copyPart(0)
		restore := m.removePart(1)
		m.expectFramesBeforeLoss(c, position, nil, keepFewWriters, AllowIncomplete())
		restore()
		m.expectFrames(c, position, m.storeWriters(c, 1), keepFewWriters)
	})
}

func TestPositionKeepsAWriterWithAnOmission(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		s, position := m.openStream(c, StreamConfig{}), &Position{}
		s.storeFrames("a", "b", "c")
		restore := m.removePart(2)
		m.expectFrames(c, position, slices.Concat([]string{"a"}, m.storeWriters(c, 1), []string{"c"}), keepFewWriters, AllowIncomplete())
		m.expectFrames(c, position, m.storeWriters(c, 3*testPositionWriters), keepFewWriters)
		restore()
		s.storeFrames("d")
		m.expectFrames(c, position, []string{"d"}, keepFewWriters)
		m.requireSuccess(s.Close())
	})
}

// TestPositionForgetsTheWritersOfVersion2 also has a writer whose first frame a time range has excluded.
func TestPositionForgetsTheWritersOfVersion2(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		s, position := m.openStream(c, StreamConfig{}), &Position{}
		s.storeFrames("early")
		since := AppendedBetween(m.process.Now(), time.Time{})
		s.storeFrames("late")
		m.expectFrames(c, position, append([]string{"late"}, m.storeWriters(c, 3*testPositionWriters)...), since)
		encoded, err := json.Marshal(position)
		m.requireSuccess(err)
		m.requireSuccess(json.Unmarshal(regexp.MustCompile(`,"last_use":\d+`).ReplaceAll(encoded, nil), position))
		m.expectFrames(c, position, m.storeWriters(c, 3*testPositionWriters), since, keepFewWriters)
		m.copyPart(1)
		m.expectFrames(c, position, []string{"early"}, keepFewWriters)
		m.expectFrames(c, position, m.storeWriters(c, 3*testPositionWriters), keepFewWriters)
		m.expectFrames(c, position, nil, keepFewWriters)
		m.requireSuccess(s.Close())
	})
}
