//go:build unix

package transfer

import (
	"os"

	"golang.org/x/sys/unix"
)

func readVersion(file *os.File) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fileVersion{}, &os.PathError{Op: "stat", Path: file.Name(), Err: err}
	}
	return fileVersion{status.Size, status.Mtim.Nano(), status.Ctim.Nano()}, nil
}
