// Package repository reads and writes the encrypted objects of one generation of a mirror.
// Every read authenticates what it returns, and every write is read back.
package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
)

const (
	// maxRecordBytes bounds an object that is neither a chunk nor a pack.
	maxRecordBytes = 16 << 20
	copyBytes      = 64 << 10
)

// Repository is safe for concurrent use.
type Repository struct {
	Root       layout.Root
	store      objectstore.Store
	identities []age.Identity
	recipients []age.Recipient
	// generation is the record from which recipients is taken.
	generation    layout.Generation
	generationKey layout.Key
	// otherGenerations supply logs besides the generation and its ancestors. See IncludeOtherGenerations.
	otherGenerations []uint32
	// generationsWithOtherKeys has the numbers of those with a record that identities do not open.
	generationsWithOtherKeys *sync.Map
}

// Entry is a listed object.
type Entry struct {
	layout.Key
	// SizeBytes is the encrypted size, or objectstore.UnknownSize.
	SizeBytes int64
}

func newRepository(store objectstore.Store, keys Keys, root layout.Root) *Repository {
	return &Repository{Root: root, store: store, identities: keys.listIdentities(), generationsWithOtherKeys: &sync.Map{}}
}

func (r *Repository) locate(key layout.Key) string {
	return r.formatPrefix(key.Ancestor) + key.String()
}

// List calls visit for each object below directory, which is a prefix from package layout. It skips foreign keys.
func (r *Repository) List(ctx context.Context, directory string, visit func(Entry)) error {
	for _, ancestor := range r.listGenerations(directory) {
		if err := r.listGeneration(ctx, ancestor, directory, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) listGeneration(ctx context.Context, ancestor uint32, directory string, visit func(Entry)) error {
	prefix := r.formatPrefix(ancestor)
	return r.store.List(ctx, prefix+directory, func(object objectstore.Object) {
		if key, isValid := layout.ParseKey(strings.TrimPrefix(object.Key, prefix)); isValid {
			key.Ancestor = ancestor
			visit(Entry{key, object.SizeBytes})
		}
	})
}

// ListAll returns the objects that List visits.
func (r *Repository) ListAll(ctx context.Context, directory string) (entries []Entry, err error) {
	err = r.List(ctx, directory, func(entry Entry) { entries = append(entries, entry) })
	return entries, err
}

// Delete removes a chunk or a checkpoint. It panics for any other kind, and for an inherited object.
func (r *Repository) Delete(ctx context.Context, key layout.Key) error {
	if key.Kind != layout.KindChunk && key.Kind != layout.KindCheckpoint || key.Ancestor != 0 {
		panic(fmt.Sprintf("repository: delete %v, which is neither a chunk nor a checkpoint of this generation", key))
	}
	return r.store.Delete(ctx, r.locate(key))
}

// failureRecorder remembers the error of a reader, which the layers above it may rewrite.
type failureRecorder struct {
	io.Reader
	err error
}

func (r *failureRecorder) Read(destination []byte) (int, error) {
	count, err := r.Reader.Read(destination)
	if err != nil && err != io.EOF { // A wrapped EOF is a failure.
		r.err = err
	}
	return count, err
}

// put also writes the encrypted object to observer. It returns the error of content unchanged.
func (r *Repository) put(ctx context.Context, key layout.Key, content io.Reader, observer io.Writer) error {
	source := &failureRecorder{Reader: content}
	encrypted, err := age.EncryptReader(source, r.recipients...)
	if err == nil {
		err = r.store.Put(ctx, r.locate(key), io.TeeReader(encrypted, observer))
	}
	return cmp.Or(source.err, err)
}

// copyContent writes the decrypted object to destination, whose error counts as damage.
func (r *Repository) copyContent(ctx context.Context, key layout.Key, destination io.Writer) error {
	body, err := r.store.Get(ctx, r.locate(key), 0, 0)
	if err != nil {
		return r.classifyReadError(key, err, err)
	}
	defer body.Close()
	source := &failureRecorder{Reader: body}
	content, err := age.Decrypt(source, r.identities...)
	if err == nil {
		data := buffer.Get(copyBytes)
		defer data.Release()
		_, err = io.CopyBuffer(destination, content, data.Bytes)
	}
	return r.classifyDecryptionError(ctx, key, source.err, err)
}

var errMismatch = errors.New("its content differs from what was uploaded")

// comparingWriter accepts only the bytes of expected, and removes them from it.
type comparingWriter struct{ expected []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	var isEqual bool
	if w.expected, isEqual = bytes.CutPrefix(w.expected, data); !isEqual {
		return 0, errMismatch
	}
	return len(data), nil
}

// Write stores content under key. It succeeds only once a separate request has returned exactly that.
func (r *Repository) Write(ctx context.Context, key layout.Key, content []byte) error {
	if err := r.put(ctx, key, bytes.NewReader(content), io.Discard); err != nil {
		return err
	}
	return r.compareContent(ctx, key, content)
}

func (r *Repository) compareContent(ctx context.Context, key layout.Key, expected []byte) error {
	comparison := &comparingWriter{expected}
	err := r.copyContent(ctx, key, comparison)
	if err == nil && len(comparison.expected) > 0 {
		return r.NewDamageError(key, errMismatch)
	}
	return err
}

// WriteJSON is Write for a record of package layout.
func (r *Repository) WriteJSON(ctx context.Context, key layout.Key, record any) error {
	content, err := json.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode %v: %w", key, err)
	}
	return r.Write(ctx, key, content)
}

// boundedWriter appends to data, up to limitBytes.
type boundedWriter struct {
	data       []byte
	limitBytes int
}

func (w *boundedWriter) Write(data []byte) (int, error) {
	if len(w.data)+len(data) > w.limitBytes {
		return 0, fmt.Errorf("it exceeds %d bytes", w.limitBytes)
	}
	w.data = append(w.data, data...)
	return len(data), nil
}

// Read passes the content of a small object to decode, whose error counts as damage.
func (r *Repository) Read(ctx context.Context, key layout.Key, decode func(content []byte) error) error {
	content := &boundedWriter{limitBytes: maxRecordBytes}
	if err := r.copyContent(ctx, key, content); err != nil {
		return err
	}
	return r.classifyReadError(key, nil, decode(content.data))
}

// ReadJSON is Read for a record of package layout.
func (r *Repository) ReadJSON(ctx context.Context, key layout.Key, record any) error {
	return r.Read(ctx, key, func(content []byte) error { return json.Unmarshal(content, record) })
}

// WritePack stores the file of a pack, and returns its size and digest once a separate request has returned the same.
func (r *Repository) WritePack(ctx context.Context, key layout.Key, file io.Reader, sizeBytes uint64) (layout.PackRecord, error) {
	digest, uploaded := sha256.New(), &summingWriter{}
	record := layout.PackRecord{Key: key.String(), SizeBytes: sizeBytes}
	err := r.put(ctx, key, io.TeeReader(file, io.MultiWriter(digest, uploaded)), packEndsWriter{&record})
	if err != nil {
		return layout.PackRecord{}, err
	}
	record.SHA256 = hex.EncodeToString(digest.Sum(nil))
	returned := &summingWriter{}
	if err = r.copyContent(ctx, key, returned); err == nil && *returned != *uploaded {
		err = r.NewDamageError(key, errMismatch)
	}
	return record, err
}

// summingWriter identifies content that age has authenticated, at a tenth of the cost of SHA-256. Only a holder of
// the recipients could forge such content, and could forge the pack's record too.
type summingWriter struct {
	sum       checksum.Sum
	sizeBytes int64
}

func (w *summingWriter) Write(data []byte) (int, error) {
	w.sum, w.sizeBytes = w.sum.Extend(data), w.sizeBytes+int64(len(data))
	return len(data), nil
}

// VerifyPack reads all of the pack key and compares it with record.
func (r *Repository) VerifyPack(ctx context.Context, key layout.Key, record layout.PackRecord) error {
	digest := sha256.New()
	err := r.copyContent(ctx, key, digest)
	if err == nil && (hex.EncodeToString(digest.Sum(nil)) != record.SHA256 || record.Key != key.String()) {
		return r.NewDamageError(key, errMismatch)
	}
	return err
}
