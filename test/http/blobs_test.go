//go:build long

package http_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (c caller) readBlobs(path string) (blobs []client.Blob) {
	c.t.Helper()
	actual := c.expectStatus(http.StatusOK, "GET", path, nil)
	c.expectHeader(actual, "Content-Type", "application/x-ndjson")
	for line := range bytes.Lines(actual.body) {
		blobs = append(blobs, decodeJSON[client.Blob](c.t, line))
	}
	return blobs
}

func testBlobStream(t *testing.T, c caller) {
	const prefix = "stream/" + awkwardName
	path := formatPath("/v1/blobs/", prefix)
	if actual := c.readBlobs(path); len(actual) > 0 {
		t.Errorf("%d blobs, expected none", len(actual))
	}
	var expected []client.Blob
	for _, sizeBytes := range []int{1, client.MaxBlobBytes, 2, 3, 70_000} {
		data := clustertest.GenerateContent(sizeBytes)
		receipt := c.expectReceipt("POST", formatPath("/v1/append/", prefix), data)
		expected = append(expected, client.Blob{File: receipt.File, Offset: receipt.Offset, Data: data})
	}
	c.expectReceipt("POST", formatPath("/v1/append/", prefix+"/below"), []byte("other prefix"))
	checkBlobs := func(actual, expected []client.Blob) {
		t.Helper()
		// A duplicate may have another location than the receipt.
		if !slices.EqualFunc(actual, expected, func(a, b client.Blob) bool { return bytes.Equal(a.Data, b.Data) }) {
			t.Fatalf("%d blobs differ from the %d expected", len(actual), len(expected))
		}
	}
	blobs := c.readBlobs(path)
	checkBlobs(blobs, expected)
	c.expectContent(expected[3].Data, formatPath("/v1/files/", blobs[3].File), formatRange(blobs[3].Offset, 3))
	checkBlobs(c.readBlobs(path+"?since="+blobs[2].Time.Format(time.RFC3339Nano)+"&until="+blobs[4].Time.Format(time.RFC3339Nano)), expected[2:4])
	c.expectStatus(http.StatusOK, "HEAD", path, nil)

	c.PutObject(t, "stream/object", []byte("abc"))
	for _, invalid := range []string{path + "?follow=1", path + "?since=", path + "?since=1h&until=2h", "/v1/blobs/", "/v1/blobs/stream/object"} {
		c.expectError(400, "invalid_argument", "GET", invalid, nil)
	}
}

func TestBlobStreamIsAbortedWhenChainIsLost(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1}))
	store := clustertest.OpenClient(t, c.ClientConfig())
	var lostChain int
	for data := range slices.Chunk(clustertest.GenerateContent(largeObjectBytes), client.MaxBlobBytes) {
		receipt, err := store.Append(t.Context(), "frames", data, client.Pinned())
		testutil.RequireNoError(t, err)
		file, err := protocol.ParseFileName(receipt.File)
		testutil.RequireNoError(t, err)
		lostChain = int(file.Chain)
	}
	nodes := c.Nodes()
	c.URL = "http://" + nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Chain == 1-lostChain })].HTTPAddress
	download := c.openDownload("/v1/blobs/frames")
	for _, node := range nodes {
		if node.Chain == lostChain {
			testutil.RequireNoError(t, c.Kill(node.Name))
		}
	}
	if sizeBytes, err := io.Copy(io.Discard, download); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("read %d bytes with error %v, expected an abort", sizeBytes, err)
	}
}
