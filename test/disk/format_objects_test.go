//go:build linux && long

package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// createCollision returns other bytes with the size and checksum of content, which has at
// least 9 bytes. A CRC is linear, so adding the difference of two colliding strings keeps it.
func createCollision(content []byte) []byte {
	other := bytes.Clone(content)
	for _, record := range [][]byte{{0}, {1}} {
		for index, value := range binary.LittleEndian.AppendUint64(record, uint64(client.ComputeChecksum(record))) {
			other[index] ^= value
		}
	}
	return other
}

func TestObjectsWithoutSHA256(t *testing.T) {
	t.Parallel()
	directory, description := extractArchive(t, "testdata/format-1.zip")
	store := clustertest.OpenClient(t, clustertest.Start(t, localcluster.Config{Directory: directory}).ClientConfig())
	for _, expected := range description.Content.Objects {
		content := description.Content.ObjectData[expected.Name]
		if actual, err := store.PutObject(t.Context(), expected.Name, bytes.NewReader(content)); err != nil || actual != expected {
			t.Errorf("put of the same bytes = %+v, %v; expected %+v", actual, err, expected)
		}
		_, err := store.PutObject(t.Context(), expected.Name, bytes.NewReader(createCollision(content)), client.ExpectChecksum(expected.Checksum))
		if !errors.Is(err, client.ErrWritten) {
			t.Errorf("put of other bytes as %q: error = %v, expected %v", expected.Name, err, client.ErrWritten)
		}
		var catError error
		for _, catError = range store.Cat(t.Context(), expected.Name) {
			break
		}
		if !errors.Is(catError, client.ErrInvalidArgument) {
			t.Errorf("cat of %q: error = %v, expected %v", expected.Name, catError, client.ErrInvalidArgument)
		}
		for file, err := range store.ListFiles(t.Context(), expected.Name) {
			testutil.RequireNoError(t, err)
			t.Errorf("file %q is listed, expected none for an object", file.Name)
		}
	}
}
