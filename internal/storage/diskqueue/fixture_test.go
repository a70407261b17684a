package diskqueue_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
)

const (
	mebibyte = 1 << 20
	// pageBytes is the size of a small read.
	pageBytes = 4096
)

// fixture is a queue on a simulated disk. All durations are virtual.
type fixture struct {
	*testing.T
	scheduler *scheduler.Scheduler
	process   *scheduler.Process
	disk      *timeddisk.Disk
	queue     *diskqueue.Queue
}

var connectionCount atomic.Uint64

// newRequester returns the requester of a new connection.
func newRequester(class diskqueue.Class) diskqueue.Requester {
	caller := admission.Caller{ID: admission.NewConnectionID(connectionCount.Add(1)), Cancellation: &admission.Cancellation{}}
	return diskqueue.Requester{Class: class, Caller: caller}
}

// sparseFileSystem has endless files that discard writes, and whose reads leave the destination unchanged.
type sparseFileSystem struct{ filesystem.FileSystem }

type sparseFile struct{ filesystem.File }

func (sparseFileSystem) Open(string, filesystem.Flags) (filesystem.File, error) {
	return sparseFile{}, nil
}

func (sparseFile) ReadAt(destination []byte, _ int64) (int, error) { return len(destination), nil }
func (sparseFile) WriteBuffers([][]byte, int64) error              { return nil }
func (sparseFile) Sync() error                                     { return nil }

func (f sparseFile) ReadPageCache(destination []byte, offset int64) (int, error) {
	return f.ReadAt(destination, offset)
}

// scratch is the destination of every read of a sparseFile.
var scratch = buffer.Get(16 * mebibyte).Bytes

func runFixture(t *testing.T, model timeddisk.Model, steps func(f *fixture)) {
	f := &fixture{T: t, scheduler: scheduler.New(1)}
	f.process = f.scheduler.NewProcess("server")
	f.disk, f.queue = timeddisk.New(f.scheduler, sparseFileSystem{}, "/", model), diskqueue.New(f.process)
	f.process.Go(func() {
		steps(f)
		f.scheduler.Stop(nil)
	})
	if err := f.scheduler.Run(); err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) openFile(path string, flags filesystem.Flags) filesystem.File {
	file, err := f.disk.Open(path, flags)
	f.expectNoError(err)
	return file
}

func (f *fixture) expectNoError(err error) {
	f.Helper()
	if err != nil {
		f.Error(err)
	}
}

// readRandom reads sizeBytes that are not cached.
func (f *fixture) readRandom(requester diskqueue.Requester, file filesystem.File, sizeBytes int) error {
	_, err := f.queue.ReadAt(requester, file, scratch[:sizeBytes], f.scheduler.Random.Int64N(1<<30)*pageBytes)
	return err
}

func (f *fixture) measureTime(action func()) time.Duration {
	start := f.scheduler.Now()
	action()
	return f.scheduler.Now() - start
}

func (f *fixture) runParallel(count int, task func(index int)) {
	platform.RunParallel(f.process, count, count, task)
}

// latencies has one element per completed operation.
type latencies struct{ values []time.Duration }

func (l *latencies) computeMedian() time.Duration {
	return slices.Sorted(slices.Values(l.values))[len(l.values)/2]
}

// startLoop repeats operation on taskCount tasks until the test ends.
func (f *fixture) startLoop(taskCount int, operation func() error) *latencies {
	result := &latencies{}
	for range taskCount {
		f.process.Go(func() {
			for {
				latency := f.measureTime(func() { f.expectNoError(operation()) })
				result.values = append(result.values, latency)
			}
		})
	}
	return result
}

func (f *fixture) startReaders(requester diskqueue.Requester, taskCount, sizeBytes int) *latencies {
	file := f.openFile("/pack", filesystem.Direct)
	return f.startLoop(taskCount, func() error { return f.readRandom(requester, file, sizeBytes) })
}

func (f *fixture) startLiveLog() *latencies {
	const batchBytes = 256 << 10
	file := f.openFile("/log", filesystem.Create)
	return f.startLoop(1, func() error {
		return f.queue.Run(diskqueue.Requester{}, batchBytes, func() error {
			f.expectNoError(file.WriteBuffers([][]byte{scratch[:batchBytes]}, 0))
			return file.Sync()
		})
	})
}
