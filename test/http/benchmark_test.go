//go:build long

package http_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

// BenchmarkGateway times each operation through the Go client and through HTTP, on one cluster.
func BenchmarkGateway(b *testing.B) {
	const largeBytes, smallBytes = 512 << 20, 4 << 10
	c := newCaller(b, clustertest.StartHTTP(b, localcluster.Config{}))
	ctx := b.Context()
	content := clustertest.GenerateContent(largeBytes)
	c.PutObject(b, "large", content)
	small := c.expectReceipt("POST", "/v1/append/small", content[:smallBytes])
	var nameCount atomic.Int64
	newName := func() string { return fmt.Sprint("bench/", nameCount.Add(1)) }

	type operation struct {
		name               string
		sizeBytes          int64
		concurrencies      []int
		viaClient, viaHTTP func() error
	}
	newObjectRead := func(name string, sizeBytes int64, concurrencies ...int) operation {
		return operation{name, sizeBytes, concurrencies, func() error {
			reader, err := c.Client.OpenObject(ctx, "large")
			if err != nil {
				return err
			}
			return reader.WriteRange(ctx, io.Discard, 1, sizeBytes)
		}, func() error {
			return c.discardResponse("GET", "/v1/objects/large", nil, "Range", formatRange(1, sizeBytes))
		}}
	}
	newAppend := func(name string, blob []byte, concurrencies ...int) operation {
		return operation{name, int64(len(blob)), concurrencies,
			func() error { _, err := c.Client.Append(ctx, "bench", blob); return err },
			func() error { return c.discardResponse("POST", "/v1/append/bench", blob) }}
	}
	for _, operation := range []operation{
		newObjectRead("get_512MiB", largeBytes-1, 1, 8),
		newObjectRead("get_8MiB", 8<<20, 1),
		newObjectRead("get_4KiB", smallBytes, 1, 64),
		{"read_4KiB", smallBytes, []int{1, 64},
			func() error { _, err := c.Client.Read(ctx, small.File, 0, smallBytes); return err },
			func() error {
				return c.discardResponse("GET", "/v1/files/"+small.File, nil, "Range", formatRange(0, smallBytes))
			}},
		newAppend("append_4KiB", content[:smallBytes], 1, 64),
		newAppend("append_8MiB", content[:8<<20], 1),
		{"put_128MiB", 128 << 20, []int{1},
			func() error {
				_, err := c.Client.PutObject(ctx, newName(), bytes.NewReader(content[:128<<20]))
				return err
			},
			func() error { return c.discardResponse("PUT", "/v1/objects/"+newName(), content[:128<<20]) }},
	} {
		for _, concurrency := range operation.concurrencies {
			name := fmt.Sprintf("%s/callers=%d", operation.name, concurrency)
			b.Run(name+"/via=client", func(b *testing.B) { runConcurrently(b, concurrency, operation.sizeBytes, operation.viaClient) })
			b.Run(name+"/via=http", func(b *testing.B) { runConcurrently(b, concurrency, operation.sizeBytes, operation.viaHTTP) })
		}
	}
}

func runConcurrently(b *testing.B, concurrency int, sizeBytes int64, run func() error) {
	b.SetBytes(sizeBytes)
	var startedCount atomic.Int64
	var callers sync.WaitGroup
	for range concurrency {
		callers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) {
				if err := run(); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	callers.Wait()
}

var readBuffers = sync.Pool{New: func() any { return new([1 << 20]byte) }}

// discardResponse reads a successful response in large steps. io.Discard would read 8 KiB at a time.
func (c caller) discardResponse(method, path string, body []byte, headers ...string) error {
	received, err := c.openRequest(method, path, body, headers...)
	if err != nil {
		return err
	}
	defer received.Body.Close()
	if received.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, received.Status)
	}
	buffer := readBuffers.Get().(*[1 << 20]byte)
	defer readBuffers.Put(buffer)
	_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, received.Body, buffer[:])
	return err
}
