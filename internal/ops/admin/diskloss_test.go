package admin

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

func TestRepeatedLossOfADiskByItsPathChangesNothing(t *testing.T) {
	missing := protocol.DiskStatus{ID: "1", Path: "/srv/1/data", State: protocol.DiskMissing}
	healthy := protocol.DiskStatus{ID: "2", Path: "/srv/1/data", State: protocol.DiskHealthy}
	for _, testCase := range []struct {
		name, diskName string
		disks          []protocol.DiskStatus
		lostPaths      []string
		expectsError   bool
	}{
		{"saved loss", "/srv/1/data/", nil, []string{missing.Path}, false},
		{"mount point", "/srv/1", nil, []string{missing.Path}, false},
		{"unsaved loss", missing.Path, []protocol.DiskStatus{missing}, nil, false},
		{"another path", "/srv/2", nil, []string{missing.Path}, true},
		{"new disk at the path", missing.Path, []protocol.DiskStatus{healthy}, []string{missing.Path}, true},
	} {
		snapshot := buildSnapshot()
		snapshot.Map.FindServer("b").LostDisks = []string{missing.ID}
		snapshot.Statuses["b"].Disks, snapshot.Statuses["b"].LostDiskPaths = testCase.disks, testCase.lostPaths
		plan, err := PlanDeclareDiskLost(snapshot, "b", testCase.diskName, false)
		if (err != nil) != testCase.expectsError || err == nil && plan.Next != nil {
			t.Errorf("%s: plan = %+v, error = %v, expected no change and an error: %t", testCase.name, plan, err, testCase.expectsError)
		}
	}
}
