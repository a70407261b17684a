package pebblecatalog

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivenmoor/chainstore/internal/filesystem"
)

// spaceRetryDelay separates the attempts of a write to a full disk.
const spaceRetryDelay = 500 * time.Millisecond

var errClosed = errors.New("catalog is closed")

// guard is the filesystem of one Pebble instance. It hides the write errors for which
// Pebble ends the process: those of its manifest, its markers and its directory.
//
// On a full disk, a table write fails, so that Pebble deletes the partial table and
// tries again, and any other write waits for space. Every other error stops the guard.
// All later modifications are then discarded, which leaves the directory as a crash would.
type guard struct {
	vfs.FS
	// onFailure receives the errors that occur after isOpen is set.
	onFailure func(error)
	// isOpen is false during pebble.Open, which must not wait for space.
	isOpen atomic.Bool
	// lacksTableSpace delays the next table, because Pebble repeats a failed one at once.
	lacksTableSpace atomic.Bool
	stopCause       atomic.Pointer[error]
}

// checkStopped returns the error that stopped the guard, or nil.
func (g *guard) checkStopped() error {
	if cause := g.stopCause.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (g *guard) stop(cause error) { g.stopCause.CompareAndSwap(nil, &cause) }

// modify runs operation unless the guard has stopped. Its only error is a lack of
// space for a table.
func (g *guard) modify(path string, operation func() error) error {
	for g.checkStopped() == nil {
		err := operation()
		if err == nil {
			break
		}
		isOpen := g.isOpen.Load()
		if !isOpen || !filesystem.IsNoSpace(err) {
			g.stop(err)
		}
		if isOpen {
			g.onFailure(err)
		}
		switch {
		case g.checkStopped() != nil:
		case isTable(path):
			g.lacksTableSpace.Store(true)
			return err
		default:
			time.Sleep(spaceRetryDelay)
		}
	}
	return nil
}

func isTable(path string) bool { return strings.HasSuffix(path, ".sst") }

func (g *guard) openForWriting(path string, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := g.modify(path, func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if err == nil && file == nil {
		// The guard has stopped, so the placeholder stays empty.
		file, err = vfs.NewMem().Create("placeholder", vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return &guardedFile{file, g, path}, nil
}

func (g *guard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTable(path) && g.lacksTableSpace.Swap(false) {
		time.Sleep(spaceRetryDelay)
	}
	return g.openForWriting(path, func() (vfs.File, error) { return g.FS.Create(path, category) })
}

func (g *guard) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openForWriting(newPath, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldPath, newPath, category) })
}

func (g *guard) OpenDir(path string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &guardedFile{directory, g, path}, nil
}

func (g *guard) Rename(oldPath, newPath string) error {
	return g.modify(newPath, func() error { return g.FS.Rename(oldPath, newPath) })
}

// Remove keeps the files that the last durable manifest may name.
func (g *guard) Remove(path string) error {
	if g.checkStopped() != nil {
		return nil
	}
	return g.FS.Remove(path)
}

type guardedFile struct {
	vfs.File
	guard *guard
	path  string
}

func (f *guardedFile) Write(data []byte) (int, error) {
	remaining := data
	err := f.guard.modify(f.path, func() error {
		count, err := f.File.Write(remaining)
		remaining = remaining[max(count, 0):]
		return err
	})
	if err != nil {
		return len(data) - len(remaining), err
	}
	return len(data), nil
}

// syncOnce does not wrap the error, so that even ENOSPC stops the guard: Linux marks
// the pages of a failed sync as clean, and a second sync would succeed without them.
func (f *guardedFile) syncOnce(sync func() error) error {
	return f.guard.modify(f.path, func() error {
		if err := sync(); err != nil {
			return fmt.Errorf("sync %s: %s", f.path, err.Error())
		}
		return nil
	})
}

func (f *guardedFile) Sync() error     { return f.syncOnce(f.File.Sync) }
func (f *guardedFile) SyncData() error { return f.syncOnce(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.syncOnce(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *guardedFile) Close() error {
	err := f.File.Close()
	return f.syncOnce(func() error { return err })
}
