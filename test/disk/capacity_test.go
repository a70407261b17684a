//go:build linux && long

package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/catalog/pebblecatalog"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var (
	capacityBlobs     = flag.Int("capacity-blobs", 0, "run TestCapacity with this many blobs, a multiple of 1,000,000")
	capacityDirectory = flag.String("capacity-directory", "", "keep the cluster of TestCapacity here, and reuse it if it exists")
)

const (
	archiveEpochs = 1000
	filesPerEpoch = 1000
	tailIndex     = cluster.ReplicaCount - 1
	// Each crash leaves openBlobs in a segment without an index.
	openBlobs = 100_000
)

var tinyBlob = []byte("0123456789abcdef")

func formatArchiveFile(log cluster.EpochID, number int) string {
	return record.FileName{Prefix: fmt.Sprintf("instrument-%04d", number), Epoch: log, Counter: uint32(number)}.String()
}

// writeArchiveLog writes one epoch's log, in which the files alternate, and returns its length.
func writeArchiveLog(t *testing.T, store *storage.Store, log cluster.EpochID) (length uint64) {
	const blobsPerBatch = 20_000
	files := make([]string, filesPerEpoch)
	sum := checksum.Compute(tinyBlob)
	blobCount := *capacityBlobs / archiveEpochs
	for number := range files {
		files[number] = formatArchiveFile(log, number)
	}
	items := make([]batch.Item, 0, blobsPerBatch)
	for number := range blobCount {
		file := number % filesPerEpoch
		ordinal := uint64(number / filesPerEpoch)
		sequence := log.Number<<20 + ordinal
		items = append(items, batch.Item{Payload: tinyBlob, Record: record.Record{
			Kind: record.KindAppend, Name: files[file], Offset: ordinal * uint64(len(tinyBlob)), Length: uint64(len(tinyBlob)), Checksum: sum,
			Request: record.RequestID{Writer: record.Digest{byte(file), byte(file >> 8)}, Sequence: sequence + 1}, Acknowledged: sequence,
		}})
		if len(items) == blobsPerBatch || number == blobCount-1 {
			built, data := batch.Build(batch.Header{Log: log, Offset: length, Watermark: length}, items)
			testutil.RequireNoError(t, store.Write([]*batch.Batch{built}))
			length = built.Range().End
			items = items[:0]
			data.Release()
		}
	}
	store.CloseSegments(log)
	return length
}

// generateArchive extends the history of a stopped server. The servers later restore
// the new epochs to the registry.
func generateArchive(t *testing.T, clusterID string, server localcluster.Node) {
	store, err := storage.Open(storage.Config{
		ClusterID: clusterID, ServerName: server.Name, Directories: server.DataDirectories,
		Runtime: platform.System{}, FileSystem: filesystem.OS{}, OpenCatalog: pebblecatalog.Open,
	})
	testutil.RequireNoError(t, err)
	_, stored := store.LoadProjections()
	latest, err := cluster.DecodeProjection(stored[len(stored)-1])
	testutil.RequireNoError(t, err)
	store.Recover(nil)
	var length uint64
	for number := range archiveEpochs + 1 {
		next := latest.Configuration
		next.Epoch = latest.Epoch + 1
		next.Parent = latest.ID()
		next.Seals = []cluster.Seal{{Epoch: latest.Epoch, Length: length}}
		next.Reason = "generated"
		latest = cluster.NewProjection(next)
		testutil.RequireNoError(t, store.PutProjection(latest.Epoch, latest.Encoded()))
		if number < archiveEpochs {
			length = writeArchiveLog(t, store, latest.ID())
		}
	}
	time.Sleep(3 * time.Second) // Indexing and compaction finish.
	testutil.RequireNoError(t, store.Close())
}

// cloneServer replaces the directory of target. Segments and indexes become hard links.
func cloneServer(t *testing.T, source, target localcluster.Node) {
	from, to := source.DataDirectories[0], target.DataDirectories[0]
	testutil.RequireNoError(t, os.RemoveAll(to))
	testutil.RequireNoError(t, filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		targetPath := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil || entry.Name() == "ballast":
			return err
		case entry.IsDir():
			return os.Mkdir(targetPath, 0o700)
		case strings.HasPrefix(path, filepath.Join(from, "logs")):
			return os.Link(path, targetPath)
		}
		data, err := os.ReadFile(path)
		if err == nil && strings.HasPrefix(entry.Name(), "identity") {
			data = bytes.ReplaceAll(data[:len(data)-8], []byte(source.Name), []byte(target.Name))
			data = codec.AppendUint64(data, uint64(checksum.Compute(data)))
		}
		return errors.Join(err, os.WriteFile(targetPath, data, 0o600))
	}))
}

// evictFiles drops the files below directory from the page cache.
func evictFiles(t *testing.T, directory string) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if file, err := os.Open(path); err == nil {
			return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		return err
	}))
}

func appendTinyBlobs(t *testing.T, store *client.Client, blobCount int) {
	platform.RunParallel(platform.System{}, blobCount, 1000, func(number int) {
		if _, err := store.Append(t.Context(), fmt.Sprintf("live-%d", number%100), tinyBlob); err != nil {
			t.Error(err)
		}
	})
}

// countFileReads returns the successful pread64 and preadv2 calls of process pid during
// action. They bound its reads of file data from the disk, because they include hits in the page cache.
func countFileReads(t *testing.T, pid int, action func()) int {
	path := filepath.Join(t.TempDir(), "trace")
	tracer := exec.Command("strace", "-f", "-e", "trace=pread64,preadv2", "-e", "status=successful", "-o", path, "-p", fmt.Sprint(pid))
	diagnostics, err := tracer.StderrPipe()
	testutil.RequireNoError(t, errors.Join(err, tracer.Start()))
	_, err = diagnostics.Read(make([]byte, 1)) // strace reports that it has attached.
	testutil.RequireNoError(t, err)
	action()
	testutil.RequireNoError(t, tracer.Process.Signal(os.Interrupt))
	_ = tracer.Wait() // It ends with the signal.
	trace, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return bytes.Count(trace, []byte("pread64(")) + bytes.Count(trace, []byte("preadv2("))
}

// waitForCompaction returns once the catalog's tables stop changing, so that a trace has only lookups.
func waitForCompaction(t *testing.T, directory string) {
	var previous, tables []string
	for tables == nil || !slices.Equal(previous, tables) {
		time.Sleep(time.Second)
		previous = tables
		tables = listFiles(t, directory, "catalog-*/*.sst")
	}
}

func readPeakMemoryMiB(t *testing.T, pid int) (sizeKiB int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	testutil.RequireNoError(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &sizeKiB)
	testutil.RequireNoError(t, err)
	return sizeKiB >> 10
}

// TestCapacity prints the figures of journal/capacity-runs.md. It needs strace.
func TestCapacity(t *testing.T) {
	if *capacityBlobs == 0 {
		t.Skip("set -capacity-blobs to run this measurement")
	}
	if fileCount := archiveEpochs * filesPerEpoch; *capacityBlobs < 0 || *capacityBlobs%fileCount != 0 {
		t.Fatalf("-capacity-blobs = %d, expected a positive multiple of %d, the number of files", *capacityBlobs, fileCount)
	}
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4096, Max: 4096}))
	config := localcluster.Config{
		Executable: clustertest.BuildExecutable(t), Directory: cmp.Or(*capacityDirectory, t.TempDir()), Chains: 1, RegistryNodes: 1,
		ServerArguments: []string{"--scrub-rate", "0"},
	}
	if !localcluster.Exists(config.Directory) {
		empty := clustertest.Start(t, config)
		start := time.Now()
		empty.Stop()
		servers := empty.Nodes()
		generateArchive(t, empty.ClusterID(), servers[0])
		cloneServer(t, servers[0], servers[1])
		cloneServer(t, servers[0], servers[2])
		t.Logf("generated in %v", time.Since(start).Round(time.Second))
	}
	// The whole cluster restarts each time, because probation doubles with every crash.
	for _, missedBlobs := range []int{20_000, 20_000, 20_000, 500_000, 500_000, 500_000} {
		processes := clustertest.Start(t, config)
		measureRestart(t, processes, missedBlobs)
		processes.Stop()
	}
}

func readServerStatus(t *testing.T, store *client.Client, name string) client.ServerStatus {
	status, err := store.Status(t.Context())
	testutil.RequireNoError(t, err)
	position := slices.IndexFunc(status.Servers, func(server client.ServerStatus) bool { return server.Name == name })
	if position < 0 {
		t.Fatalf("%s did not answer", name)
	}
	return status.Servers[position]
}

func measureRestart(t *testing.T, processes *localcluster.Cluster, missedBlobs int) {
	store := clustertest.OpenClient(t, processes.ClientConfig())
	defer store.Close()
	history, err := store.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	var logs []cluster.EpochID
	for _, projection := range history {
		if projection.Reason == "generated" && len(logs) < archiveEpochs {
			logs = append(logs, projection.ID())
		}
	}
	server := processes.Nodes()[tailIndex]
	appendTinyBlobs(t, store, openBlobs)
	storedBytes := readServerStatus(t, store, server.Name).StoredBytes
	testutil.RequireNoError(t, processes.Kill(server.Name))
	appendTinyBlobs(t, store, missedBlobs)
	evictFiles(t, server.DataDirectories[0])

	start := time.Now()
	testutil.RequireNoError(t, processes.Restart(server.Name))
	testutil.WaitUntil(t, "the server answers", func() error {
		prober, err := client.New(processes.ClientConfig())
		testutil.RequireNoError(t, err)
		defer prober.Close()
		if _, err = prober.Direct(server.Address, 1).FileSize(t.Context(), formatArchiveFile(logs[0], 0)); !errors.Is(err, client.ErrWrongEpoch) {
			return fmt.Errorf("error = %w, expected wrong_epoch", err)
		}
		return nil
	})
	answerTime := time.Since(start)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.WaitTimeout)
	defer cancel()
	testutil.RequireNoError(t, processes.WaitUntilHealthy(ctx))
	rejoinTime := time.Since(start)
	status := readServerStatus(t, store, server.Name)
	report := fmt.Sprintf("missed_blobs=%d missed_bytes=%d fetched_bytes=%d stored_bytes=%d answer=%v rejoin=%v", missedBlobs, status.StoredBytes-storedBytes,
		status.Counters.RepairedBytes, status.StoredBytes, answerTime.Round(time.Millisecond), rejoinTime.Round(10*time.Millisecond))

	history, err = store.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	latest := history[len(history)-1]
	pid := processes.Nodes()[tailIndex].PID
	if latest.Tail().Name != server.Name {
		t.Fatalf("tail = %s, expected %s", latest.Tail().Name, server.Name)
	}
	readBlobs := func(readCount int) {
		for range readCount {
			offset := rand.IntN(*capacityBlobs/archiveEpochs/filesPerEpoch) * len(tinyBlob)
			actual, err := store.Read(t.Context(), formatArchiveFile(logs[rand.IntN(len(logs))], rand.IntN(filesPerEpoch)), int64(offset), int64(len(tinyBlob)))
			if err != nil || !bytes.Equal(actual, tinyBlob) {
				t.Fatalf("Read = %q, %v; expected %q", actual, err, tinyBlob)
			}
		}
	}
	waitForCompaction(t, server.DataDirectories[0])
	for _, readCount := range []int{100, 500} {
		report += fmt.Sprintf(" reads_per_blob(next %d)=%.2f", readCount, float64(countFileReads(t, pid, func() { readBlobs(readCount) }))/float64(readCount))
	}
	const pageCount = 50
	start = time.Now()
	for range pageCount {
		fileCount := 0
		for _, err := range store.ListFiles(t.Context(), fmt.Sprintf("instrument-%04d", rand.IntN(filesPerEpoch))) {
			testutil.RequireNoError(t, err)
			fileCount++
		}
		if fileCount != archiveEpochs {
			t.Fatalf("listed %d files, expected %d", fileCount, archiveEpochs)
		}
	}
	t.Logf("%s page=%v peak_memory=%dMiB descriptors=%d", report, (time.Since(start) / pageCount).Round(100*time.Microsecond),
		readPeakMemoryMiB(t, pid), len(listFiles(t, fmt.Sprintf("/proc/%d/fd/*", pid))))
}
