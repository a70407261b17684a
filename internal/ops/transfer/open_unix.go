//go:build unix

package transfer

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var diskFullErrors = []error{syscall.ENOSPC, syscall.EDQUOT}

// OpenSource opens a file for reading, and lets other processes write, rename and delete it.
func OpenSource(path string) (*os.File, error) { return os.Open(path) }

func getDirectoryDescriptor(parent *os.File) int {
	if parent == nil {
		return unix.AT_FDCWD
	}
	return int(parent.Fd())
}

// openChild opens name in parent, or an absolute name without one. It covers a path that
// became a link or a pipe after it was listed.
func openChild(parent *os.File, name string, isDirectory bool) (*os.File, error) {
	flags := unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOFOLLOW | unix.O_NONBLOCK
	if isDirectory {
		flags |= unix.O_DIRECTORY
	}
	descriptor, err := unix.Openat(getDirectoryDescriptor(parent), name, flags, 0)
	for errors.Is(err, unix.EINTR) {
		descriptor, err = unix.Openat(getDirectoryDescriptor(parent), name, flags, 0)
	}
	switch {
	case err == nil:
		return os.NewFile(uintptr(descriptor), formatChildPath(parent, name)), nil
	case errors.Is(err, unix.EWOULDBLOCK):
		// Another process holds a write lease, as a file server does for its client.
		return nil, newSourceOpenError()
	case isDirectory && (errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)):
		err = errNotDirectory
	}
	return nil, &os.PathError{Op: "open", Path: formatChildPath(parent, name), Err: err}
}

// isPrivate reports whether file belongs to this user and has one name.
func isPrivate(file *os.File) bool {
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 1 && int(status.Uid) == os.Geteuid()
}

// hasNoLinks reports whether file has been deleted.
func hasNoLinks(file *os.File) bool {
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink == 0
}

// setModificationTime works by name, because not every Unix has futimens. The name was this file's a moment ago.
func (p *partialFile) setModificationTime(modificationTime time.Time) error {
	if !p.hasName(p.path) {
		return nil // The file will not be published.
	}
	return p.root.Chtimes(p.path, time.Time{}, modificationTime)
}

// copyGroup gives file the group of original, and reports whether that has succeeded.
func copyGroup(file *os.File, original os.FileInfo) bool {
	status, hasStatus := original.Sys().(*syscall.Stat_t)
	return hasStatus && file.Chown(-1, int(status.Gid)) == nil
}
