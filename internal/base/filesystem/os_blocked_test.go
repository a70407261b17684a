package filesystem

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// lockPipe returns a function that blocks its thread uninterruptibly until the test ends, like a read
// from a hung disk. It needs the mutex of a pipe, which a splice holds while it waits for a socket.
func lockPipe(t *testing.T, tasks *sync.WaitGroup) (blockThread func()) {
	t.Helper()
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	tasks.Go(func() { _, _ = unix.Splice(sockets[0], nil, pipe[1], nil, 1, 0) })
	t.Cleanup(func() {
		_ = unix.Close(sockets[1])
		tasks.Wait()
		for _, descriptor := range []int{sockets[0], pipe[0], pipe[1]} {
			_ = unix.Close(descriptor)
		}
	})
	return func() { _, _ = unix.IoctlGetInt(pipe[0], unix.TIOCINQ) }
}

func TestWriteAndSyncReturnsWhileOtherThreadsAreBlocked(t *testing.T) {
	// With one processor, the thread that has started a write runs the next task.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	file, err := OS{}.Open(makePathOnDisk(t), Create|Direct)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	var tasks sync.WaitGroup
	var writeCount atomic.Int64
	blockThread := lockPipe(t, &tasks)
	result := make(chan error, 1)
	tasks.Go(func() {
		var err error
		for ; err == nil && writeCount.Load() < 16; writeCount.Add(1) {
			tasks.Go(blockThread)
			err = writeAfterAPause(file, [][]byte{newBlock(1)}, 0)
		}
		result <- err
	})
	select {
	case err = <-result:
	case <-time.After(time.Minute):
		err = os.ErrDeadlineExceeded
	}
	if err != nil {
		t.Errorf("after %d writes: %v", writeCount.Load(), err)
	}
}
