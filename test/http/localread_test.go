//go:build long

package http_test

// This file tests the reads that a gateway's own server answers.

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// selectGateway returns a caller of the server with index, in a cluster without TLS.
func (c caller) selectGateway(index int) caller {
	cluster, node := *c.HTTPCluster, c.Nodes()[index]
	cluster.ServerName, cluster.URL = node.Name, "http://"+node.HTTPAddress
	c.HTTPCluster = &cluster
	return c
}

var readBytesPattern = regexp.MustCompile(`(?m)^chainstore_read_bytes_total\S* (\S+)$`)

func (c caller) countReadBytes() int {
	match := readBytesPattern.FindSubmatch(c.expectStatus(http.StatusOK, http.MethodGet, "/metrics", nil).body)
	sizeBytes, err := strconv.ParseFloat(string(match[1]), 64)
	testutil.RequireNoError(c.t, err)
	return int(sizeBytes)
}

// With archive disks, a long read must still use a disk of each member.
func TestGatewayPrefersItsOwnServerExceptOnHardDisks(t *testing.T) {
	t.Parallel()
	for _, archiveDiskCount := range []int{0, 1} {
		c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, ArchiveDisks: archiveDiskCount})).selectGateway(0)
		expected := clustertest.GenerateContent(largeObjectBytes)
		c.PutObject(t, "large", expected)
		c.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/large", nil)
		// A short range takes the server's path for cached bytes.
		if actual := c.expectStatus(http.StatusPartialContent, http.MethodGet, "/v1/objects/large", nil, "Range", "bytes=100-4195"); !bytes.Equal(actual.body, expected[100:4196]) {
			t.Fatal("the short range has other bytes")
		}
		ownBytes := c.countReadBytes()
		for range 20 {
			actual := c.expectStatus(http.StatusPartialContent, http.MethodGet, "/v1/objects/large", nil, "Range", "bytes=0-999999")
			if !bytes.Equal(actual.body, expected[:1000000]) {
				t.Fatal("the range has other bytes")
			}
		}
		if actual := c.countReadBytes() - ownBytes; actual < 10_000_000 {
			t.Errorf("archiveDiskCount=%d: the gateway's server read %d bytes of 20 MB in short ranges, expected most", archiveDiskCount, actual)
		}
		for index := 1; archiveDiskCount > 0 && index < 3; index++ {
			if actual := c.selectGateway(index).countReadBytes(); actual < largeObjectBytes/8 {
				t.Errorf("server %d read %d bytes of a long read of %d, expected its stripes", index, actual, largeObjectBytes)
			}
		}
	}
}

// Each server in turn is paused until its chain has gone on without it. It resumes in its old epoch, with
// requests for the newer data in its sockets.
func TestResumedGatewayReportsNoFalseAbsence(t *testing.T) {
	t.Parallel()
	const requestCount = 16
	cluster := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1}))
	for index := range 3 {
		c := cluster.selectGateway(index)
		blob := clustertest.GenerateContent(100 + index)
		reservation, err := c.Client.Reserve(t.Context(), "file", int64(len(blob)))
		testutil.RequireNoError(t, err)
		name, content := fmt.Sprint("object-", index), clustertest.GenerateContent(300_000+index)
		objectPath, filePath := "/v1/objects/"+name, formatPath("/v1/files/", reservation.File)
		fileRange := fmt.Sprintf("bytes=%d-%d", reservation.Offset, reservation.Offset+reservation.Length-1)
		c.expectError(http.StatusNotFound, "not_found", http.MethodGet, objectPath, nil)
		c.expectError(http.StatusConflict, "unwritten", http.MethodGet, filePath, nil, "Range", fileRange)

		testutil.RequireNoError(t, c.Signal(c.ServerName, syscall.SIGSTOP))
		c.PutObject(t, name, content)
		_, err = c.Client.Write(t.Context(), reservation.File, reservation.Offset, blob)
		testutil.RequireNoError(t, err)
		var requests, sent sync.WaitGroup
		expectBody := func(path, byteRange string, expected []byte) {
			sent.Add(1)
			requests.Go(func() {
				actual, err := c.sendTracedRequest(path, byteRange, sync.OnceFunc(sent.Done))
				if err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("GET %s from the resumed %s = %.200q, %v; expected the %d stored bytes", path, c.ServerName, actual, err, len(expected))
				}
			})
		}
		for range requestCount {
			expectBody(objectPath, "bytes=0-", content)
			expectBody(filePath, fileRange, blob)
		}
		sent.Wait()
		testutil.RequireNoError(t, c.Signal(c.ServerName, syscall.SIGCONT))
		requests.Wait()
		c.WaitForRecovery(t)
	}
}

// sendTracedRequest returns the body of a GET. It calls onSent once the request is written, or has failed.
func (c caller) sendTracedRequest(path, byteRange string, onSent func()) ([]byte, error) {
	defer onSent()
	ctx := httptrace.WithClientTrace(c.t.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { onSent() }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", byteRange)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
