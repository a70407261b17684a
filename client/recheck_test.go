package client

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

func TestGatewayChargesAnOversizedBlobOnlyWhileItIsCompared(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	pool := admission.NewPool(platform.System{}, admission.PoolConfig{LimitBytes: MaxBlobBytes})
	ctx := admission.WithExcessReserver(t.Context(), func(sizeBytes int) (admission.Reservation, error) {
		return pool.Acquire(admission.Caller{}, sizeBytes, nil)
	})
	content := generateBytes(1 << 20)
	pending := buffer.Copy(content)
	b := &blobRecheck{upload: &upload{bufferBytes: 1 << 20}, current: pending, unread: pending.Bytes}
	defer b.release()
	blob := recheckedBlob{stored: protocol.Receipt{Length: 1 << 20}}
	testutil.RequireNoError(t, b.readSourcePart(ctx, manifest.BlobPointer{Length: 1 << 20, Checksum: ComputeChecksum(content)}, &blob))
	// A lost blob is compared, and later restored.
	for range 2 {
		if actual := pool.Status().UsedBytes; actual != 0 || blob.data != nil {
			t.Errorf("used bytes = %d outside a comparison, expected 0 and no buffer", actual)
		}
		testutil.RequireNoError(t, blob.withSourcePart(ctx, func(data *buffer.Buffer) error {
			if actual := pool.Status().UsedBytes; actual != len(content) || !bytes.Equal(data.Bytes, content) {
				t.Errorf("used bytes = %d, expected %d and the source's bytes", actual, len(content))
			}
			return nil
		}))
	}
}
