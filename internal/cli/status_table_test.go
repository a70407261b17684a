package cli

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestPrintStatusListsProblemsAfterChains(t *testing.T) {
	status := client.Status{
		Chains: []client.ChainStatus{{
			Epoch: 7, Writable: true, Reason: "c returned", StoredBytes: 9e9, RepairSeconds: new(89.5),
			Members: []client.MemberStatus{{Name: "a", Role: "head", Reachable: true}, {Name: "b", Role: "tail", Reachable: true}, {Name: "c", Role: "repairing", Reachable: true, MissingBytes: new(uint64(2e9))}},
		}, {
			ID: 1, Epoch: 12, Reason: "e stopped", Absent: []string{"e"}, Alarms: []string{"d: histories conflict"},
			Members:          []client.MemberStatus{{Name: "d", Role: "only", Reachable: true}},
			MapServers:       []client.MapServer{{Name: "e", Host: "h5"}},
			ProvisionalSeals: []client.ProvisionalSeal{{Epoch: 11, PendingMembers: []string{"e"}, Commands: []string{"COMMAND"}}},
		}},
		Servers: []client.ServerStatus{{Name: "spare"}, {
			Name: "d", Projection: cluster.NewProjection(cluster.Configuration{Chain: 1}), Counters: protocol.Counters{Wedges: 4},
			Disks: []protocol.DiskStatus{{TotalBytes: 4e12, AvailableBytes: 3e12}},
		}},
		Unreachable: []string{"e"},
	}
	const expected = `CHAIN  STATE      EPOCH  STORED   FREE     WEDGES  MEMBERS                    REASON
0      repairing  7      9.0 GB   unknown  0       a:head b:tail c:repairing  c returned
1      read-only  12     unknown  3.0 TB   4       d:only                     e stopped

Problems:
  no response from e
  no registry quorum is known: a chain works until a member fails or restarts, and then waits for the registry
      Start the registry nodes that are down, and read their logs.
  chain 0: c is repairing, 2.0 GB of 9.0 GB missing, about 90 s left
  chain 1: one member remains, and appends need 2
      Start e on host h5. If that is already done, check the network and the log.
      Unless a running spare is on a host that this chain does not use, add one:
      chainstore admin add-spare HOST
  chain 1: d: histories conflict
  chain 1: the seal of epoch 11 is provisional, so listings and new objects may fail; it waits for e
      Start e on host h5, with all disks. That is enough, and loses nothing.
      Only if that hardware is destroyed, give up its data:
      COMMAND
  chain 1: not in the current epoch: e (down); 2 of 3 servers remain until a spare replaces each lost one

Chains:   1 repairing, 1 read-only
Registry: no response
Spares:   spare
`
	var actual strings.Builder
	if err := printStatus(&environment{stdout: &actual}, status); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, actual.String()); difference != "" {
		t.Errorf("output differs (-expected +actual):\n%s", difference)
	}
}

func TestPrintStatusShowsTheLargestUnarchivedSize(t *testing.T) {
	members := []client.MemberStatus{{Name: "a", UnarchivedBytes: new(uint64(1e9))}, {Name: "b", UnarchivedBytes: new(uint64(3e9))}, {Name: "c"}}
	status := client.Status{
		Chains:  []client.ChainStatus{{Epoch: 1, Writable: true, StoredBytes: 9e9, Members: members}, {ID: 1, IsStoredUnknown: true}},
		Servers: []client.ServerStatus{{Name: "a", UnarchivedBytes: members[0].UnarchivedBytes, Disks: []protocol.DiskStatus{{IsArchive: true, State: protocol.DiskHealthy}}}},
	}
	var actual strings.Builder
	if err := printStatus(&environment{stdout: &actual}, status); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"STORED   FREE     UNARCHIVED  WEDGES", "9.0 GB   0 B      3.0 GB      0", "unknown  unknown  -           0"} {
		if !strings.Contains(actual.String(), expected) {
			t.Errorf("output lacks %q:\n%s", expected, actual.String())
		}
	}
}
