// Command s3bench measures an S3 endpoint with minio-go, and the Go client beside it. It prints one
// line, and fails if any byte that it reads back differs. benchmarks/s3.sh runs it.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

const (
	smallBytes = 4 << 10
	// partBytes and partConcurrency are the defaults of the AWS CLI and boto3.
	partBytes       = 8 << 20
	partConcurrency = 10
)

var (
	s3Addresses  = flag.String("s3", "", "HOST:PORT of each S3 endpoint, separated by commas")
	endpoint     = flag.String("endpoint", "", "HOST:PORT of a chainstore server; selects large transfers instead of 4 KiB puts")
	largeBytes   = flag.Int("size", 2<<30, "bytes of a large object")
	writerCount  = flag.Int("writers", 64, "concurrent 4 KiB puts")
	duration     = flag.Duration("duration", 5*time.Second, "duration of the 4 KiB puts")
	bucket       = flag.String("bucket", "bench", "bucket to create")
	keyDirectory = strings.ToLower(rand.Text()[:8]) + "/"
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	var stores []*minio.Core
	for address := range strings.SplitSeq(*s3Addresses, ",") {
		store, err := minio.NewCore(address, &minio.Options{
			Creds: credentials.NewStaticV4("benchmark", "benchmark-only", ""), Region: "us-east-1", MaxRetries: 1,
			Transport: &http.Transport{MaxIdleConnsPerHost: *writerCount, WriteBufferSize: 64 << 10},
		})
		if err != nil {
			return err
		}
		stores = append(stores, store)
	}
	if exists, _ := stores[0].BucketExists(ctx, *bucket); !exists {
		if err := stores[0].MakeBucket(ctx, *bucket, minio.MakeBucketOptions{}); err != nil {
			return err
		}
	}
	if *endpoint == "" {
		return measureSmallPuts(ctx, stores)
	}
	native, err := client.New(client.Config{Endpoints: []string{*endpoint}})
	if err != nil {
		return err
	}
	defer native.Close()
	return measureLargeTransfers(ctx, stores[0], native)
}

func generateBytes(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.Read(data) // Never fails.
	return data
}

// comparer is a writer that fails unless it gets the bytes of expected.
type comparer struct{ expected []byte }

func (c *comparer) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(c.expected, data) {
		return 0, errors.New("the bytes that were read differ from those that were written")
	}
	c.expected = c.expected[len(data):]
	return len(data), nil
}

// compareRange reads the range of key that starts at offset.
func compareRange(ctx context.Context, store *minio.Core, key string, offset int, expected []byte) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+len(expected)-1)); err != nil {
		return err
	}
	body, _, _, err := store.GetObject(ctx, *bucket, keyDirectory+key, options)
	if err != nil {
		return err
	}
	defer body.Close()
	count, err := io.CopyBuffer(&comparer{expected}, body, make([]byte, min(len(expected), 1<<20)))
	if err == nil && count != int64(len(expected)) {
		return fmt.Errorf("read %d bytes of %s, expected %d", count, key, len(expected))
	}
	return err
}

func putObject(ctx context.Context, store *minio.Core, key string, content []byte) error {
	_, err := store.PutObject(ctx, *bucket, keyDirectory+key, bytes.NewReader(content), int64(len(content)), "", "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

// measureSmallPuts reads every 50th object back afterwards.
func measureSmallPuts(ctx context.Context, stores []*minio.Core) error {
	const windowCount, verificationStep = 16 << 20, 50
	source := generateBytes(windowCount + smallBytes)
	selectContent := func(index int64) []byte { return source[index%windowCount:][:smallBytes] }
	var putCount atomic.Int64
	var writers errgroup.Group
	start := time.Now()
	for writer := range *writerCount {
		writers.Go(func() (err error) {
			for err == nil && time.Since(start) < *duration {
				index := putCount.Add(1)
				err = putObject(ctx, stores[writer%len(stores)], fmt.Sprint(index), selectContent(index))
			}
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	rate := float64(putCount.Load()) / time.Since(start).Seconds()
	writers.SetLimit(*writerCount)
	for index := int64(1); index <= putCount.Load(); index += verificationStep {
		writers.Go(func() error { return compareRange(ctx, stores[0], fmt.Sprint(index), 0, selectContent(index)) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	fmt.Printf("%.0f puts/s\n", rate)
	return nil
}

// forEachPart calls transfer for the parts of content, partConcurrency at a time.
func forEachPart(content []byte, transfer func(index int, part []byte) error) error {
	var group errgroup.Group
	group.SetLimit(partConcurrency)
	for start := 0; start < len(content); start += partBytes {
		group.Go(func() error { return transfer(start/partBytes, content[start:min(start+partBytes, len(content))]) })
	}
	return group.Wait()
}

func putInParts(ctx context.Context, store *minio.Core, key string, content []byte) error {
	id, err := store.NewMultipartUpload(ctx, *bucket, keyDirectory+key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	parts := make([]minio.CompletePart, (len(content)+partBytes-1)/partBytes)
	err = forEachPart(content, func(index int, part []byte) error {
		stored, err := store.PutObjectPart(ctx, *bucket, keyDirectory+key, id, index+1, bytes.NewReader(part), int64(len(part)), minio.PutObjectPartOptions{DisableContentSha256: true})
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: stored.ETag}
		return err
	})
	if err == nil {
		_, err = store.CompleteMultipartUpload(ctx, *bucket, keyDirectory+key, id, parts, minio.PutObjectOptions{})
	}
	return err
}

func measureLargeTransfers(ctx context.Context, store *minio.Core, native *client.Client) error {
	content := generateBytes(*largeBytes)
	name := *bucket + "/" + keyDirectory + "native"
	readNative := func(verifiesSHA256 bool) error {
		reader, err := native.OpenObject(ctx, name)
		if err != nil {
			return err
		}
		if !verifiesSHA256 {
			reader = reader.WithoutSHA256Check()
		}
		return reader.WriteRange(ctx, &comparer{content}, 0, int64(len(content)))
	}
	for _, transfer := range []struct {
		label string
		run   func() error
	}{
		{"go_put", func() error {
			_, err := native.PutObject(ctx, name, bytes.NewReader(content))
			return err
		}},
		{"s3_put_parts", func() error { return putInParts(ctx, store, "parts", content) }},
		{"s3_put", func() error { return putObject(ctx, store, "whole", content) }},
		{"go_get", func() error { return readNative(true) }},
		{"go_get_crc", func() error { return readNative(false) }},
		{"s3_get_ranges", func() error {
			return forEachPart(content, func(index int, part []byte) error { return compareRange(ctx, store, "parts", index*partBytes, part) })
		}},
		{"s3_get", func() error { return compareRange(ctx, store, "whole", 0, content) }},
	} {
		start := time.Now()
		if err := transfer.run(); err != nil {
			return fmt.Errorf("%s: %w", transfer.label, err)
		}
		fmt.Printf("%s=%.0f ", transfer.label, float64(len(content))/1e6/time.Since(start).Seconds())
	}
	fmt.Println("MB/s")
	return nil
}
