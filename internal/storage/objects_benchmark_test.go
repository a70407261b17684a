package storage_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const objectsPerBatch = 100

// BenchmarkObjects stores b.N objects of 64 bytes in TMPDIR, each after a head's lookup, and lists them. Use -benchtime 2000000x.
// Directories are in random order, so with one name in each, neighbors in a listing are unrelated in time.
func BenchmarkObjects(b *testing.B) {
	for _, directoryNameCount := range []int{100, 1} {
		for _, hasArchive := range []bool{false, true} {
			b.Run(fmt.Sprintf("names_per_directory=%d/archive=%t", directoryNameCount, hasArchive), func(b *testing.B) {
				measureObjects(b, directoryNameCount, hasArchive)
			})
		}
	}
}

func computeObjectTime(number int) int64 { return 1.8e18 + int64(number)*1_234_567 }

func newObjectItem(number, directoryNameCount int) batch.Item {
	content := fmt.Appendf(nil, "%064d", number)
	summary := manifest.Summary{Size: uint64(len(content)), Checksum: checksum.Compute(content), UnixNanos: computeObjectTime(number), SHA256: sha256.Sum256(content)}
	payload := (&manifest.Manifest{Summary: summary, Inline: content}).Encode()
	return batch.Item{Payload: payload, Record: record.Record{
		Kind: record.KindObject, Name: fmt.Sprintf("bucket/%08x/run/%03d.dat", uint32(number/directoryNameCount)*2654435761, number%directoryNameCount),
		Length: uint64(len(payload)), Checksum: checksum.Compute(payload), Attributes: summary.Append(nil),
		Request: record.RequestID{Sequence: uint64(number + 1)}, Acknowledged: uint64(number),
	}}
}

func measureObjects(b *testing.B, directoryNameCount int, hasArchive bool) {
	config := newRealConfig(filepath.Join(b.TempDir(), "log"))
	if hasArchive {
		config.ArchiveDirectories = []string{filepath.Join(b.TempDir(), "archive")}
	}
	log := cluster.EpochID{Number: 1}
	var length atomic.Uint64
	config.Chain.FindCommittedLength = func(cluster.EpochID) storage.CommittedLength { return storage.CommittedLength{Bytes: length.Load()} }
	store := openStore(b, config)
	defer store.Close()
	store.StartArchiver()
	lookUp := func(query protocol.Query) []record.Entry {
		entries, err := store.Lookup(diskqueue.Requester{}, query, func(cluster.EpochID) uint64 { return length.Load() })
		testutil.RequireNoError(b, err)
		return entries
	}
	start := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	var items []batch.Item
	var storedCount int
	for b.Loop() {
		items = append(items, newObjectItem(storedCount+len(items), directoryNameCount))
		lookUp(protocol.Query{Kind: protocol.QueryObject, Name: items[len(items)-1].Record.Name, Limit: 1})
		if len(items) == objectsPerBatch {
			built, bytes := batch.Build(batch.Header{Log: log, Offset: length.Load(), Watermark: length.Load()}, items)
			testutil.RequireNoError(b, store.Write([]*batch.Batch{built}))
			length.Store(built.Range().End)
			bytes.Release()
			storedCount, items = storedCount+len(items), nil
		}
	}
	// The archiver and the compactions have ended after a second without work.
	for previous := time.Duration(0); readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-previous > 20*time.Millisecond; time.Sleep(time.Second) {
		previous = readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	}
	b.ReportMetric(float64(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start)/float64(storedCount), "cpu-ns/put")
	b.ReportMetric(float64(measureCatalogBytes(b, config.Directories[0]))/float64(storedCount), "catalog-B/object")

	measureListing := func(times protocol.TimeSpan, expectedCount int) time.Duration {
		start := readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
		query := protocol.Query{Kind: protocol.QueryObjects, Limit: protocol.MaxQueryLimit, IsBrief: true, Times: times}
		var count int
		for page := lookUp(query); len(page) > 0; page = lookUp(query) {
			for _, entry := range page {
				if summary, err := manifest.DecodeSummary(entry.Attributes); err == nil && times.First <= summary.UnixNanos && summary.UnixNanos <= times.Last {
					count++
				}
			}
			query.After = page[len(page)-1].Name
		}
		if count != expectedCount {
			b.Errorf("listing of %+v has %d objects, expected %d", times, count, expectedCount)
		}
		return readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - start
	}
	b.ReportMetric(float64(measureListing(protocol.EveryTime, storedCount))/float64(storedCount), "cpu-ns/name")
	for unit, first := range map[string]int{"cpu-ms/latest-100": storedCount - 100, "cpu-ms/middle-100": storedCount / 2} {
		b.ReportMetric(measureListing(protocol.TimeSpan{First: computeObjectTime(first), Last: computeObjectTime(first + 99)}, 100).Seconds()*1e3, unit)
	}
	b.ReportMetric(measureListing(protocol.TimeSpan{First: computeObjectTime(storedCount * 9 / 10), Last: math.MaxInt64}, storedCount-storedCount*9/10).Seconds()*1e3, "cpu-ms/latest-tenth")
}

func measureCatalogBytes(b *testing.B, directory string) (sizeBytes int64) {
	paths, err := filepath.Glob(filepath.Join(directory, "catalog-*/*.sst"))
	testutil.RequireNoError(b, err)
	for _, path := range paths {
		if information, err := os.Stat(path); err == nil {
			sizeBytes += information.Size()
		}
	}
	return sizeBytes
}
