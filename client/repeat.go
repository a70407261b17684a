package client

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/rivenmoor/chainstore/internal/manifest"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

// confirmExisting ends every upload whose name is taken. It reads the rest of the
// source, and returns the existing object if that has the same content.
func (u *upload) confirmExisting(ctx context.Context, existing *ObjectReader) (Object, error) {
	isEqual, err := u.matchRemainder(ctx, existing.Object)
	if err != nil {
		return Object{}, err
	}
	if !isEqual {
		return Object{}, protocol.Errorf(ErrWritten, "object %q exists with other bytes (%s)", u.name, existing.describeContent())
	}
	return existing.Object, nil
}

// MatchObject reports whether r has the content of object, which is a result of
// StatObject or ListObjects. It downloads only an object that has no SHA256, and only
// if the size and the checksum match.
func (c *Client) MatchObject(ctx context.Context, object Object, r io.Reader) (bool, error) {
	u := c.newUpload(object.Name, r)
	defer u.close()
	if err := u.fillPending(ctx, c.objectLayout.InlineBytes+1); err != nil {
		return false, err
	}
	return u.matchRemainder(ctx, object)
}

// matchRemainder hashes the rest of the source, and compares the whole with object. Equal
// sizes and checksums prove nothing: records that end in their own CRC always have them.
func (u *upload) matchRemainder(ctx context.Context, object Object) (bool, error) {
	for !u.isExhausted && u.summary.Size <= uint64(object.Size) {
		blob, err := u.readBlob(ctx)
		if err != nil {
			return false, err
		}
		blob.Release()
	}
	if !u.isExhausted {
		return false, nil
	}
	actual, err := u.finishSummary()
	if err != nil {
		return false, err
	}
	return u.client.matchSummary(ctx, object, actual)
}

// matchSummary reports whether object has the content that actual describes.
func (c *Client) matchSummary(ctx context.Context, object Object, actual manifest.Summary) (bool, error) {
	if actual.Size != uint64(object.Size) || actual.Checksum != object.Checksum {
		return false, nil
	}
	if !object.SHA256.IsZero() {
		return actual.SHA256 == object.SHA256, nil
	}
	reader, err := c.OpenObject(ctx, object.Name)
	if err != nil {
		return false, err
	}
	stored := sha256.New()
	if err := reader.WriteRange(ctx, stored, 0, reader.Size); err != nil {
		return false, err
	}
	return actual.SHA256 == SHA256(stored.Sum(nil)), nil
}
