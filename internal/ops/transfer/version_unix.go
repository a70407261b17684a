//go:build unix

package transfer

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readCachedStatus returns the version and the mode of name in the directory descriptor, or of descriptor itself if name is empty.
func readCachedStatus(descriptor int, name string) (version FileVersion, mode uint64, err error) {
	var status unix.Stat_t
	if name == "" {
		err = unix.Fstat(descriptor, &status)
	} else {
		err = unix.Fstatat(descriptor, name, &status, unix.AT_SYMLINK_NOFOLLOW)
	}
	return FileVersion{status.Size, convertToUnixNanos(time.Unix(status.Mtim.Unix())), status.Ctim.Nano(), status.Ino}, uint64(status.Mode), err
}

// readStatus repeats readCurrentStatus after an interruption.
func readStatus(descriptor int, name string) (FileVersion, uint64, error) {
	for {
		if version, mode, err := readCurrentStatus(descriptor, name); !errors.Is(err, unix.EINTR) {
			return version, mode, err
		}
	}
}

func readVersion(file *os.File) (FileVersion, error) {
	version, _, err := readStatus(int(file.Fd()), "")
	if err != nil {
		return FileVersion{}, &os.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	return version, nil
}

// readChildVersion follows no symbolic link. Any special file has the type fs.ModeIrregular.
func readChildVersion(parent *os.File, name string) (FileVersion, fs.FileMode, error) {
	version, mode, err := readStatus(getDirectoryDescriptor(parent), name)
	if err != nil {
		return FileVersion{}, 0, &os.PathError{Op: "lstat", Path: formatChildPath(parent, name), Err: err}
	}
	fileType := fs.ModeIrregular
	switch mode & unix.S_IFMT {
	case unix.S_IFREG:
		fileType = 0
	case unix.S_IFDIR:
		fileType = fs.ModeDir
	case unix.S_IFLNK:
		fileType = fs.ModeSymlink
	}
	return version, fileType, nil
}
