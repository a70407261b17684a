package diskqueue

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// Bind returns a view of fileSystem, for paths on this disk, that schedules for requester
// every call that may move the disk's head. That includes the calls of the files that it opens.
func (q *Queue) Bind(requester Requester, fileSystem filesystem.FileSystem) filesystem.FileSystem {
	return &boundFileSystem{fileSystem, binding{q, requester}}
}

type binding struct {
	queue     *Queue
	requester Requester
}

func (b binding) run(execute func() error) error { return b.queue.Run(b.requester, 0, execute) }

func (b binding) runSync(execute func() error) error {
	b.queue.AwaitSyncTurn()
	return b.run(execute)
}

type boundFileSystem struct {
	filesystem.FileSystem
	binding
}

func (f *boundFileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	var file filesystem.File
	err := f.run(func() (err error) {
		file, err = f.FileSystem.Open(path, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &boundFile{file, f.binding}, nil
}

func (f *boundFileSystem) List(directory string) (names []string, err error) {
	err = f.run(func() (err error) {
		names, err = f.FileSystem.List(directory)
		return err
	})
	return names, err
}

func (f *boundFileSystem) MakeDirectory(path string) error {
	return f.run(func() error { return f.FileSystem.MakeDirectory(path) })
}

func (f *boundFileSystem) Remove(path string) error {
	return f.run(func() error { return f.FileSystem.Remove(path) })
}

func (f *boundFileSystem) Rename(oldPath, newPath string) error {
	return f.run(func() error { return f.FileSystem.Rename(oldPath, newPath) })
}

func (f *boundFileSystem) SyncDirectory(directory string) error {
	return f.runSync(func() error { return f.FileSystem.SyncDirectory(directory) })
}

type boundFile struct {
	filesystem.File
	binding
}

func (f *boundFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.queue.readAt(f.requester, f.File, destination, offset)
}

// ReadOwned saves the copies of a direct read that takes one turn.
func (f *boundFile) ReadOwned(length int, offset int64) (*buffer.Buffer, error) {
	q := f.queue
	if _, hasCache := f.File.(filesystem.CachedFile); hasCache || f.requester.Class < Archive || length > q.makePlan().computeTurnBytes() {
		return filesystem.ReadIntoNewBuffer(f, length, offset)
	}
	var data *buffer.Buffer
	o := &operation{Requester: f.requester, cost: seekCost + cost(length)}
	err := q.runDetachable(o, func() (err error) {
		q.recordRead(o, f.File, makeRange(offset, length))
		data, err = filesystem.ReadOwned(f.File, length, offset)
		return err
	}, func() { data.Release() })
	if IsRefusal(err) {
		return nil, err
	}
	return data, err
}

func (f *boundFile) WriteBuffers(buffers [][]byte, offset int64) error {
	partBytes := f.queue.makePlan().computeTurnBytes()
	for len(buffers) > 0 {
		part, sizeBytes, rest := filesystem.SplitBuffers(buffers, partBytes)
		if err := f.queue.Run(f.requester, sizeBytes, func() error { return f.File.WriteBuffers(part, offset) }); err != nil {
			return err
		}
		buffers, offset = rest, offset+int64(sizeBytes)
	}
	return nil
}

func (f *boundFile) Allocate(sizeBytes int64) error {
	return f.run(func() error { return f.File.Allocate(sizeBytes) })
}

func (f *boundFile) Truncate(sizeBytes int64) error {
	return f.run(func() error { return f.File.Truncate(sizeBytes) })
}

func (f *boundFile) Sync() error { return f.runSync(f.File.Sync) }
