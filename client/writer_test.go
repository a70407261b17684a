package client

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestWriterIDDiffersBetweenPrefixes(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		reservation, err := c.Reserve(t.Context(), "lab1/camera", 1)
		m.requireSuccess(err)
		_, err = c.Write(t.Context(), reservation.File, 0, []byte("x"))
		m.requireSuccess(err)
		m.appendText(c, "lab1/camera", "frame")
		m.appendText(c, "lab2/camera", "frame")
		_, err = c.PutObject(t.Context(), "lab2/object", strings.NewReader("content"))
		m.requireSuccess(err)

		var writers []record.Digest
		for _, write := range m.chains[0].writes {
			writers = append(writers, write.Request.Writer)
			foreign := record.Record{Kind: record.KindAppend, Name: "lab3", Request: write.Request}
			if write.HasForeignWriter() || !foreign.HasForeignWriter() {
				t.Errorf("writer ID %x of %q is not bound to exactly its prefix", write.Request.Writer, write.Name)
			}
		}
		if writers[0] != writers[1] || writers[0] != writers[2] {
			t.Errorf("writer IDs of one prefix = %x, expected equal ones", writers[:3])
		}
		if writers[3] == writers[0] || writers[4] == writers[0] {
			t.Errorf("writer IDs of another prefix and an object = %x, expected others than %x", writers[3:], writers[0])
		}
	})
}

func TestOnlyAPinnedAppendIsSentAsPinned(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.appendText(c, "camera", "plain")
		m.appendText(c, "camera", "pinned", Pinned())
		m.appendText(c, "camera", "keyed", Pinned(), WithIdempotencyKey("key"))
		for index, write := range m.chains[0].writes {
			if expected := index == 1; write.IsPinned != expected || write.Hop != 0 {
				t.Errorf("write %d has is_pinned=%t hop=%d, expected %t and 0", index, write.IsPinned, write.Hop, expected)
			}
		}
	})
}
