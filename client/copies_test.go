package client

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestCopiesAreThoseOfTheLeastCompleteBlobChain(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		c.objectLayout = manifest.Layout{InlineBytes: 10, BlobBytes: 100, RootPointers: 2, IndexPointers: 3}
		m.chains[1-m.clusterMap.SlotOwner(cluster.ComputeSlot([]byte("run/a")))].incompleteCount = 2
		content := GenerateBytes(5000)
		var putCopies, compareCopies int
		_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader(content), ReportCopies(&putCopies))
		m.requireSuccess(err)
		_, err = c.CompareObject(t.Context(), "run/a", bytes.NewReader(content), ReportCopies(&compareCopies))
		if err != nil || putCopies != 1 || compareCopies != 1 {
			t.Errorf("copies = %d and %d, %v; expected 1 and 1", putCopies, compareCopies, err)
		}
	})
}

func TestCopiesAreUnknownWithoutAnAnswer(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.chains[0].intercept = func(requestType protocol.Type) error {
			if requestType == protocol.TypeCopies {
				return protocol.Errorf(ErrUnavailable, "refused")
			}
			return nil
		}
		for range 2 {
			copyCount := -1
			_, err := c.PutObject(t.Context(), "run/a", bytes.NewReader([]byte("a")), ReportCopies(&copyCount))
			if err != nil || copyCount != 0 {
				t.Errorf("PutObject reports %d copies, %v; expected 0 and no error", copyCount, err)
			}
		}
		_, err := c.CompareObject(t.Context(), "run/a", bytes.NewReader([]byte("a")), ReportCopies(new(int)))
		ExpectCode(t, err, ErrUnavailable)
	})
}
