//go:build long

package s3_test

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const repeatedName = "lab/reads"

// uploadParts uploads repeatedName, and returns the response to the completion. Each request goes to another server.
func (c caller) uploadParts(t *testing.T, content []byte, partBytes int) response {
	t.Helper()
	target, elements := c.createUpload(t, repeatedName), ""
	for index, part := range slices.Collect(slices.Chunk(content, partBytes)) {
		elements += c.withServer(index%6).putPart(t, target, index+1, part)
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

func TestRepeatedUploadStoresOnlyThePartsThatRestoreItsObject(t *testing.T) {
	t.Parallel()
	const partBytes = 300_000
	c := startCluster(t, false)
	content := clustertest.GenerateContent(3*partBytes + 10_000)
	c.uploadParts(t, content, partBytes).expect(t, "200")
	initialBytes := waitForUsage(t, c)
	expectAddedBytes := func(expected int) {
		t.Helper()
		if actual := waitForUsage(t, c) - initialBytes; actual != expected {
			t.Errorf("the repeated uploads have stored %d bytes, expected %d", actual, expected)
		}
	}
	for _, sizeBytes := range []int{partBytes, 123_456, len(content)} {
		c.uploadParts(t, content, sizeBytes).expect(t, "200")
		c.uploadParts(t, testutil.BuildCollision(content, 400_000), sizeBytes).expect(t, "403 AccessDenied")
	}
	expectAddedBytes(0)

	testutil.InvertStoredBytes(t, []string{c.cluster.Directory()}, content[400_000:400_032], 4096)
	c.uploadParts(t, content, partBytes).expect(t, "200")
	expectAddedBytes(partBytes)
	c.expectContent(t, repeatedName, content)
}
