package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// AttemptCount is how often an operation is tried before its error counts as lasting.
const AttemptCount = 3

// RetryTransient repeats an idempotent operation after an error that may not last.
func RetryTransient[Result any](operation func() (Result, error)) (result Result, err error) {
	for range AttemptCount {
		if result, err = operation(); err == nil || IsAbsent(err) || diskqueue.IsRefusal(err) {
			break
		}
	}
	return result, err
}

// IsAbsent reports whether err says that a file, or a range of it, does not exist.
func IsAbsent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

// IsInconclusive reports whether err, the error of a read, says nothing about the stored bytes.
func IsInconclusive(err error) bool {
	return filesystem.IsResourceShortage(err) || diskqueue.IsRefusal(err)
}

// Bind returns the disk's filesystem for the server's own work of class, which waits for its
// turn and is never refused.
func (d *Disk) Bind(class diskqueue.Class) filesystem.FileSystem {
	if class == diskqueue.Live {
		return d.FileSystem
	}
	return d.Queue.Bind(diskqueue.Requester{Class: class}, d.FileSystem)
}

// ReadFile retries transient errors.
func (d *Disk) ReadFile(path string) ([]byte, error) { return d.ReadFileAs(diskqueue.Live, path) }

// ReadFileAs is ReadFile for work of class.
func (d *Disk) ReadFileAs(class diskqueue.Class, path string) ([]byte, error) {
	return RetryTransient(func() ([]byte, error) { return filesystem.ReadFile(d.Bind(class), path) })
}

// ListDurably lists directory and syncs it, because a killed process may have left
// entries that are not durable.
func (d *Disk) ListDurably(directory string) ([]string, error) {
	return RetryTransient(func() ([]string, error) {
		if err := d.FileSystem.SyncDirectory(directory); err != nil {
			return nil, err
		}
		return d.FileSystem.List(directory)
	})
}

// makeDurableDirectory creates the path of elements below root.
func (d *Disk) makeDurableDirectory(root string, elements ...string) error {
	if err := d.FileSystem.MakeDirectory(filepath.Join(root, filepath.Join(elements...))); err != nil {
		return err
	}
	for _, element := range elements {
		if err := d.FileSystem.SyncDirectory(root); err != nil {
			return err
		}
		root = filepath.Join(root, element)
	}
	return nil
}

// WriteFile replaces a small file on d.
func (d *Disk) WriteFile(path string, data []byte) error {
	return d.writeWithMainReserve(func() error { return filesystem.WriteFileAtomically(d.FileSystem, path, data) })
}

// WriteFileInTurns is WriteFile whose steps take turns with the live log. It uses no reserve.
func (d *Disk) WriteFileInTurns(path string, data []byte) error {
	return d.trackWrite(0, func() error { return filesystem.WriteFileAtomically(d.Bind(diskqueue.Archive), path, data) })
}
