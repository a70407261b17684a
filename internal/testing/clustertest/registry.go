package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/registry/stamp"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// CopyDirectory copies the directory of a stopped node, and returns the function that restores the copy.
func CopyDirectory(t testing.TB, directory string) (restore func()) {
	t.Helper()
	saved := filepath.Join(t.TempDir(), "saved")
	// cp keeps etcd's preallocated log files sparse.
	testutil.RequireNoError(t, exec.Command("cp", "-a", "--sparse=always", directory, saved).Run())
	return func() {
		t.Helper()
		testutil.RequireNoError(t, os.RemoveAll(directory))
		testutil.RequireNoError(t, os.Rename(saved, directory))
	}
}

// SnapshotRegistry is CopyDirectory for a registry node, which cannot detect the restore, as with a snapshot of its device.
func SnapshotRegistry(t testing.TB, directory string) (restore func()) {
	t.Helper()
	restoreCopy := CopyDirectory(t, directory)
	return func() {
		t.Helper()
		restoreCopy()
		restored, err := stamp.Create(directory)
		testutil.RequireNoError(t, err)
		restored.Close()
	}
}
