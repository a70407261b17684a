//go:build long

package s3_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const repeatedName = "lab/reads"

// createRepeatedUpload replaces an upload whose gateway has not found repeatedName within its 2 s, as on a stalled machine.
func (c caller) createRepeatedUpload(t *testing.T) (target string) {
	testutil.WaitUntilTrue(t, "an upload has the format of a repeat", func() bool {
		target = c.createUpload(t, repeatedName)
		_, id, _ := strings.Cut(target, "uploadId=")
		start, err := c.cluster.Client.OpenObject(t.Context(), client.SystemDirectory+"uploads/"+id+"/start")
		testutil.RequireNoError(t, err)
		var record bytes.Buffer
		testutil.RequireNoError(t, start.WriteRange(t.Context(), &record, 0, start.Size))
		return strings.Contains(record.String(), `"version":2`)
	})
	return target
}

// uploadParts returns the response to the completion of target. Each request goes to another server.
func (c caller) uploadParts(t *testing.T, target string, content []byte, partBytes int) response {
	t.Helper()
	elements := ""
	for index, part := range slices.Collect(slices.Chunk(content, partBytes)) {
		elements += c.withServer(index%6).putPart(t, target, 10*index+1, part)
	}
	return c.withServer(5).completeUpload(t, target, elements)
}

// waitForUsage returns the exact usage of the prefix lab.
func waitForUsage(t *testing.T, c caller) int {
	var usage client.Usage
	testutil.WaitUntilTrue(t, "the usage is complete", func() (isComplete bool) {
		var err error
		usage, err = c.cluster.Client.Usage(t.Context())
		return err == nil && len(usage.IncompleteChains) == 0
	})
	return int(usage.Prefixes[slices.IndexFunc(usage.Prefixes, func(entry client.UsageEntry) bool { return entry.Name == "lab" })].Bytes)
}

func TestRepeatedUploadIsStoredOnlyToRestoreItsObject(t *testing.T) {
	t.Parallel()
	const partBytes = 300_000
	c := startCluster(t, false)
	content := clustertest.GenerateContent(3*partBytes + 10_000)
	c.uploadParts(t, c.createUpload(t, repeatedName), content, partBytes).expect(t, "200")
	initialBytes := waitForUsage(t, c)
	expectAddedBytes := func(expected int) {
		t.Helper()
		if actual := waitForUsage(t, c) - initialBytes; actual != expected {
			t.Errorf("the repeated uploads have stored %d bytes, expected %d", actual, expected)
		}
	}
	for _, sizeBytes := range []int{partBytes, 123_456, len(content)} {
		c.uploadParts(t, c.createRepeatedUpload(t), content, sizeBytes).expect(t, "200")
		c.uploadParts(t, c.createRepeatedUpload(t), testutil.BuildCollision(content, 400_000), sizeBytes).expect(t, "403 AccessDenied")
	}
	expectAddedBytes(0)

	// The loss follows the start of this upload, so only the next one can restore the object.
	target := c.createRepeatedUpload(t)
	testutil.InvertStoredBytes(t, []string{c.cluster.Directory()}, content[400_000:400_032], 4096)
	if actual := c.completeUpload(t, target, c.putPart(t, target, 1, content)); !bytes.Contains(actual.body, []byte("start its upload again")) {
		t.Errorf("completion = %s, expected a loss and its remedy", actual.body)
	}
	_, err := c.cluster.Client.StatObject(t.Context(), fmt.Sprintf("%suploads/losses/%x", client.SystemDirectory, sha256.Sum256([]byte(repeatedName))))
	testutil.RequireNoError(t, err)
	c.uploadParts(t, c.createUpload(t, repeatedName), content, partBytes).expect(t, "200")
	expectAddedBytes(len(content))
	c.expectContent(t, repeatedName, content)
}
