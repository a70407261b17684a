package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

func openBenchmarkStore(b *testing.B) *storage.Store {
	store := openStore(b, newRealConfig(b.TempDir()))
	b.Cleanup(func() { _ = store.Close() })
	return store
}

// BenchmarkWrite includes building each batch.
func BenchmarkWrite(b *testing.B) {
	for _, size := range [][2]int{{tinyBlobBytes, 1000}, {4096, 256}, {record.MaxBlobBytes, 1}} {
		blobBytes, blobsPerBatch := size[0], size[1]
		b.Run(fmt.Sprintf("blob_bytes=%d", blobBytes), func(b *testing.B) {
			store, w := openBenchmarkStore(b), newWorkload(1, 450, blobBytes)
			b.SetBytes(int64(blobBytes * blobsPerBatch))
			for b.Loop() {
				w.write(b, store, blobsPerBatch, blobsPerBatch)
			}
			b.ReportMetric(float64(w.blobCount)/b.Elapsed().Seconds(), "blobs/s")
		})
	}
}

func BenchmarkIndexBatch(b *testing.B) {
	const blobsPerBatch = 1000
	w := newWorkload(1, 450, tinyBlobBytes)
	var batches []*batch.Batch
	for range 128 {
		built, _ := w.buildBatch(blobsPerBatch)
		batches = append(batches, built)
	}
	for b.Loop() {
		builder := index.NewBuilder(w.log, 0)
		for _, next := range batches {
			builder.Add(next)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*w.blobCount), "ns/record")
}

func BenchmarkLookupAndRead(b *testing.B) {
	for name, blobCount := range map[string]int{"open_segment": 100_000, "catalog": 500_000} {
		b.Run(name, func(b *testing.B) {
			store, w := openBenchmarkStore(b), newWorkload(1, 450, tinyBlobBytes)
			w.write(b, store, blobCount, 1000)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					readBlob(b, store, w.files[rand.IntN(len(w.files))], rand.IntN(blobCount/len(w.files)))
				}
			})
		})
	}
}

func BenchmarkMaintenance(b *testing.B) {
	directory := b.TempDir()
	store, w := openStore(b, newRealConfig(directory)), newWorkload(1, 450, 13<<10)
	defer store.Close()
	w.write(b, store, 19_000, 100)
	whole := rangeset.Range{End: w.length}
	b.Run("verify", func(b *testing.B) {
		b.SetBytes(int64(w.length))
		for b.Loop() {
			for offset := uint64(0); offset < w.length; {
				offset, _ = store.Verify(diskqueue.Scrub, w.log, rangeset.Range{Start: offset, End: w.length})
			}
		}
	})
	b.Run("restore", func(b *testing.B) {
		b.SetBytes(int64(w.length))
		for b.Loop() {
			store.ReportDamage(w.log, whole)
			if err := store.Restore(diskqueue.Repair, w.log, whole, newFetch()); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("restore_from_peer", func(b *testing.B) {
		findSegment := func() string {
			paths, _ := filepath.Glob(filepath.Join(directory, "logs/*/*.log"))
			return paths[0]
		}
		replica, err := os.ReadFile(findSegment())
		b.SetBytes(int64(w.length))
		for b.Loop() {
			store.ReportDamage(w.log, whole)
			if err := errors.Join(err, os.Remove(findSegment()), store.Restore(diskqueue.Repair, w.log, whole, newFetch(replica))); err != nil {
				b.Fatal(err)
			}
		}
	})
}
