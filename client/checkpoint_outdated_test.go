package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestResumedUploadSendsABlobThatTheClusterLacks(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		content := bytes.Repeat([]byte("x"), c.objectLayout.InlineBytes+1)
		var checkpoint bytes.Buffer
		m.requireSuccess(c.StageObject(t.Context(), "object", bytes.NewReader(content), &checkpoint))
		// The cluster is restored from a copy that precedes the blob.
		chain := m.chains[0]
		chain.entries, chain.payloads = nil, nil

		_, err := c.PutObject(t.Context(), "object", bytes.NewReader(content), WithCheckpoint(&checkpoint))
		if isStored := slices.ContainsFunc(chain.entries, func(e record.Entry) bool { return isChunk(&e) }); err != nil || !isStored {
			t.Errorf("PutObject: error=%v is_stored=%t, expected a new blob", err, isStored)
		}
	})
}

// virtualDeadlineContext has a deadline on the clock of a mockCluster.
type virtualDeadlineContext struct {
	context.Context
	deadline time.Time
}

func (c virtualDeadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestResumedUploadReplacesTheBlobsOfAStoppedChain(t *testing.T) {
	for _, contextTimeout := range []time.Duration{0, 8 * time.Second, time.Minute} {
		t.Run(contextTimeout.String(), func(t *testing.T) { testResumptionWithStoppedChain(t, contextTimeout) })
	}
}

func testResumptionWithStoppedChain(t *testing.T, contextTimeout time.Duration) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		c.objectLayout.InlineBytes, c.objectLayout.BlobBytes = 10, 100
		content := bytes.Repeat([]byte("x"), 30_000)
		var checkpoint bytes.Buffer
		m.requireSuccess(c.StageObject(t.Context(), "object", bytes.NewReader(content), &checkpoint))
		stopped := m.chains[0]
		if cluster.ComputeSlot([]byte("object")) < cluster.SlotCount/2 {
			stopped = m.chains[1]
		}
		if len(stopped.entries) == 0 {
			t.Fatal("the chain that does not own the name has no blob")
		}
		for _, server := range stopped.servers {
			server.kill()
		}

		start := c.runtime.Now()
		ctx := t.Context()
		if contextTimeout > 0 {
			ctx = virtualDeadlineContext{ctx, start.Add(contextTimeout)}
		}
		_, err := c.PutObject(ctx, "object", bytes.NewReader(content), WithCheckpoint(&checkpoint))
		if elapsed := c.runtime.Now().Sub(start); err != nil || elapsed >= 2*c.timeout {
			t.Errorf("PutObject: error=%v elapsed=%v, expected success after one timeout", err, elapsed)
		}
	})
}

// slowCheckpoint counts the calls of Write that have ended. Each takes writeDuration.
type slowCheckpoint struct {
	bytes.Buffer
	runtime       platform.Runtime
	writeDuration time.Duration
	writeCount    int
}

func (s *slowCheckpoint) Write(line []byte) (int, error) {
	platform.Sleep(s.runtime, s.writeDuration)
	s.writeCount++
	return len(line), nil
}

// delayedErrorReader calls onRead, and then fails with io.ErrClosedPipe.
type delayedErrorReader struct{ onRead func() }

func (r delayedErrorReader) Read([]byte) (int, error) {
	r.onRead()
	return 0, io.ErrClosedPipe
}

func TestFailedUploadWritesNoCheckpointAfterItsReturn(t *testing.T) {
	for name, testCase := range map[string]struct {
		readDelay, writeDuration time.Duration
		expectedCount            int
	}{
		"before the write":  {0, time.Second, 0},
		"during the write":  {time.Millisecond, time.Second, 1},
		"during the append": {time.Second, time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runMock(t, 1, func(m *mockCluster, c *Client) {
				c.objectLayout.InlineBytes, c.objectLayout.BlobBytes = 10, 100
				m.chains[0].isHolding = true
				checkpoint := &slowCheckpoint{runtime: c.runtime, writeDuration: testCase.writeDuration}
				var failureTime time.Time
				source := io.MultiReader(bytes.NewReader(make([]byte, 100)), delayedErrorReader{func() {
					if testCase.readDelay > 0 {
						platform.Sleep(c.runtime, testCase.readDelay)
					}
					failureTime = c.runtime.Now()
				}})
				_, err := c.PutObject(t.Context(), "object", source, WithCheckpoint(checkpoint))
				if delay := c.runtime.Now().Sub(failureTime); !errors.Is(err, io.ErrClosedPipe) || delay > testCase.writeDuration {
					t.Errorf("PutObject: error=%v delay=%v, expected the source's error within %v", err, delay, testCase.writeDuration)
				}
				countAtReturn := checkpoint.writeCount
				m.chains[0].isHolding = false
				platform.Sleep(c.runtime, time.Minute)
				if countAtReturn != testCase.expectedCount || checkpoint.writeCount != countAtReturn {
					t.Errorf("writeCount = %d at the return and %d later, expected %d", countAtReturn, checkpoint.writeCount, testCase.expectedCount)
				}
			})
		})
	}
}

// stalledCheckpoint calls onStall in the call with stalledIndex, which then takes a minute. Index 0 is the read.
type stalledCheckpoint struct {
	runtime                 platform.Runtime
	callCount, stalledIndex int
	onStall                 func()
}

func (s *stalledCheckpoint) Write(line []byte) (int, error) {
	if s.callCount++; s.callCount-1 == s.stalledIndex {
		s.onStall()
		platform.Sleep(s.runtime, time.Minute)
	}
	return len(line), nil
}

func (s *stalledCheckpoint) Read([]byte) (int, error) {
	_, _ = s.Write(nil)
	return 0, io.EOF
}

func TestCanceledUploadDoesNotWaitForAStalledCheckpoint(t *testing.T) {
	for stalledIndex, name := range []string{"read", "request", "receipt"} {
		t.Run(name, func(t *testing.T) {
			runMock(t, 1, func(_ *mockCluster, c *Client) {
				c.objectLayout.InlineBytes, c.objectLayout.BlobBytes = 10, 100
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				var cancelTime time.Time
				checkpoint := &stalledCheckpoint{runtime: c.runtime, stalledIndex: stalledIndex, onStall: func() {
					cancelTime = c.runtime.Now()
					cancel()
				}}
				_, err := c.PutObject(ctx, "object", bytes.NewReader(make([]byte, 100)), WithCheckpoint(checkpoint))
				if delay := c.runtime.Now().Sub(cancelTime); !errors.Is(err, context.Canceled) || delay > 100*time.Millisecond {
					t.Errorf("PutObject: error=%v delay=%v, expected the cancellation within 100 ms", err, delay)
				}
				platform.Sleep(c.runtime, 2*time.Minute)
				if checkpoint.callCount != stalledIndex+1 {
					t.Errorf("callCount = %d, expected none after the stalled one with index %d", checkpoint.callCount, stalledIndex)
				}
			})
		})
	}
}
