package client

import (
	"context"
	"errors"
	"io"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// CompareObject succeeds only if the object called name has the content of r, and the
// servers have just read all of it. It stores nothing, and an append token is enough.
// It fails with ErrNotFound, ErrWritten if the bytes differ, or ErrDataLost.
func (c *Client) CompareObject(ctx context.Context, name string, r io.Reader, options ...PutOption) (Object, error) {
	existing, err := c.OpenObject(ctx, name)
	if err != nil {
		return Object{}, err
	}
	u, err := c.startUpload(ctx, name, r, options)
	if err != nil {
		return Object{}, err
	}
	defer u.close()
	u.isReadOnly = true
	return u.confirmExisting(ctx, existing)
}

// MeasureMatchingPrefix returns how many leading bytes of an interrupted download are whole
// blobs with the right checksums. It downloads no content. Checksums detect only damage, so
// check the completed download with MatchObject.
func (r *ObjectReader) MeasureMatchingPrefix(ctx context.Context, partial io.Reader) (sizeBytes int64, err error) {
	if r.manifest.Root.Height == 0 {
		return 0, nil
	}
	var data []byte
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) { return r.loadIndex(ctx, pointer) }
	err = r.walkBlobs(rangeset.Range{End: r.manifest.Size}, loadIndex, func(blob manifest.BlobPointer, _ rangeset.Range) error {
		if uint64(cap(data)) < blob.Length {
			data = make([]byte, blob.Length)
		}
		data = data[:blob.Length]
		_, err := io.ReadFull(partial, data)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && checksum.Compute(data) != blob.Checksum {
			return errOtherContent
		}
		if err != nil {
			return err
		}
		sizeBytes += int64(blob.Length)
		return ctx.Err()
	})
	if errors.Is(err, errOtherContent) {
		return sizeBytes, nil
	}
	return sizeBytes, err
}

// reportLost ends a comparison that may not restore blobs.
func (b *blobRecheck) reportLost() error {
	if b.lostCount == 0 {
		return nil
	}
	return protocol.Errorf(ErrDataLost, "%d blobs of object %q are unreadable; keep its source, and repeat its put to restore them: %s",
		b.lostCount, b.name, protocol.AsError(b.lost[0].loss).Message)
}
