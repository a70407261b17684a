//go:build long

package http_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// largeObjectBytes exceeds a stream's read-ahead and the socket buffers, so a
// download that has just begun still needs the cluster.
const largeObjectBytes = 96 << 20

// openDownload returns the unread body of a successful GET request.
func (c caller) openDownload(path string) io.Reader {
	c.t.Helper()
	download, err := c.openRequest("GET", path, nil)
	if err != nil || download.StatusCode != http.StatusOK {
		c.t.Fatalf("GET %s: %v, %v", path, download, err)
	}
	c.t.Cleanup(func() { download.Body.Close() })
	return download.Body
}

// putLargeObject returns the name of a new object with content, and the chain of its last blob.
func (c caller) putLargeObject(content []byte) (name string, lastChain int) {
	c.t.Helper()
	// A slow blob is stored on both chains, and its files do not show which copy the object uses.
	for attempt := 0; ; attempt++ {
		name = fmt.Sprint("run/large-", attempt)
		c.PutObject(c.t, name, content)
		var chains []int
		for file, err := range c.Client.ListFiles(c.t.Context(), manifest.FormatBlobPrefix(name)) {
			testutil.RequireNoError(c.t, err)
			data, err := c.Client.Read(c.t.Context(), file.Name, 0, file.Size)
			testutil.RequireNoError(c.t, err)
			fileName, err := record.ParseFileName(file.Name)
			testutil.RequireNoError(c.t, err)
			if bytes.Contains(data, content[len(content)-64:]) {
				chains = append(chains, int(fileName.Chain))
			}
		}
		if len(chains) == 1 {
			return name, chains[0]
		} else if attempt == 10 {
			c.t.Fatalf("the last blob of %s is on chains %v, expected one", name, chains)
		}
	}
}

func TestRequestsWaitOutFailOver(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1}))
	expected := clustertest.GenerateContent(largeObjectBytes)
	c.PutObject(t, "run/large", expected)
	download := c.openDownload("/v1/objects/run/large")

	c.KillTails(t)

	c.expectContent(expected[5:10], "/v1/objects/run/large", "bytes=5-9")
	c.expectStatus(404, "GET", "/v1/objects/run/absent", nil)
	c.expectStatus(201, "PUT", "/v1/objects/run/later", []byte("x"))
	if receipt := c.expectReceipt("POST", "/v1/append/degraded", []byte("x")); receipt.Copies != 2 {
		t.Errorf("receipt = %+v, expected 2 copies", receipt)
	}
	if actual, err := io.ReadAll(download); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("download has %d bytes with error %v, expected the %d stored", len(actual), err, len(expected))
	}
	if page := c.expectStatus(200, "GET", "/", nil).body; !bytes.Contains(page, []byte("2 of 3 copies")) {
		t.Errorf("the status page does not report the degraded chains:\n%s", page)
	}
}

func TestLostChainIsNeverAbsence(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1}))
	// These names hash to both chains.
	const nameCount = 16
	for index := range nameCount {
		c.PutObject(t, fmt.Sprintf("run/%d", index), []byte("abc"))
	}
	expected := clustertest.GenerateContent(largeObjectBytes)
	// Placement follows the load, so only the chain of the last blob is sure to be needed after the read-ahead.
	name, lostChain := c.putLargeObject(expected)
	nodes := c.Nodes()
	survivor := nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Chain == 1-lostChain })]
	c.ServerName = survivor.Name
	c.URL = "http://" + survivor.HTTPAddress
	download := c.openDownload("/v1/objects/" + name)

	for _, node := range nodes {
		if node.Chain == lostChain {
			if err := c.Kill(node.Name); err != nil {
				t.Fatal(err)
			}
		}
	}

	// The requests run together because each failure takes the gateway's whole timeout.
	var requests sync.WaitGroup
	expectOneOf := func(path string, expectedStatuses ...int) {
		requests.Go(func() {
			actual, err := c.sendRequest("GET", path, nil, "Range", "bytes=1-")
			if err != nil || !slices.Contains(expectedStatuses, actual.StatusCode) || actual.StatusCode == http.StatusPartialContent && string(actual.body) != "bc" {
				t.Errorf("GET %s: %v %q, %v; expected one of %v", path, actual.Response, actual.body, err, expectedStatuses)
			}
		})
	}
	for index := range nameCount {
		expectOneOf(fmt.Sprintf("/v1/objects/run/%d", index), 206, 503)
		expectOneOf(fmt.Sprintf("/v1/objects/run/absent-%d", index), 503)
	}
	for _, path := range []string{"/v1/objects/run", "/v1/objects/run/", "/v1/objects/run/?format=json", "/v1/files"} {
		expectOneOf(path, 503)
	}
	if actual, err := io.ReadAll(download); err == nil || !bytes.HasPrefix(expected, actual) {
		t.Errorf("download has %d bytes with error %v, expected a correct prefix and an abort", len(actual), err)
	}
	requests.Wait()
}
