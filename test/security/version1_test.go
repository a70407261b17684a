//go:build linux && long

package security_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// appendAsManifestWriter uses the writer ID of writeManifest, as v0.2 did.
func appendAsManifestWriter(t *testing.T, c *deploymenttest.Cluster, writer caller, name string, sequence uint64, data []byte) manifest.BlobPointer {
	head, epoch := connectToHead(t, c, writer, 0)
	write := protocol.WriteRequest{Epoch: epoch, Record: record.Record{
		Kind: record.KindAppend, Name: name, Length: uint64(len(data)), Checksum: client.ComputeChecksum(data),
		Request: record.RequestID{Writer: record.ComputeKey(name, "writer"), Sequence: sequence},
	}}
	body, err := head.Call(t.Context(), protocol.TypeWrite, append(write.Append(nil), data...), nil, requestTimeout)
	testutil.RequireNoError(t, err)
	var receipt protocol.Receipt
	testutil.RequireNoError(t, receipt.Decode(body.Bytes))
	file, err := record.ParseFileName(receipt.File)
	testutil.RequireNoError(t, err)
	return manifest.BlobPointer{File: file, Offset: receipt.Offset, Length: write.Length, Checksum: write.Checksum, Span: write.Length}
}

func writeVersion1Root(t *testing.T, c *deploymenttest.Cluster, writer caller, name string, root manifest.Node) {
	stored := manifest.Manifest{Summary: manifest.Summary{Size: root.Span(), Checksum: root.Pointers[0].Checksum}, Root: root}
	testutil.RequireNoError(t, writeManifest(t, c, writer, name, stored.Append(nil), stored.Encode()))
}

func TestAppendTokenComparesOnlyTheShortBlobOfAnObject(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	rawWriter := createWriter(t, c)
	writer := c.NewClient(c.JoinPath("writer"))
	content := []byte("yes")
	appended := appendAsManifestWriter(t, c, rawWriter, "old", 2, content)
	last := appendAsManifestWriter(t, c, rawWriter, "old", 3, content)
	writeVersion1Root(t, c, rawWriter, "old", manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{last}})
	_, err := writer.PutObject(t.Context(), "old", bytes.NewReader(content))
	testutil.RequireNoError(t, err)

	head, epoch := connectToHead(t, c, rawWriter, 0)
	compare := protocol.CompareRequest{Epoch: epoch, Name: appended.File.String(), Offset: appended.Offset, Length: appended.Length}
	if _, err := head.Call(t.Context(), protocol.TypeCompare, append(compare.Append(nil), content...), nil, requestTimeout); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("comparison of another blob of the object's writer = %v, expected PermissionDenied", err)
	}

	receipt, err := c.Client.Append(t.Context(), "forged", content)
	testutil.RequireNoError(t, err)
	appended.File, err = record.ParseFileName(receipt.File)
	testutil.RequireNoError(t, err)
	appended.Offset = uint64(receipt.Offset)
	writeVersion1Root(t, c, rawWriter, "forged", manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{appended}})
	if _, err := writer.PutObject(t.Context(), "forged", bytes.NewReader(content)); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("put of an object with the blob of another writer = %v, expected PermissionDenied", err)
	}
}

func TestFilesIgnoresAPointerToAnUnknownEpochInADegradedChain(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	writer := createWriter(t, c)
	index := appendAsManifestWriter(t, c, writer, "lab/forged", 2, []byte("ACGT"))
	index.File.Epoch.Number += 1000
	writeVersion1Root(t, c, writer, "lab/forged", manifest.Node{Height: 2, Pointers: []manifest.BlobPointer{index}})
	projections, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	latest := projections[len(projections)-1]
	c.Kill(latest.Tail().Name)
	c.WaitForStatus(latest.Head().Name, "serves with 2 members", func(status protocol.ServerStatus) bool {
		return status.IsServing && len(status.Projection.Members) == 2
	})
	fileCount := 0
	for _, err := range c.Client.ListFiles(t.Context(), "lab") {
		testutil.RequireNoError(t, err)
		fileCount++
	}
	if fileCount != 1 {
		t.Errorf("file count = %d, expected 1", fileCount)
	}
}

// The uploads need more than any pool has if each holds its blob while it waits for the rest.
func TestSlowRepeatedUploadsHoldNoBlobInMemory(t *testing.T) {
	t.Parallel()
	const uploadCount = 24
	c := deploymenttest.Start(t, deploymenttest.Config{})
	writer := createWriter(t, c)
	content := clustertest.GenerateContent(client.MaxBlobBytes)
	putVersion1Object(t, c, writer, "old", content)
	server := c.Inventory.Servers[0]
	var conns []net.Conn
	for range uploadCount {
		dialer := tls.Dialer{Config: writer.tls}
		conn, err := dialer.DialContext(t.Context(), "tcp", fmt.Sprint(server.Address, ":", server.Port+1))
		testutil.RequireNoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "PUT /v1/objects/old HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", writer.token, len(content), content[:len(content)-100])
		testutil.RequireNoError(t, err)
		conns = append(conns, conn)
	}
	for index, conn := range conns {
		rest, expected := content[len(content)-100:], http.StatusCreated
		if index%2 == 1 {
			rest, expected = testutil.BuildCollision(rest, 0), http.StatusConflict
		}
		_, err := conn.Write(rest)
		testutil.RequireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testutil.RequireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("upload %d: status = %d, expected %d", index, response.StatusCode, expected)
		}
	}
	c.WaitForStatus(server.Name, "uses no memory for HTTP", func(status protocol.ServerStatus) bool {
		return !slices.ContainsFunc(status.Memory, func(pool admission.PoolStatus) bool { return strings.Contains(pool.Name, "http") && pool.UsedBytes > 0 })
	})
}
