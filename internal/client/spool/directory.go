package spool

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/rivenmoor/chainstore/internal/base/filelock"
)

const lockName = "lock"

// Directory holds the files of a spool. Unlike package filesystem it exists on every operating system.
// A change of its names is durable after Sync.
type Directory interface {
	// Lock creates the directory if necessary. It fails with filelock.ErrLocked if another writer has it.
	Lock() (unlock func(), err error)
	// List returns the sorted names.
	List() ([]string, error)
	// Create makes a new file. Both it and Open allow reads and writes.
	Create(name string) (File, error)
	Open(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	Sync() error
	// ReadIdentity returns a value that differs in a copy of the directory or of its marks, which must exist.
	ReadIdentity() (uint64, error)
	// ReadModificationTime returns nanoseconds of the filesystem's clock.
	ReadModificationTime(name string) (int64, error)
}

// File is an open file of a Directory. Its content and size are durable after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(sizeBytes int64) error
	Sync() error
}

type directoryKey struct{}

// InjectDirectory returns a context for which SelectDirectory returns directory. The simulation uses it.
func InjectDirectory(ctx context.Context, directory Directory) context.Context {
	return context.WithValue(ctx, directoryKey{}, directory)
}

// SelectDirectory returns the directory at path, or the injected one.
func SelectDirectory(ctx context.Context, path string) Directory {
	if directory, isInjected := ctx.Value(directoryKey{}).(Directory); isInjected {
		return directory
	}
	return localDirectory(path)
}

type localDirectory string

func (d localDirectory) locate(name string) string { return filepath.Join(string(d), name) }

// create makes d and its missing parents durably.
func (d localDirectory) create() error {
	parent := localDirectory(filepath.Dir(filepath.Clean(string(d))))
	if _, err := os.Stat(string(d)); !errors.Is(err, fs.ErrNotExist) || parent == d {
		return err
	}
	if err := parent.create(); err != nil {
		return err
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return parent.Sync()
}

func (d localDirectory) Lock() (unlock func(), err error) {
	if err := d.create(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(d.locate(lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Lock(file); err != nil {
		file.Close()
		return nil, err
	}
	return func() { file.Close() }, nil
}

func (d localDirectory) List() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (d localDirectory) Create(name string) (File, error) {
	file, err := os.OpenFile(d.locate(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	return localFile{file}, err
}

func (d localDirectory) Open(name string) (File, error) {
	file, err := os.OpenFile(d.locate(name), os.O_RDWR, 0)
	return localFile{file}, err
}

func (d localDirectory) Rename(oldName, newName string) error {
	return os.Rename(d.locate(oldName), d.locate(newName))
}

func (d localDirectory) Remove(name string) error { return os.Remove(d.locate(name)) }

func (d localDirectory) Sync() error {
	if runtime.GOOS == "windows" {
		return nil // Only a handle with write access can be flushed. NTFS logs changes of names in order.
	}
	file, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

func (d localDirectory) ReadModificationTime(name string) (int64, error) {
	info, err := os.Stat(d.locate(name))
	if err != nil {
		return 0, err
	}
	return info.ModTime().UnixNano(), nil
}

type localFile struct{ *os.File }

func (f localFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
