package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestLossOfARepairedDiskWaitsForItsServer(t *testing.T) {
	snapshot := buildSnapshot()
	failDisk("b")(snapshot)
	plan, err := PlanDeclareDiskLost(snapshot, "b", "1", false)
	testutil.RequireNoError(t, err)
	for _, expected := range []string{"disk 1 of b is still failed", ""} {
		if actual := plan.describePending(snapshot); actual != expected {
			t.Errorf("pending = %q, expected %q", actual, expected)
		}
		snapshot.Statuses["b"].Disks = nil
	}
}
