//go:build linux

package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

const (
	smallBlobBytes = 4 << 10
	objectName     = "diskbench/object"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// drawBlobSize follows the mixed profile of `bench`.
func drawBlobSize() int {
	switch permille := rand.IntN(1000); {
	case permille < 900:
		return smallBlobBytes
	case permille < 980:
		return 32 << 10
	case permille < 999:
		return 256 << 10
	}
	return 2 << 20
}

type blobLocation struct {
	file   string
	offset int64
}

// dataSet records the checksum of every blob. It is read-only once written.
type dataSet struct {
	// checksums has one map per prefix, in descending order of popularity.
	checksums   []map[blobLocation]uint32
	prefixBytes []int64
	smallBlobs  []blobLocation
	// smallChecksums is parallel to smallBlobs.
	smallChecksums []uint32
}

func formatPrefix(rank int) string { return fmt.Sprint("diskbench/", rank) }

// writeDataSet appends sizeBytes of mixed blobs, with one writer per prefix and a
// popularity that follows a Zipf law with exponent 0.5.
func (t *testbed) writeDataSet(sizeBytes int64) (*dataSet, error) {
	log.Printf("%s: writing %d MB", t.caseName, sizeBytes/1e6)
	data := &dataSet{prefixBytes: make([]int64, *prefixCount)}
	var writers []*client.Client
	var cumulativeWeights []float64
	totalWeight := 0.0
	for rank := range *prefixCount {
		writer, err := t.openClient()
		if err != nil {
			return nil, err
		}
		defer writer.Close()
		totalWeight += math.Pow(float64(rank+1), -0.5)
		writers, cumulativeWeights = append(writers, writer), append(cumulativeWeights, totalWeight)
		data.checksums = append(data.checksums, map[blobLocation]uint32{})
	}
	var mutex sync.Mutex
	var sentBytes atomic.Int64
	group, ctx := errgroup.WithContext(context.Background())
	for range 450 {
		group.Go(func() error {
			random := newRandomStream(rand.Uint64())
			for sentBytes.Load() < sizeBytes {
				payload := make([]byte, drawBlobSize())
				sentBytes.Add(int64(len(payload)))
				_, _ = random.Read(payload) // It never fails.
				rank := sort.SearchFloat64s(cumulativeWeights, rand.Float64()*totalWeight)
				receipt, err := writers[rank].Append(ctx, formatPrefix(rank), payload)
				if err != nil {
					return fmt.Errorf("write the data set: %w", err)
				}
				location, checksum := blobLocation{receipt.File, receipt.Offset}, crc32.Checksum(payload, castagnoliTable)
				mutex.Lock()
				data.checksums[rank][location] = checksum
				data.prefixBytes[rank] += int64(len(payload))
				if len(payload) == smallBlobBytes {
					data.smallBlobs, data.smallChecksums = append(data.smallBlobs, location), append(data.smallChecksums, checksum)
				}
				mutex.Unlock()
			}
			return nil
		})
	}
	return data, group.Wait()
}

func newRandomStream(seed uint64) *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", seed)))
}

// readTally accumulates the reads of one load. It is safe for concurrent use.
type readTally struct {
	readBytes, failureCount, mismatchCount atomic.Int64
}

// recordFailure ignores the errors that the end of ctx causes.
func (r *readTally) recordFailure(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	if r.failureCount.Add(1) == 1 {
		log.Print("first failed read: ", err)
	}
}

// runReaders calls read with each index below taskCount, from readerCount clients, until ctx ends.
func (t *testbed) runReaders(ctx context.Context, readerCount, taskCount int, read func(*client.Client, int, *readTally) error) (figures, error) {
	var tally readTally
	var startedCount atomic.Int64
	var group errgroup.Group
	start := time.Now()
	for range readerCount {
		group.Go(func() error {
			reader, err := t.openClient()
			if err != nil {
				return err
			}
			defer reader.Close()
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					break
				}
				if err := read(reader, index, &tally); err != nil {
					tally.recordFailure(ctx, err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return figures{
		"read_mb_per_s": float64(tally.readBytes.Load()) / 1e6 / time.Since(start).Seconds(), "read_bytes": tally.readBytes.Load(),
		"failed_reads": tally.failureCount.Load(), "mismatches": tally.mismatchCount.Load(),
	}, err
}

// newCatLoad reads each prefix once, in a fixed pseudo-random order.
func (t *testbed) newCatLoad(data *dataSet, readerCount int) load {
	ranks := rand.New(rand.NewPCG(1, 1)).Perm(len(data.checksums))
	return func(ctx context.Context) (figures, error) {
		return t.runReaders(ctx, readerCount, len(ranks), func(reader *client.Client, index int, tally *readTally) error {
			expected, blobCount := data.checksums[ranks[index]], 0
			for blob, err := range reader.Cat(ctx, formatPrefix(ranks[index])) {
				if err != nil {
					return err
				}
				blobCount++
				tally.readBytes.Add(int64(len(blob.Data)))
				// Cat may return the other copy of a retried append, at a location without a receipt.
				checksum := crc32.Checksum(blob.Data, castagnoliTable)
				if expected[blobLocation{blob.File, blob.Offset}] != checksum && !containsChecksum(expected, checksum) {
					tally.mismatchCount.Add(1)
				}
			}
			if blobCount != len(expected) && ctx.Err() == nil {
				tally.mismatchCount.Add(1)
			}
			return nil
		})
	}
}

func containsChecksum(checksums map[blobLocation]uint32, expected uint32) bool {
	for _, checksum := range checksums {
		if checksum == expected {
			return true
		}
	}
	return false
}

// newRandomReadLoad reads distinct 4 KiB blobs, 4 at a time.
func (t *testbed) newRandomReadLoad(data *dataSet) load {
	return func(ctx context.Context) (figures, error) {
		order := rand.Perm(len(data.smallBlobs))
		var mutex sync.Mutex
		var latencies []time.Duration
		result, err := t.runReaders(ctx, 4, len(order), func(reader *client.Client, index int, tally *readTally) error {
			location, start := data.smallBlobs[order[index]], time.Now()
			blob, err := reader.Read(ctx, location.file, location.offset, smallBlobBytes)
			// A read that the end of ctx aborts counts with its latency so far.
			mutex.Lock()
			latencies = append(latencies, time.Since(start))
			mutex.Unlock()
			tally.readBytes.Add(int64(len(blob)))
			if err == nil && crc32.Checksum(blob, castagnoliTable) != data.smallChecksums[order[index]] {
				tally.mismatchCount.Add(1)
			}
			return err
		})
		slices.Sort(latencies)
		result["reads"] = len(latencies)
		if len(latencies) > 0 {
			result["read_p50_ms"] = latencies[len(latencies)/2].Seconds() * 1000
			result["read_p99_ms"] = latencies[len(latencies)*99/100].Seconds() * 1000
		}
		return result, err
	}
}

// objectChunkBytes is the unit in which an object's content is checked.
const objectChunkBytes = 1 << 20

// chunkHasher passes the checksum of each complete chunk that is written to it to onChunk.
type chunkHasher struct {
	onChunk  func(index int, checksum uint32)
	offset   int
	checksum uint32
}

func (h *chunkHasher) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		length := min(len(remainder), objectChunkBytes-h.offset%objectChunkBytes)
		h.checksum = crc32.Update(h.checksum, castagnoliTable, remainder[:length])
		h.offset, remainder = h.offset+length, remainder[length:]
		if h.offset%objectChunkBytes == 0 {
			h.onChunk(h.offset/objectChunkBytes-1, h.checksum)
			h.checksum = 0
		}
	}
	return len(data), nil
}

// writeObject stores an object of about sizeBytes, and returns the constructor of a load that reads it.
func (t *testbed) writeObject(sizeBytes int64) (func(downloader) load, error) {
	log.Printf("%s: writing an object of %d MB", t.caseName, sizeBytes/1e6)
	writer, err := t.openClient()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	var expected []uint32
	hasher := &chunkHasher{onChunk: func(_ int, checksum uint32) { expected = append(expected, checksum) }}
	sizeBytes -= sizeBytes % objectChunkBytes
	_, err = writer.PutObject(context.Background(), objectName, io.TeeReader(io.LimitReader(newRandomStream(1), sizeBytes), hasher))
	return func(download downloader) load {
		return func(ctx context.Context) (figures, error) {
			return t.runReaders(ctx, 1, 1, func(reader *client.Client, _ int, tally *readTally) error {
				return download(ctx, reader, &chunkHasher{onChunk: func(index int, checksum uint32) {
					tally.readBytes.Add(objectChunkBytes)
					if checksum != expected[index] {
						tally.mismatchCount.Add(1)
					}
				}})
			})
		}
	}, err
}

// repeatLoad runs a read load until ctx ends, and evicts the page cache between its passes.
// The byte and error counts cover all passes, and the other figures the last one.
func (t *testbed) repeatLoad(work load) load {
	return func(ctx context.Context) (figures, error) {
		previous, start := figures{}, time.Now()
		for {
			result, err := work(ctx)
			if err != nil {
				return nil, err
			}
			for _, name := range []string{"read_bytes", "failed_reads", "mismatches"} {
				result[name] = result.getNumber(name) + previous.getNumber(name)
			}
			if ctx.Err() != nil {
				result["read_mb_per_s"] = result.getNumber("read_bytes") / 1e6 / time.Since(start).Seconds()
				return result, nil
			}
			if err := t.disks.evictPageCache(); err != nil {
				return nil, err
			}
			previous = result
		}
	}
}

// runVerify is the load of `verify`. Its read_bytes are the sum over the servers.
func (t *testbed) runVerify(ctx context.Context) (figures, error) {
	latest := map[string]client.VerifyResult{}
	result, err := t.runReaders(ctx, 1, 1, func(reader *client.Client, _ int, tally *readTally) error {
		_, err := reader.Verify(ctx, func(progress client.VerifyResult) {
			tally.readBytes.Add(int64(progress.CheckedBytes - latest[progress.Server].CheckedBytes))
			latest[progress.Server] = progress
		})
		return err
	})
	var damagedBytes, unrepairedBytes uint64
	for _, progress := range latest {
		damagedBytes += progress.DamagedBytes
		unrepairedBytes += progress.UnrepairedBytes
	}
	result["damaged_bytes"], result["unrepaired_bytes"] = damagedBytes, unrepairedBytes
	return result, err
}
