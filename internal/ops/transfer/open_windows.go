package transfer

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/windows"
)

// shareAll is the sharing mode that restricts no other process. os.Open forbids renames and deletions.
const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

var diskFullErrors = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}

// OpenSource opens a file for reading, and lets other processes write, rename and delete it.
// It fails with ErrSourceOpen if a process has opened the file exclusively.
func OpenSource(path string) (*os.File, error) { return openShared(path, windows.GENERIC_READ, 0) }

// openChild opens name in parent, or an absolute name without one. It checks the type first, because
// with FILE_FLAG_OPEN_REPARSE_POINT a deduplicated file would not read as its content.
func openChild(parent *os.File, name string, isDirectory bool) (*os.File, error) {
	path := formatChildPath(parent, name)
	_, fileType, err := readChildVersion(parent, name)
	switch {
	case err != nil:
		return nil, err
	case isDirectory && !fileType.IsDir():
		return nil, &fs.PathError{Op: "open", Path: path, Err: errNotDirectory}
	case !fileType.IsRegular() && !fileType.IsDir():
		return nil, &fs.PathError{Op: "open", Path: path, Err: errors.New("it has become a link or a special file")}
	}
	return OpenSource(formatExtendedPath(path))
}

// formatExtendedPath returns the form of a clean, absolute path that Windows does not
// normalize. Otherwise "a." would open "a", and "NUL" a device.
func formatExtendedPath(path string) string {
	switch {
	case strings.HasPrefix(path, `\\?\`), strings.HasPrefix(path, `\\.\`):
		return path
	case strings.HasPrefix(path, `\\`):
		return `\\?\UNC` + path[1:]
	default:
		return `\\?\` + path
	}
}

// openShared also opens a directory.
func openShared(path string, access, flags uint32) (*os.File, error) {
	encodedPath, err := windows.UTF16PtrFromString(path)
	var handle windows.Handle
	if err == nil {
		handle, err = windows.CreateFile(encodedPath, access, shareAll, nil, windows.OPEN_EXISTING, flags|windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	}
	if errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
		return nil, newSourceOpenError()
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// isPrivate reports whether file has one name. Its owner does not matter, because a file
// inherits its permissions from the directory.
func isPrivate(file *os.File) bool {
	var information windows.ByHandleFileInformation
	return windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &information) == nil && information.NumberOfLinks == 1
}

// hasNoLinks is true, because a Tree on Windows that has left its path counts as deleted.
func hasNoLinks(*os.File) bool { return true }

// setModificationTime uses the handle that wrote the file, since closing that would otherwise set the time again.
func (p *partialFile) setModificationTime(modificationTime time.Time) error {
	writeTime := windows.NsecToFiletime(modificationTime.UnixNano())
	return windows.SetFileTime(windows.Handle(p.Fd()), nil, nil, &writeTime)
}

// copyGroup succeeds, because a mode grants nothing to a group on Windows.
func copyGroup(*os.File, os.FileInfo) bool { return true }
