package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/spooltest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// testWindowBytes gives parts of up to testPartBytes.
const (
	testWindowBytes = 64 << 10
	testPartBytes   = 8 << 10
)

// mockStream is a stream to the prefix "camera".
type mockStream struct {
	*Stream
	mock                            *mockCluster
	acknowledgedCount, warningCount int
}

// openStream needs one of disks if config has a spool.
func (m *mockCluster) openStream(c *Client, config StreamConfig, disks ...*memoryfilesystem.FileSystem) *mockStream {
	m.clusterMap.MinimumFormat = cluster.StreamFormat
	s := &mockStream{mock: m}
	config.WindowBytes = testWindowBytes
	config.OnWarning = func(error) { s.warningCount++ }
	config.OnAcknowledgment = func(frames []Acknowledgment) error {
		s.acknowledgedCount += len(frames)
		return nil
	}
	var err error
	ctx := m.t.Context()
	if config.SpoolDirectory != "" {
		ctx = spool.InjectDirectory(ctx, spooltest.Directory{FileSystem: disks[0], Path: config.SpoolDirectory})
	}
	s.Stream, err = c.OpenStream(ctx, "camera", config)
	m.requireSuccess(err)
	return s
}

// storeFrames stores each frame a second after the previous one.
func (s *mockStream) storeFrames(frames ...string) {
	for _, frame := range frames {
		s.mock.requireSuccess(errors.Join(s.WriteFrame([]byte(frame)), s.Flush()))
		s.mock.scheduler.Sleep(time.Second)
	}
}

// removePart removes the part with sequence, and returns the function that makes it visible again.
func (m *mockCluster) removePart(sequence uint64) (restore func()) {
	for _, chain := range m.chains {
		if index := slices.IndexFunc(chain.entries, func(e record.Entry) bool { return e.Request.Sequence == sequence }); index >= 0 {
			chain.entries[index].Kind = record.KindReserve
			return func() { chain.entries[index].Kind = record.KindAppend }
		}
	}
	panic("no such part")
}

// catFrames returns the frames up to the first error, and adds them to position.
func (m *mockCluster) catFrames(c *Client, position *Position, options ...CatOption) (frames []string, err error) {
	for blob, err := range c.Cat(m.t.Context(), "camera", append(options, ResumeFrom(position))...) {
		if err != nil {
			return frames, err
		}
		frames = append(frames, string(blob.Data))
		position.Add(blob)
	}
	encoded, err := json.Marshal(position)
	return frames, errors.Join(err, json.Unmarshal(encoded, position))
}

func (m *mockCluster) expectFrames(c *Client, position *Position, expected []string, options ...CatOption) {
	m.t.Helper()
	if actual, err := m.catFrames(c, position, options...); err != nil || !slices.Equal(actual, expected) {
		m.t.Errorf("frames = %.20q, %v; expected %.20q", actual, err, expected)
	}
}

func TestStreamNeedsAFinishedUpgrade(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.clusterMap.MinimumFormat = 0
		_, err := c.OpenStream(t.Context(), "camera", StreamConfig{})
		if expectCode(t, err, ErrUnavailable); !strings.Contains(fmt.Sprint(err), "finish-upgrade") {
			t.Errorf("error = %v, expected the name of the command", err)
		}
		m.clusterMap = m.clusterMap.Next()
		m.requireSuccess(m.openStream(c, StreamConfig{}).Close())
	})
}

func TestStreamLeavesAPausedChainWithinASecond(t *testing.T) {
	runMock(t, 3, func(m *mockCluster, c *Client) {
		s := m.openStream(c, StreamConfig{})
		expected := []string{"first", strings.Repeat("x", 20*testPartBytes), "last"}
		s.storeFrames(expected[0])
		head := m.chains[m.rankChains()[0]].servers[0].process
		head.SetPaused(true)
		start := m.scheduler.Now()
		m.requireSuccess(errors.Join(s.WriteFrame([]byte(expected[1])), s.WriteFrame([]byte(expected[2])), s.Close()))
		if actual := m.scheduler.Now() - start; actual > time.Second {
			t.Errorf("the frames took %v, expected at most 1s", actual)
		}
		head.SetPaused(false)
		m.scheduler.Sleep(time.Second)
		m.expectFrames(c, &Position{}, expected)
	})
}

func TestStreamOutlastsAnOutageUnlessItHasATimeout(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		unlimited, limited := m.openStream(c, StreamConfig{}), m.openStream(c, StreamConfig{OutageTimeout: 25 * time.Second})
		start := m.scheduler.Now()
		m.chains[0].intercept = interceptWrites(func() error {
			if m.scheduler.Now() < start+time.Minute {
				return protocol.Errorf(ErrUnavailable, "the chain is down")
			}
			return nil
		})
		m.requireSuccess(errors.Join(unlimited.WriteFrame([]byte("unlimited")), limited.WriteFrame([]byte("limited"))))
		expectCode(t, limited.Close(), ErrUnavailable)
		if actual := m.scheduler.Now() - start; actual < 25*time.Second || actual > 26*time.Second {
			t.Errorf("the stream failed after %v, expected 25s", actual)
		}
		if err := unlimited.Close(); err != nil || unlimited.acknowledgedCount != 1 || unlimited.warningCount < 3 || unlimited.warningCount > 6 {
			t.Errorf("Close = %v with %d acknowledgments and %d warnings, expected 1 and one per timeout", err, unlimited.acknowledgedCount, unlimited.warningCount)
		}
		m.expectFrames(c, &Position{}, []string{"unlimited"})
	})
}

func TestSpoolStartsDuringAnOutageAndServesOnlyItsCluster(t *testing.T) {
	for _, clusterID := range []string{"mock", "other"} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			config, disk := StreamConfig{SpoolDirectory: "/spool", OutageTimeout: 5 * time.Minute}, memoryfilesystem.New()
			s := m.openStream(c, config, disk)
			m.requireSuccess(errors.Join(s.WriteFrame([]byte("before")), s.Close()))
			for _, server := range m.chains[0].servers {
				server.kill()
			}
			start := m.scheduler.Now()
			s = m.openStream(m.newClient(), config, disk)
			if actual := m.scheduler.Now() - start; actual > 3*time.Second || s.NextFrame() != 1 || s.warningCount != 1 {
				t.Errorf("frame %d is next after %v and %d warnings, expected frame 1 after one", s.NextFrame(), actual, s.warningCount)
			}
			m.requireSuccess(s.WriteFrame([]byte("during")))
			m.scheduler.Sleep(time.Minute)
			m.clusterMap.ClusterID = clusterID
			for _, server := range m.chains[0].servers {
				server.start()
			}
			if clusterID == "mock" {
				m.requireSuccess(s.Close())
				m.expectFrames(c, &Position{}, []string{"before", "during"})
			} else if expectCode(t, s.Close(), ErrInvalidArgument); len(m.chains[0].writes) != 1 {
				t.Errorf("the other cluster got %d writes, expected none", len(m.chains[0].writes)-1)
			}
		})
	}
}

// TestRefusalEndsAStreamWithItsCode includes an attempt without an answer, after which Append would say unavailable.
func TestRefusalEndsAStreamWithItsCode(t *testing.T) {
	for _, code := range []Code{ErrNoSpace, ErrUnauthenticated, ErrPermissionDenied} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			s := m.openStream(c, StreamConfig{})
			s.storeFrames("saved")
			next := ErrUnavailable
			m.chains[0].intercept = interceptWrites(func() error {
				defer func() { next = code }()
				return protocol.Errorf(next, "refused")
			})
			m.requireSuccess(s.WriteFrame([]byte("refused")))
			expectCode(t, s.Close(), code)
			expectCode(t, s.Err(), code)
			m.expectFrames(c, &Position{}, []string{"saved"})
		})
	}
}

func TestCatReportsAMissingPartThatHadAReceipt(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.openStream(c, StreamConfig{}).storeFrames("a", "b", "c")
		restore := m.removePart(2)
		position := &Position{}
		actual, err := m.catFrames(c, position)
		if expectCode(t, err, ErrDataLost); !slices.Equal(actual, []string{"a"}) {
			t.Errorf("frames = %q, expected those before the gap", actual)
		}
		restore()
		m.expectFrames(c, position, []string{"b", "c"})
	})
}

// storeWithGap stores the frames "a" and "b" at once, and removes the first, which the second does not report as saved.
func (m *mockCluster) storeWithGap(c *Client) (restore func()) {
	s := m.openStream(c, StreamConfig{})
	m.requireSuccess(errors.Join(s.WriteFrame([]byte("a")), s.WriteFrame([]byte("b")), s.Close()))
	return m.removePart(1)
}

func TestGapEndsAReadButNoWriter(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		restore := m.storeWithGap(c)
		m.appendText(c, "camera", "blob")
		position := &Position{}
		m.expectFrames(c, position, []string{"blob"})
		restore()
		m.expectFrames(c, position, []string{"a", "b"})
		m.expectFrames(c, position, nil)
	})
}

func TestWaivedAbsenceEndsNoReadAtAGap(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		restore := m.storeWithGap(c)
		m.chains[0].hasWaivedLoss = true
		if _, err := m.catFrames(c, &Position{}, AllowIncomplete()); !errors.Is(err, ErrDataLost) || !HasUnidentifiedLoss(err) {
			t.Errorf("error = %v, expected data lost by a waived loss", err)
		}
		restore()
		m.expectFrames(c, &Position{}, []string{"a", "b"}, AllowIncomplete())
	})
}

func TestTimeRangeSelectsWholeFramesAndThePositionKeepsTheOthers(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		large := strings.Repeat("x", 2*testPartBytes)
		m.openStream(c, StreamConfig{}).storeFrames("a", large, "c")
		entries := m.chains[0].entries
		second := &entries[slices.IndexFunc(entries, func(e record.Entry) bool { return e.Request.Sequence == 3 })]
		second.UnixNanos += int64(time.Second / 2)
		between, position := time.Unix(0, second.UnixNanos-1), &Position{}
		m.expectFrames(c, position, []string{"c"}, AppendedBetween(between, time.Time{}))
		m.expectFrames(c, position, []string{"a", large}, AppendedBetween(time.Time{}, between))
		m.expectFrames(c, position, nil)
	})
}

func TestResumingListsOnlyNewParts(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		s := m.openStream(c, StreamConfig{})
		frames := slices.Repeat([]string{strings.Repeat("x", testPartBytes)}, 50)
		s.storeFrames(frames[1:]...)
		// The position also covers a copy that the reader has dropped.
		chain := m.chains[0]
		duplicate := chain.entries[5]
		duplicate.Offset = chain.entries[len(chain.entries)-1].Range().End
		chain.entries, chain.payloads = append(chain.entries, duplicate), append(chain.payloads, chain.payloads[5])
		s.storeFrames(frames[0])
		position := &Position{}
		m.expectFrames(c, position, frames)
		s.storeFrames("new")
		chain.listedChunkCount = 0
		m.expectFrames(c, position, []string{"new"})
		if chain.listedChunkCount != 1 {
			t.Errorf("%d chunks were listed, expected the new one", chain.listedChunkCount)
		}
	})
}

func TestFramesPassThroughTemporaryFiles(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		s := m.openStream(c, StreamConfig{})
		var expected []string
		for index := range 600 {
			expected = append(expected, strings.Repeat(fmt.Sprint(index), []int{1, 2, 2, 0, 4000}[index%5]))
			m.requireSuccess(s.WriteFrame([]byte(expected[index])))
		}
		m.requireSuccess(s.Close())
		m.expectFrames(c, &Position{}, expected, ReuseData(), func(o *catOptions) { o.memoryBlobs = 16 })
	})
}

func TestFailedReadReturnsNoPieceOfASplitFrame(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		large := strings.Repeat("x", 3*minPieceBytes)
		m.openStream(c, StreamConfig{}).storeFrames("a", large, large)
		smallBatches := func(o *catOptions) { o.depth = 1000 }
		last := m.chains[0].payloads[len(m.chains[0].payloads)-1]
		last[0]++
		pieces, err := m.catFrames(c, &Position{}, SplitFrames(), ReuseData(), smallBatches)
		if actual := strings.Join(pieces, ""); err == nil || len(pieces) < 3 || actual != "a"+large {
			t.Errorf("%d pieces have %d bytes, %v; expected the intact frames and an error", len(pieces), len(actual), err)
		}
	})
}

func TestHeldFrameMovesToATemporaryFile(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		var large strings.Builder
		for large.Len() < 5*minPieceBytes {
			fmt.Fprint(&large, large.Len())
		}
		m.openStream(c, StreamConfig{}).storeFrames("a", large.String(), large.String(), "b")
		lowLimit := func(o *catOptions) { o.heldMemoryBytes = minPieceBytes }
		pieces, err := m.catFrames(c, &Position{}, SplitFrames(), ReuseData(), selectSmallBatches, lowLimit)
		if actual := strings.Join(pieces, ""); err != nil || actual != "a"+large.String()+large.String()+"b" {
			t.Errorf("the pieces have %d bytes, %v; expected every frame", len(actual), err)
		}
		directory := os.TempDir()
		t.Setenv("TMPDIR", "/missing")
		if pieces, err = m.catFrames(m.newClient(), &Position{}, SplitFrames(), selectSmallBatches, lowLimit); err == nil || !slices.Equal(pieces, []string{"a"}) {
			t.Errorf("pieces without a temporary directory = %.5q, %v; expected the first frame and an error", pieces, err)
		}
		t.Setenv("TMPDIR", directory)
	})
}
