package transfer

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestFullDiskStopsTheGroup(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		group, _ := NewGroup(t.Context())
		group.StopUnlessFileError(&os.PathError{Op: "write", Path: "file", Err: errno})
		if err := group.Wait(); !errors.Is(err, errno) {
			t.Errorf("error = %v, expected %v", err, errno)
		}
	}
}
