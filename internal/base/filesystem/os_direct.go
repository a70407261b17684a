package filesystem

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/iouring"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// A write through io_uring can outlast a killed process, and with it the lock of its directory. It
// does keep its file open. So each process locks the byte at its own lockOffset of such a file, and
// waits for the other bytes before it syncs or overwrites the file of an earlier process.
var lockOffset = 1 + rand.Int64N(1<<62)

// directFile is written with direct I/O.
type directFile struct {
	osFile
	// hasDurableOverwrites is true if a write with RWF_DSYNC can replace a sync. FUSE, for one,
	// sends no sync for an asynchronous direct write.
	hasDurableOverwrites bool
	// lockOnce must succeed before a write through io_uring.
	lockOnce func() error
	pace     writePace
}

func newDirectFile(file osFile) *directFile {
	var status unix.Statfs_t
	_ = file.call("statfs", func(descriptor int) error { return unix.Fstatfs(descriptor, &status) }) // An unknown type is safe.
	file.isInMemory = status.Type == unix.TMPFS_MAGIC
	lock := func(descriptor int) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: lockOffset, Len: 1})
	}
	return &directFile{
		osFile: file, hasDurableOverwrites: status.Type == unix.EXT4_SUPER_MAGIC || status.Type == unix.XFS_SUPER_MAGIC,
		lockOnce: sync.OnceValue(func() error { return file.call("lock", lock) }),
	}
}

// WriteBuffers lets a quiet server write spare files without taking more processors.
func (f *directFile) WriteBuffers(buffers [][]byte, offset int64) error {
	if platform.HasFewProcessors() {
		if isDone, err := f.tryRingWrite(buffers, offset, false); isDone {
			return err
		}
	}
	return f.osFile.WriteBuffers(buffers, offset)
}

func (f *directFile) tryWriteAndSync(buffers [][]byte, offset int64) (isDone bool, err error) {
	defer func() { f.pace.endWrite(time.Now()) }()
	if f.pace.beginWrite(time.Now()) {
		return f.tryBlockingOverwrite(buffers, offset)
	}
	return f.tryRingWrite(buffers, offset, true)
}

// isDurableOverwrite reports whether RWF_DSYNC can replace the sync of a write that ends at end.
// Before Linux 6.7, ext4 did not sync the new size of a direct write with that flag.
func (f *directFile) isDurableOverwrite(descriptor int, end int64) bool {
	return f.hasDurableOverwrites && end <= readCachedSize(descriptor)
}

func (f *directFile) tryBlockingOverwrite(buffers [][]byte, offset int64) (isDone bool, err error) {
	if !f.hasDurableOverwrites || len(buffers) > maxWriteBuffers {
		return false, nil
	}
	sizeBytes := sumLengths(buffers)
	f.prepareToBlock()
	err = f.call("write", func(descriptor int) error {
		if !f.isDurableOverwrite(descriptor, offset+int64(sizeBytes)) {
			return nil
		}
		count, err := unix.Pwritev2(descriptor, buffers, offset, unix.RWF_DSYNC)
		isDone = count == sizeBytes
		return err
	})
	return isDone || err != nil, err
}

func sumLengths(buffers [][]byte) (sizeBytes int) {
	for _, data := range buffers {
		sizeBytes += len(data)
	}
	return sizeBytes
}

func (f *directFile) tryRingWrite(buffers [][]byte, offset int64, needsSync bool) (isDone bool, err error) {
	// A write to memory waits for nothing. Through a worker, it lowered the throughput by 13%.
	if f.isInMemory || len(buffers) == 0 || len(buffers) > maxWriteBuffers || f.lockOnce() != nil {
		return false, nil
	}
	sizeBytes := sumLengths(buffers)
	var operations []iouring.Operation
	err = f.call("write", func(descriptor int) error {
		switch {
		case !needsSync:
			operations = []iouring.Operation{iouring.NewWrite(descriptor, buffers, offset, 0)}
		case f.isDurableOverwrite(descriptor, offset+int64(sizeBytes)):
			operations = []iouring.Operation{iouring.NewWrite(descriptor, buffers, offset, unix.RWF_DSYNC)}
		default:
			operations = []iouring.Operation{iouring.NewWrite(descriptor, buffers, offset, 0), iouring.NewSync(descriptor)}
		}
		iouring.RunInOrder(operations)
		return nil
	})
	if err != nil {
		return true, err
	}
	count, err := operations[0].Result()
	if errors.Is(err, unix.ECANCELED) || err == nil && count < sizeBytes {
		return false, nil
	}
	if err != nil {
		return true, &fs.PathError{Op: "write", Path: f.Name(), Err: err}
	}
	_, err = operations[len(operations)-1].Result()
	if errors.Is(err, unix.ECANCELED) {
		return true, f.Sync()
	}
	if err != nil {
		return true, &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return true, nil
}

// readCachedSize returns the size of a file on ext4 or XFS, which needs no I/O, or zero after an error.
// An ordinary system call would wake the runtime's monitor thread.
func readCachedSize(descriptor int) int64 {
	var status unix.Statx_t
	var emptyPath byte
	_, _, _ = unix.RawSyscall6(unix.SYS_STATX, uintptr(descriptor), uintptr(unsafe.Pointer(&emptyPath)), unix.AT_EMPTY_PATH, unix.STATX_SIZE, uintptr(unsafe.Pointer(&status)), 0)
	return int64(status.Size)
}

// waitForEarlierProcesses returns once no other process has a write to the file in flight.
func waitForEarlierProcesses(descriptor int) {
	for _, lock := range []unix.Flock_t{{Type: unix.F_RDLCK, Len: lockOffset}, {Type: unix.F_RDLCK, Start: lockOffset + 1}, {Type: unix.F_UNLCK}} {
		// A filesystem without these locks gets no write through io_uring.
		_ = callSystem("lock", "", func() error { return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLKW, &lock) })
	}
}

// Sync covers the last writes of a killed process too.
func (f bufferedFile) Sync() error {
	f.prepareToBlock()
	return f.call("sync", func(descriptor int) error {
		waitForEarlierProcesses(descriptor)
		return unix.Fdatasync(descriptor)
	})
}
