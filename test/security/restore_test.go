//go:build linux && long

package security_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func TestAppendTokenRestoresOnlyWhatTheServersCanProve(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	createToken(t, c, "writer", "--role=append", "--scope=lab1")
	writer := c.NewClient(c.JoinPath("writer"))
	random := rand.NewChaCha8([32]byte{1})
	const bufferBytes, blobBytes = 1 << 20, 256 << 10
	for _, testCase := range []struct {
		name                    string
		sizeBytes, damagedBytes int
		expected                error
	}{
		{"lab1/inline", 10_000, 4096, nil},
		{"lab1/indexed", (manifest.DefaultLayout.RootPointers + 1) * blobBytes, 1, nil},
		{"lab1/unprovable", 2 * blobBytes, 4096, client.ErrDataLost},
	} {
		content := make([]byte, testCase.sizeBytes)
		_, _ = random.Read(content)
		putObject := func(store *client.Client, content []byte) error {
			_, err := store.PutObject(t.Context(), testCase.name, bytes.NewReader(content), client.BufferBytes(bufferBytes))
			return err
		}
		testutil.RequireNoError(t, putObject(writer, content))
		index := testCase.sizeBytes - 6000
		damageEveryCopy(t, c, content[index:index+32], testCase.damagedBytes)
		if err := putObject(writer, testutil.BuildCollision(content, index)); !errors.Is(err, client.ErrWritten) {
			t.Errorf("%s: put of a collision = %v, expected %v", testCase.name, err, client.ErrWritten)
		}
		if err := putObject(writer, content); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: repeated put = %v, expected %v", testCase.name, err, testCase.expected)
		}
		if testCase.expected != nil {
			testutil.RequireNoError(t, putObject(c.Client, content))
		}
		expectObjectContent(t, c, testCase.name, content)
	}
}

func TestAppendTokenCannotGuessAShortBlob(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	writer := createWriter(t, c)
	for _, options := range [][]client.AppendOption{nil, {client.WithIdempotencyKey("unknown to the writer")}} {
		receipt, err := c.Client.Append(t.Context(), "answers", []byte("yes"), options...)
		testutil.RequireNoError(t, err)
		file, err := record.ParseFileName(receipt.File)
		testutil.RequireNoError(t, err)
		head, epoch := connectToHead(t, c, writer, file.Chain)

		compare := protocol.CompareRequest{Epoch: epoch, Name: receipt.File, Offset: uint64(receipt.Offset), Length: uint64(receipt.Length)}
		if _, err := head.Call(t.Context(), protocol.TypeCompare, append(compare.Append(nil), "yes"...), nil, requestTimeout); !errors.Is(err, protocol.PermissionDenied) {
			t.Errorf("comparison = %v, expected %v", err, protocol.PermissionDenied)
		}
		compare.Target = protocol.CompareReadability
		body, err := head.Call(t.Context(), protocol.TypeCompare, compare.Append(nil), nil, requestTimeout)
		testutil.RequireNoError(t, err)
		var stored protocol.Receipt
		if err := stored.Decode(body.Bytes); err != nil || stored.Checksum != 0 {
			t.Errorf("response = %+v, %v; expected no checksum", stored, err)
		}
	}
}

// putVersion1Object stores content as the first release did: without a SHA-256, and
// inline or in one blob under the prefix name.
func putVersion1Object(t *testing.T, c *deploymenttest.Cluster, writer caller, name string, content []byte) {
	stored := &manifest.Manifest{Summary: manifest.Summary{Size: uint64(len(content)), Checksum: client.ComputeChecksum(content)}, Inline: content}
	if len(content) > manifest.DefaultLayout.InlineBytes {
		receipt, err := c.Client.Append(t.Context(), name, content)
		testutil.RequireNoError(t, err)
		file, err := record.ParseFileName(receipt.File)
		testutil.RequireNoError(t, err)
		stored.Root = manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{{File: file, Offset: uint64(receipt.Offset), Length: stored.Size, Checksum: stored.Checksum, Span: stored.Size}}}
	}
	testutil.RequireNoError(t, writeManifest(t, c, writer, name, stored.Append(nil), stored.Encode()))
}

func writeManifest(t *testing.T, c *deploymenttest.Cluster, writer caller, name string, attributes, encoded []byte) error {
	head, epoch := connectToHead(t, c, writer, c.FetchClusterMap().SlotOwner(cluster.ComputeSlot([]byte(name))))
	write := protocol.WriteRequest{Epoch: epoch, Record: record.Record{
		Kind: record.KindObject, Name: name, Length: uint64(len(encoded)), Checksum: client.ComputeChecksum(encoded),
		Request: record.RequestID{Writer: record.ComputeKey(name, "writer"), Sequence: 1}, Attributes: attributes,
	}}
	_, err := head.Call(t.Context(), protocol.TypeWrite, append(write.Append(nil), encoded...), nil, requestTimeout)
	return err
}

func TestAppendTokenRepeatsAnObjectWithoutSHA256(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	rawWriter := createWriter(t, c)
	writer := c.NewClient(c.JoinPath("writer"))
	for name, sizeBytes := range map[string]int{"inline": 1000, "blob": 200_000} {
		content := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{name[0]}).Read(content)
		putVersion1Object(t, c, rawWriter, name, content)
		for _, collisionError := range []error{client.ErrWritten, client.ErrDataLost} {
			if errors.Is(collisionError, client.ErrDataLost) {
				damageEveryCopy(t, c, content[500:532], 1)
			}
			if _, err := writer.PutObject(t.Context(), name, bytes.NewReader(testutil.BuildCollision(content, 500))); !errors.Is(err, collisionError) {
				t.Errorf("%s: put of a collision = %v, expected %v", name, err, collisionError)
			}
			_, err := writer.PutObject(t.Context(), name, bytes.NewReader(content))
			testutil.RequireNoError(t, err)
			expectObjectContent(t, c, name, content)
		}
	}
}

func createWriter(t *testing.T, c *deploymenttest.Cluster) caller {
	anonymous, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	return caller{tls: anonymous, token: createToken(t, c, "writer", "--role=append", "--all-names")}
}

func connectToHead(t *testing.T, c *deploymenttest.Cluster, writer caller, chain uint32) (*transport.Client, cluster.EpochID) {
	projections, err := c.Client.Epochs(t.Context(), int(chain))
	testutil.RequireNoError(t, err)
	latest := projections[len(projections)-1]
	head := writer.connect(latest.Head().Address)
	t.Cleanup(head.Disconnect)
	return head, latest.ID()
}

func damageEveryCopy(t *testing.T, c *deploymenttest.Cluster, pattern []byte, length int) {
	var directories []string
	for _, server := range c.Inventory.Servers {
		directories = append(directories, server.ListDataDirectories()...)
	}
	testutil.InvertStoredBytes(t, directories, pattern, length)
}

func expectObjectContent(t *testing.T, c *deploymenttest.Cluster, name string, expected []byte) {
	t.Helper()
	reader, err := c.Client.OpenObject(t.Context(), name)
	testutil.RequireNoError(t, err)
	var actual bytes.Buffer
	if err := reader.WriteRange(t.Context(), &actual, 0, reader.Size); err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("%s: read = %d bytes, %v; expected the content", name, actual.Len(), err)
	}
}
