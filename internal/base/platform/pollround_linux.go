package platform

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// pollEvent is an eventfd in the runtime's poller, which is edge-triggered. Each write is an edge,
// so nobody reads the counter, which cannot overflow.
var pollEvent struct {
	mutex sync.Mutex
	raw   syscall.RawConn
}

// openPollEvent returns nil while the process has no free descriptor.
func openPollEvent() syscall.RawConn {
	pollEvent.mutex.Lock()
	defer pollEvent.mutex.Unlock()
	if pollEvent.raw == nil {
		if descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
			pollEvent.raw, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // Fails only for a nil file.
		}
	}
	return pollEvent.raw
}

// WaitForPoll implements PollWaiter. A timer would not do, since its task passes the run queue.
// Neither would runtime.Gosched, since the runtime polls only once that queue is empty, or after 10 ms.
func (System) WaitForPoll() (processorCount int) {
	if event := openPollEvent(); event != nil {
		isWritten := false
		// After an error, nothing is waited for.
		_ = event.Read(func(descriptor uintptr) (isDone bool) {
			if isWritten {
				return true
			}
			isWritten = true
			_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
			return err != nil
		})
	}
	return runtime.GOMAXPROCS(0)
}
