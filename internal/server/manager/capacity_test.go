package manager

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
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

func TestRepairNeedsOnlyTheSpaceByWhichACompletePeerExceedsThisServer(t *testing.T) {
	for name, testCase := range map[string]struct {
		peerBytes                   *uint64
		missingBytes, expectedBytes uint64
	}{
		"log with padding":      {new(uint64(6400)), 100_000, 6800 - 3300},
		"damaged files":         {new(uint64(3200)), 3200, 6800},
		"other files on a peer": {new(uint64(100_000)), 3200, 6800 - 3300},
		"peer of v0.6":          {nil, 3200, 6800},
	} {
		servertest.RunCase(t, name, func(t *testing.T) {
			peer := servertest.NewPeer(t, "b", nil)
			peer.RecordHeartbeat(&protocol.Heartbeat{IsServing: true, MissingBytes: new(uint64), UsedBytes: testCase.peerBytes})
			f := newFixture(t, []string{"a", "b"}, peer)
			f.store.health.Disks = []protocol.DiskStatus{{State: protocol.DiskHealthy, TotalBytes: 10_000, AvailableBytes: 6800}}
			health := f.manager.DeductMissingBytes(f.store.health, f.topology.Snapshot().Chain, &testCase.missingBytes)
			if actual := health.Disks[0].AvailableBytes; actual != testCase.expectedBytes {
				t.Errorf("available bytes = %d, expected %d", actual, testCase.expectedBytes)
			}
		})
	}
}
