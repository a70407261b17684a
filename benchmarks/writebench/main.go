// Command writebench runs closed-loop writers through one interface of a cluster without TLS. It prints
// their rate and latency as JSON, and fails if the last write of any writer reads back differently.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

// bucket is the first component of every name.
const bucket = "writebench"

var (
	kind        = flag.String("kind", "append", "append, keyed, object, http-append, http-object or s3")
	endpoint    = flag.String("endpoint", "127.0.0.1:7100", "HOST:PORT of a server")
	gateways    = flag.String("gateways", "127.0.0.1:7101", "HOST:PORT of each HTTP or S3 endpoint, separated by commas")
	sizeBytes   = flag.Int("size", 3000, "bytes of each write, at least 8")
	writerCount = flag.Int("writers", 256, "concurrent writers, each with its own connection and prefix")
	duration    = flag.Duration("duration", 5*time.Second, "duration of the writes")
)

// writer belongs to one task.
type writer struct {
	client          *client.Client
	http            *http.Client
	gateway, prefix string
	data            []byte
	latencies       []time.Duration
	// The last write has receipt, or else is the object called name.
	name    string
	receipt client.Receipt
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	addresses := strings.Split(*gateways, ",")
	writers := make([]*writer, *writerCount)
	for index := range writers {
		opened, err := client.New(client.Config{Endpoints: []string{*endpoint}})
		if err != nil {
			return err
		}
		writers[index] = &writer{
			client: opened, http: &http.Client{Transport: &http.Transport{WriteBufferSize: 16 << 10}}, gateway: "http://" + addresses[index%len(addresses)],
			prefix: bucket + "/" + rand.Text(), data: make([]byte, max(*sizeBytes, 8)),
		}
		_, _ = rand.Read(writers[index].data) // It never fails.
	}
	var writes errgroup.Group
	start := time.Now()
	for _, w := range writers {
		writes.Go(func() error { return w.writeUntil(ctx, start.Add(*duration)) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	elapsed := time.Since(start)
	var latencies []time.Duration
	for _, w := range writers {
		if err := w.verifyLastWrite(ctx); err != nil {
			return err
		}
		latencies = append(latencies, w.latencies...)
	}
	slices.Sort(latencies)
	rate := float64(len(latencies)) / elapsed.Seconds()
	return json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"writes_per_s": rate, "mb_per_s": rate * float64(*sizeBytes) / 1e6,
		"p50_ms": float64(latencies[len(latencies)/2].Microseconds()) / 1e3, "p99_ms": float64(latencies[len(latencies)*99/100].Microseconds()) / 1e3,
	})
}

// writeUntil writes at least once.
func (w *writer) writeUntil(ctx context.Context, deadline time.Time) error {
	for len(w.latencies) == 0 || time.Now().Before(deadline) {
		binary.LittleEndian.PutUint64(w.data, uint64(len(w.latencies)))
		w.name = fmt.Sprintf("%s/%d", w.prefix, len(w.latencies))
		start := time.Now()
		if err := w.writeOnce(ctx); err != nil {
			return fmt.Errorf("write %s: %w", w.name, err)
		}
		w.latencies = append(w.latencies, time.Since(start))
	}
	return nil
}

func (w *writer) writeOnce(ctx context.Context) (err error) {
	var response []byte
	switch *kind {
	case "append":
		w.receipt, err = w.client.Append(ctx, w.prefix, w.data)
	case "keyed":
		w.receipt, err = w.client.Append(ctx, w.prefix, w.data, client.WithIdempotencyKey(w.name))
	case "object":
		_, err = w.client.PutObject(ctx, w.name, bytes.NewReader(w.data))
	case "http-append":
		if response, err = w.sendRequest(ctx, http.MethodPost, "/v1/append/"+w.prefix); err == nil {
			err = json.Unmarshal(response, &w.receipt)
		}
	case "http-object":
		_, err = w.sendRequest(ctx, http.MethodPut, "/v1/objects/"+w.name)
	case "s3":
		_, err = w.sendRequest(ctx, http.MethodPut, "/"+w.name)
	default:
		err = fmt.Errorf("-kind %q is unknown", *kind)
	}
	return err
}

func (w *writer) sendRequest(ctx context.Context, method, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, w.gateway+path, bytes.NewReader(w.data))
	if err != nil {
		return nil, err
	}
	response, err := w.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return body, err
}

func (w *writer) verifyLastWrite(ctx context.Context) error {
	actual, err := w.readLastWrite(ctx)
	if err == nil && !bytes.Equal(actual, w.data) {
		err = fmt.Errorf("%s reads back as other bytes", w.name)
	}
	return err
}

func (w *writer) readLastWrite(ctx context.Context) ([]byte, error) {
	if w.receipt.File != "" {
		return w.client.Read(ctx, w.receipt.File, w.receipt.Offset, w.receipt.Length)
	}
	reader, err := w.client.OpenObject(ctx, w.name)
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err = reader.WriteRange(ctx, &content, 0, reader.Size)
	return content.Bytes(), err
}
