package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var errOtherContent = errors.New("the object has other content")

// openExisting is OpenObject that restores a manifest with one damaged byte. A manifest names the
// blobs of the first upload, so the source cannot supply it.
func (u *upload) openExisting(ctx context.Context) (*ObjectReader, error) {
	return readWithCorrection(func() (*ObjectReader, error) { return u.client.OpenObject(ctx, u.name) }, func() error {
		r := &compareRequest{}
		r.Target = protocol.CompareCorrectedManifest
		r.Name = u.name
		_, _, err := u.client.startOperation(ctx).callSlot(cluster.ComputeSlot([]byte(u.name)), r)
		return err
	})
}

// readWithCorrection repeats a read that failed with ErrDataLost if correct succeeds. Otherwise the
// loss stands.
func readWithCorrection[Result any](read func() (Result, error), correct func() error) (Result, error) {
	result, err := read()
	if !errors.Is(err, ErrDataLost) {
		return result, err
	}
	if restoreError := correct(); restoreError != nil {
		return result, annotateLoss(err, restoreError)
	}
	return read()
}

// annotateLoss adds restoreError to the message of loss, which is ErrDataLost, if a later restore may succeed.
func annotateLoss(loss, restoreError error) error {
	switch protocol.AsError(restoreError).Code {
	case ErrUnavailable, ErrWrongEpoch, ErrOverloaded, ErrNoSpace, ErrQuotaExceeded:
		return protocol.Errorf(ErrDataLost, "%s; the restore failed, and may succeed later: %v", protocol.AsError(loss).Message, restoreError)
	default:
		return loss
	}
}

// confirmTaken ends an upload whose manifest was refused because the name is taken.
func (u *upload) confirmTaken(ctx context.Context) (Object, error) {
	existing, err := u.client.OpenObject(ctx, u.name)
	if errors.Is(err, ErrDataLost) && u.holdsWholeSource() {
		// The manifest is lost, and the head may be able to restore it from the content.
		switch comparison := u.compareInline(ctx); {
		case comparison == nil:
			if err := u.reportExistingCopies(ctx); err != nil {
				return Object{}, err
			}
			return u.client.StatObject(ctx, u.name)
		case errors.Is(comparison, errOtherContent):
			return Object{}, protocol.Errorf(ErrWritten, "object %q exists with other bytes", u.name)
		case !errors.Is(comparison, ErrNotFound):
			return Object{}, annotateLoss(err, comparison)
		}
	}
	if errors.Is(err, ErrDataLost) {
		existing, err = u.openExisting(ctx)
	}
	if err != nil {
		return Object{}, err
	}
	return u.confirmExisting(ctx, existing)
}

// confirmExisting ends every upload whose name is taken. It reads the rest of the source,
// and returns the existing object if that has the same content and is readable.
func (u *upload) confirmExisting(ctx context.Context, existing *ObjectReader) (Object, error) {
	var err error
	if existing.manifest.Root.Height == 0 || existing.manifest.IsWithheld() {
		err = u.confirmInline(ctx, existing.Object)
	} else {
		err = u.confirmBlobs(ctx, existing)
	}
	if errors.Is(err, errOtherContent) {
		err = protocol.Errorf(ErrWritten, "object %q exists with other bytes (%s)", u.name, existing.describeContent())
	}
	if err == nil {
		err = u.reportExistingCopies(ctx)
	}
	if err != nil {
		return Object{}, err
	}
	return existing.Object, nil
}

// confirmInline returns errOtherContent unless the inline object, whose manifest was just
// read, has the source's content.
func (u *upload) confirmInline(ctx context.Context, object Object) error {
	if object.SHA256.IsZero() && u.holdsWholeSource() {
		// The head compares, since this caller may lack the permission to read.
		return u.compareInline(ctx)
	}
	isEqual, err := u.matchRemainder(ctx, object)
	if err == nil && !isEqual {
		return errOtherContent
	}
	return err
}

func (u *upload) holdsWholeSource() bool {
	return u.isExhausted && u.pending != nil && uint64(len(u.pending.Bytes)) == u.summary.Size
}

// compareInline asks the object's head to compare u.pending with the inline content.
func (u *upload) compareInline(ctx context.Context) error {
	if _, err := u.finishSummary(); err != nil {
		return err
	}
	r := &compareRequest{payload: u.pending}
	r.Target = protocol.CompareInline
	r.Name = u.name
	r.Length = u.summary.Size
	_, _, err := u.client.startOperation(ctx).callSlot(cluster.ComputeSlot([]byte(u.name)), r)
	if errors.Is(err, ErrWritten) {
		return errOtherContent
	}
	return err
}

// MatchObject reports whether r has the content of object, which is a result of
// StatObject or ListObjects. It downloads only an object that has no SHA256, and only
// if the size and the checksum match.
func (c *Client) MatchObject(ctx context.Context, object Object, r io.Reader) (bool, error) {
	u, err := c.startUpload(ctx, object.Name, r, nil)
	if err != nil {
		return false, err
	}
	defer u.close()
	return u.matchRemainder(ctx, object)
}

// matchRemainder hashes the rest of the source, and compares the whole with object. Equal
// sizes and checksums prove nothing: records that end in their own CRC always have them.
func (u *upload) matchRemainder(ctx context.Context, object Object) (bool, error) {
	if isEqual, err := u.matchRemainderSummary(ctx, object); !isEqual {
		return false, err
	}
	return u.client.matchStoredBytes(ctx, object, u.summary)
}

// matchRemainderSummary hashes the rest of the source, and reports whether the whole has
// object's size, checksum and, if object has one, SHA-256.
func (u *upload) matchRemainderSummary(ctx context.Context, object Object) (bool, error) {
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
	hasSameDigest := object.SHA256.IsZero() || actual.SHA256 == object.SHA256
	return actual.Size == uint64(object.Size) && actual.Checksum == object.Checksum && hasSameDigest, nil
}

// matchStoredBytes reports whether object has the content that actual describes, given that
// matchRemainderSummary found no difference.
func (c *Client) matchStoredBytes(ctx context.Context, object Object, actual manifest.Summary) (bool, error) {
	if !object.SHA256.IsZero() {
		return true, nil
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
