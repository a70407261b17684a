//go:build linux && long

package disk

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestExhaustedInodesRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "tmpfs", 1, localcluster.Config{Chains: 1, Disks: 1})
	setFreeInodes := func(inodeCount uint64) {
		var status unix.Statfs_t
		testutil.RequireNoError(t, unix.Statfs(f.mounts[0], &status))
		testutil.RequireNoError(t, unix.Mount("", f.mounts[0], "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", status.Files-status.Ffree+inodeCount)))
	}
	waitForAlarm := func(expected bool) {
		testutil.WaitUntilTrue(t, fmt.Sprintf("has_inode_alarm=%t", expected), func() bool {
			status, err := f.store.Status(t.Context())
			return err == nil && slices.ContainsFunc(status.Chains[0].Alarms, func(alarm string) bool { return strings.Contains(alarm, "too few free inodes") }) == expected
		})
	}
	setFreeInodes(100)
	waitForAlarm(true)
	setFreeInodes(10_000)
	waitForAlarm(false)
}
