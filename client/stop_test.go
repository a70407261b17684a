package client

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestCatStopsWithinItsReadAhead(t *testing.T) {
	for _, cause := range []error{context.Canceled, errClientClosed} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			for index := range 20 {
				m.appendText(c, "camera", strconv.Itoa(index))
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			blobCount := 0
			var err error
			for _, err = range c.Cat(ctx, "camera") {
				if err != nil {
					break
				}
				blobCount++
				if errors.Is(cause, context.Canceled) {
					cancel()
				} else {
					c.Close()
				}
			}
			if blobCount != 1 || !errors.Is(err, cause) || !errors.Is(err, ErrUnavailable) {
				t.Errorf("Cat returned %d blobs and %v, expected 1 blob and ErrUnavailable with %v", blobCount, err, cause)
			}
		})
	}
}

func TestFollowPollsSoonAfterAnOutage(t *testing.T) {
	const outageDuration = 4 * time.Second
	runMock(t, 1, func(m *mockCluster, c *Client) {
		var appendTime time.Duration
		m.process.Go(func() {
			m.scheduler.Sleep(2 * time.Second)
			m.chains[0].intercept = func(protocol.Type) error { return protocol.Errorf(ErrUnavailable, "outage") }
			m.scheduler.Sleep(outageDuration)
			m.chains[0].intercept = func(protocol.Type) error { return nil }
			m.scheduler.Sleep(5 * time.Second)
			m.appendText(m.newClient(), "camera", "frame")
			appendTime = m.scheduler.Elapsed()
		})
		for _, err := range c.Cat(t.Context(), "camera", Follow(), ResumeFrom(nil)) {
			m.requireSuccess(err)
			break
		}
		if delay := m.scheduler.Elapsed() - appendTime; delay > 2*maxBackoff {
			t.Errorf("Follow returned a blob %v after its receipt, expected at most %v", delay, 2*maxBackoff)
		}
	})
}

func TestTemporaryFileFailureHasACode(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	runMock(t, 1, func(m *mockCluster, c *Client) {
		for index := range 10 {
			m.appendText(c, "camera", strconv.Itoa(index))
		}
		_, err := collectValues(c.Cat(t.Context(), "camera", func(o *catOptions) { o.memoryBlobs = 2 }))
		if _, hasCode := errors.AsType[*Error](err); !hasCode {
			t.Errorf("Cat without a temporary directory returned %v, expected an *Error", err)
		}
	})
}

func TestStoppedCallsKeepTheirCause(t *testing.T) {
	overloaded := protocol.Errorf(ErrOverloaded, "the queue is full")
	if err := newExpiryError(errClientClosed, overloaded); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a queued call of a closed client returned %v, expected ErrUnavailable", err)
	}
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "frame")
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		failures := map[string]error{"ambiguous write": reportAmbiguity(newExpiryError(ctx.Err(), overloaded), true)}
		_, failures["Direct"] = c.Direct(c.topology.listAllAddresses()[0], 1).Append(ctx, "camera", []byte("frame"))
		_, failures["Status"] = c.Status(ctx)
		_, failures["ClusterMap"] = c.ClusterMap(ctx)
		_, failures["Epochs"] = c.Epochs(ctx, 0)
		_, failures["Epochs of an unknown chain"] = c.Epochs(ctx, 7)
		for name, err := range failures {
			if !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) {
				t.Errorf("%s returned %v, expected only ErrUnavailable and context.Canceled", name, err)
			}
		}
	})
}
