//go:build linux && long

package security_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// waitForQuota returns once appends to many prefixes below name, and so to every chain, all end with expected.
func waitForQuota(t *testing.T, c *deploymenttest.Cluster, name string, expected error) {
	t.Helper()
	c.WaitUntil(func() error {
		for index := range 32 {
			if _, err := c.Client.Append(t.Context(), fmt.Sprint(name, "/probe/", index), []byte{1}); !errors.Is(err, expected) {
				return fmt.Errorf("append to %s: actual=%w expected=%w", name, err, expected)
			}
		}
		return nil
	})
}

func TestSizeQuotaRefusesOnlyNewWritesOfItsPrefix(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	content := clustertest.GenerateContent(1 << 20)
	// One chain holds these bytes, so the other one can learn of them only from its report.
	original, err := c.Client.Append(t.Context(), "lab1/camera", content, client.WithIdempotencyKey("key"))
	testutil.RequireNoError(t, err)
	_, err = c.Client.PutObject(t.Context(), "lab1/camera/small", strings.NewReader("stored"))
	testutil.RequireNoError(t, err)
	c.ExpectFailure("--bytes or --rate", "admin", "set-quota", "lab1")
	c.ExpectFailure("one or two segments", "admin", "set-quota", "lab1/camera/run", "--bytes", "1MB")
	c.Run("admin", "set-quota", "lab1/", "--bytes", "1MB")
	c.Run("admin", "set-quota", "lab1", "--rate", "1GB")
	c.Run("admin", "set-quota", "lab2", "--bytes", "1TB")
	for _, server := range c.Inventory.Servers {
		c.WaitForStatus(server.Name, "has the third change of the map", func(status protocol.ServerStatus) bool { return status.MapVersion >= 4 })
	}
	waitForQuota(t, c, "lab1", client.ErrQuotaExceeded)

	expected := []client.QuotaEntry{{Name: "lab1", LimitBytes: 1e6, BytesPerSecond: 1e9}}
	token := createToken(t, c, "camera.token", "--role=read-append", "--scope=lab1/camera")
	if actual := runUsage(t, c, "--token-file", "camera.token").Quotas; !slices.Equal(actual, expected) {
		t.Errorf("quotas in the usage of an instrument's token = %+v, expected %+v", actual, expected)
	}
	m, err := c.NewClient(c.JoinPath("camera.token")).ClusterMap(t.Context())
	if err != nil || len(m.Quotas) != 1 {
		t.Errorf("map of that token = %+v, %v; expected only its lab's quota", m, err)
	}
	c.ExpectFailure("quota exceeded", "put", "camera.token", "lab1/camera/new")

	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	url := fmt.Sprintf("https://%s:%d/v1/objects/lab1/camera/new", c.Inventory.Servers[0].Address, c.Inventory.Servers[0].Port+1)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, bytes.NewReader(content))
	testutil.RequireNoError(t, err)
	request.SetBasicAuth("", token)
	response, err := caller{tls: config}.newHTTPClient(t).Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusInsufficientStorage || !bytes.Contains(body, []byte("quota_exceeded")) {
		t.Errorf("HTTP upload = %d %s, expected 507 with quota_exceeded", response.StatusCode, body)
	}

	c.Kill(c.Inventory.Registry.Nodes[0].Name)
	if actual, err := c.Client.Append(t.Context(), "lab1/camera", content, client.WithIdempotencyKey("key")); err != nil || actual != original {
		t.Errorf("repeated keyed append = %+v, %v; expected %+v", actual, err, original)
	}
	_, err = c.Client.PutObject(t.Context(), "lab1/camera/small", strings.NewReader("stored"))
	testutil.RequireNoError(t, err)
	waitForQuota(t, c, "lab1", client.ErrQuotaExceeded)
	waitForQuota(t, c, "lab2", nil)
	waitForQuota(t, c, "lab10", nil)

	c.Restart(c.Inventory.Registry.Nodes[0].Name)
	c.WaitUntilHealthy()
	c.Run("admin", "set-quota", "lab1", "--bytes", "0")
	waitForQuota(t, c, "lab1", nil)
}

func TestStreamEndsAtItsQuotaAndResumesFromItsSpool(t *testing.T) {
	t.Parallel()
	const prefix, frameBytes = "lab/camera", 10_000
	c := deploymenttest.Start(t, deploymenttest.Config{})
	c.Run("admin", "set-quota", "lab", "--bytes", "1MB")
	var acknowledgedCount atomic.Int64
	config := client.StreamConfig{SpoolDirectory: c.JoinPath("spool"), OnAcknowledgment: func(frames []client.Acknowledgment) error {
		acknowledgedCount.Add(int64(len(frames)))
		return nil
	}}
	stream, err := c.Client.OpenStream(t.Context(), prefix, config)
	testutil.RequireNoError(t, err)
	var written []byte
	for index := 0; err == nil; index++ {
		frame := clustertest.GenerateContent(frameBytes + index)[:frameBytes]
		written = append(written, frame...)
		if err = stream.WriteFrame(frame); err == nil && index%10 == 9 {
			err = stream.Flush()
		}
	}
	if !errors.Is(err, client.ErrQuotaExceeded) {
		t.Fatalf("stream ended with %v, expected ErrQuotaExceeded", err)
	}
	<-stream.Done()
	expectFrames := func(minCount int64) {
		t.Helper()
		var actual bytes.Buffer
		for blob, err := range c.Client.Cat(t.Context(), prefix) {
			testutil.RequireNoError(t, err)
			actual.Write(blob.Data)
		}
		if int64(actual.Len()) < minCount*frameBytes || !bytes.HasPrefix(written, actual.Bytes()) {
			t.Fatalf("cat has %d bytes, expected at least the first %d frames", actual.Len(), minCount)
		}
	}
	expectFrames(max(acknowledgedCount.Load(), 1))

	c.Run("admin", "set-quota", "lab", "--bytes", "1TB")
	waitForQuota(t, c, "lab", nil)
	stream, err = c.Client.OpenStream(t.Context(), prefix, config)
	testutil.RequireNoError(t, err)
	spooledCount := stream.NextFrame()
	testutil.RequireNoError(t, stream.Close())
	expectFrames(spooledCount)
}

func TestRateQuotaDelaysWritesWithoutFailingThem(t *testing.T) {
	t.Parallel()
	const blobBytes, blobCount = 100_000, 40
	c := deploymenttest.Start(t, deploymenttest.Config{})
	// Once the size limit of the second change applies, so does the rate of the first.
	c.Run("admin", "set-quota", "lab", "--rate", "1MB")
	c.Run("admin", "set-quota", "marker", "--bytes", "1")
	waitForQuota(t, c, "marker", client.ErrQuotaExceeded)
	start := time.Now()
	for range blobCount {
		_, err := c.Client.Append(t.Context(), "lab/camera", make([]byte, blobBytes))
		testutil.RequireNoError(t, err)
	}
	// The burst covers one second, and the last blob need not be covered.
	if actual, minimum := time.Since(start), 2800*time.Millisecond; actual < minimum {
		t.Errorf("4 MB at 1 MB/s took %v, expected at least %v", actual, minimum)
	}
	if actual := runUsage(t, c, "lab").Prefixes[0].Bytes; actual != blobCount*blobBytes {
		t.Errorf("the prefix holds %d bytes, expected %d", actual, blobCount*blobBytes)
	}
}
