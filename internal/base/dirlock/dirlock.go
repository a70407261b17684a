// Package dirlock gives one process the exclusive use of a directory.
package dirlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// Acquire creates directory if necessary and locks it until the result is
// closed or the process exits. It does not wait for another holder.
func Acquire(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// The lock is on the directory itself, so that it outlasts the deletion of its files.
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("directory %s is in use by another process", directory)
		}
		return nil, fmt.Errorf("lock directory %s: %w", directory, err)
	}
	return file, nil
}
