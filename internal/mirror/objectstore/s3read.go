package objectstore

// This file reads from S3, and tells an unreadable object from a failing service. Both give the same responses.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"

	"github.com/minio/minio-go/v7"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// An object is unreadable if it fails confirmationCount more times, each after a read of another one.
	confirmationCount = 2
	// confirmationBytes exceeds what a connection loses when the service closes it at a damaged block.
	confirmationBytes = 16 << 20
)

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	body, err := s.openRange(ctx, key, offset, lengthBytes)
	if err != nil {
		return nil, s.classifyReadError(ctx, key, offset, err)
	}
	if reference := s.reference.Load(); reference == nil || reference.hasFailed {
		s.reference.Store(&referenceObject{key: key})
	}
	return &s3Body{body, ctx, s, key, offset}, nil
}

var errRangeIgnored = errors.New("the service, or a proxy before it, ignores the Range header")

// openRange is Get with the library's errors.
func (s *S3) openRange(ctx context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if lengthBytes > 0 {
		_ = options.SetRange(offset, offset+lengthBytes-1) // The range is valid.
	} else if offset > 0 {
		_ = options.SetRange(offset, 0) // This means up to the end.
	}
	body, object, _, err := s.core.GetObject(ctx, s.bucket, s.prefix+key, options)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	// Size is that of the response. The bytes from another offset would look like damage.
	if err == nil && lengthBytes > 0 && object.Size > lengthBytes {
		_ = body.Close() // Nothing was written.
		return nil, errRangeIgnored
	}
	return body, err
}

// s3Body is a response that has reached offset of the object key.
type s3Body struct {
	io.ReadCloser
	ctx    context.Context
	store  *S3
	key    string
	offset int64
}

func (b *s3Body) Read(destination []byte) (int, error) {
	count, err := b.ReadCloser.Read(destination)
	b.offset += int64(count)
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.store.classifyReadError(b.ctx, b.key, b.offset, err)
	}
	return count, err
}

// mayConcernObject reports whether err, which is the library's, can be the answer of a working service for one object.
func mayConcernObject(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	isThrottled := response.Code == "SlowDown"
	return response.StatusCode == http.StatusForbidden || response.StatusCode >= http.StatusInternalServerError && !isThrottled ||
		errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// classifyReadError is classifyError for a read that has failed at offset.
func (s *S3) classifyReadError(ctx context.Context, key string, offset int64, err error) error {
	failure := s.classifyError(key, err)
	if !mayConcernObject(err) || errors.Is(failure, ErrUnreadable) || errors.Is(failure, protocol.NoSpace) {
		return failure
	}
	for range confirmationCount {
		if !s.readsReference(ctx) || !mayConcernObject(s.discardRange(ctx, key, offset)) {
			return failure
		}
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, failure)
}

// referenceObject is the first that a request has returned since the previous one failed. That is usually a generation's record.
type referenceObject struct {
	key       string
	hasFailed bool
}

// readsReference reports whether the service still returns an object that it has returned, if there is one.
func (s *S3) readsReference(ctx context.Context) bool {
	reference := s.reference.Load()
	if reference == nil || s.discardRange(ctx, reference.key, 0) == nil {
		return true
	}
	s.reference.CompareAndSwap(reference, &referenceObject{reference.key, true})
	return false
}

func (s *S3) discardRange(ctx context.Context, key string, offset int64) error {
	body, err := s.openRange(ctx, key, offset, confirmationBytes)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}
