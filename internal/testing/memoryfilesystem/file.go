package memoryfilesystem

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"unsafe"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

const directAlignment = 4096

// content is the state of a file.
//
// Invariant: len(durable) <= len(data), and they are equal outside dirty and lost.
type content struct {
	// data is the page cache, and durable is the device.
	data, durable []byte
	// dirty ranges reach the device with the next sync. A failed sync moves them to
	// lost, from where they never do.
	dirty, lost    rangeset.Set
	allocatedBytes int64
	// truncated followed durable until a truncation that is not synced. A later write makes that durable.
	truncated []byte
}

func (c *content) size() int64 { return max(int64(len(c.data)), c.allocatedBytes) }

func extendWithZeros(data []byte, length int) []byte {
	if length > cap(data) {
		// append grows a large slice by only a quarter, which copies a log many times.
		data = append(make([]byte, 0, max(length, 2*len(data))), data...)
	}
	return append(data, make([]byte, max(0, length-len(data)))...)
}

func (c *content) write(data []byte, offset int64) {
	written := rangeset.Range{Start: uint64(offset), End: uint64(offset) + uint64(len(data))}
	c.data = extendWithZeros(c.data, int(written.End))
	copy(c.data[offset:], data)
	c.truncated = nil
	c.dirty = c.dirty.Add(written)
	c.lost = c.lost.Subtract(rangeset.Set{written})
}

func (c *content) sync() {
	c.durable = extendWithZeros(c.durable, len(c.data))
	for _, r := range c.dirty {
		copy(c.durable[r.Start:r.End], c.data[r.Start:r.End])
	}
	c.dirty = nil
	c.truncated = nil
}

func (c *content) truncate(sizeBytes int) {
	if sizeBytes < len(c.durable) {
		c.truncated = slices.Concat(c.durable[sizeBytes:], c.truncated)
		c.durable = c.durable[:sizeBytes]
	}
	removed := rangeset.Set{}.Add(rangeset.Range{Start: uint64(sizeBytes), End: uint64(len(c.data))})
	c.data = c.data[:min(sizeBytes, len(c.data))]
	c.dirty = c.dirty.Subtract(removed)
	c.lost = c.lost.Subtract(removed)
	c.allocatedBytes = min(c.allocatedBytes, int64(sizeBytes))
}

// readFromDevice replaces the lost bytes in destination, which was read at offset.
func (c *content) readFromDevice(destination []byte, offset uint64) {
	for _, r := range c.lost {
		r = r.Intersect(rangeset.Range{Start: offset, End: offset + uint64(len(destination))})
		if !r.IsEmpty() {
			part := destination[r.Start-offset : r.End-offset]
			clear(part[copy(part, c.durable[min(int(r.Start), len(c.durable)):]):])
		}
	}
}

type file struct {
	fileSystem *FileSystem
	node       *node
	path       string
	flags      filesystem.Flags
	generation uint64
	isClosed   bool
}

// run calls the hook, then action with the hook's result and the mutex held.
func (f *file) run(operation Operation, action func(injected error) error) error {
	injected := f.fileSystem.callHook(operation, f.path)
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.isClosed || f.generation != f.fileSystem.generation {
		return wrapError(operation, f.path, fs.ErrClosed)
	}
	return wrapError(operation, f.path, action(injected))
}

func (f *file) isMisaligned(data []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	return f.flags&filesystem.Direct != 0 && len(data) > 0 && (int64(address)|int64(len(data))|offset)%directAlignment != 0
}

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	return f.read(OperationRead, destination, offset)
}

// ReadPageCache is ReadAt for bytes that are in the page cache. The hook sees OperationReadCached.
func (f *file) ReadPageCache(destination []byte, offset int64) (int, error) {
	return f.read(OperationReadCached, destination, offset)
}

func (f *file) read(operation Operation, destination []byte, offset int64) (count int, err error) {
	err = f.run(operation, func(injected error) error {
		if injected != nil {
			return injected
		}
		if offset < 0 || f.isMisaligned(destination, offset) {
			return syscall.EINVAL
		}
		count = int(min(int64(len(destination)), max(0, f.node.size()-offset)))
		clear(destination[copy(destination, f.node.data[min(int(offset), len(f.node.data)):]):count])
		if f.flags&filesystem.Direct != 0 {
			f.node.readFromDevice(destination[:count], uint64(offset))
		}
		return nil
	})
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

// computeSizeLimit returns the size to which the file can grow.
func (f *file) computeSizeLimit() int64 {
	return f.node.size() + int64(f.fileSystem.computeSpace(f.path).AvailableBytes)
}

func (f *file) WriteBuffers(buffers [][]byte, offset int64) error {
	return f.run(OperationWrite, func(err error) error {
		if f.flags&(filesystem.Create|filesystem.Update) == 0 {
			return syscall.EBADF
		}
		if slices.ContainsFunc(buffers, func(data []byte) bool { return f.isMisaligned(data, offset) }) {
			return syscall.EINVAL
		}
		end := offset
		for _, data := range buffers {
			end += int64(len(data))
		}
		if errors.Is(err, io.ErrShortWrite) {
			end -= (end - offset + 1) / 2
		} else if err != nil {
			return err
		}
		if limit := f.computeSizeLimit(); end > limit {
			end = limit
			err = syscall.ENOSPC
		}
		for _, data := range buffers {
			if offset < end {
				f.fileSystem.recordChange(f.node)
				f.node.write(data[:min(int64(len(data)), end-offset)], offset)
			}
			offset += int64(len(data))
		}
		return err
	})
}

func (f *file) Allocate(sizeBytes int64) error {
	return f.run(OperationAllocate, func(injected error) error {
		if injected != nil {
			return injected
		}
		if sizeBytes > f.computeSizeLimit() {
			return syscall.ENOSPC
		}
		f.fileSystem.recordChange(f.node)
		f.node.allocatedBytes = max(f.node.allocatedBytes, sizeBytes)
		return nil
	})
}

func (f *file) Truncate(sizeBytes int64) error {
	return f.run(OperationTruncate, func(injected error) error {
		if f.flags&(filesystem.Create|filesystem.Update) == 0 {
			return syscall.EINVAL
		}
		if injected == nil {
			f.fileSystem.recordChange(f.node)
			f.node.truncate(int(sizeBytes))
		}
		return injected
	})
}

func (f *file) Sync() error {
	return f.run(OperationSync, func(injected error) error {
		if injected != nil {
			f.node.lost = f.node.lost.Union(f.node.dirty)
			f.node.dirty = nil
			return injected
		}
		f.node.sync()
		f.node.durableChangeTime = f.node.changeTime
		return nil
	})
}

func (f *file) Size() (int64, error) {
	stamp, err := f.Stamp()
	return stamp.SizeBytes, err
}

func (f *file) Stamp() (stamp filesystem.Stamp, err error) {
	err = f.run(OperationSize, func(injected error) error {
		if injected == nil {
			stamp = filesystem.Stamp{SizeBytes: f.node.size(), Inode: f.node.inode, ChangeTimeNanoseconds: f.node.changeTime}
		}
		return injected
	})
	return stamp, err
}

func (f *file) Close() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.isClosed = true
	return nil
}
