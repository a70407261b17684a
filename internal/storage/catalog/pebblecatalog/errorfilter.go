package pebblecatalog

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// spaceRetryDelay separates the attempts of a write that lacks disk space, descriptors or memory.
const spaceRetryDelay = 500 * time.Millisecond

var errClosed = errors.New("catalog is closed")

// errorFilter is the filesystem of one Pebble instance. It hides the write errors for which
// Pebble ends the process: those of its manifest, its markers and its directory.
//
// On a full disk, a table write fails, so that Pebble deletes the partial table and
// tries again, and any other write waits for space. The same holds for a lack of
// descriptors or memory. Every other error stops the filter.
// All later modifications are then discarded, which leaves the directory as a crash would.
type errorFilter struct {
	vfs.FS
	// onFailure receives the errors that occur after isOpen is set.
	onFailure func(error)
	// isOpen is false during pebble.Open, which must not wait for space.
	isOpen atomic.Bool
	// lacksTableSpace delays the next table, because Pebble repeats a failed one at once.
	lacksTableSpace atomic.Bool
	stopCause       atomic.Pointer[error]
}

// checkStopped returns the error that stopped the filter, or nil.
func (filter *errorFilter) checkStopped() error {
	if cause := filter.stopCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (filter *errorFilter) stop(cause error) { filter.stopCause.CompareAndSwap(nil, &cause) }

// isShortage reports whether err ends without a repair, once space or resources return.
func isShortage(err error) bool {
	return filesystem.IsNoSpace(err) || filesystem.IsResourceShortage(err)
}

// modify runs operation unless the filter has stopped. Its only error is a shortage
// that affects a table.
func (filter *errorFilter) modify(path string, operation func() error) error {
	for filter.checkStopped() == nil {
		err := operation()
		if err == nil {
			break
		}
		isOpen := filter.isOpen.Load()
		if !isOpen || !isShortage(err) {
			filter.stop(err)
		}
		if isOpen {
			filter.onFailure(err)
		}
		switch {
		case filter.checkStopped() != nil:
		case isTable(path):
			filter.lacksTableSpace.Store(true)
			return err
		default:
			time.Sleep(spaceRetryDelay)
		}
	}
	return nil
}

func isTable(path string) bool { return strings.HasSuffix(path, ".sst") }

func (filter *errorFilter) openForWriting(path string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := filter.modify(path, func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if err == nil && file == nil {
		// The filter has stopped, so the placeholder stays empty.
		file, err = vfs.NewMem().Create("placeholder", vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return &filteredFile{file, filter, path}, nil
}

func (filter *errorFilter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(path) && filter.lacksTableSpace.Swap(false) {
		time.Sleep(spaceRetryDelay)
	}
	return filter.openForWriting(path, func() (vfs.File, error) { return filter.FS.Create(path, category) })
}

func (filter *errorFilter) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return filter.openForWriting(newPath, func() (vfs.File, error) { return filter.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (filter *errorFilter) OpenDir(path string) (vfs.File, error) {
	directory, err := filter.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &filteredFile{directory, filter, path}, nil
}

func (filter *errorFilter) Rename(oldPath, newPath string) error {
	return filter.modify(newPath, func() error { return filter.FS.Rename(oldPath, newPath) })
}

// List hides its error too. pebble.Open lists the directory after it may have started a compaction, which
// survives a failure of Open and then panics. An instance that has opened can be closed instead.
func (filter *errorFilter) List(directory string) (names []string, err error) {
	if names, err = filter.FS.List(directory); err != nil {
		filter.stop(err)
	}
	return names, nil
}

// Remove keeps the files that the last durable manifest may name.
func (filter *errorFilter) Remove(path string) error {
	if filter.checkStopped() != nil {
		return nil
	}
	return filter.FS.Remove(path)
}

type filteredFile struct {
	vfs.File
	filter *errorFilter
	path   string
}

func (f *filteredFile) Write(data []byte) (int, error) {
	remaining := data
	err := f.filter.modify(f.path, func() error {
		count, err := f.File.Write(remaining)
		remaining = remaining[max(count, 0):]
		return err
	})
	if err != nil {
		return len(data) - len(remaining), err
	}
	return len(data), nil
}

// syncOnce does not wrap the error, so that even ENOSPC stops the filter: Linux marks
// the pages of a failed sync as clean, and a second sync would succeed without them.
func (f *filteredFile) syncOnce(sync func() error) error {
	return f.filter.modify(f.path, func() error {
		if err := sync(); err != nil {
			return fmt.Errorf("sync %s: %s", f.path, err.Error())
		}
		return nil
	})
}

func (f *filteredFile) Sync() error     { return f.syncOnce(f.File.Sync) }
func (f *filteredFile) SyncData() error { return f.syncOnce(f.File.SyncData) }

func (f *filteredFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.syncOnce(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *filteredFile) Close() error {
	err := f.File.Close()
	return f.syncOnce(func() error { return err })
}
