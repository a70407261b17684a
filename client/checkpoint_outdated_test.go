package client

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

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
