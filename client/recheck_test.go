package client

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func TestRepeatedUploadAllocatesNoBlobBeyondItsBuffer(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		content := generateBytes(MaxBlobBytes)
		receipt, err := c.writeBytes(t.Context(), record.Record{Kind: record.KindAppend, Name: manifest.FormatBlobPrefix("a")}, content, appendOptions{})
		m.requireSuccess(err)
		pointer, err := newBlobPointer(receipt)
		m.requireSuccess(err)
		pointer.Span = pointer.Length
		part := Part{manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{pointer}}}
		_, err = c.ComposeObject(t.Context(), "a", []Part{part}, ComputeChecksum(content), SHA256{1})
		m.requireSuccess(err)

		// Two collections empty the pools of buffers.
		runtime.GC()
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = c.PutObject(t.Context(), "a", bytes.NewReader(content[:100_000]), BufferBytes(1<<20))
		runtime.ReadMemStats(&after)
		expectCode(t, err, ErrWritten)
		if actual := after.TotalAlloc - before.TotalAlloc; actual > MaxBlobBytes/2 {
			t.Errorf("allocated %d bytes, expected at most %d", actual, MaxBlobBytes/2)
		}
	})
}
