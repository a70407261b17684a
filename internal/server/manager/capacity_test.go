package manager

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestAvailableBytesAreUnknownWithoutWorkingArchiveDisk(t *testing.T) {
	for state, expected := range map[protocol.DiskState]bool{
		protocol.DiskFailed: false, protocol.DiskMissing: false, protocol.DiskFull: true, protocol.DiskHealthy: true,
	} {
		disks := []protocol.DiskStatus{{State: protocol.DiskHealthy, AvailableBytes: 900}, {IsArchive: true, State: state}}
		if actual := sumAvailableBytes(disks) != nil; actual != expected {
			t.Errorf("state=%s: is known = %t, expected %t", state, actual, expected)
		}
	}
}

func TestUsageIsUnchangedIfNoMemberKnowsItsSpace(t *testing.T) {
	if actual := new(Manager).planUsageChange(&topology.Snapshot{}, nil, protocol.Heartbeat{}, 0); actual != nil {
		t.Errorf("planUsageChange = %+v, expected nil", actual)
	}
}
