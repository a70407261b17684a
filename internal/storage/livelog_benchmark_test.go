package storage_test

import (
	"fmt"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage"
)

func readCPUTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // Both clocks exist on Linux.
	return time.Duration(now.Nano())
}

// BenchmarkLiveLog writes batches of about 1 MiB to TMPDIR at up to 2.1 GB/s, so -benchtime 8200x is 8 packs. It reports the CPU
// time per blob of the writing thread, and of the whole process. Neither includes building the batches.
func BenchmarkLiveLog(b *testing.B) {
	const meanMixedBytes = 13400
	for _, shape := range [][2]int{{4096, 512}, {meanMixedBytes, 9000}, {record.MaxBlobBytes, 16}} {
		for _, hasArchive := range []bool{false, true} {
			b.Run(fmt.Sprintf("blob_bytes=%d/files=%d/archive=%t", shape[0], shape[1], hasArchive), func(b *testing.B) {
				measureLiveLog(b, newWorkload(1, shape[1], shape[0]), hasArchive)
			})
		}
	}
}

func measureLiveLog(b *testing.B, w *workload, hasArchive bool) {
	const batchBytes, batchInterval = 1 << 20, 500 * time.Microsecond
	config := newRealConfig(filepath.Join(b.TempDir(), "log"))
	if hasArchive {
		config.ArchiveDirectories, config.PackBytes = []string{filepath.Join(b.TempDir(), "archive")}, 1<<30
	}
	var committedBytes atomic.Uint64
	config.Chain.FindCommittedLength = func(cluster.EpochID) storage.CommittedLength {
		return storage.CommittedLength{Bytes: committedBytes.Load()}
	}
	store := openStore(b, config)
	defer store.Close()
	store.StartArchiver()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var buildTime, writeTime time.Duration
	start, processStart := time.Now(), readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	for iteration := uint64(1); b.Loop(); iteration++ {
		time.Sleep(time.Until(start.Add(time.Duration(iteration) * batchInterval)))
		if w.length >= iteration*batchBytes {
			continue
		}
		buildStart := readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		built, bytes := w.buildBatch(max(1, batchBytes/len(w.payload)))
		writeStart := readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		if err := store.Write([]*batch.Batch{built}); err != nil {
			b.Fatal(err)
		}
		buildTime += writeStart - buildStart
		writeTime += readCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - writeStart
		bytes.Release()
		committedBytes.Store(w.length)
	}
	for hasArchive && w.length-store.Health().ArchivedBytes >= config.PackBytes {
		time.Sleep(10 * time.Millisecond)
	}
	b.SetBytes(batchBytes)
	b.ReportMetric(float64(writeTime)/float64(w.blobCount), "writer-ns/blob")
	b.ReportMetric(float64(readCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID)-processStart-buildTime)/float64(w.blobCount), "process-ns/blob")
	b.ReportMetric(time.Since(start).Seconds(), "s-until-archived")
}
