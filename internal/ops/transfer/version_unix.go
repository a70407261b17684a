//go:build unix

package transfer

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func newFileVersion(status *unix.Stat_t) FileVersion {
	return FileVersion{status.Size, convertToUnixNanos(time.Unix(status.Mtim.Unix())), status.Ctim.Nano(), status.Ino}
}

func readVersion(file *os.File) (FileVersion, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return FileVersion{}, &os.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	return newFileVersion(&status), nil
}

// readChildVersion follows no symbolic link. Any special file has the type fs.ModeIrregular.
func readChildVersion(parent *os.File, name string) (FileVersion, fs.FileMode, error) {
	var status unix.Stat_t
	err := unix.Fstatat(getDirectoryDescriptor(parent), name, &status, unix.AT_SYMLINK_NOFOLLOW)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fstatat(getDirectoryDescriptor(parent), name, &status, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return FileVersion{}, 0, &os.PathError{Op: "lstat", Path: formatChildPath(parent, name), Err: err}
	}
	fileType := fs.ModeIrregular
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		fileType = 0
	case unix.S_IFDIR:
		fileType = fs.ModeDir
	case unix.S_IFLNK:
		fileType = fs.ModeSymlink
	}
	return newFileVersion(&status), fileType, nil
}
