package filesystem

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	actual := convertSpace(unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 51200, Bavail: 25600})
	if expected := (Space{TotalBytes: 200 << 20, AvailableBytes: 100 << 20}); actual != expected {
		t.Errorf("space = %+v, expected %+v", actual, expected)
	}
}
