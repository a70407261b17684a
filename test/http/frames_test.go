//go:build long

package http_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// TestFramesOfARevokedTokenAreLines streams with an instrument's token until that is revoked, and reads the frames over HTTP.
func TestFramesOfARevokedTokenAreLines(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1, Secure: true}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := c.ClientConfig()
	var tokenID string
	config.Token, tokenID = c.IssueToken(t, access.RoleAppend, "lab/camera")
	instrument := clustertest.OpenClient(t, config)
	acknowledgedCount := 0
	stream, err := instrument.OpenStream(ctx, "lab/camera", client.StreamConfig{OnAcknowledgment: func(frames []client.Acknowledgment) error {
		acknowledgedCount += len(frames)
		return nil
	}})
	testutil.RequireNoError(t, err)
	written := [][]byte{{1}, clustertest.GenerateContent(2*client.MaxBlobBytes + 2), {}, {2}}
	for _, frame := range written {
		testutil.RequireNoError(t, stream.WriteFrame(frame))
	}
	testutil.RequireNoError(t, stream.Flush())

	current, err := c.Client.ClusterMap(ctx)
	testutil.RequireNoError(t, err)
	next := current.Next()
	next.RevokedTokens = append(next.RevokedTokens, tokenID)
	testutil.RequireNoError(t, c.Client.ChangeClusterMap(ctx, next))
	for err == nil {
		frame := []byte{byte(len(written))}
		written = append(written, frame)
		err = errors.Join(stream.WriteFrame(frame), stream.Flush())
	}
	if !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("error = %v, expected unauthenticated", err)
	}
	actual := c.readBlobs("/v1/blobs/lab/camera")
	hasData := func(blob client.Blob, frame []byte) bool { return bytes.Equal(blob.Data, frame) }
	if len(actual) < acknowledgedCount || len(actual) > len(written) || !slices.EqualFunc(actual, written[:len(actual)], hasData) {
		t.Errorf("the response has %d lines, expected one for each of the %d acknowledged frames", len(actual), acknowledgedCount)
	}
}
