//go:build unix

package transfer

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var diskFullErrors = []error{syscall.ENOSPC}

// OpenSource opens a file for reading, and lets other processes write, rename and delete it.
func OpenSource(path string) (*os.File, error) { return os.Open(path) }

// openWithoutFollowing covers a path that became a link or a pipe after it was listed.
func openWithoutFollowing(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}

// lockFile takes an exclusive lock until file is closed. It fails with errLocked instead of waiting.
func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errLocked
	}
	return err
}

// isPrivate reports whether file belongs to this user and has one name.
func isPrivate(file *os.File) bool {
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 1 && int(status.Uid) == os.Geteuid()
}

func (p *partialFile) setModificationTime(modificationTime time.Time) error {
	return p.root.Chtimes(p.path, time.Time{}, modificationTime)
}
