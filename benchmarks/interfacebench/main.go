// Command interfacebench stores a data set over S3, and times its reads through S3, HTTP and the Go client,
// all with TLS. It fails if a request is refused or a byte differs. benchmarks/interfaces.sh runs it.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

var (
	s3Address   = flag.String("s3", "", "HOST:PORT of the S3 endpoint; the credentials are those of the AWS variables")
	httpAddress = flag.String("http", "", "HOST:PORT of chainstore's HTTP interface")
	endpoint    = flag.String("endpoint", "", "HOST:PORT of a chainstore server")
	casePattern = flag.String("cases", "", "regular expression for the labels of the cases to run")
	duration    = flag.Duration("duration", 2*time.Second, "duration of each case")
)

const bucket = "bench"

// objectSet is objectCount objects whose sizes are spread evenly over half to one and a half times meanBytes.
type objectSet struct {
	directory              string
	objectCount, meanBytes int
}

var (
	largeObjects  = objectSet{"large", 16, 60_000_000}
	mediumObjects = objectSet{"medium", 200, 1_000_000}
	smallObjects  = objectSet{"small", 2000, 6000}
)

// object is a window of the random bytes that all objects share.
type object struct {
	key     string
	content []byte
}

func (s objectSet) selectObject(source []byte, index int) object {
	return object{fmt.Sprintf("%s/%d", s.directory, index), source[index*4099:][:s.meanBytes/2+index*s.meanBytes/s.objectCount]}
}

// readCase reads whole objects if rangeBytes is zero, and otherwise rangeCount ranges in each request.
type readCase struct {
	label                               string
	objects                             objectSet
	readerCount, rangeBytes, rangeCount int
}

var readCases = []readCase{
	{"large_1", largeObjects, 1, 0, 0},
	{"large_16", largeObjects, 16, 0, 0},
	{"ranges_8m_16", largeObjects, 16, 8 << 20, 1},
	{"medium_16", mediumObjects, 16, 0, 0},
	{"ranges_16k_16", largeObjects, 16, 16 << 10, 1},
	{"small_1", smallObjects, 1, 0, 0},
	{"small_16", smallObjects, 16, 0, 0},
	{"multirange_4", largeObjects, 4, 16 << 10, 50},
	{"large_500", largeObjects, 500, 0, 0},
}

// reader writes the ranges of an object to destination, or all of it if there are none.
type reader func(ctx context.Context, destination io.Writer, key string, ranges []client.Range) error

// errUnsupported omits a case.
var errUnsupported = errors.New("the interface has no such request")

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	pattern, err := regexp.Compile(*casePattern)
	if err != nil {
		return err
	}
	source := make([]byte, 2*largeObjects.meanBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source) // Never fails.
	interfaces, err := connectInterfaces()
	if err != nil {
		return err
	}
	if err := interfaces.storeObjects(ctx, source); err != nil {
		return err
	}
	for _, c := range readCases {
		var results []string
		for _, named := range interfaces.readers {
			if !pattern.MatchString(named.name + "_" + c.label) {
				continue
			}
			result, err := measureCase(ctx, named.read, c, source)
			if err == nil {
				results = append(results, named.name+" "+result)
			} else if !errors.Is(err, errUnsupported) {
				return fmt.Errorf("%s_%s: %w", named.name, c.label, err)
			}
		}
		if len(results) > 0 {
			fmt.Println(c.label, results)
		}
	}
	return nil
}

// comparer is a writer that fails unless it gets the bytes of expected, in order.
type comparer struct{ expected [][]byte }

func (c *comparer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(c.expected) == 0 || !bytes.HasPrefix(c.expected[0], rest[:min(len(rest), len(c.expected[0]))]) {
			return 0, errors.New("the bytes that were read differ from those that were written")
		}
		count := min(len(rest), len(c.expected[0]))
		rest, c.expected[0] = rest[count:], c.expected[0][count:]
		if len(c.expected[0]) == 0 {
			c.expected = c.expected[1:]
		}
	}
	return len(data), nil
}

// readOnce prefers the objects with low indexes: a quarter of them get half of the reads.
func readOnce(ctx context.Context, read reader, c readCase, source []byte) (sizeBytes int, err error) {
	fraction := rand.Float64()
	selected := c.objects.selectObject(source, int(fraction*fraction*float64(c.objects.objectCount)))
	destination, sizeBytes := &comparer{[][]byte{selected.content}}, len(selected.content)
	var ranges []client.Range
	if c.rangeCount > 0 {
		destination.expected, sizeBytes = nil, c.rangeCount*c.rangeBytes
	}
	for range c.rangeCount {
		offset := rand.IntN(len(selected.content) - c.rangeBytes)
		ranges = append(ranges, client.Range{Offset: int64(offset), Length: int64(c.rangeBytes)})
		destination.expected = append(destination.expected, selected.content[offset:][:c.rangeBytes])
	}
	if err := read(ctx, destination, selected.key, ranges); err != nil {
		return 0, err
	}
	if len(destination.expected) > 0 {
		return 0, fmt.Errorf("the response for %s is incomplete", selected.key)
	}
	return sizeBytes, nil
}

func measureCase(ctx context.Context, read reader, c readCase, source []byte) (string, error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var totalBytes int
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for range c.readerCount {
		group.Go(func() error {
			for requestStart := start; requestStart.Sub(start) < *duration; requestStart = time.Now() {
				sizeBytes, err := readOnce(ctx, read, c, source)
				if err != nil {
					return err
				}
				mutex.Lock()
				latencies = append(latencies, time.Since(requestStart))
				totalBytes += sizeBytes
				mutex.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	seconds := time.Since(start).Seconds()
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100].Seconds() * 1000
	if totalBytes/len(latencies) < 100_000 || c.rangeCount > 1 {
		return fmt.Sprintf("%.0f/s p99=%.1fms", float64(len(latencies))/seconds, p99), nil
	}
	return fmt.Sprintf("%.0fMB/s p99=%.0fms", float64(totalBytes)/1e6/seconds, p99), nil
}
