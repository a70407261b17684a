package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// partBytes is the memory of one upload. With S3's 10,000 parts, it limits a pack to 156 GiB.
	partBytes = 16 << 20
	// smallObjectBytes is the memory of an upload that ends within it.
	smallObjectBytes = 1 << 20
	// maxIdleConnections exceeds the agent's concurrent requests.
	maxIdleConnections = 64
	// attemptCount is small, because the agent repeats every operation itself and reports the failures.
	attemptCount  = 2
	defaultRegion = "us-east-1"
)

// S3Config locates a bucket.
type S3Config struct {
	// Location is s3://BUCKET or s3://BUCKET/PREFIX, and Endpoint the URL of the service.
	// An empty Region is that of an Amazon endpoint, or else defaultRegion.
	Location, Endpoint, Region   string
	AccessKeyID, SecretAccessKey string
	// Timeout is how long a request may transfer nothing. Zero selects the default.
	Timeout time.Duration
}

// S3 is a Store in an S3-compatible bucket.
type S3 struct {
	core           *minio.Core
	location       string
	bucket, prefix string
	reference      atomic.Pointer[referenceObject]
}

// NewS3 returns a store that connects on first use, and only to config.Endpoint. The library replaces Amazon's global endpoint by the region's.
func NewS3(config S3Config) (*S3, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" || endpoint.User != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the S3 endpoint is not of the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	s := &S3{location: config.Location}
	s.bucket, s.prefix, _ = strings.Cut(strings.TrimPrefix(config.Location, "s3://"), "/")
	if s.bucket == "" {
		return nil, protocol.Errorf(protocol.InvalidArgument, "store %q names no bucket, expected s3://BUCKET/PREFIX", config.Location)
	}
	if s.prefix = strings.Trim(s.prefix, "/"); s.prefix != "" {
		s.prefix += "/"
	}
	// The library would send the requests to the host of the region.
	endpointRegion := s3utils.GetRegionFromURL(*endpoint)
	region := cmp.Or(config.Region, endpointRegion, defaultRegion)
	if endpointRegion != "" && region != endpointRegion {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the S3 region is %q, but the endpoint %s is in %q", region, config.Endpoint, endpointRegion)
	}
	timeout := config.Timeout
	if timeout == 0 {
		timeout = progressTimeout
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return progressConn{conn, timeout}, nil
	}
	// With a region, the library does not look for the bucket's.
	s.core, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""), Secure: endpoint.Scheme == "https", Region: region,
		Transport:  &http.Transport{DialContext: dial, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: timeout / 2, DisableCompression: true},
		MaxRetries: attemptCount,
	})
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "S3 endpoint %s: %v", config.Endpoint, err)
	}
	s.core.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return s, nil
}

// progressConn fails once neither direction has started a transfer for timeout.
type progressConn struct {
	net.Conn
	timeout time.Duration
}

func (c progressConn) Read(destination []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // The read reports a closed connection.
	return c.Conn.Read(destination)
}

func (c progressConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // The write reports a closed connection.
	return c.Conn.Write(data)
}

func (s *S3) String() string { return s.location }

// fullCodes are the errors of MinIO, Ceph and SeaweedFS for an exhausted quota or disk.
var fullCodes = []string{"XMinioStorageFull", "XMinioAdminBucketQuotaExceeded", "QuotaExceeded", "InsufficientCapacity"}

func (s *S3) classifyError(key string, err error) error {
	if err == nil {
		return nil
	}
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch {
	case response.StatusCode == http.StatusInsufficientStorage || slices.Contains(fullCodes, response.Code):
		return protocol.Errorf(protocol.NoSpace, "store %s is full: %s: %v", s, response.Code, err)
	case response.Code == "InvalidObjectState":
		return fmt.Errorf("%w: %w", ErrUnreadable, protocol.Errorf(protocol.Unavailable, "store %s has %s in an archived storage class: %v", s, key, err))
	case response.Code == "RequestTimeTooSkewed":
	case response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusUnauthorized:
		return protocol.Errorf(protocol.PermissionDenied, "store %s refuses the credentials for %q: %s: %v", s, key, response.Code, err)
	case response.Code == minio.NoSuchBucket || response.Code == minio.InvalidBucketName:
		return protocol.Errorf(protocol.InvalidArgument, "store %s: bucket %q does not exist", s, s.bucket)
	case response.Code == minio.NoSuchKey:
		return protocol.Errorf(protocol.NotFound, "store %s has no object %s", s, key)
	}
	return protocol.Errorf(protocol.Unavailable, "store %s, key %q: %v", s, key, err)
}

// EstimatePutMemory returns the most that any Store holds in memory during the Put of sizeBytes before encryption.
func EstimatePutMemory(sizeBytes uint64) uint64 {
	if sizeBytes < smallObjectBytes/2 {
		return 2 * smallObjectBytes
	}
	return partBytes
}

// The payload is not signed, because every object is read back.
var putOptions = minio.PutObjectOptions{DisableContentSha256: true}

// computeContentMD5 returns the header without which a bucket with Object Lock refuses an upload.
func computeContentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, key string, content io.Reader) error {
	part := buffer.Get(smallObjectBytes)
	count, isLast, err := fillBuffer(content, part.Bytes)
	if err == nil && !isLast {
		start := part
		part = buffer.Get(partBytes)
		copy(part.Bytes, start.Bytes)
		start.Release()
		count, isLast, err = fillBuffer(content, part.Bytes[smallObjectBytes:])
		count += smallObjectBytes
	}
	if err == nil && isLast {
		_, err = s.core.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(part.Bytes[:count]), int64(count), computeContentMD5(part.Bytes[:count]), "", putOptions)
	} else if err == nil {
		err = s.putParts(ctx, s.prefix+key, part.Bytes, content)
	}
	// After a failure, the HTTP transport may still be reading the buffer.
	if err == nil {
		part.Release()
	}
	return s.classifyError(key, err)
}

// putParts uploads part, which is full, and then content through the same memory.
func (s *S3) putParts(ctx context.Context, name string, part []byte, content io.Reader) (err error) {
	uploadID, err := s.core.NewMultipartUpload(ctx, s.bucket, name, putOptions)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			// The bucket's lifecycle rule removes the parts if this fails.
			_ = s.core.AbortMultipartUpload(context.WithoutCancel(ctx), s.bucket, name, uploadID)
		}
	}()
	var parts []minio.CompletePart
	for count, isLast := len(part), false; count > 0; {
		options := minio.PutObjectPartOptions{DisableContentSha256: true, Md5Base64: computeContentMD5(part[:count])}
		stored, err := s.core.PutObjectPart(ctx, s.bucket, name, uploadID, len(parts)+1, bytes.NewReader(part[:count]), int64(count), options)
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: stored.ETag})
		if isLast {
			break
		}
		if count, isLast, err = fillBuffer(content, part); err != nil {
			return err
		}
	}
	_, err = s.core.CompleteMultipartUpload(ctx, s.bucket, name, uploadID, parts, putOptions)
	return err
}

func (s *S3) listObjects(ctx context.Context, directory string, isRecursive bool, visit func(Object)) error {
	for object := range s.core.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + directory, Recursive: isRecursive}) {
		if object.Err != nil {
			return s.classifyError(directory, object.Err)
		}
		visit(Object{strings.TrimPrefix(object.Key, s.prefix), object.Size})
	}
	// The iterator ends without an error when ctx does.
	return ctx.Err()
}

// List implements Store.
func (s *S3) List(ctx context.Context, directory string, visit func(Object)) error {
	return s.listObjects(ctx, directory, true, visit)
}

// ListDirectories implements Store.
func (s *S3) ListDirectories(ctx context.Context, directory string) (directories []string, err error) {
	err = s.listObjects(ctx, directory, false, func(object Object) {
		if strings.HasSuffix(object.Key, "/") && object.Key != directory {
			directories = append(directories, object.Key)
		}
	})
	return directories, err
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	err := s.classifyError(key, s.core.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{}))
	// Amazon answers 204 for an absent object, and Google 404.
	if errors.Is(err, protocol.NotFound) {
		return nil
	}
	return err
}
