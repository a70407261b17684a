package client

import (
	"bytes"
	"slices"
	"testing"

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
