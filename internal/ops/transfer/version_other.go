//go:build !unix

package transfer

import (
	"io/fs"
	"os"
)

// newFileVersion uses the modification time as the change time, which fs.FileInfo lacks.
func newFileVersion(info fs.FileInfo) FileVersion {
	return FileVersion{SizeBytes: info.Size(), ModificationUnixNanos: info.ModTime().UnixNano(), ChangeUnixNanos: info.ModTime().UnixNano()}
}

func readVersion(file *os.File) (FileVersion, error) {
	info, err := file.Stat()
	if err != nil {
		return FileVersion{}, err
	}
	return newFileVersion(info), nil
}

// readPathVersion follows no symbolic link.
func readPathVersion(path string) (FileVersion, fs.FileMode, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return FileVersion{}, 0, err
	}
	return newFileVersion(info), info.Mode().Type(), nil
}
