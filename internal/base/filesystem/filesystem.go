// Package filesystem abstracts the file operations of the storage layer, so that
// it runs on the operating system and on a simulated disk that loses unsynced data.
package filesystem

import (
	"errors"
	"io"
	"syscall"
)

// Flags select how a file is opened. The zero value opens an existing file for
// buffered reads.
type Flags uint8

const (
	// Create makes a new, writable file. It fails with fs.ErrExist if path exists.
	Create Flags = 1 << iota
	// Direct bypasses the page cache where the filesystem supports that. Offsets,
	// lengths and buffer addresses must then be multiples of 4,096.
	Direct
	// Update opens an existing file for writes too.
	Update
)

// ErrLocked reports that another process holds a directory's lock.
var ErrLocked = errors.New("locked by another process")

// IsNoSpace reports whether err means that the disk or the quota is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsResourceShortage reports whether err means that the process or the kernel lacked
// descriptors or memory. Such an error says nothing about a disk or its files.
func IsResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// Space is the capacity of the disk that holds a directory.
type Space struct {
	TotalBytes, AvailableBytes uint64
	// LacksInodes is true if AvailableBytes is 0 because too few inodes are free.
	LacksInodes bool
	// IsInMemory is true for a filesystem without a device, whose syncs cost nothing.
	IsInMemory bool
	// HasFastAllocatedWrites is true if File.Allocate of a Direct file does most of the work of later writes.
	HasFastAllocatedWrites bool
	// Filesystem identifies a mounted filesystem among those of all machines. It is empty if unknown.
	Filesystem string
}

// FileSystem is safe for concurrent use. A change to a directory is durable only
// after SyncDirectory, and a file's content only after File.Sync. An absent path
// gives an error that wraps fs.ErrNotExist.
type FileSystem interface {
	Open(path string, flags Flags) (File, error)
	// MakeDirectory creates path and its parents, unless they exist.
	MakeDirectory(path string) error
	// List returns the sorted names in directory.
	List(directory string) ([]string, error)
	// Remove deletes a file or a directory tree. An absent path is not an error.
	Remove(path string) error
	// Rename atomically replaces newPath, which is on the same disk as oldPath. Between two
	// directories, each one's change is durable only after its own SyncDirectory.
	Rename(oldPath, newPath string) error
	SyncDirectory(directory string) error
	// Lock takes an exclusive lock on directory, or fails with ErrLocked. The lock
	// ends with Close or with the process.
	Lock(directory string) (io.Closer, error)
	MeasureSpace(directory string) (Space, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteBuffers writes the concatenation of buffers at offset. After an error any
	// part of it may have been written.
	WriteBuffers(buffers [][]byte, offset int64) error
	// Allocate extends the file to sizeBytes and reserves that disk space. For a Direct
	// file it fails with errors.ErrUnsupported if the filesystem can do that only by writing.
	Allocate(sizeBytes int64) error
	// Truncate shortens the file to sizeBytes, which is at most its size.
	Truncate(sizeBytes int64) error
	// Sync makes the content and the size durable. After an error the unsynced bytes
	// are lost, even if a later Sync succeeds and buffered reads return them.
	Sync() error
	Size() (int64, error)
	Stamp() (Stamp, error)
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}
