package repository

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// readAheadBytes covers age's header, or its rounding to units of 64 KiB at both ends of a range.
const readAheadBytes = 160 << 10

// packFile is the decrypted file of a pack. It is not safe for concurrent use.
type packFile struct {
	repository *Repository
	source     *bufferedObject
	content    io.ReaderAt
	sizeBytes  int64
}

// OpenPack returns a reader of a stored pack. It is not safe for concurrent use.
func (r *Repository) OpenPack(ctx context.Context, entry Entry) (reader pack.Reader, sizeBytes int64, err error) {
	return r.openPack(ctx, entry, layout.PackRecord{EncryptedBytes: entry.SizeBytes})
}

// openPack takes the size of the object, and the parts that record has, from that.
func (r *Repository) openPack(ctx context.Context, entry Entry, record layout.PackRecord) (reader pack.Reader, sizeBytes int64, err error) {
	if err := r.CheckSizeIsKnown(entry); err != nil {
		return pack.Reader{}, 0, err
	}
	source := &bufferedObject{ctx: ctx, repository: r, entry: entry, requestBytes: readAheadBytes}
	content, sizeBytes, err := age.DecryptReaderAt(recordedObject{record, source}, record.EncryptedBytes, r.identities...)
	reader = pack.Reader{ID: pack.ID{Log: entry.Log, Range: entry.Range}, File: &packFile{r, source, content, sizeBytes}}
	return reader, sizeBytes, r.classifyDecryptionError(ctx, entry.Key, source.err, err)
}

func (f *packFile) ReadAt(destination []byte, offset int64) (int, error) {
	if offset >= f.sizeBytes {
		return 0, io.EOF
	}
	// age reads 64 KiB at a time, each of which would be a request to the store.
	f.source.requestBytes, f.source.err = len(destination)+len(destination)/4096+readAheadBytes, nil
	count, err := f.content.ReadAt(destination, offset)
	if err == io.EOF { // A wrapped EOF is a truncated object.
		return count, err
	}
	return count, f.repository.classifyReadError(f.source.entry.Key, f.source.err, err)
}

// bufferedObject is an encrypted object with the result of its last request.
type bufferedObject struct {
	ctx          context.Context
	repository   *Repository
	entry        Entry
	requestBytes int
	offset       int64
	data         []byte
	// err is the failure of the store.
	err error
}

var errTruncated = errors.New("it is shorter than its listed or recorded size")

func (o *bufferedObject) ReadAt(destination []byte, offset int64) (int, error) {
	end := offset + int64(len(destination))
	if end > o.entry.SizeBytes {
		return 0, errTruncated
	}
	if offset < o.offset || end > o.offset+int64(len(o.data)) {
		o.offset = offset
		if o.data, o.err = o.fetchRange(offset, min(max(end, offset+int64(o.requestBytes)), o.entry.SizeBytes)); o.err != nil {
			o.data = nil
			return 0, o.err
		}
		if int64(len(o.data)) < end-offset {
			return 0, errTruncated
		}
	}
	return copy(destination, o.data[offset-o.offset:]), nil
}

func (o *bufferedObject) fetchRange(start, end int64) ([]byte, error) {
	body, err := o.repository.store.Get(o.ctx, o.repository.locate(o.entry.Key), start, end-start)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	// The buffer of the previous request is reused. With bytes.MinRead to spare, ReadFrom does not grow it.
	data := bytes.NewBuffer(slices.Grow(o.data[:0], int(end-start)+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, end-start))
	return data.Bytes(), err
}
