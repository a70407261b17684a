"""Cat with AppendedBetween and ResumeFrom keeps every older blob of the prefix in memory.

It needs `go`. $CHAINSTORE_SOURCE is the checkout whose client package is used.
--control repeats the second Cat without ResumeFrom.
"""
import os, shutil, subprocess, sys, traceback
import harness

PROGRAM = '''package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func appendBlobs(store *client.Client, blobCount int) {
	var group sync.WaitGroup
	for range 1000 {
		group.Go(func() {
			for range blobCount / 1000 {
				_, err := store.Append(context.Background(), "lab/camera", []byte("frame"))
				checkError(err)
			}
		})
	}
	group.Wait()
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// main prints the peak growth of the heap during the second Cat, in MiB.
func main() {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("CHAINSTORE_ENDPOINTS"), ",")})
	checkError(err)
	appendBlobs(store, 1_000_000)
	options := []client.CatOption{client.LowMemory(), client.AppendedBetween(time.Now(), time.Time{})}
	appendBlobs(store, 60_000)
	var position client.Position
	for blob, err := range store.Cat(context.Background(), "lab/camera", options...) {
		checkError(err)
		position.Add(blob)
	}
	if os.Args[1] == "resume" {
		options = append(options, client.ResumeFrom(&position))
	}
	debug.SetGCPercent(10)
	runtime.GC()
	baseBytes := measureHeap()
	var peakBytes atomic.Int64
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			peakBytes.Store(max(peakBytes.Load(), measureHeap()-baseBytes))
		}
	}()
	for _, err := range store.Cat(context.Background(), "lab/camera", options...) {
		checkError(err)
	}
	fmt.Println(peakBytes.Load() >> 20)
}
'''


def build_program(directory):
    source = os.path.abspath(os.environ["CHAINSTORE_SOURCE"])
    os.mkdir(directory)
    open(directory + "/main.go", "w").write(PROGRAM)
    open(directory + "/go.mod", "w").write(
        f"module instrument\ngo 1.26.0\nrequire github.com/rivenmoor/chainstore v0.0.0\nreplace github.com/rivenmoor/chainstore => {source}\n")
    shutil.copy(source + "/go.sum", directory)
    subprocess.run(["go", "build", "-mod=mod", "-o", "instrument", "."], cwd=directory, check=True)
    return directory + "/instrument"


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1") as cluster:
        program = build_program(cluster.root + "/instrument")
        peak_mib = int(subprocess.check_output([program, "restart" if is_control else "resume"], env=cluster.environment))
        print("expected: about 19 MiB (16 MiB, and 3 bytes for each of 1,060,000 blobs)")
        print(f"got:      {peak_mib} MiB of heap")
        return 1 if peak_mib > 40 else 0


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
