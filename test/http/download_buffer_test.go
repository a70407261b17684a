//go:build long

package http_test

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// boundedWriter records the largest write, which is the largest piece of a read.
type boundedWriter struct {
	bytes.Buffer
	largestBytes int
}

func (w *boundedWriter) Write(data []byte) (int, error) {
	w.largestBytes = max(w.largestBytes, len(data))
	return w.Buffer.Write(data)
}

func TestSmallestDownloadBufferDeliversEveryByte(t *testing.T) {
	t.Parallel()
	c := clustertest.StartHTTP(t, localcluster.Config{})
	content := clustertest.GenerateContent(20<<20 + 12345)
	c.PutObject(t, "lab/reads", content)
	reader, err := c.Client.OpenObject(t.Context(), "lab/reads")
	testutil.RequireNoError(t, err)
	for _, offset := range []int64{0, 70001} {
		var actual boundedWriter
		testutil.RequireNoError(t, reader.WriteRange(t.Context(), &actual, offset, reader.Size-offset, client.BufferBytes(admission.MinDownloadBytes)))
		if !bytes.Equal(actual.Bytes(), content[offset:]) || actual.largestBytes > admission.MinDownloadBytes {
			t.Errorf("offset=%d: read %d bytes in pieces of up to %d, expected the content in pieces of up to %d", offset, actual.Len(), actual.largestBytes, admission.MinDownloadBytes)
		}
	}
}
