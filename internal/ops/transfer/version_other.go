//go:build !unix

package transfer

import "os"

// readVersion uses the modification time as the change time, which os.FileInfo lacks.
func readVersion(file *os.File) (fileVersion, error) {
	info, err := file.Stat()
	if err != nil {
		return fileVersion{}, err
	}
	return fileVersion{info.Size(), info.ModTime().UnixNano(), info.ModTime().UnixNano()}, nil
}
