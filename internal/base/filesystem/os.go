package filesystem

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// maxWriteBuffers is IOV_MAX.
	maxWriteBuffers = 1024
	// With fewer free inodes than reservedInodeCount, a disk has no available space.
	reservedInodeCount = 256
)

// OS is the FileSystem of a Linux process.
type OS struct{}

// Open implements FileSystem.
func (OS) Open(path string, flags Flags) (File, error) {
	mode := unix.O_RDONLY
	if flags&Create != 0 {
		mode = unix.O_RDWR | unix.O_CREAT | unix.O_EXCL
	} else if flags&Update != 0 {
		mode = unix.O_RDWR
	}
	var descriptor int
	err := callSystem("open", path, func() (err error) {
		descriptor, err = unix.Open(path, mode|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	if flags&Update != 0 {
		waitForEarlierProcesses(descriptor)
	}
	if flags&Direct != 0 {
		// A filesystem without direct I/O returns EINVAL, and the file stays buffered. Its
		// cached pages are dropped, because a failed sync leaves pages that the device lacks.
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT); err != nil {
			_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		}
	}
	file := osFile{File: os.NewFile(uintptr(descriptor), path)}
	if flags == Create || flags == Update {
		return writeBehindFile{file}, nil
	}
	if flags == 0 {
		file.isInMemory = isInMemory(descriptor)
		return bufferedFile{file}, nil
	}
	return newDirectFile(file), nil
}

// MakeDirectory implements FileSystem.
func (OS) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

// List implements FileSystem.
func (OS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// Remove implements FileSystem.
func (OS) Remove(path string) error {
	platform.PrepareToBlock()
	return os.RemoveAll(path)
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(directory string) error {
	platform.PrepareToBlock()
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// Lock implements FileSystem with flock(2) on the directory itself.
func (OS) Lock(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	err = osFile{File: file}.call("lock", func(descriptor int) error {
		err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return ErrLocked
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return directoryLock{file}, nil
}

type directoryLock struct{ file *os.File }

// Close unlocks explicitly, because a child process shares the descriptor between its fork and its exec.
func (l directoryLock) Close() error {
	err := osFile{File: l.file}.call("unlock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_UN) })
	return errors.Join(err, l.file.Close())
}

// CreateAndLock creates a private directory on the operating system's filesystem if
// necessary, and locks it like OS.Lock.
func CreateAndLock(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := OS{}.Lock(directory)
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("directory %s is in use by another process", directory)
	}
	return lock, err
}

// MeasureSpace implements FileSystem.
func (OS) MeasureSpace(directory string) (Space, error) {
	var status unix.Statfs_t
	err := callSystem("statfs", directory, func() error { return unix.Statfs(directory, &status) })
	return convertSpace(status), err
}

func convertSpace(status unix.Statfs_t) Space {
	// Frsize is the unit of the counts. Bsize is the preferred size of a transfer, and differs on FUSE and virtiofs.
	blockBytes := uint64(status.Frsize)
	space := Space{TotalBytes: status.Blocks * blockBytes, AvailableBytes: status.Bavail * blockBytes, IsInMemory: status.Type == unix.TMPFS_MAGIC, Filesystem: identifyFilesystem(status.Fsid)}
	space.HasFastAllocatedWrites = space.IsInMemory
	// A filesystem that allocates inodes on demand reports no total.
	if status.Files > 0 && status.Ffree < reservedInodeCount {
		// XFS derives its free inodes from its free blocks.
		space.LacksInodes = status.Bavail >= reservedInodeCount
		space.AvailableBytes = 0
	}
	return space
}

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// identifyFilesystem qualifies id with the kernel's boot ID, because XFS uses the device number, and cloned disks have equal IDs.
func identifyFilesystem(id unix.Fsid) string {
	bootID, err := readBootID()
	if err != nil || id == (unix.Fsid{}) {
		return ""
	}
	return fmt.Sprintf("%.8s-%08x%08x", bootID, uint32(id.Val[0]), uint32(id.Val[1]))
}

type osFile struct {
	*os.File
	// isInMemory may be true if the filesystem has no device.
	isInMemory bool
}

// prepareToBlock precedes the calls that usually wait for the device.
func (f osFile) prepareToBlock() {
	if !f.isInMemory {
		platform.PrepareToBlock()
	}
}

func (f osFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.prepareToBlock()
	return f.File.ReadAt(destination, offset)
}

func (f osFile) WriteBuffers(buffers [][]byte, offset int64) error {
	f.prepareToBlock()
	return f.call("write", func(descriptor int) error {
		for len(buffers) > 0 {
			count, err := unix.Pwritev(descriptor, buffers[:min(len(buffers), maxWriteBuffers)], offset)
			if err != nil {
				return err
			}
			offset += int64(count)
			for len(buffers) > 0 && count >= len(buffers[0]) {
				count -= len(buffers[0])
				buffers = buffers[1:]
			}
			if count > 0 {
				buffers = append([][]byte{buffers[0][count:]}, buffers[1:]...)
			}
		}
		return nil
	})
}

func (f osFile) allocateBlocks(sizeBytes int64) error {
	return f.call("allocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, sizeBytes) })
}

func (f osFile) Allocate(sizeBytes int64) error {
	err := f.allocateBlocks(sizeBytes)
	if errors.Is(err, errors.ErrUnsupported) {
		return f.WriteBuffers([][]byte{make([]byte, sizeBytes)}, 0)
	}
	return err
}

func (f osFile) Sync() error {
	f.prepareToBlock()
	return f.call("sync", unix.Fdatasync)
}

func (f osFile) Size() (int64, error) {
	stamp, err := f.Stamp()
	return stamp.SizeBytes, err
}

func (f osFile) Stamp() (Stamp, error) {
	information, err := f.Stat()
	if err != nil {
		return Stamp{}, err
	}
	return NewStamp(information), nil
}

// call runs function with a descriptor that a concurrent Close cannot release.
func (f osFile) call(operation string, function func(descriptor int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := conn.Control(func(descriptor uintptr) {
		err = callSystem(operation, f.Name(), func() error { return function(int(descriptor)) })
	})
	return errors.Join(controlErr, err)
}

// callSystem repeats function while a signal interrupts it.
func callSystem(operation, path string, function func() error) error {
	for {
		switch err := function(); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: operation, Path: path, Err: err}
		}
	}
}
