package client

// This file assembles an object from parts that were stored independently (journal/s3.md).

import (
	"context"
	"io"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// partRootPointers keeps a Part under about 500 bytes, since a caller may hold thousands.
	partRootPointers = 8
	// partPieceBytes is the largest read of a part. Concurrent uploads of parts have no larger blobs.
	partPieceBytes = 2 << 20
)

// Part locates stored content that can become a range of one object. The zero value is empty.
type Part struct{ root manifest.Node }

// Size returns the number of content bytes.
func (p Part) Size() int64 { return int64(p.root.Span()) }

// Equal reports whether p and other are the same stored bytes, and not merely equal ones.
func (p Part) Equal(other Part) bool { return slices.Equal(p.root.Pointers, other.root.Pointers) }

// MarshalBinary implements encoding.BinaryMarshaler. Any client can use the result.
func (p Part) MarshalBinary() ([]byte, error) {
	if p.root.Height == 0 {
		return nil, nil
	}
	return p.root.Append(nil), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *Part) UnmarshalBinary(encoded []byte) (err error) {
	*p = Part{}
	if len(encoded) > 0 {
		p.root, err = manifest.DecodeNode(encoded)
	}
	return err
}

// PutPart stores the content of r for the object called name, without creating that object.
func (c *Client) PutPart(ctx context.Context, name string, r io.Reader, options ...TransferOption) (Part, error) {
	u, err := c.startUpload(ctx, name, r, []PutOption{BufferBytes(selectBufferBytes(options))})
	if err != nil {
		return Part{}, err
	}
	defer u.close()
	if u.summary.Size == 0 {
		return Part{}, nil
	}
	u.hasher.isDisabled = true
	u.layout.RootPointers = min(u.layout.RootPointers, partRootPointers)
	root, err := u.storeBlobs(ctx)
	return Part{root}, err
}

// WriteParts writes the content of parts of the object called name to w, in order.
func (c *Client) WriteParts(ctx context.Context, w io.Writer, name string, parts []Part, options ...TransferOption) error {
	var totalBytes int64
	for _, part := range parts {
		totalBytes += part.Size()
	}
	deliver := func(piece *buffer.Buffer) error { return writeAll(w, piece.Bytes) }
	stream := c.newReadStreamOfPieces(ctx, uint64(totalBytes), selectBufferBytes(options), partPieceBytes, deliver)
	defer stream.close()
	err := c.walkParts(ctx, name, parts, func(file string, blob manifest.BlobPointer) error {
		return stream.submitRange(fileRange{file, blob.File.Chain, blob.Offset, blob.Length})
	})
	if err != nil {
		return err
	}
	return stream.drain()
}

// ComputePartsChecksum returns the checksum of what WriteParts gives, and reads no content.
func (c *Client) ComputePartsChecksum(ctx context.Context, name string, parts []Part) (sum Checksum, err error) {
	err = c.walkParts(ctx, name, parts, func(_ string, blob manifest.BlobPointer) error {
		sum = sum.Combine(blob.Checksum, blob.Length)
		return nil
	})
	return sum, err
}

// ComposeObject creates the object called name from its parts, and copies no content. The caller
// states the checksum and the digest of what WriteParts gives. At least one part must have content.
// It fails with ErrWritten if another call has created the object, whatever its content.
func (c *Client) ComposeObject(ctx context.Context, name string, parts []Part, sum Checksum, digest SHA256, options ...PutOption) (Object, error) {
	if digest.IsZero() || !slices.ContainsFunc(parts, func(part Part) bool { return part.Size() > 0 }) {
		return Object{}, protocol.Errorf(ErrInvalidArgument, "the %d parts of object %q are empty, or their SHA-256 is zero", len(parts), name)
	}
	u, err := c.newUpload(name, nil, append(slices.Clip(options), RequireNew()))
	if err != nil {
		return Object{}, err
	}
	builder := u.newBuilder(ctx)
	if err := c.walkParts(ctx, name, parts, func(_ string, blob manifest.BlobPointer) error { return builder.Add(blob) }); err != nil {
		return Object{}, err
	}
	root, err := builder.Finish()
	if err != nil {
		return Object{}, err
	}
	u.summary.Size = root.Span()
	u.summary.Checksum = sum
	u.summary.SHA256 = digest
	return u.writeManifest(ctx, &manifest.Manifest{Summary: u.summary, Root: root})
}

// walkParts calls visit for each content blob of parts, in order.
func (c *Client) walkParts(ctx context.Context, name string, parts []Part, visit func(file string, blob manifest.BlobPointer) error) error {
	for _, part := range parts {
		reader := &ObjectReader{client: c, manifest: &manifest.Manifest{Root: part.root}, blobPrefix: manifest.FormatBlobPrefix(name)}
		loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) { return reader.loadIndex(ctx, pointer) }
		err := reader.walkBlobs(rangeset.Range{End: part.root.Span()}, loadIndex, func(blob manifest.BlobPointer, _ rangeset.Range) error {
			return visit(reader.formatFileName(blob), blob)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
