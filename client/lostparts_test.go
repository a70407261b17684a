package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// losePart makes the first part with sequence on chain 0 unreadable. storeAgain appends a readable copy, and returns its offset.
func (m *mockCluster) losePart(sequence uint64) (storeAgain func() int64) {
	chain := m.chains[0]
	index := slices.IndexFunc(chain.entries, func(e record.Entry) bool { return e.Request.Sequence == sequence })
	entry, payload := chain.entries[index], chain.payloads[index]
	chain.payloads[index] = nil
	return func() int64 {
		entry.Offset, entry.UnixNanos = chain.entries[len(chain.entries)-1].Range().End, m.process.Now().UnixNano()
		chain.entries, chain.payloads = append(chain.entries, entry), append(chain.payloads, payload)
		return int64(entry.Offset)
	}
}

func (m *mockCluster) expectFramesBeforeLoss(c *Client, position *Position, expected []string, options ...CatOption) {
	m.t.Helper()
	if actual, err := m.catFrames(c, position, options...); !errors.Is(err, ErrDataLost) || !slices.Equal(actual, expected) {
		m.t.Errorf("frames = %.20q, %v; expected %.20q and data lost", actual, err, expected)
	}
}

func selectSmallBatches(o *catOptions) { o.depth = 1000 }

func TestCatReadsAnotherCopyOfALostPart(t *testing.T) {
	expected := []string{"a", strings.Repeat("x", 3*minPieceBytes), "c"}
	lastSequence := uint64(3*minPieceBytes/testPartBytes + 2)
	for _, sequence := range []uint64{1, 2, lastSequence - 1, lastSequence} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			m.openStream(c, StreamConfig{}).storeFrames(expected...)
			storeAgain := m.losePart(sequence)
			storeAgain()
			m.chains[0].payloads[len(m.chains[0].payloads)-1] = nil
			storeAgain()
			position := &Position{}
			m.expectFrames(c, position, expected, selectSmallBatches)
			m.expectFrames(c, position, nil)
			pieces, err := m.catFrames(c, &Position{}, SplitFrames(), ReuseData(), LowMemory())
			if actual := strings.Join(pieces, ""); err != nil || actual != strings.Join(expected, "") {
				t.Errorf("sequence=%d: the pieces have %d bytes, %v; expected every frame", sequence, len(actual), err)
			}
		})
	}
}

func TestFrameHasTheLocationOfItsReadableCopy(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.openStream(c, StreamConfig{}).storeFrames("a")
		expected, actual := m.losePart(1)(), int64(-1)
		for blob, err := range c.Cat(t.Context(), "camera") {
			m.requireSuccess(err)
			actual = blob.Offset
		}
		if actual != expected {
			t.Errorf("offset = %d, expected %d", actual, expected)
		}
	})
}

func TestLostPartStopsOnlyItsWriterAndItsSuccessors(t *testing.T) {
	large := strings.Repeat("x", 3*minPieceBytes)
	for _, option := range []CatOption{ReuseData(), SplitFrames()} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			config, disk := StreamConfig{SpoolDirectory: "/spool"}, memoryfilesystem.New()
			for _, frames := range [][]string{{"a", large, "c"}, {"successor"}, {"second successor"}} {
				s := m.openStream(c, config, disk)
				s.storeFrames(frames...)
				m.requireSuccess(s.Close())
			}
			other := strings.Repeat("y", testPartBytes)
			m.openStream(c, StreamConfig{}).storeFrames(other)
			storeAgain := m.losePart(3*minPieceBytes/testPartBytes + 1)
			position := &Position{}
			m.expectFramesBeforeLoss(c, position, []string{"a", other}, option, selectSmallBatches)
			m.expectFramesBeforeLoss(c, position, nil, option)
			storeAgain()
			m.expectFrames(c, position, []string{large, "c", "successor", "second successor"})
			m.expectFrames(c, position, nil)
		})
	}
}

func TestAllowIncompleteOmitsOnlyTheFramesOfLostParts(t *testing.T) {
	large, medium := strings.Repeat("x", 3*testPartBytes), strings.Repeat("y", testPartBytes)
	frames := []string{medium, large, medium + "z", medium, "successor"}
	frameOfPart := []int{1: 0, 1, 1, 1, 2, 2, 3}
	for _, lose := range []func(*mockCluster, uint64){
		func(m *mockCluster, sequence uint64) { m.losePart(sequence) },
		func(m *mockCluster, sequence uint64) { m.removePart(sequence) },
	} {
		for sequence := 1; sequence < len(frameOfPart); sequence++ {
			runMock(t, 1, func(m *mockCluster, c *Client) {
				config, disk := StreamConfig{SpoolDirectory: "/spool"}, memoryfilesystem.New()
				for _, frames := range [][]string{frames[:4], frames[4:]} {
					s := m.openStream(c, config, disk)
					s.storeFrames(frames...)
					m.requireSuccess(s.Close())
				}
				lose(m, uint64(sequence))
				lostFrame := frameOfPart[sequence]
				m.expectFramesBeforeLoss(c, &Position{}, frames[:lostFrame])
				var omissions []error
				position, report := &Position{}, ReportOmissions(func(err error) { omissions = append(omissions, err) })
				m.expectFrames(c, position, slices.Delete(slices.Clone(frames), lostFrame, lostFrame+1), AllowIncomplete(), report)
				m.expectFrames(c, position, nil, AllowIncomplete(), report)
				if len(omissions) != 1 || !errors.Is(omissions[0], ErrDataLost) {
					t.Errorf("omissions after the loss of part %d = %v, expected one", sequence, omissions)
				}
			})
		}
	}
}

func TestFollowerWithAllowIncompletePassesAMissingPart(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		s := m.openStream(c, StreamConfig{})
		s.storeFrames("a", "b")
		m.removePart(2)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m.scheduler.After(20*time.Second, cancel)
		var actual []string
		for blob, err := range c.Cat(ctx, "camera", Follow(), AllowIncomplete()) {
			m.requireSuccess(err)
			if actual = append(actual, string(blob.Data)); len(actual) == 2 {
				break
			}
			s.storeFrames("c")
		}
		if expected := []string{"a", "c"}; !slices.Equal(actual, expected) {
			t.Errorf("frames = %q, expected %q", actual, expected)
		}
	})
}

func TestFollowerNamesAGapThatAWaivedLossMayHaveHad(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.storeWithGap(c)
		m.chains[0].hasWaivedLoss = true
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m.scheduler.After(time.Minute, cancel)
		var warnings []error
		for blob, err := range c.Cat(ctx, "camera", Follow(), AllowIncomplete(), ReportOutages(func(err error) { warnings = append(warnings, err) })) {
			if err == nil {
				t.Errorf("frame = %q, expected none beyond the gap", blob.Data)
			}
		}
		if len(warnings) != 1 || !strings.Contains(warnings[0].Error(), "from part 1 on") {
			t.Errorf("warnings = %v, expected one that names part 1", warnings)
		}
	})
}

func TestFrameAfterADeferredOneHasNoneOfItsBytes(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		other := strings.Repeat("y", 2*testPartBytes)
		m.openStream(c, StreamConfig{}).storeFrames(strings.Repeat("x", 3*minPieceBytes))
		m.openStream(c, StreamConfig{}).storeFrames(other)
		m.losePart(3 * minPieceBytes / testPartBytes)
		m.expectFramesBeforeLoss(c, &Position{}, []string{other}, selectSmallBatches)
	})
}

func TestLostPartEndsAReadInsideASplitFrame(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.openStream(c, StreamConfig{}).storeFrames(strings.Repeat("x", 3*minPieceBytes))
		m.openStream(c, StreamConfig{}).storeFrames("y")
		m.losePart(3 * minPieceBytes / testPartBytes)
		pieces, err := m.catFrames(c, &Position{}, SplitFrames(), LowMemory(), selectSmallBatches)
		if expectCode(t, err, ErrDataLost); len(pieces) == 0 || slices.Contains(pieces, "y") {
			t.Errorf("pieces = %.5q, expected only those of the first frame", pieces)
		}
	})
}

func TestAllowIncompleteOmitsASplitFrameThatIsNotHeld(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		s, intact := m.openStream(c, StreamConfig{}), strings.Repeat("y", 3*minPieceBytes)
		s.storeFrames(strings.Repeat("x", 3*minPieceBytes))
		s.storeFrames(intact)
		m.losePart(3 * minPieceBytes / testPartBytes)
		omissionCount := 0
		pieces, err := m.catFrames(c, &Position{}, SplitFrames(), LowMemory(), selectSmallBatches, AllowIncomplete(), ReportOmissions(func(error) { omissionCount++ }))
		if actual := strings.Join(pieces, ""); err != nil || actual != intact || omissionCount != 1 {
			t.Errorf("%d bytes, %v with %d omissions; expected the second frame and one omission", len(actual), err, omissionCount)
		}
	})
}

func TestFollowerWaitsForACopyOfALostPart(t *testing.T) {
	const never = time.Hour
	testCases := []struct {
		name                     string
		hasReceipt, acceptsLoss  bool
		copyDelay, expectedDelay time.Duration
		expected                 []string
	}{
		{"copy", false, false, 3 * time.Second, 3 * time.Second, []string{"other", "a", "b"}},
		{"no copy", false, false, never, 10 * time.Second, []string{"other"}},
		{"late copy with AllowIncomplete", false, true, 45 * time.Second, 45 * time.Second, []string{"other", "a", "b"}},
		{"receipt", true, false, never, 0, []string{"other"}},
		{"receipt with AllowIncomplete", true, true, never, 0, []string{"b", "other"}},
	}
	for _, testCase := range testCases {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			s := m.openStream(c, StreamConfig{})
			m.requireSuccess(s.WriteFrame([]byte("a")))
			if testCase.hasReceipt {
				m.requireSuccess(s.Flush())
			}
			s.storeFrames("b")
			m.openStream(c, StreamConfig{}).storeFrames("other")
			storeAgain := m.losePart(1)
			m.scheduler.After(testCase.copyDelay, func() { storeAgain() })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			m.scheduler.After(time.Minute, cancel)
			warningCount, start := 0, m.scheduler.Now()
			options := []CatOption{Follow(), ReportOutages(func(error) { warningCount++ }), func(o *catOptions) { o.acceptsLoss = testCase.acceptsLoss }}
			var actual []string
			for blob, err := range c.Cat(ctx, "camera", options...) {
				if err != nil {
					expectCode(t, err, ErrDataLost)
				} else if actual = append(actual, string(blob.Data)); len(actual) == 3 || slices.Equal(actual, []string{"b", "other"}) {
					break
				}
			}
			delay := m.scheduler.Now() - start
			if !slices.Equal(actual, testCase.expected) || delay < testCase.expectedDelay || delay > testCase.expectedDelay+2*time.Second || warningCount == 0 && !testCase.hasReceipt {
				t.Errorf("%s: frames = %q after %v and %d warnings, expected %q after %v", testCase.name, actual, delay, warningCount, testCase.expected, testCase.expectedDelay)
			}
		})
	}
}

// TestFramesBehindALostPartAreNotKept requires the other writer's frame, and then the loss, also if the part has become readable too late.
func TestFramesBehindALostPartAreNotKept(t *testing.T) {
	limitMemory := func(o *catOptions) { o.memoryBlobs, o.depth = 4, 1 }
	for _, options := range [][]CatOption{{limitMemory}, {limitMemory, Follow()}} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			// They exceed what is fetched ahead.
			frames := slices.Repeat([]string{strings.Repeat("x", minPieceBytes)}, 40)
			m.openStream(c, StreamConfig{}).storeFrames(frames...)
			m.openStream(c, StreamConfig{}).storeFrames("other")
			storeAgain, position := m.losePart(1), &Position{}
			var actual []string
			var lastError error
			for blob, err := range c.Cat(t.Context(), "camera", options...) {
				if lastError = err; err != nil || len(actual) > 0 {
					break
				}
				actual = append(actual, string(blob.Data))
				position.Add(blob)
				storeAgain()
			}
			if !errors.Is(lastError, ErrDataLost) || !slices.Equal(actual, []string{"other"}) {
				t.Errorf("frames = %.20q, %v; expected the other writer's and data lost", actual, lastError)
			}
			m.expectFrames(c, position, frames, limitMemory)
		})
	}
}
