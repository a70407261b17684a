package session

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
)

const (
	// s3PartBytes is small, so that many puts are multipart uploads.
	s3PartBytes = 64 << 10
	// maxS3PartCount bounds the requests of one put.
	maxS3PartCount = 4
	// s3PageEntries is small, so that many listings have several pages.
	s3PageEntries = 10
)

// s3ErrorCodes maps the statuses of docs/s3.md to error codes.
var s3ErrorCodes = map[int]client.Code{
	http.StatusForbidden: client.ErrWritten, http.StatusPreconditionFailed: client.ErrWritten, http.StatusNotFound: client.ErrNotFound,
	http.StatusServiceUnavailable: client.ErrUnavailable, http.StatusInsufficientStorage: client.ErrNoSpace,
}

// s3Driver sends requests for objects to one server's S3 interface.
type s3Driver struct {
	core      *minio.Core
	transport *http.Transport
}

func newS3Driver(endpoint, credentialsFile string, config client.Config) (*s3Driver, error) {
	keys := credentials.NewStaticV4("any", "any", "")
	if credentialsFile != "" {
		keys = credentials.NewFileAWSCredentials(credentialsFile, "default")
	}
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone()}
	// MaxRetries counts attempts. A refusal of a second one would hide that the first may have been stored.
	core, err := minio.NewCore(endpoint, &minio.Options{
		Creds: keys, Secure: config.TLS != nil, Transport: transport, Region: "us-east-1", BucketLookup: minio.BucketLookupPath, MaxRetries: 1,
	})
	return &s3Driver{core: core, transport: transport}, err
}

func (d *s3Driver) send(ctx context.Context, operation *history.Operation, data []byte) error {
	bucket, key, _ := strings.Cut(operation.Name, "/")
	switch operation.Kind {
	case history.Put:
		return translateS3Error(ctx, d.putObject(ctx, bucket, key, data, operation.IsExclusive))
	case history.Get:
		return translateS3Error(ctx, d.getObject(ctx, bucket, key, operation))
	case history.ListObjects:
		return translateS3Error(ctx, d.listObjects(ctx, bucket, key, operation))
	default:
		return newUnsupportedError(operation)
	}
}

func (d *s3Driver) putObject(ctx context.Context, bucket, key string, data []byte, isExclusive bool) error {
	var options minio.PutObjectOptions
	if isExclusive {
		options.SetMatchETagExcept("*")
	}
	if len(data) <= s3PartBytes {
		_, err := d.core.PutObject(ctx, bucket, key, bytes.NewReader(data), int64(len(data)), "", "", options)
		return err
	}
	uploadID, err := d.core.NewMultipartUpload(ctx, bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	var parts []minio.CompletePart
	for content := range slices.Chunk(data, max(s3PartBytes, len(data)/maxS3PartCount+1)) {
		part, err := d.core.PutObjectPart(ctx, bucket, key, uploadID, len(parts)+1, bytes.NewReader(content), int64(len(content)), minio.PutObjectPartOptions{})
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	_, err = d.core.CompleteMultipartUpload(ctx, bucket, key, uploadID, parts, options)
	return err
}

func (d *s3Driver) getObject(ctx context.Context, bucket, key string, operation *history.Operation) error {
	body, _, _, err := d.core.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	setContent(operation, content)
	return err
}

func (d *s3Driver) listObjects(ctx context.Context, bucket, prefix string, operation *history.Operation) error {
	for object := range d.core.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: s3PageEntries}) {
		if object.Err != nil {
			return object.Err
		}
		operation.Entries = append(operation.Entries, history.Entry{Name: bucket + "/" + object.Key, Size: object.Size})
	}
	return ctx.Err() // The iterator ends without an error if ctx ends between two pages.
}

func translateS3Error(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if response, ok := errors.AsType[minio.ErrorResponse](err); ok && ctx.Err() == nil {
		if code, isDocumented := s3ErrorCodes[response.StatusCode]; isDocumented {
			return &client.Error{Code: code, Message: response.Code + ": " + response.Message}
		}
		return fmt.Errorf("status=%d code=%s: %w", response.StatusCode, response.Code, err)
	}
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) || ctx.Err() != nil {
		return newUnavailableError(err)
	}
	return err
}
