package transfer

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/resources"
)

func TestFullDiskStopsTheGroup(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		group, _ := new(Copier).NewGroup(t.Context())
		group.StopUnlessFileError(&os.PathError{Op: "write", Path: "file", Err: errno})
		if err := group.Wait(); !errors.Is(err, errno) {
			t.Errorf("error = %v, expected %v", err, errno)
		}
	}
}

func TestConcurrentGroupsShareTheLimits(t *testing.T) {
	actual := (&Copier{ShareCount: 8}).shareLimits(resources.Limits{MemoryBytes: 256 << 20, DescriptorCount: 1024})
	if expected := (resources.Limits{MemoryBytes: 32 << 20, DescriptorCount: 128}); actual != expected {
		t.Errorf("limits = %+v, expected %+v", actual, expected)
	}
}
