// Package spooltest puts a spool on a simulated disk.
package spooltest

import (
	"errors"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/client/spool"
)

// Directory implements spool.Directory. The parent of Path must exist.
type Directory struct {
	FileSystem filesystem.FileSystem
	Path       string
	// Identity differs in a copy.
	Identity uint64
}

func (d Directory) locate(name string) string { return filepath.Join(d.Path, name) }

// Lock implements spool.Directory.
func (d Directory) Lock() (unlock func(), err error) {
	if err := errors.Join(d.FileSystem.MakeDirectory(d.Path), d.FileSystem.SyncDirectory(filepath.Dir(d.Path))); err != nil {
		return nil, err
	}
	lock, err := d.FileSystem.Lock(d.Path)
	if errors.Is(err, filesystem.ErrLocked) {
		err = filelock.ErrLocked
	}
	return func() { _ = lock.Close() }, err
}

// List implements spool.Directory.
func (d Directory) List() ([]string, error) { return d.FileSystem.List(d.Path) }

// Create implements spool.Directory.
func (d Directory) Create(name string) (spool.File, error) {
	opened, err := d.FileSystem.Open(d.locate(name), filesystem.Create)
	return file{opened}, err
}

// Open implements spool.Directory.
func (d Directory) Open(name string) (spool.File, error) {
	opened, err := d.FileSystem.Open(d.locate(name), filesystem.Update)
	return file{opened}, err
}

// Rename implements spool.Directory.
func (d Directory) Rename(oldName, newName string) error {
	return d.FileSystem.Rename(d.locate(oldName), d.locate(newName))
}

// Remove implements spool.Directory.
func (d Directory) Remove(name string) error { return d.FileSystem.Remove(d.locate(name)) }

// Sync implements spool.Directory.
func (d Directory) Sync() error { return d.FileSystem.SyncDirectory(d.Path) }

// ReadIdentity implements spool.Directory.
func (d Directory) ReadIdentity() (uint64, error) { return d.Identity, nil }

// ReadModificationTime implements spool.Directory. A simulated disk has no times.
func (Directory) ReadModificationTime(string) (int64, error) { return 0, nil }

type file struct{ filesystem.File }

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.WriteBuffers([][]byte{data}, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}
