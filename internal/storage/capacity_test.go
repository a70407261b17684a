package storage_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog/pebblecatalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	capacityBlobs     = flag.Int("capacity-blobs", 0, "run TestCapacity with this many blobs")
	capacityDirectory = flag.String("capacity-directory", "", "directory of the store that TestCapacity builds; default: a temporary one")
	capacityPhase     = flag.String("capacity-phase", "", "set by TestCapacity for its child processes")
)

const (
	capacityEpochs = 1000
	filesPerEpoch  = 1000
	tinyBlobBytes  = 16
	// openBlobs are in a segment that is not indexed at the crash, at either size.
	openBlobs = 120_000
)

// workload generates one log in which the files alternate.
type workload struct {
	log       cluster.EpochID
	files     []string
	payload   []byte
	sum       checksum.Sum
	blocks    []checksum.Sum
	blobCount int
	length    uint64
}

func formatFileName(epoch uint64, number int) string {
	return record.FileName{Prefix: fmt.Sprintf("instrument-%04d", number), Epoch: newLogID(epoch), Counter: uint32(number)}.String()
}

func newLogID(epoch uint64) cluster.EpochID {
	return cluster.EpochID{Number: epoch, Checksum: epoch * 0x9e3779b97f4a7c15}
}

func newWorkload(epoch uint64, fileCount, blobBytes int) *workload {
	w := &workload{log: newLogID(epoch), payload: bytes.Repeat([]byte{byte(epoch)}, blobBytes)}
	w.sum, w.blocks = record.ComputeChecksums(w.payload)
	for number := range fileCount {
		w.files = append(w.files, formatFileName(epoch, number))
	}
	return w
}

func (w *workload) buildBatch(blobCount int) (*batch.Batch, *buffer.Buffer) {
	items := make([]batch.Item, blobCount)
	for position := range items {
		file, ordinal := w.blobCount%len(w.files), uint64(w.blobCount/len(w.files))
		sequence := w.log.Number<<20 + ordinal
		items[position] = batch.Item{Payload: w.payload, BlockChecksums: w.blocks, Record: record.Record{
			Kind: record.KindAppend, Name: w.files[file], Offset: ordinal * uint64(len(w.payload)), Length: uint64(len(w.payload)), Checksum: w.sum,
			Request: record.RequestID{Writer: record.Digest{byte(file), byte(file >> 8)}, Sequence: sequence + 1}, Acknowledged: sequence,
		}}
		w.blobCount++
	}
	b, bytes := batch.Build(batch.Header{Log: w.log, Offset: w.length, Watermark: w.length}, items)
	w.length = b.Range().End
	return b, bytes
}

func (w *workload) write(t testing.TB, store *storage.Store, blobCount, blobsPerBatch int) {
	for ; blobCount > 0; blobCount -= blobsPerBatch {
		b, bytes := w.buildBatch(min(blobCount, blobsPerBatch))
		if err := store.Write([]*batch.Batch{b}); err != nil {
			t.Error(err)
		}
		bytes.Release()
	}
}

func newRealConfig(directory string) storage.Config {
	return storage.Config{
		ClusterID: "cluster", ServerName: "server", Directories: []string{directory}, FormatEmpty: true,
		Runtime: platform.System{}, FileSystem: filesystem.OS{}, OpenCatalog: pebblecatalog.Open,
	}
}

func showAll(cluster.EpochID) uint64 { return math.MaxUint64 }

// readBlob looks up and reads one blob of a workload.
func readBlob(t testing.TB, store *storage.Store, file string, ordinal int) {
	offset := uint64(ordinal * tinyBlobBytes)
	entries, err := store.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, protocol.Query{Kind: protocol.QueryChunks, Name: file, Range: rangeset.Range{Start: offset, End: offset + tinyBlobBytes}, Limit: 1000}, showAll)
	if err != nil || len(entries) != 1 {
		t.Fatalf("Lookup of %s offset %d = %v, %v; expected one entry", file, offset, entries, err)
	}
	data := make([]byte, tinyBlobBytes)
	if err := store.ReadAt(diskqueue.Requester{Class: diskqueue.SmallRead}, entries[0].Location.Log, entries[0].Location.Position, data); err != nil || checksum.Compute(data) != entries[0].Checksum {
		t.Fatalf("ReadAt of %+v = %x, %v", entries[0], data, err)
	}
}

// TestCapacity prints the figures of journal/capacity-runs.md. One child process fills a store
// and is killed. Others restart it with nothing in the page cache.
func TestCapacity(t *testing.T) {
	switch {
	case *capacityBlobs == 0:
		t.Skip("set -capacity-blobs to run this measurement")
	case *capacityBlobs < capacityEpochs*filesPerEpoch:
		t.Fatalf("-capacity-blobs = %d, expected at least one for each of the %d files", *capacityBlobs, capacityEpochs*filesPerEpoch)
	case *capacityPhase == "fill":
		fillStore(t)
	case *capacityPhase != "":
		measureStore(t)
	}
	directory := cmp.Or(*capacityDirectory, t.TempDir())
	for _, phase := range []string{"fill", "restart", "restart", "restart", "rebuild"} {
		if phase == "rebuild" {
			for _, pattern := range []string{"logs/*/*.log", "logs/*/*.idx", "catalog-*/*"} {
				t.Logf("%s: %.2f bytes per blob", pattern, float64(evictFiles(directory, pattern))/float64(*capacityBlobs))
			}
			catalogs, _ := filepath.Glob(filepath.Join(directory, "catalog-*"))
			_ = os.RemoveAll(catalogs[0])
		}
		output, _ := exec.Command(os.Args[0], "-test.run=^TestCapacity$", fmt.Sprint("-capacity-blobs=", *capacityBlobs),
			"-capacity-directory="+directory, "-capacity-phase="+phase).CombinedOutput()
		t.Logf("%s: %s", phase, output)
		if !bytes.HasSuffix(output, []byte("killed\n")) {
			t.FailNow()
		}
	}
}

// evictFiles drops the matching files from the page cache and returns their size.
func evictFiles(directory, pattern string) (sizeBytes int64) {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			size, _ := file.Seek(0, io.SeekEnd)
			sizeBytes += size
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
	return sizeBytes
}

// readProcessCounter returns a field of a file in /proc/self.
func readProcessCounter(name, field string) (value float64) {
	data, _ := os.ReadFile("/proc/self/" + name)
	_, rest, _ := strings.Cut(string(data), field+":")
	_, _ = fmt.Sscan(rest, &value)
	return value
}

// crashWithOpenSegment leaves the same amount of unindexed log to each restart.
func crashWithOpenSegment(t *testing.T, store *storage.Store) {
	descriptors, _ := os.ReadDir("/proc/self/fd")
	epoch := uint64(capacityEpochs + 1)
	for len(store.State(newLogID(epoch)).Indexed) > 0 {
		epoch++
	}
	newWorkload(epoch, filesPerEpoch, tinyBlobBytes).write(t, store, openBlobs, 10_000)
	fmt.Printf("peak_memory=%.0fMiB descriptors=%d killed\n", readProcessCounter("status", "VmHWM")/1024, len(descriptors))
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func fillStore(t *testing.T) {
	store, start := openStore(t, newRealConfig(*capacityDirectory)), time.Now()
	platform.RunParallel(platform.System{}, capacityEpochs, 4, func(number int) {
		w := newWorkload(uint64(number+1), filesPerEpoch, tinyBlobBytes)
		w.write(t, store, *capacityBlobs/capacityEpochs, 20_000)
		store.CloseSegments(w.log)
		// The entry is as large as a projection and starts with the final length of its log.
		if err := store.PutProjection(w.log.Number, fmt.Appendf(nil, "%-800d", w.length)); err != nil {
			t.Error(err)
		}
	})
	fmt.Printf("blobs_per_s=%.0f ", float64(*capacityBlobs)/time.Since(start).Seconds())
	time.Sleep(5 * time.Second) // Indexing and compaction finish.
	crashWithOpenSegment(t, store)
}

func measureStore(t *testing.T) {
	directory, random := *capacityDirectory, rand.New(rand.NewPCG(uint64(os.Getpid()), 0))
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4096, Max: 4096}); err != nil {
		t.Fatal(err)
	}
	evictFiles(directory, "*/*")
	evictFiles(directory, "logs/*/*")
	start := time.Now()
	store, err := storage.Open(newRealConfig(directory))
	if err != nil {
		t.Fatal(err)
	}
	finalLengths := map[cluster.EpochID]uint64{}
	_, entries := store.LoadProjections()
	for number, encoded := range entries {
		finalLengths[newLogID(uint64(number+1))], _ = strconv.ParseUint(strings.TrimSpace(string(encoded)), 10, 64)
	}
	store.Recover(finalLengths)
	if len(finalLengths) != capacityEpochs {
		t.Fatalf("recovered %d epochs, expected %d", len(finalLengths), capacityEpochs)
	}
	fmt.Printf("start=%v ", time.Since(start).Round(time.Millisecond))
	time.Sleep(3 * time.Second) // The recovered segment is indexed.

	// Read system calls bound the disk reads: they also count hits in the page cache.
	for _, readCount := range []int{100, 1000, 30_000, 1000} {
		callCount, start := readProcessCounter("io", "syscr"), time.Now()
		for range readCount {
			readBlob(t, store, formatFileName(1+random.Uint64N(capacityEpochs), random.IntN(filesPerEpoch)), random.IntN(*capacityBlobs/capacityEpochs/filesPerEpoch))
		}
		fmt.Printf("next_%d_reads=%.2fcalls,%v ", readCount, (readProcessCounter("io", "syscr")-callCount)/float64(readCount), (time.Since(start) / time.Duration(readCount)).Round(time.Microsecond))
	}
	const pageCount = 50
	start = time.Now()
	for range pageCount {
		query := protocol.Query{Kind: protocol.QueryFiles, After: formatFileName(0, random.IntN(filesPerEpoch)), Limit: protocol.MaxQueryLimit}
		if entries, err := store.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, query, showAll); err != nil || len(entries) != query.Limit {
			t.Fatalf("listing returned %d entries, %v", len(entries), err)
		}
	}
	fmt.Printf("page=%v ", (time.Since(start) / pageCount).Round(10*time.Microsecond))
	crashWithOpenSegment(t, store)
}
