package pebblecatalog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// queuedFS schedules the uncached reads of tables, whose number grows with the clients'
// lookups. Pebble does not say for whom it reads, so they count as the server's own work.
// Its writes are not scheduled: they are sequential, and appends wait for them when they lag. Its syncs are spaced.
type queuedFS struct {
	vfs.FS
	queue *diskqueue.Queue
}

func (f queuedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := filesystem.OpenDetached(f.queue.RunRead, func() (vfs.File, error) { return f.FS.Open(path, options...) })
	if err != nil || !isTable(path) {
		return file, err
	}
	return queuedTable{file, f.queue}, nil
}

func (f queuedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.spaceSyncs(f.FS.Create(path, category))
}

func (f queuedFS) OpenDir(path string) (vfs.File, error) { return f.spaceSyncs(f.FS.OpenDir(path)) }

func (f queuedFS) spaceSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return spacedFile{file, f.queue}, nil
}

type spacedFile struct {
	vfs.File
	queue *diskqueue.Queue
}

func (f spacedFile) Sync() error {
	f.queue.AwaitSyncTurn()
	return f.File.Sync()
}

func (f spacedFile) SyncData() error {
	f.queue.AwaitSyncTurn()
	return f.File.SyncData()
}

type queuedTable struct {
	vfs.File
	queue *diskqueue.Queue
}

func (t queuedTable) ReadAt(destination []byte, offset int64) (count int, err error) {
	if filesystem.ReadCachedDescriptor(t.Fd(), destination, offset) {
		return len(destination), nil
	}
	err = t.queue.Run(diskqueue.Requester{Class: diskqueue.SmallRead}, len(destination), func() (err error) {
		count, err = filesystem.ReadDetached(t.queue, destination, func(private []byte) (int, error) { return t.File.ReadAt(private, offset) })
		return err
	})
	return count, err
}
