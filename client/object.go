package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// SHA256 is a SHA-256 digest. Its text form is 64 hex digits.
type SHA256 = checksum.SHA256

// Object describes a named, immutable sequence of bytes.
type Object struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// Checksum covers the whole content. It detects damage, but different contents can
	// have the same one: compare with MatchObject.
	Checksum Checksum `json:"checksum"`
	// SHA256 is what the uploader computed for the whole content. It is zero for an
	// object that v0.2 or an earlier release stored.
	SHA256 SHA256 `json:"sha256,omitzero"`
	// Time is when the upload ended, by the uploader's clock.
	Time time.Time `json:"time,omitzero"`
	// ModificationTime is that of the source file. It is zero if the uploader gave none.
	ModificationTime time.Time `json:"modification_time,omitzero"`
	// Tag is that of the uploader's Attributes. The S3 interface keeps its ETag there.
	Tag string `json:"tag,omitempty"`
	// IsUnreadable marks a listed object whose record is lost, is malformed or needs a newer release.
	// It then has only a Name.
	IsUnreadable bool `json:"unreadable,omitempty"`
}

// IsDirectory reports whether o stands for the names below it in a Delimited
// listing. It then has only a Name.
func (o Object) IsDirectory() bool { return strings.HasSuffix(o.Name, "/") }

func newObject(name string, summary manifest.Summary) Object {
	object := Object{Name: name, Size: int64(summary.Size), Checksum: summary.Checksum, SHA256: summary.SHA256, Time: time.Unix(0, summary.UnixNanos).UTC(), Tag: summary.Tag}
	if summary.HasSourceTime {
		object.ModificationTime = time.Unix(0, summary.SourceUnixNanos).UTC()
	}
	return object
}

func (o Object) describeContent() string {
	if o.SHA256.IsZero() {
		return fmt.Sprintf("size=%d checksum=%v", o.Size, o.Checksum)
	}
	return fmt.Sprintf("size=%d checksum=%v sha256=%v", o.Size, o.Checksum, o.SHA256)
}

// newerManifestError is the ErrUnavailable that no retry ends.
type newerManifestError struct{ error }

func (e newerManifestError) Unwrap() error { return e.error }

func newManifestError(name string, cause error) error {
	if errors.Is(cause, manifest.ErrNewerVersion) {
		return newerManifestError{protocol.Errorf(ErrUnavailable, "manifest of object %q needs a newer release of this program: %v", name, cause)}
	}
	return protocol.Errorf(ErrDataLost, "manifest of object %q is malformed: %v", name, cause)
}

// StatObject describes the object called name. ErrNotFound proves that there is none, unless HasUnidentifiedLoss.
func (c *Client) StatObject(ctx context.Context, name string) (Object, error) {
	reader, err := c.OpenObject(ctx, name)
	if err != nil {
		return Object{}, err
	}
	return reader.Object, nil
}

// ListObjects returns, in byte order, the objects whose names start with namePrefix.
// It fails if a chain that could hold one is unreadable. It omits SystemDirectory unless
// namePrefix starts with it.
func (c *Client) ListObjects(ctx context.Context, namePrefix string, options ...ListOption) iter.Seq2[Object, error] {
	return iterate(ctx, c, func(emit func(Object) error) error {
		settings := collectListOptions(options)
		query, err := newNameQuery(protocol.QueryObjects, namePrefix, settings)
		if err != nil {
			return err
		}
		query.IsBrief, query.Times = true, settings.times.Span()
		if query.Delimited && !settings.times.IsUnbounded() {
			// Only its objects show whether a directory is selected.
			query.Delimited = false
			emit = collapseDirectories(namePrefix, settings.after, emit)
		}
		return c.listVisibleNames(ctx, query, func(entry *record.Entry) error {
			if directory := (Object{Name: entry.Name}); directory.IsDirectory() {
				return emit(directory)
			}
			if object := newListedObject(entry); object.IsUnreadable || settings.times.Contains(object.Time) {
				return emit(object)
			}
			return nil
		})
	})
}

func newListedObject(entry *record.Entry) Object {
	summary, err := manifest.DecodeSummary(entry.Attributes)
	if err != nil {
		// Nothing can delete the record, so an error would end every listing above it for ever.
		return Object{Name: entry.Name, IsUnreadable: true}
	}
	return newObject(entry.Name, summary)
}

// collapseDirectories wraps emit for objects in name order, and does what Delimited and StartAfter(after) do on a server.
func collapseDirectories(namePrefix, after string, emit func(Object) error) func(Object) error {
	return func(object Object) error {
		if segment, _, isBelow := strings.Cut(object.Name[len(namePrefix):], "/"); isBelow {
			object = Object{Name: namePrefix + segment + "/"}
		}
		if object.Name <= after {
			return nil
		}
		after = object.Name
		return emit(object)
	}
}

// ObjectReader reads ranges of one object. It holds no connection and is safe for
// concurrent use.
type ObjectReader struct {
	Object
	client          *Client
	manifest        *manifest.Manifest
	blobPrefix      string
	isSHA256Skipped bool
	// lastIndex saves nearby reads the request for their index blob.
	lastIndex atomic.Pointer[indexBlob]
}

type indexBlob struct {
	pointer manifest.BlobPointer
	encoded []byte
}

// OpenObject fetches the manifest of the object called name. ErrNotFound proves that
// there is none, unless HasUnidentifiedLoss.
func (c *Client) OpenObject(ctx context.Context, name string) (*ObjectReader, error) {
	if err := protocol.ValidateName(name); err != nil {
		return nil, err
	}
	encoded, err := c.fetchManifest(ctx, name)
	defer encoded.Release()
	if err != nil {
		reportLoss(ctx, HasUnidentifiedLoss(err))
		return nil, err
	}
	decoded, err := manifest.Decode(bytes.Clone(encoded.Bytes))
	if err != nil {
		return nil, newManifestError(name, err)
	}
	return &ObjectReader{Object: newObject(name, decoded.Summary), client: c, manifest: decoded, blobPrefix: decoded.SelectBlobPrefix(name)}, nil
}

// Metadata returns a copy of that of the uploader's Attributes. It is empty for a token that may not read.
func (r *ObjectReader) Metadata() map[string]string { return maps.Clone(r.manifest.Metadata) }

// WithoutSHA256Check returns a reader that checks a whole object only against its
// Checksum, and so is not limited to the hash rate of one core. It is for a caller that
// passes the SHA256 on to the final recipient.
func (r *ObjectReader) WithoutSHA256Check() *ObjectReader {
	return &ObjectReader{Object: r.Object, client: r.client, manifest: r.manifest, blobPrefix: r.blobPrefix, isSHA256Skipped: true}
}

// WithClient returns a reader that sends its requests through c, which must be a client of the same cluster.
func (r *ObjectReader) WithClient(c *Client) *ObjectReader {
	return &ObjectReader{Object: r.Object, client: c, manifest: r.manifest, blobPrefix: r.blobPrefix, isSHA256Skipped: r.isSHA256Skipped}
}

// WriteRange writes length bytes at offset to w, with parallel requests and bounded
// memory. The range must lie within the object and may be empty. If it is
// the whole object, the last bytes are written only after its checksum and its
// SHA-256 have matched.
func (r *ObjectReader) WriteRange(ctx context.Context, w io.Writer, offset, length int64, options ...TransferOption) error {
	if err := r.validateRange(offset, length); err != nil {
		return err
	}
	deliver := func(piece *buffer.Buffer) error {
		if len(piece.Bytes) == 0 {
			return nil
		}
		return writeAll(w, piece.Bytes)
	}
	if length == int64(r.manifest.Size) {
		deliver = r.verifyContent(deliver)
	}
	if r.manifest.Root.Height == 0 {
		piece := buffer.Copy(r.manifest.Inline[offset : offset+length])
		defer piece.Release()
		return deliver(piece)
	}
	if length == 0 {
		return nil
	}
	stream := r.client.newReadStream(ctx, uint64(length), options, deliver)
	defer stream.close()
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) { return r.loadIndex(ctx, pointer) }
	content := rangeset.Range{Start: uint64(offset), End: uint64(offset + length)}
	err := r.walkBlobs(content, loadIndex, func(blob manifest.BlobPointer, part rangeset.Range) error {
		return stream.submitRange(fileRange{r.formatFileName(blob), blob.File.Chain, blob.Offset + part.Start, part.Length()})
	})
	if err != nil {
		return err
	}
	return stream.drain()
}

func (r *ObjectReader) validateRange(offset, length int64) error {
	if size := int64(r.manifest.Size); offset < 0 || length < 0 || offset > size || length > size-offset {
		return protocol.Errorf(ErrInvalidArgument, "range with offset=%d length=%d is outside object %q of %d bytes", offset, length, r.Name, size)
	}
	return nil
}

// verifyContent wraps the destination of the whole content.
func (r *ObjectReader) verifyContent(deliver func(*buffer.Buffer) error) func(*buffer.Buffer) error {
	var actual manifest.Summary
	expected := r.manifest.Summary
	hasher := newContentHasher(r.client.runtime)
	needsHash := !expected.SHA256.IsZero() && !r.isSHA256Skipped
	return func(piece *buffer.Buffer) error {
		if needsHash {
			hasher.add(piece)
		}
		extendSummary(&actual, piece.Bytes)
		switch {
		case actual.Size < expected.Size:
		case actual.Checksum != expected.Checksum:
			return protocol.Errorf(ErrChecksumMismatch, "object %q has checksum %v, expected %v", r.Name, actual.Checksum, expected.Checksum)
		case needsHash && hasher.computeSum() != expected.SHA256:
			return protocol.Errorf(ErrChecksumMismatch, "object %q has SHA-256 %v, but its uploader stated %v", r.Name, hasher.computeSum(), expected.SHA256)
		}
		return deliver(piece)
	}
}

func extendSummary(summary *manifest.Summary, data []byte) {
	summary.Size += uint64(len(data))
	summary.Checksum = summary.Checksum.Extend(data)
}

func (r *ObjectReader) loadIndex(ctx context.Context, pointer manifest.BlobPointer) ([]byte, error) {
	if cached := r.lastIndex.Load(); cached != nil && cached.pointer == pointer {
		return cached.encoded, nil
	}
	receipt := Receipt{File: r.formatFileName(pointer), Offset: int64(pointer.Offset), Length: int64(pointer.Length), Checksum: pointer.Checksum}
	encoded, err := r.client.ReadReceipt(ctx, receipt)
	if err == nil {
		r.lastIndex.Store(&indexBlob{pointer, encoded})
	}
	return encoded, err
}

func (r *ObjectReader) formatFileName(pointer manifest.BlobPointer) string {
	pointer.File.Prefix = r.blobPrefix
	return pointer.File.String()
}

// walkBlobs is Node.Walk on the object's root. A malformed index blob gives ErrDataLost.
func (r *ObjectReader) walkBlobs(content rangeset.Range, loadIndex func(manifest.BlobPointer) ([]byte, error), visit func(manifest.BlobPointer, rangeset.Range) error) error {
	err := r.manifest.Root.Walk(content, loadIndex, visit)
	if malformed, ok := errors.AsType[*manifest.MalformedIndexError](err); ok {
		return protocol.Errorf(ErrDataLost, "%v", malformed)
	}
	return err
}
