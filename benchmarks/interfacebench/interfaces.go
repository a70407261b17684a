package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

type namedReader struct {
	name string
	read reader
}

// interfaceSet has a reader for each address that is given.
type interfaceSet struct {
	s3        *minio.Core
	transport *http.Transport
	token     string
	native    *client.Client
	readers   []namedReader
}

func connectInterfaces() (*interfaceSet, error) {
	trust, err := security.LoadClientTLS(os.Getenv("AWS_CA_BUNDLE"))
	if err != nil {
		return nil, err
	}
	s := &interfaceSet{transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trust.RootCAs}, MaxIdleConnsPerHost: 1000}}
	s.s3, err = minio.NewCore(*s3Address, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: true, Region: "us-east-1", MaxRetries: 1, Transport: s.transport,
	})
	s.readers = []namedReader{{"s3", s.readS3}}
	if err != nil || *endpoint == "" {
		return s, err
	}
	token, err := os.ReadFile(os.Getenv("CHAINSTORE_TOKEN_FILE"))
	if err != nil {
		return nil, err
	}
	s.token = strings.TrimSpace(string(token))
	s.native, err = client.New(client.Config{Endpoints: []string{*endpoint}, TLS: trust, Token: s.token})
	s.readers = append(s.readers, namedReader{"http", s.readHTTP}, namedReader{"go", s.readNative})
	return s, err
}

// storeObjects does nothing if an earlier run has created the bucket.
func (s *interfaceSet) storeObjects(ctx context.Context, source []byte) error {
	if exists, _ := s.s3.BucketExists(ctx, bucket); exists {
		return nil
	}
	if err := s.s3.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(4)
	for _, objects := range []objectSet{largeObjects, mediumObjects, smallObjects} {
		for index := range objects.objectCount {
			group.Go(func() error {
				o := objects.selectObject(source, index)
				_, err := s.s3.Client.PutObject(ctx, bucket, o.key, bytes.NewReader(o.content), int64(len(o.content)), minio.PutObjectOptions{})
				return err
			})
		}
	}
	return group.Wait()
}

var copyBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func copyBody(destination io.Writer, body io.Reader) error {
	storage, _ := copyBuffers.Get().(*[64 << 10]byte)
	defer copyBuffers.Put(storage)
	_, err := io.CopyBuffer(destination, body, storage[:])
	return err
}

func formatRanges(ranges []client.Range) string {
	var specs []string
	for _, r := range ranges {
		specs = append(specs, fmt.Sprintf("%d-%d", r.Offset, r.Offset+r.Length-1))
	}
	return "bytes=" + strings.Join(specs, ",")
}

func (s *interfaceSet) readS3(ctx context.Context, destination io.Writer, key string, ranges []client.Range) error {
	var options minio.GetObjectOptions
	if len(ranges) > 1 {
		return errUnsupported
	} else if len(ranges) == 1 {
		options.Set("Range", formatRanges(ranges))
	}
	body, _, _, err := s.s3.GetObject(ctx, bucket, key, options)
	if err != nil {
		return err
	}
	defer body.Close()
	return copyBody(destination, body)
}

func (s *interfaceSet) readHTTP(ctx context.Context, destination io.Writer, key string, ranges []client.Range) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+*httpAddress+"/v1/objects/"+bucket+"/"+key, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+s.token)
	if len(ranges) > 0 {
		request.Header.Set("Range", formatRanges(ranges))
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the status for %s is %s", key, response.Status)
	}
	if len(ranges) <= 1 {
		return copyBody(destination, response.Body)
	}
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	for parts := multipart.NewReader(response.Body, parameters["boundary"]); err == nil; {
		var part *multipart.Part
		if part, err = parts.NextRawPart(); err == io.EOF { //nolint:errorlint // A truncated body gives an error that wraps io.EOF.
			return copyBody(io.Discard, response.Body)
		} else if err == nil {
			err = copyBody(destination, part)
		}
	}
	return err
}

// readNative omits the SHA-256, as the other interfaces do.
func (s *interfaceSet) readNative(ctx context.Context, destination io.Writer, key string, ranges []client.Range) error {
	opened, err := s.native.OpenObject(ctx, bucket+"/"+key)
	if err != nil {
		return err
	}
	if len(ranges) == 0 {
		ranges = []client.Range{{Length: opened.Size}}
	}
	if len(ranges) == 1 {
		// Hundreds of readers with the default buffer would need tens of gigabytes.
		return opened.WithoutSHA256Check().WriteRange(ctx, destination, ranges[0].Offset, ranges[0].Length, client.BufferBytes(16<<20))
	}
	parts, err := opened.ReadRanges(ctx, ranges)
	for index := 0; err == nil && index < len(parts); index++ {
		_, err = destination.Write(parts[index])
	}
	return err
}
