package platform

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// idlePollEvents holds eventfds in the runtime's poller, which is edge-triggered. Each write is an edge, so nobody reads
// the counter, which cannot overflow. Each waiter takes its own: a file's read lock is unfair, so one pacer would starve another.
var idlePollEvents struct {
	mutex  sync.Mutex
	events []syscall.RawConn
}

// acquirePollEvent returns nil while the process has no free descriptor.
func acquirePollEvent() (event syscall.RawConn) {
	idlePollEvents.mutex.Lock()
	defer idlePollEvents.mutex.Unlock()
	if count := len(idlePollEvents.events); count > 0 {
		event, idlePollEvents.events = idlePollEvents.events[count-1], idlePollEvents.events[:count-1]
	} else if descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		event, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // Fails only for a nil file.
	}
	return event
}

func releasePollEvent(event syscall.RawConn) {
	idlePollEvents.mutex.Lock()
	defer idlePollEvents.mutex.Unlock()
	idlePollEvents.events = append(idlePollEvents.events, event)
}

// WaitForPoll implements PollWaiter. A timer would not do, since its task passes the run queue.
// Neither would runtime.Gosched, since the runtime polls only once that queue is empty, or after 10 ms.
func (System) WaitForPoll() (processorCount int) {
	if event := acquirePollEvent(); event != nil {
		defer releasePollEvent(event)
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
