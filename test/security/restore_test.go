//go:build linux

package security_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/deployment/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/manifest"
	"github.com/rivenmoor/chainstore/internal/protocol"
	"github.com/rivenmoor/chainstore/internal/security"
	"github.com/rivenmoor/chainstore/internal/testutil"
)

func TestAppendTokenRestoresOnlyWhatTheServersCanProve(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	createToken(t, c, "writer", "--role=append", "--scope=lab1")
	writer, random := c.NewClient(c.JoinPath("writer")), rand.NewChaCha8([32]byte{1})
	const bufferBytes, blobBytes = 1 << 20, 256 << 10
	for _, testCase := range []struct {
		name                    string
		sizeBytes, damagedBytes int
		expected                error
	}{
		{"lab1/inline", 10_000, 4096, nil},
		{"lab1/indexed", (manifest.DefaultLayout.RootExtents + 1) * blobBytes, 1, nil},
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
		for _, server := range c.Inventory.Servers {
			for _, directory := range server.ListDataDirectories() {
				testutil.InvertStoredBytes(t, directory, content[index:index+32], testCase.damagedBytes)
			}
		}
		if err := putObject(writer, testutil.BuildCollision(content, index)); !errors.Is(err, client.ErrWritten) {
			t.Errorf("%s: put of a collision = %v, expected %v", testCase.name, err, client.ErrWritten)
		}
		if err := putObject(writer, content); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: repeated put = %v, expected %v", testCase.name, err, testCase.expected)
		}
		if testCase.expected != nil {
			testutil.RequireNoError(t, putObject(c.Client, content))
		}
		reader, err := c.Client.OpenObject(t.Context(), testCase.name)
		testutil.RequireNoError(t, err)
		var actual bytes.Buffer
		if err := reader.WriteRange(t.Context(), &actual, 0, reader.Size); err != nil || !bytes.Equal(actual.Bytes(), content) {
			t.Errorf("%s: read = %d bytes, %v; expected the content", testCase.name, actual.Len(), err)
		}
	}
}

func TestAppendTokenCannotGuessAShortBlob(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	anonymous, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	writer := caller{tls: anonymous, token: createToken(t, c, "writer", "--role=append")}
	for _, options := range [][]client.AppendOption{nil, {client.WithIdempotencyKey("unknown to the writer")}} {
		receipt, err := c.Client.Append(t.Context(), "answers", []byte("yes"), options...)
		testutil.RequireNoError(t, err)
		file, err := protocol.ParseFileName(receipt.File)
		testutil.RequireNoError(t, err)
		projections, err := c.Client.Epochs(t.Context(), int(file.Chain))
		testutil.RequireNoError(t, err)
		latest := projections[len(projections)-1]
		head := writer.connect(latest.Head().Address)
		t.Cleanup(head.Disconnect)

		compare := protocol.CompareRequest{Epoch: latest.ID(), Name: receipt.File, Offset: uint64(receipt.Offset), Length: uint64(receipt.Length)}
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
