package disk

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// guardedFileSystem creates, changes and deletes no file while the path of disk leads to another disk or an empty mount point.
type guardedFileSystem struct {
	filesystem.FileSystem
	disk *Disk
}

func (f guardedFileSystem) checkWritable() error {
	if hasIdentity := f.disk.evaluate(func(d *Disk) bool { return d.isPresent() && !d.isNew }); !hasIdentity {
		return nil
	}
	// A damaged identity must remain replaceable.
	if err := f.disk.checkMounted(); errors.Is(err, errUnmounted) || IsInconclusive(err) {
		return err
	}
	return nil
}

func (f guardedFileSystem) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	if flags&filesystem.Create != 0 {
		if err := f.checkWritable(); err != nil {
			return nil, err
		}
	}
	file, err := f.FileSystem.Open(path, flags)
	if err != nil || flags&filesystem.Update == 0 {
		return file, err
	}
	// The check follows the call, so that no later mount can redirect the writes.
	if err := f.checkWritable(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f guardedFileSystem) Remove(path string) error {
	if err := f.checkWritable(); err != nil {
		return err
	}
	return f.FileSystem.Remove(path)
}

func (f guardedFileSystem) Rename(oldPath, newPath string) error {
	if err := f.checkWritable(); err != nil {
		return err
	}
	return f.FileSystem.Rename(oldPath, newPath)
}
