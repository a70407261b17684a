package filesystem

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// Detacher runs calls that may never return.
type Detacher interface {
	// RunCall runs call on another task, and returns nil once that has returned. After an error, call either
	// never starts, or is followed by discard when it returns.
	RunCall(call, discard func()) error
	// RunRead is RunCall for a call that takes little time on a working disk.
	RunRead(call, discard func()) error
	// CloseFile closes file, in the background if its disk is known to hang.
	CloseFile(file File) error
}

// Detach returns a view of fileSystem whose calls, except Lock, go through detacher. They use none of
// the caller's buffers without retaining them, so a call that detacher abandons can have a late effect only on the disk.
func Detach(fileSystem FileSystem, detacher Detacher) FileSystem {
	return detachedFileSystem{fileSystem, detacher}
}

func callForResult[Result any](detacher Detacher, call func() (Result, error)) (Result, error) {
	var result, zero Result
	var err error
	if refusal := detacher.RunCall(func() { result, err = call() }, func() {}); refusal != nil {
		return zero, refusal
	}
	return result, err
}

// RunDetached returns the error of call, or that of detacher, in which case call may still be running.
func RunDetached(detacher Detacher, call func() error) error {
	_, err := callForResult(detacher, func() (any, error) { return nil, call() })
	return err
}

type detachedFileSystem struct {
	FileSystem
	detacher Detacher
}

// OpenDetached runs open through run, a method of Detacher. It closes a file that arrives after an error.
func OpenDetached[Handle io.Closer](run func(call, discard func()) error, open func() (Handle, error)) (Handle, error) {
	var file, zero Handle
	var err error
	closeFile := func() {
		if err == nil {
			_ = file.Close() // It was not used.
		}
	}
	if refusal := run(func() { file, err = open() }, closeFile); refusal != nil {
		return zero, refusal
	}
	return file, err
}

func (f detachedFileSystem) Open(path string, flags Flags) (File, error) {
	run := f.detacher.RunRead
	if flags&(Create|Update) != 0 {
		run = f.detacher.RunCall
	}
	file, err := OpenDetached(run, func() (File, error) { return f.FileSystem.Open(path, flags) })
	if err != nil {
		return nil, err
	}
	detached := &detachedFile{file, f.detacher}
	if cached, hasCache := file.(CachedFile); hasCache {
		return &detachedCachedFile{detached, cached}, nil
	}
	return detached, nil
}

func (f detachedFileSystem) MakeDirectory(path string) error {
	return RunDetached(f.detacher, func() error { return f.FileSystem.MakeDirectory(path) })
}

func (f detachedFileSystem) List(directory string) ([]string, error) {
	return callForResult(f.detacher, func() ([]string, error) { return f.FileSystem.List(directory) })
}

func (f detachedFileSystem) Remove(path string) error {
	return RunDetached(f.detacher, func() error { return f.FileSystem.Remove(path) })
}

func (f detachedFileSystem) Rename(oldPath, newPath string) error {
	return RunDetached(f.detacher, func() error { return f.FileSystem.Rename(oldPath, newPath) })
}

func (f detachedFileSystem) SyncDirectory(directory string) error {
	return RunDetached(f.detacher, func() error { return f.FileSystem.SyncDirectory(directory) })
}

func (f detachedFileSystem) MeasureSpace(directory string) (Space, error) {
	return callForResult(f.detacher, func() (Space, error) { return f.FileSystem.MeasureSpace(directory) })
}

type detachedFile struct {
	file     File
	detacher Detacher
}

func (f *detachedFile) ReadAt(destination []byte, offset int64) (int, error) {
	return ReadDetached(f.detacher, destination, func(private []byte) (int, error) { return f.file.ReadAt(private, offset) })
}

func (f *detachedFile) readUncached(destination []byte, offset int64) (int, error) {
	return ReadDetached(f.detacher, destination, func(private []byte) (int, error) { return ReadUncached(f.file, private, offset) })
}

// ReadDetached fills destination with what read, which detacher runs, stores in another buffer of that size.
func ReadDetached(detacher Detacher, destination []byte, read func(private []byte) (int, error)) (int, error) {
	var count int
	var err error
	private := buffer.Get(len(destination))
	if refusal := detacher.RunRead(func() { count, err = read(private.Bytes) }, private.Release); refusal != nil {
		return 0, refusal
	}
	defer private.Release()
	return copy(destination, private.Bytes[:count]), err
}

func (f *detachedFile) WriteBuffers(buffers [][]byte, offset int64) error {
	return f.runWrite(buffers, nil, func(file File, stable [][]byte) error { return file.WriteBuffers(stable, offset) })
}

// runWrite calls write through the detacher, with the content of buffers in memory that nobody
// reuses before write returns. That is a copy, unless storage has the buffer of each of them.
func (f *detachedFile) runWrite(buffers [][]byte, storage []*buffer.Buffer, write func(file File, stable [][]byte) error) error {
	if storage == nil {
		private := joinBuffers(buffers)
		defer private.Release()
		buffers, storage = [][]byte{private.Bytes}, []*buffer.Buffer{private}
	}
	stable, retained := slices.Clone(buffers), slices.Clone(storage)
	for _, shared := range retained {
		shared.Retain()
	}
	release := sync.OnceFunc(func() {
		for _, shared := range retained {
			shared.Release()
		}
	})
	// A call that never starts is not followed by release, so a refusal cancels one that has not started.
	var isClaimed atomic.Bool
	var err error
	refusal := f.detacher.RunCall(func() {
		if !isClaimed.Swap(true) {
			err = write(f.file, stable)
		}
	}, release)
	if refusal == nil {
		release()
		return err
	}
	if !isClaimed.Swap(true) {
		release()
	}
	return refusal
}

func joinBuffers(buffers [][]byte) *buffer.Buffer {
	joined := buffer.Get(sumLengths(buffers))
	remaining := joined.Bytes
	for _, data := range buffers {
		remaining = remaining[copy(remaining, data):]
	}
	return joined
}

func (f *detachedFile) Allocate(sizeBytes int64) error {
	return RunDetached(f.detacher, func() error { return f.file.Allocate(sizeBytes) })
}

func (f *detachedFile) Truncate(sizeBytes int64) error {
	return RunDetached(f.detacher, func() error { return f.file.Truncate(sizeBytes) })
}

func (f *detachedFile) Sync() error           { return RunDetached(f.detacher, f.file.Sync) }
func (f *detachedFile) Size() (int64, error)  { return callForResult(f.detacher, f.file.Size) }
func (f *detachedFile) Stamp() (Stamp, error) { return callForResult(f.detacher, f.file.Stamp) }
func (f *detachedFile) Close() error          { return f.detacher.CloseFile(f.file) }

type detachedCachedFile struct {
	*detachedFile
	cached CachedFile
}

func (f *detachedCachedFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.cached.ReadCached(destination, offset) {
		return len(destination), nil
	}
	return f.detachedFile.ReadAt(destination, offset)
}

func (f *detachedCachedFile) IsCached(r rangeset.Range) bool { return f.cached.IsCached(r) }

func (f *detachedCachedFile) ReadCached(destination []byte, offset int64) bool {
	return f.cached.ReadCached(destination, offset)
}

func (f *detachedCachedFile) StartLoad(ranges []rangeset.Range) func() error {
	wait, err := callForResult(f.detacher, func() (func() error, error) { return f.cached.StartLoad(ranges), nil })
	if err != nil {
		return func() error { return err }
	}
	return func() error { return RunDetached(f.detacher, wait) }
}
