package client

import (
	"context"
	"errors"
	"io"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// An upload divides its memory among minUploadDepth to maxUploadDepth blobs.
	minUploadDepth = 4
	maxUploadDepth = 64
	// A blob has at least minUploadBlobBytes however slow the link is, because every later
	// read of the object pays for each blob.
	minUploadBlobBytes = 1 << 20
	// bufferGrowth is the factor by which the buffer of an upload's first blob grows,
	// so that many small uploads at once do not hold a full blob each.
	bufferGrowth = 4
)

// PutOption changes one PutObject. A TransferOption is also a PutOption.
type PutOption interface{ applyToUpload(*upload) }

func (o TransferOption) applyToUpload(u *upload) { u.bufferBytes = max(o.bufferBytes, minBufferBytes) }

type checksumOption struct{ expected Checksum }

func (o checksumOption) applyToUpload(u *upload) { u.expectedChecksum = &o.expected }

// ExpectChecksum makes PutObject fail with ErrChecksumMismatch, and create no object,
// unless the content has the expected checksum.
func ExpectChecksum(expected Checksum) PutOption { return checksumOption{expected} }

// PutObject stores the content of r, of any size, as the object called name. The
// object appears only when it is complete, and not at all if r fails. The blobs go
// to all chains in parallel, with bounded memory.
//
// Of several calls with one name, exactly one creates the object. The others succeed
// if their content is the same, and otherwise fail with ErrWritten.
// Content whose name already exists is only compared. The call then succeeds only if the
// object is readable: it restores lost blocks from r if it can, and else fails with ErrDataLost.
func (c *Client) PutObject(ctx context.Context, name string, r io.Reader, options ...PutOption) (Object, error) {
	u, err := c.startUpload(ctx, name, r, options)
	if err != nil {
		return Object{}, err
	}
	defer u.close()
	if u.isExhausted {
		// A full chain accepts only small manifests, but other chains may take the content.
		object, err := u.commit(ctx, &manifest.Manifest{Inline: u.pending.Bytes})
		if !errors.Is(err, ErrNoSpace) || u.summary.Size == 0 {
			return object, err
		}
	}
	switch existing, err := u.openExisting(ctx); {
	case err == nil && u.requiresNew:
		return Object{}, u.newExistsError()
	case err == nil:
		return u.confirmExisting(ctx, existing)
	case !errors.Is(err, ErrNotFound):
		return Object{}, err
	}
	root, err := u.storeBlobs(ctx)
	if err != nil {
		return Object{}, err
	}
	return u.commit(ctx, &manifest.Manifest{Root: root})
}

// upload is the state of one PutObject.
type upload struct {
	client           *Client
	name             string
	source           io.Reader
	expectedChecksum *Checksum
	expectedSHA256   *SHA256
	bufferBytes      int
	checkpoint       checkpoint
	rateLimit        func(ctx context.Context, sizeBytes int) error
	copyCount        *int
	layout           manifest.Layout
	describe         func() Attributes
	// requiresNew refuses an existing object of any content.
	requiresNew bool
	// isReadOnly forbids restoring the lost blobs of an existing object.
	isReadOnly bool

	// summary has the size and checksum of the bytes read from source so far.
	summary     manifest.Summary
	isExhausted bool
	// pending holds the bytes that were read and are not stored yet. It may be nil.
	pending *buffer.Buffer
	// hasher covers the bytes before pending, and pending too once that is final.
	hasher *contentHasher
	// blobChains are the chains of the blobs that were stored or checked so far.
	blobChains []uint32
}

func (c *Client) newUpload(name string, source io.Reader, options []PutOption) (*upload, error) {
	if err := protocol.ValidateName(name); err != nil {
		return nil, err
	}
	u := &upload{client: c, name: name, source: source, bufferBytes: selectBufferBytes(nil), layout: c.objectLayout, hasher: newContentHasher(c.runtime)}
	for _, option := range options {
		option.applyToUpload(u)
	}
	return u, nil
}

// startUpload returns an upload, which the caller closes. It is exhausted if the content fits into a manifest.
func (c *Client) startUpload(ctx context.Context, name string, source io.Reader, options []PutOption) (*upload, error) {
	u, err := c.newUpload(name, source, options)
	if err != nil {
		return nil, err
	}
	if err := c.CheckNewName(ctx, name); err != nil {
		return nil, err
	}
	if err := u.fillPending(ctx, c.objectLayout.InlineBytes+1); err != nil {
		u.close()
		return nil, err
	}
	return u, nil
}

func (u *upload) close() {
	u.checkpoint.close()
	u.pending.Release()
}

// hashPending adds u.pending, which must not grow afterwards, to the hash once.
func (u *upload) hashPending() {
	if u.hasher.sizeBytes < u.summary.Size {
		u.hasher.add(u.pending)
	}
}

// fillPending reads until u.pending has sizeBytes or the source ends.
func (u *upload) fillPending(ctx context.Context, sizeBytes int) error {
	if u.isExhausted {
		return nil
	}
	grown := buffer.Get(sizeBytes)
	start := 0
	if u.pending != nil {
		start = copy(grown.Bytes, u.pending.Bytes)
		u.pending.Release()
	}
	u.pending = grown
	// Unlike io.ReadFull, this loop tells the end from a source that fails with
	// io.ErrUnexpectedEOF, as a truncated HTTP body does.
	for start < sizeBytes && !u.isExhausted {
		if err := ctx.Err(); err != nil {
			return newExpiryError(err, protocol.Errorf(ErrUnavailable, "upload of object %q stopped after %d bytes", u.name, u.summary.Size))
		}
		count, err := u.source.Read(grown.Bytes[start:])
		if u.isExhausted = err == io.EOF; err != nil && !u.isExhausted {
			return err
		}
		extendSummary(&u.summary, grown.Bytes[start:start+count])
		start += count
	}
	grown.Bytes = grown.Bytes[:start]
	return nil
}

func (u *upload) computeMaxBlobBytes() int {
	return min(u.client.objectLayout.BlobBytes, u.bufferBytes/minUploadDepth/record.BlockBytes*record.BlockBytes)
}

// readBlob returns the next blob, which the caller releases, or nil at the end.
func (u *upload) readBlob(ctx context.Context) (*buffer.Buffer, error) {
	blobBytes := u.client.uploads.selectPieceBytes(minUploadDepth, minUploadBlobBytes, u.computeMaxBlobBytes())
	blobBytes = u.checkpoint.selectBlobBytes(u.hasher.sizeBytes, blobBytes)
	for !u.isExhausted && (u.pending == nil || len(u.pending.Bytes) < blobBytes) {
		sizeBytes := blobBytes
		if u.pending != nil {
			sizeBytes = min(blobBytes, bufferGrowth*len(u.pending.Bytes))
		}
		if err := u.fillPending(ctx, sizeBytes); err != nil {
			return nil, err
		}
	}
	blob := u.pending
	if blob == nil || len(blob.Bytes) == 0 {
		return nil, nil
	}
	u.hashPending()
	u.pending = nil
	return blob, nil
}

type storedBlob struct {
	blob    *buffer.Buffer
	pointer manifest.BlobPointer
}

func (u *upload) newBuilder(ctx context.Context) *manifest.Builder {
	return &manifest.Builder{Layout: u.layout, StoreIndex: func(encoded []byte) (manifest.BlobPointer, error) {
		blob := buffer.Copy(encoded)
		defer blob.Release()
		pointer, err := u.appendBlob(ctx, u.newBlobRecord(), blob, 0)
		if err == nil {
			u.addBlobChain(pointer.File.Chain)
		}
		return pointer, err
	}}
}

// storeBlobs appends the content and its index blobs, and returns the root of their tree.
func (u *upload) storeBlobs(ctx context.Context) (manifest.Node, error) {
	builder := u.newBuilder(ctx)
	if err := u.appendContent(ctx, builder.Add); err != nil {
		return manifest.Node{}, err
	}
	return builder.Finish()
}

// appendContent stores the rest of the source, and passes its blobs to add in order.
func (u *upload) appendContent(ctx context.Context, add func(manifest.BlobPointer) error) error {
	if err := u.loadCheckpoint(ctx); err != nil {
		return err
	}
	maxDepth := min(u.bufferBytes/u.computeMaxBlobBytes(), maxUploadDepth)
	appends := newPipeline(ctx, u.client.runtime, maxDepth, func(stored storedBlob) error {
		// A buffer that another task released would stay in that processor's private
		// slot of the pool, which nearly doubles the memory of a long upload.
		stored.blob.Release()
		u.addBlobChain(stored.pointer.File.Chain)
		return add(stored.pointer)
	})
	defer appends.close()
	for blobIndex := 0; ; blobIndex++ {
		blob, err := u.readBlob(ctx)
		if err != nil {
			return err
		}
		if blob == nil {
			return appends.drain()
		}
		contentOffset := u.hasher.sizeBytes - uint64(len(blob.Bytes))
		appends.depth = u.client.uploads.selectDepth(len(blob.Bytes), maxDepth)
		err = appends.submit(func(ctx context.Context) (storedBlob, error) {
			pointer, err := u.storeContentBlob(ctx, blob, blobIndex, contentOffset)
			return storedBlob{blob, pointer}, err
		})
		if err != nil {
			return err
		}
	}
}

// formatPlacementName ranks the chains anew for each blobIndex, so that a slow source spreads its
// object too and later reads use every chain.
func (u *upload) formatPlacementName(blobIndex int) string {
	return u.name + "/" + strconv.Itoa(blobIndex)
}

func (u *upload) newBlobRecord() record.Record {
	return record.Record{Kind: record.KindAppend, Name: manifest.FormatBlobPrefix(u.name)}
}

func (u *upload) appendBlob(ctx context.Context, write record.Record, blob *buffer.Buffer, blobIndex int) (manifest.BlobPointer, error) {
	receipt, err := u.client.writeRecord(ctx, write, blob, appendOptions{placementName: u.formatPlacementName(blobIndex)})
	if err != nil {
		return manifest.BlobPointer{}, err
	}
	return newBlobPointer(receipt)
}

func newBlobPointer(receipt Receipt) (manifest.BlobPointer, error) {
	file, err := protocol.ParseFileName(receipt.File)
	file.Prefix = ""
	return manifest.BlobPointer{File: file, Offset: uint64(receipt.Offset), Length: uint64(receipt.Length), Checksum: receipt.Checksum}, err
}

// commit creates the object from m, which lacks its Summary.
func (u *upload) commit(ctx context.Context, m *manifest.Manifest) (Object, error) {
	summary, err := u.finishSummary()
	if err != nil {
		return Object{}, err
	}
	if err := u.waitToSend(ctx, len(m.Inline)); err != nil {
		return Object{}, err
	}
	m.Summary = summary
	return u.writeManifest(ctx, m)
}

// writeManifest creates the object from m, which lacks its time and its Attributes.
func (u *upload) writeManifest(ctx context.Context, m *manifest.Manifest) (Object, error) {
	if err := u.addAttributes(m); err != nil {
		return Object{}, err
	}
	m.UnixNanos = u.client.runtime.Now().UnixNano()
	object := record.Record{Kind: record.KindObject, Name: u.name, Attributes: m.Append(nil)}
	receipt, err := u.client.writeBytes(ctx, object, m.Encode(), appendOptions{})
	if err == nil {
		u.reportNewCopies(ctx, receipt)
		return newObject(u.name, m.Summary), nil
	}
	// A retry keeps its request ID and gets the receipt, so ErrWritten means that another call has the name.
	if !errors.Is(err, ErrWritten) || u.requiresNew {
		return Object{}, err
	}
	return u.confirmTaken(ctx)
}

// finishSummary describes the content of the exhausted source, and checks it against
// the expected checksums.
func (u *upload) finishSummary() (manifest.Summary, error) {
	if u.expectedChecksum != nil && *u.expectedChecksum != u.summary.Checksum {
		return manifest.Summary{}, protocol.Errorf(ErrChecksumMismatch, "content of object %q has checksum %v, expected %v", u.name, u.summary.Checksum, *u.expectedChecksum)
	}
	u.hashPending()
	u.summary.SHA256 = u.hasher.computeSum()
	if u.expectedSHA256 != nil && *u.expectedSHA256 != u.summary.SHA256 {
		return manifest.Summary{}, protocol.Errorf(ErrChecksumMismatch, "content of object %q has SHA-256 %v, expected %v", u.name, u.summary.SHA256, *u.expectedSHA256)
	}
	return u.summary, nil
}
