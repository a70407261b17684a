//go:build unix

package transfer

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// openWithoutFollowing covers a path that became a link or a pipe after it was listed.
func openWithoutFollowing(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}

// openPrivateFile opens or creates path and locks it. It returns nil unless that is a regular
// file of this user, which has no other name and which no other process has locked.
func openPrivateFile(root *os.Root, path string) *os.File {
	file, err := root.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	isNew := err == nil
	if errors.Is(err, fs.ErrExist) {
		file, err = root.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
	}
	if err != nil {
		return nil
	}
	// Where locks are unsupported, only the creator uses the file.
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	isLocked := err == nil || isNew && !errors.Is(err, unix.EWOULDBLOCK)
	// The previous holder of the lock may have renamed the file to its final name.
	opened, openedError := file.Stat()
	named, namedError := root.Lstat(path)
	if isLocked && openedError == nil && namedError == nil && os.SameFile(opened, named) && named.Mode().IsRegular() {
		status := named.Sys().(*syscall.Stat_t)
		if isNew || status.Nlink == 1 && int(status.Uid) == os.Geteuid() {
			return file
		}
	}
	file.Close()
	return nil
}
