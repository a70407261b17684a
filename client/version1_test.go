package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// generateCollidingContent returns records that end in their own checksum. Contents of
// one size have the same checksum for every seed.
func generateCollidingContent(seed byte, sizeBytes int) (content []byte) {
	for len(content) < sizeBytes {
		block := bytes.Repeat([]byte{seed}, 1016)
		content = append(content, binary.LittleEndian.AppendUint64(block, uint64(ComputeChecksum(block)))...)
	}
	return content
}

// putVersion1Object stores content as the first release did: without a SHA-256, and
// unless layout makes it inline, in blobs under the prefix name.
func (m *mockCluster) putVersion1Object(c *Client, name string, content []byte, layout manifest.Layout) {
	stored := &manifest.Manifest{Summary: manifest.Summary{Size: uint64(len(content)), Checksum: ComputeChecksum(content)}, Inline: content}
	appendBlob := func(data []byte) (manifest.BlobPointer, error) { return m.appendObjectBlob(c, name, data) }
	if len(content) > layout.InlineBytes {
		builder := manifest.Builder{Layout: layout, StoreIndex: appendBlob}
		for data := range slices.Chunk(content, layout.BlobBytes) {
			pointer, err := appendBlob(data)
			m.requireSuccess(err)
			m.requireSuccess(builder.Add(pointer))
		}
		root, err := builder.Finish()
		m.requireSuccess(err)
		stored.Root = root
	}
	m.storeManifest(c, name, stored.Append(nil), stored.Encode())
}

func (m *mockCluster) appendObjectBlob(c *Client, name string, data []byte) (manifest.BlobPointer, error) {
	receipt, err := c.Append(m.t.Context(), name, data)
	m.requireSuccess(err)
	file, err := protocol.ParseFileName(receipt.File)
	return manifest.BlobPointer{File: file, Offset: uint64(receipt.Offset), Length: uint64(receipt.Length), Checksum: receipt.Checksum}, err
}

func (m *mockCluster) storeManifest(c *Client, name string, attributes, encoded []byte) {
	_, err := c.writeBytes(m.t.Context(), record.Record{Kind: record.KindObject, Name: name, Attributes: attributes}, encoded, appendOptions{})
	m.requireSuccess(err)
}

var smallLayout = manifest.Layout{InlineBytes: 2048, BlobBytes: 4096, RootPointers: 2, IndexPointers: 3}

func TestMatchObjectTellsEqualChecksumsApart(t *testing.T) {
	for _, sizeBytes := range []int{1024, 100 << 10, 1 << 20} {
		content, other := generateCollidingContent(1, sizeBytes), generateCollidingContent(2, sizeBytes)
		if ComputeChecksum(content) != ComputeChecksum(other) {
			t.Fatalf("size=%d: checksums differ, expected a collision", sizeBytes)
		}
		runMock(t, 2, func(m *mockCluster, c *Client) {
			m.putVersion1Object(c, "version-1", content, manifest.DefaultLayout)
			_, err := c.PutObject(t.Context(), "version-2", bytes.NewReader(content), BufferBytes(1<<20))
			m.requireSuccess(err)
			for _, name := range []string{"version-1", "version-2"} {
				object, err := c.StatObject(t.Context(), name)
				m.requireSuccess(err)
				for index, candidate := range [][]byte{content, other, content[1:], append(slices.Clip(content), 0)} {
					if actual, err := c.MatchObject(t.Context(), object, bytes.NewReader(candidate)); err != nil || actual != (index == 0) {
						t.Errorf("name=%s size=%d candidate=%d: MatchObject = %t, %v; expected %t", name, sizeBytes, index, actual, err, index == 0)
					}
				}
			}
		})
	}
}

func TestWholeReadVerifiesStatedSHA256(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		for name, content := range map[string][]byte{"empty": nil, "inline": generateBytes(100), "blobs": generateBytes(1 << 20)} {
			_, err := c.PutObject(t.Context(), name, bytes.NewReader(content), BufferBytes(1<<20))
			m.requireSuccess(err)
			reader, err := c.OpenObject(t.Context(), name)
			m.requireSuccess(err)
			reader.manifest.SHA256[0] ^= 1
			var output bytes.Buffer
			expectCode(t, reader.WriteRange(t.Context(), &output, 0, reader.Size), ErrChecksumMismatch)
			if output.Len() >= max(len(content), 1) {
				t.Errorf("%s: all %d bytes were written, expected fewer", name, output.Len())
			}
		}
	})
}

func TestNewerManifestIsNotDataLoss(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		m.storeManifest(c, "future", []byte{4}, []byte{4})
		_, err := c.StatObject(t.Context(), "future")
		expectCode(t, err, ErrUnavailable)
		if err == nil || !strings.Contains(err.Error(), "newer release") {
			t.Errorf("error = %v, expected it to ask for a newer release", err)
		}
	})
}

func TestVersion1BlobsAreNotAStream(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		m.putVersion1Object(c, "lab/inline", generateBytes(100), smallLayout)
		m.putVersion1Object(c, "lab/indexed", generateBytes(50_000), smallLayout)
		m.appendText(c, "lab/mixed", "an append, or the blob of an abandoned upload")
		m.putVersion1Object(c, "lab/mixed", generateBytes(5000), smallLayout)
		for _, name := range []string{"lab/inline", "lab/indexed", "lab/mixed"} {
			blobs, err := collectValues(c.Cat(t.Context(), name))
			expectCode(t, err, ErrInvalidArgument)
			if len(blobs) > 0 {
				t.Errorf("Cat(%q) returned %d blobs, expected none", name, len(blobs))
			}
		}
		files, err := collectValues(c.ListFiles(t.Context(), "lab"))
		if err != nil || len(files) != 1 || !strings.HasPrefix(files[0].Name, "lab/mixed/") {
			t.Errorf("files = %+v, %v; expected only the one that may hold an append", files, err)
		}

		m.appendText(c, "lab/inline", "frame")
		if blobs, err := collectValues(c.Cat(t.Context(), "lab/inline")); err != nil || len(blobs) != 1 || string(blobs[0].Data) != "frame" {
			t.Errorf("blobs = %+v, %v; expected the appended one", blobs, err)
		}
	})
}

func TestBadRecordAffectsOnlyItsOwnName(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		const pointerCount = 40_000
		storeRoot := func(name string, pointer manifest.BlobPointer, count int) {
			stored := manifest.Manifest{Root: manifest.Node{Height: 2, Pointers: slices.Repeat([]manifest.BlobPointer{pointer}, count)}}
			stored.Size = stored.Root.Span()
			m.storeManifest(c, name, stored.Append(nil), stored.Encode())
		}
		for name, storeObject := range map[string]func(name string, index manifest.BlobPointer){
			"lab/empty-attributes": func(name string, _ manifest.BlobPointer) { m.storeManifest(c, name, nil, []byte{0}) },
			"lab/future":           func(name string, _ manifest.BlobPointer) { m.storeManifest(c, name, []byte{4}, []byte{4}) },
			"lab/repeated-index":   func(name string, index manifest.BlobPointer) { storeRoot(name, index, pointerCount) },
			"lab/wrong-chain":      func(name string, index manifest.BlobPointer) { index.File.Chain = 9; storeRoot(name, index, 1) },
			"lab/wrong-checksum":   func(name string, index manifest.BlobPointer) { index.Checksum++; storeRoot(name, index, 1) },
		} {
			content, err := m.appendObjectBlob(c, name, []byte("x"))
			m.requireSuccess(err)
			content.Span = 1
			index, err := m.appendObjectBlob(c, name, manifest.Node{Height: 1, Pointers: slices.Repeat([]manifest.BlobPointer{content}, pointerCount)}.Append(nil))
			m.requireSuccess(err)
			index.Span = pointerCount
			storeObject(name, index)
		}
		_, err := c.PutObject(t.Context(), "lab/intact", strings.NewReader("ACGT"))
		m.requireSuccess(err)

		objects, err := collectValues(c.ListObjects(t.Context(), "lab/"))
		m.requireSuccess(err)
		expected := []Object{{Name: "lab/empty-attributes", IsUnreadable: true}, {Name: "lab/future", IsUnreadable: true}}
		if len(objects) != 6 || !slices.Equal(objects[:2], expected) || objects[2].Size != 4 {
			t.Errorf("objects = %+v, expected 6 that start with %+v and the intact one", objects, expected)
		}
		if files, err := collectValues(c.ListFiles(t.Context(), "lab")); err != nil || len(files) != 5 {
			t.Errorf("files = %+v, %v; expected the file of each of the 5 prefixes", files, err)
		}
	})
}

// newWriterContext returns the context of a gateway's upload for an append token.
func newWriterContext(t *testing.T) context.Context {
	return access.WithCaller(t.Context(), access.Principal{Role: access.RoleAppend})
}

func TestGatewayComparesShortBlobOnlyOfTheManifestsWriter(t *testing.T) {
	runMock(t, 1, func(m *mockCluster, c *Client) {
		content := generateBytes(5000)
		m.putVersion1Object(c, "old", content, smallLayout)
		// The first release had one writer ID for all requests of a client.
		for index := range m.chains[0].entries {
			m.chains[0].entries[index].Request.Writer = record.Digest{1}
		}
		m.chains[0].readForbiddenError = protocol.Errorf(ErrPermissionDenied, "the blob is short")
		_, err := c.PutObject(newWriterContext(t), "old", bytes.NewReader(content))
		m.requireSuccess(err)

		m.chains[0].entries[m.chains[0].findObject("old")].Request.Writer = record.Digest{2}
		_, err = c.PutObject(newWriterContext(t), "old", bytes.NewReader(content))
		expectCode(t, err, ErrPermissionDenied)
	})
}
