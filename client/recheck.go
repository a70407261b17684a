package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// blobRecheck checks the blobs of an existing object against the source of a repeated
// upload, and restores the lost ones from it (journal/equal-content.md).
type blobRecheck struct {
	*upload
	existing *ObjectReader
	// hasSource is false if the source was consumed before the object was found.
	hasSource bool
	// unread is the rest of current, the last result of readBlob.
	current *buffer.Buffer
	unread  []byte

	// lostCount blobs could not be restored yet. lost holds the first of them, within half of bufferBytes.
	lostCount     int
	lost          []recheckedBlob
	retainedBytes int
	// files has at least the open files of recheckedBlobs.
	files []*spill.Queue
}

type recheckedBlob struct {
	stored protocol.Receipt
	// data or file has the source's part for the blob. Both are nil without a source.
	data *buffer.Buffer
	file *spill.Queue
	// loss is the ErrDataLost of the blob, or nil if it is readable.
	loss error
}

// confirmBlobs succeeds if existing, which is not inline, has the source's content and is
// readable. It returns errOtherContent if the content differs.
func (u *upload) confirmBlobs(ctx context.Context, existing *ObjectReader) error {
	b := &blobRecheck{upload: u, existing: existing, hasSource: u.pending != nil && uint64(len(u.pending.Bytes)) == u.summary.Size}
	defer b.release()
	difference := b.checkBlobs(ctx)
	if difference != nil && !errors.Is(difference, errOtherContent) {
		return difference
	}
	isEqual, err := u.matchRemainderSummary(ctx, existing.Object)
	// Without a digest, the servers have compared every byte, unless the source was gone.
	if isEqual && !b.hasSource {
		isEqual, err = u.client.matchStoredBytes(ctx, existing.Object, u.summary)
	}
	switch {
	case err != nil:
		return err
	case difference != nil || !isEqual:
		return errOtherContent
	case u.isReadOnly:
		return b.reportLost()
	}
	return b.restoreLost(ctx)
}

func (b *blobRecheck) release() {
	b.current.Release()
	for _, blob := range b.lost {
		blob.data.Release()
	}
	for _, file := range b.files {
		file.Close()
	}
}

func (b *blobRecheck) checkBlobs(ctx context.Context) error {
	depth := min(max(b.bufferBytes/2/record.MaxBlobBytes, 1), maxUploadDepth)
	checks := newPipeline(ctx, b.client.runtime, depth, b.retainIfLost)
	defer checks.close()
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) {
		b.addBlobChain(pointer.File.Chain)
		read := func() ([]byte, error) { return b.existing.loadIndexToCompare(ctx, pointer) }
		if b.isReadOnly {
			return read()
		}
		return readWithCorrection(read, func() error { return b.correctIndex(ctx, pointer) })
	}
	err := b.existing.walkBlobs(rangeset.Range{End: b.existing.manifest.Size}, loadIndex, func(pointer manifest.BlobPointer, _ rangeset.Range) error {
		b.addBlobChain(pointer.File.Chain)
		blob := recheckedBlob{stored: b.existing.locateBlob(pointer)}
		if b.hasSource && !b.existing.SHA256.IsZero() && b.exceedsBuffer(pointer) {
			// The blob exceeds the buffer, so its bytes are held only to restore it.
			err := b.client.startOperation(ctx).compareBlob(newBlobComparison(blob.stored, nil))
			if err == nil {
				return b.consumeSourcePart(ctx, pointer, func([]byte) {})
			}
			if !errors.Is(err, ErrDataLost) {
				return err
			}
		}
		if b.hasSource {
			if err := b.readSourcePart(ctx, pointer, &blob); err != nil {
				return err
			}
		}
		return checks.submit(func(ctx context.Context) (recheckedBlob, error) { return b.checkBlob(ctx, blob) })
	})
	if err != nil {
		return err
	}
	return checks.drain()
}

func (b *blobRecheck) exceedsBuffer(pointer manifest.BlobPointer) bool {
	return pointer.Length > uint64(b.bufferBytes/2)
}

func (r *ObjectReader) locateBlob(pointer manifest.BlobPointer) protocol.Receipt {
	return protocol.Receipt{File: r.formatFileName(pointer), Offset: pointer.Offset, Length: pointer.Length}
}

// correctIndex restores an index blob with one damaged byte.
func (b *blobRecheck) correctIndex(ctx context.Context, pointer manifest.BlobPointer) error {
	correction := newBlobComparison(b.existing.locateBlob(pointer), nil)
	correction.Target = protocol.CompareCorrectedBlob
	_, err := b.client.startOperation(ctx).callChain(pointer.File.Chain, correction)
	return err
}

// readSourcePart gives blob the source's bytes for pointer. It returns errOtherContent if they evidently differ.
func (b *blobRecheck) readSourcePart(ctx context.Context, pointer manifest.BlobPointer, blob *recheckedBlob) error {
	if b.exceedsBuffer(pointer) && admission.HasExcessReserver(ctx) {
		// A gateway's caller may send slowly, so the bytes take memory only while they are compared.
		blob.file = &spill.Queue{}
		b.files = append(b.files, blob.file)
		return b.consumeSourcePart(ctx, pointer, blob.file.Write)
	}
	blob.data = buffer.Get(int(pointer.Length))
	unfilled := blob.data.Bytes
	return b.consumeSourcePart(ctx, pointer, func(step []byte) { unfilled = unfilled[copy(unfilled, step):] })
}

// withSourcePart calls compare with the source's part for blob, which is nil without a source.
func (blob *recheckedBlob) withSourcePart(ctx context.Context, compare func(*buffer.Buffer) error) error {
	if blob.file == nil {
		return compare(blob.data)
	}
	reservation, err := admission.ReserveExcess(ctx, int(blob.stored.Length))
	if err != nil {
		return err
	}
	defer reservation.Release()
	data := buffer.Get(int(blob.stored.Length))
	defer data.Release()
	blob.file.Rewind()
	blob.file.Read(data.Bytes)
	if err := blob.file.Err(); err != nil {
		return protocol.Errorf(ErrOverloaded, "the server has no room for a blob of this repeated upload: %v", err)
	}
	return compare(data)
}

// consumeSourcePart is readSourcePart that passes the bytes to write, which must not retain them.
func (b *blobRecheck) consumeSourcePart(ctx context.Context, pointer manifest.BlobPointer, write func([]byte)) error {
	var actual checksum.Sum
	for remainingBytes := int(pointer.Length); remainingBytes > 0; {
		if len(b.unread) == 0 {
			b.current.Release()
			var err error
			if b.current, err = b.readBlob(ctx); b.current == nil {
				return cmp.Or(err, errOtherContent)
			}
			b.unread = b.current.Bytes
		}
		step := b.unread[:min(len(b.unread), remainingBytes)]
		b.unread = b.unread[len(step):]
		remainingBytes -= len(step)
		actual = actual.Extend(step)
		write(step)
	}
	if actual != pointer.Checksum {
		return errOtherContent
	}
	return nil
}

// checkBlob sends the source's bytes only if the object has no digest or the blob is lost.
func (b *blobRecheck) checkBlob(ctx context.Context, blob recheckedBlob) (recheckedBlob, error) {
	var err error
	needsBytes := b.existing.SHA256.IsZero()
	if !needsBytes {
		err = b.client.startOperation(ctx).compareBlob(newBlobComparison(blob.stored, nil))
		needsBytes = errors.Is(err, ErrDataLost) && !b.isReadOnly
	}
	if needsBytes {
		err = blob.withSourcePart(ctx, func(data *buffer.Buffer) error { return b.compareWithSource(ctx, blob.stored, data) })
	}
	switch {
	case errors.Is(err, ErrDataLost):
		blob.loss = err
		err = nil
	case errors.Is(err, ErrWritten):
		err = errOtherContent
	}
	return blob, err
}

// compareWithSource lets a gateway compare a short blob of a version 1 object for a caller that may not read.
// A forged manifest could point to any short record, but its author cannot know the ID of that record's writer.
func (b *blobRecheck) compareWithSource(ctx context.Context, stored protocol.Receipt, data *buffer.Buffer) (err error) {
	comparison := newBlobComparison(stored, data)
	if b.existing.SHA256.IsZero() && data != nil && stored.Length < record.BlockBytes && access.AuthorizeCaller(ctx, access.Read) != nil {
		if comparison.isFromManifestWriter, err = b.existing.isFromManifestWriter(ctx, stored); err != nil {
			return err
		}
	}
	return b.client.startOperation(ctx).compareBlob(comparison)
}

func (r *ObjectReader) isFromManifestWriter(ctx context.Context, blob protocol.Receipt) (isSame bool, err error) {
	var writer record.Digest
	err = r.client.listNames(ctx, protocol.Query{Kind: protocol.QueryObjects, Name: r.Name, Limit: 1}, func(object *record.Entry) error {
		if object.Name == r.Name {
			writer = object.Request.Writer
		}
		return errStopped
	})
	if !errors.Is(err, errStopped) {
		return false, err
	}
	blobRange, err := parseFileRange(blob.File, int64(blob.Offset), 1)
	if err != nil {
		return false, err
	}
	err = r.client.listChunks(ctx, blobRange, true, func(chunk *record.Entry) error {
		isSame = chunk.Request.Writer == writer && writer != record.Digest{}
		return nil
	})
	return isSame, err
}

// EndsVersion1Object reports whether blob is the last one of an object of v0.2, and was appended by
// that object's writer. A server asks before it compares a short blob for a token that may not read.
func (c *Client) EndsVersion1Object(ctx context.Context, blob Receipt) (bool, error) {
	stored := protocol.Receipt{File: blob.File, Offset: uint64(blob.Offset), Length: uint64(blob.Length)}
	name, _ := record.SplitFileName(blob.File)
	object, err := c.OpenObject(ctx, name)
	if err != nil || !object.hasBlobsUnderName() || object.Size == 0 {
		return false, err
	}
	isLast := false
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) { return object.loadIndexToCompare(ctx, pointer) }
	lastByte := rangeset.Range{Start: object.manifest.Size - 1, End: object.manifest.Size}
	err = object.walkBlobs(lastByte, loadIndex, func(pointer manifest.BlobPointer, _ rangeset.Range) error {
		isLast = object.locateBlob(pointer) == stored
		return nil
	})
	if err != nil || !isLast {
		return false, err
	}
	return object.isFromManifestWriter(ctx, stored)
}

func (b *blobRecheck) retainIfLost(blob recheckedBlob) error {
	if blob.loss != nil {
		b.lostCount++
	}
	if blob.loss == nil || len(b.lost) > 0 && b.retainedBytes+int(blob.stored.Length) > b.bufferBytes/2 {
		blob.data.Release()
		if blob.file != nil {
			blob.file.Close()
			b.files = slices.DeleteFunc(b.files, func(file *spill.Queue) bool { return file == blob.file })
		}
		return nil
	}
	b.lost = append(b.lost, blob)
	b.retainedBytes += int(blob.stored.Length)
	return nil
}

// restoreLost vouches for the lost blobs with the object's digest, which the whole source has matched.
func (b *blobRecheck) restoreLost(ctx context.Context) error {
	for _, blob := range b.lost {
		reason := protocol.AsError(blob.loss).Message
		if b.existing.SHA256.IsZero() || !b.hasSource {
			return protocol.Errorf(ErrDataLost, "object %q is unreadable and was not restored, so keep its source: %s", b.name, reason)
		}
		err := blob.withSourcePart(ctx, func(data *buffer.Buffer) error {
			comparison := newBlobComparison(blob.stored, data)
			comparison.IsDigestVerified = true
			return b.client.startOperation(ctx).compareBlob(comparison)
		})
		if errors.Is(err, ErrPermissionDenied) {
			return protocol.Errorf(ErrDataLost, "object %q is unreadable; keep its source, and repeat this upload with an unscoped admin token to restore it: %s", b.name, reason)
		}
		if err != nil {
			return err
		}
	}
	if b.lostCount > len(b.lost) {
		return protocol.Errorf(ErrDataLost, "%d of %d lost blobs of object %q were restored; repeat this upload to restore more", len(b.lost), b.lostCount, b.name)
	}
	return nil
}
