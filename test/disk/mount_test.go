//go:build linux && long

package disk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// mountFileSystem mounts a new filesystem of less than 300 MB at directory.
// It skips the test without the privilege or the tools.
func mountFileSystem(t *testing.T, kind, directory string) {
	t.Helper()
	testutil.RequireNoError(t, os.MkdirAll(directory, 0o700))
	image := filepath.Join(t.TempDir(), "image")
	commands := map[string][][]string{
		"tmpfs": {{"mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", directory}},
		"ext4":  {{"truncate", "-s", "128M", image}, {"mkfs.ext4", "-q", "-b", "4096", "-m", "0", image}, {"mount", "-o", "loop", image, directory}},
		"xfs":   {{"truncate", "-s", "320M", image}, {"mkfs.xfs", "-q", image}, {"mount", "-o", "loop", image, directory}},
	}
	for _, command := range commands[kind] {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("cannot mount %s: %q: %v: %s", kind, command, err, output)
		}
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

// consumeSpace takes all but remainingBytes of the filesystem at directory, until release is called.
func consumeSpace(t *testing.T, directory string, remainingBytes int64) (release func()) {
	t.Helper()
	file, err := os.CreateTemp(directory, "other-program")
	if errors.Is(err, unix.ENOSPC) && remainingBytes == 0 {
		return func() {} // XFS needs free space even for an empty file.
	}
	testutil.RequireNoError(t, err)
	release = func() { testutil.RequireNoError(t, file.Truncate(0)) }
	t.Cleanup(func() { file.Close() })
	testutil.RequireNoError(t, os.Remove(file.Name()))
	var status unix.Statfs_t
	testutil.RequireNoError(t, unix.Statfs(directory, &status))
	if remainingBytes > 0 {
		testutil.RequireNoError(t, unix.Fallocate(int(file.Fd()), 0, 0, int64(status.Bavail)*status.Frsize-remainingBytes))
		return release
	}
	for sizeBytes := 1 << 20; sizeBytes > 0; {
		if _, err := file.Write(make([]byte, sizeBytes)); errors.Is(err, unix.ENOSPC) {
			sizeBytes /= 16
		} else {
			testutil.RequireNoError(t, err)
		}
	}
	return release
}

// failFileSystem makes every operation on the ext4 or XFS mount at directory return EIO.
func failFileSystem(t *testing.T, directory string) {
	t.Helper()
	const shutdownRequest, withoutLogFlush = 0x8004587d, 2
	var mount, parent unix.Stat_t
	testutil.RequireNoError(t, errors.Join(unix.Stat(directory, &mount), unix.Stat(filepath.Dir(directory), &parent)))
	if mount.Dev == parent.Dev {
		t.Fatalf("%s is not a mount point", directory)
	}
	file, err := os.Open(directory)
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, unix.IoctlSetPointerInt(int(file.Fd()), shutdownRequest, withoutLogFlush))
}
