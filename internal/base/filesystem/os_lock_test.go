package filesystem

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestCloseReleasesALockWithASharedDescriptor(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		lock, err := OS{}.Lock(directory)
		if err != nil {
			t.Fatal(err)
		}
		duplicate, err := unix.Dup(int(lock.(directoryLock).file.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(duplicate) })
		if err := lock.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
