package health

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestStoppedEarlierOwnerIsCalledUnreadable(t *testing.T) {
	status := client.ChainStatus{Epoch: 1, IsEarlierOwner: true, Members: []client.MemberStatus{{Name: "a"}, {Name: "b"}}}
	if actual := AssessChain(status, nil).Problems[0].Text; !strings.Contains(actual, "cannot be read") || !strings.Contains(actual, "handed over") {
		t.Errorf("problem = %q, expected it to name the unreadable data and the slots", actual)
	}
}

func TestLostQuorumPromisesNoAppends(t *testing.T) {
	if actual := findRegistryProblems(nil)[0].Text; !strings.Contains(actual, "until a member fails or restarts") {
		t.Errorf("problem = %q, expected it to say when a chain stops", actual)
	}
}

// joinProblems returns the text of all problems of status.
func joinProblems(status client.ChainStatus, reports ...client.ServerStatus) (text string) {
	for _, problem := range AssessChain(status, IndexReports(client.Status{Servers: reports})).Problems {
		text += problem.Text + "\n"
	}
	return text
}

func TestStatementsHoldInTheChainsState(t *testing.T) {
	running := []client.MemberStatus{{Name: "a", Reachable: true}, {Name: "b", Reachable: true}}
	unformatted := client.ServerStatus{Name: "a", Disks: []protocol.DiskStatus{{Path: "/srv/new", State: protocol.DiskMissing}}}
	for name, testCase := range map[string]struct{ actual, expected, unexpected string }{
		"stopped members": {
			joinProblems(client.ChainStatus{Epoch: 2, Members: []client.MemberStatus{{Name: "a"}, {Name: "b"}}, Absent: []string{"c"}}, client.ServerStatus{Name: "c"}),
			"c answers, but needs a member of epoch 2", "new appends get",
		},
		"full with two members": {
			joinProblems(client.ChainStatus{Epoch: 2, Full: true, Members: running, Absent: []string{"c"}}),
			"if they have space, other chains", "new appends get",
		},
		"replaced server": {
			joinProblems(client.ChainStatus{Epoch: 2, Writable: true, Members: running, Absent: []string{"c"}, MapServers: []client.MapServer{{}, {}, {Name: "c", State: "retiring"}}}),
			"c has a replacement", "Start c",
		},
		"lost server": {
			joinProblems(client.ChainStatus{Epoch: 2, Writable: true, Members: running, MapServers: []client.MapServer{{Name: "a"}, {Name: "b"}}}),
			"chainstore admin add-spare", "Start",
		},
		"unformatted disk": {
			joinProblems(client.ChainStatus{Epoch: 2, Writable: true, Members: running, ProvisionalSeals: []client.ProvisionalSeal{{PendingMembers: []string{"a"}}}}, unformatted),
			"If /srv/new is a new disk, run `chainstore server --config FILE --format-only`", "a later epoch makes it final",
		},
	} {
		if !strings.Contains(testCase.actual, testCase.expected) || strings.Contains(testCase.actual, testCase.unexpected) {
			t.Errorf("%s: problems = %q, expected %q and not %q", name, testCase.actual, testCase.expected, testCase.unexpected)
		}
	}
}

func TestFreeSpaceCountsEachFilesystemOnce(t *testing.T) {
	projection := cluster.NewProjection(cluster.Configuration{})
	shared := protocol.DiskStatus{State: protocol.DiskHealthy, AvailableBytes: 900, Filesystem: "shared"}
	reports := IndexReports(client.Status{Servers: []client.ServerStatus{
		{Name: "a", Projection: projection, Disks: []protocol.DiskStatus{shared, shared, {State: protocol.DiskFull, AvailableBytes: 50}, {State: protocol.DiskHealthy, AvailableBytes: 7}}},
		{Name: "other chain", Projection: projection, Disks: []protocol.DiskStatus{shared}},
		{Name: "spare", Disks: []protocol.DiskStatus{shared}},
	}})
	if actual := *AssessChain(client.ChainStatus{Members: []client.MemberStatus{{Name: "a"}}}, reports).FreeBytes; actual != 607 {
		t.Errorf("FreeBytes = %d, expected 607", actual)
	}
}

func TestFailedDiskOfASpareIsAProblem(t *testing.T) {
	status := client.Status{
		Spares:  []client.MapServer{{Name: "s", Host: "h4"}},
		Servers: []client.ServerStatus{{Name: "s", Disks: []protocol.DiskStatus{{ID: "1", Path: "/srv/1", State: protocol.DiskFailed}}}},
	}
	if actual := FindClusterProblems(status)[0].Text; !strings.HasPrefix(actual, "the spare s cannot use /srv/1") || !strings.HasSuffix(actual, "declare-lost server s") {
		t.Errorf("problem = %q, expected the spare's disk and a remedy", actual)
	}
}

func TestSpareWithoutALogDiskIsAProblem(t *testing.T) {
	status := client.Status{Spares: []client.MapServer{{Name: "s", Host: "h4"}}, Servers: []client.ServerStatus{{Name: "s"}}}
	if actual := FindClusterProblems(status); len(actual) == 0 || !strings.HasPrefix(actual[0].Text, "the spare s has no log disk") {
		t.Errorf("problems = %v, expected a spare without a log disk", actual)
	}
}

func TestFullSpareIsAProblem(t *testing.T) {
	disks := []protocol.DiskStatus{{ID: "1", State: protocol.DiskFull}, {ID: "2", State: protocol.DiskHealthy, IsArchive: true}}
	status := client.Status{Spares: []client.MapServer{{Name: "s", Host: "h4"}}, Servers: []client.ServerStatus{{Name: "s", Disks: disks}}}
	if actual := FindClusterProblems(status); len(actual) == 0 || !strings.HasPrefix(actual[0].Text, "the spare s is full") {
		t.Errorf("problems = %v, expected a full spare", actual)
	}
}

func TestFreeSpaceOmitsServersWithoutUsableLogDisk(t *testing.T) {
	status := client.ChainStatus{Members: []client.MemberStatus{{Name: "a"}}, Absent: []string{"b"}}
	for name, testCase := range map[string]struct {
		disks    []protocol.DiskStatus
		expected uint64
	}{
		"failed":            {[]protocol.DiskStatus{{State: protocol.DiskFailed}}, 900},
		"missing":           {[]protocol.DiskStatus{{State: protocol.DiskMissing}}, 900},
		"lost":              {nil, 900},
		"full":              {[]protocol.DiskStatus{{State: protocol.DiskFull, AvailableBytes: 50}}, 0},
		"one of two failed": {[]protocol.DiskStatus{{State: protocol.DiskFailed}, {State: protocol.DiskHealthy, AvailableBytes: 70}}, 70},
	} {
		reports := IndexReports(client.Status{Servers: []client.ServerStatus{
			{Name: "a", Disks: []protocol.DiskStatus{{State: protocol.DiskHealthy, AvailableBytes: 900}}},
			{Name: "b", Disks: testCase.disks},
		}})
		if actual := *AssessChain(status, reports).FreeBytes; actual != testCase.expected {
			t.Errorf("%s: FreeBytes = %d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestFreeSpaceOmitsAbsentServersWithoutUsableArchiveDisk(t *testing.T) {
	status := client.ChainStatus{Members: []client.MemberStatus{{Name: "a"}}, Absent: []string{"b"}}
	newReport := func(name string, state protocol.DiskState, availableBytes uint64) client.ServerStatus {
		disks := []protocol.DiskStatus{{State: protocol.DiskHealthy}, {IsArchive: true, State: state, AvailableBytes: availableBytes}}
		return client.ServerStatus{Name: name, UnarchivedBytes: new(uint64), Disks: disks}
	}
	for state, expected := range map[protocol.DiskState]uint64{protocol.DiskFailed: 900, protocol.DiskMissing: 900, protocol.DiskFull: 0, protocol.DiskHealthy: 70} {
		reports := IndexReports(client.Status{Servers: []client.ServerStatus{newReport("a", protocol.DiskHealthy, 900), newReport("b", state, 70)}})
		if actual := *AssessChain(status, reports).FreeBytes; actual != expected {
			t.Errorf("state=%s: FreeBytes = %d, expected %d", state, actual, expected)
		}
	}
}

func TestFreeSpaceOmitsMembersWithoutUsableArchiveDiskUnlessFull(t *testing.T) {
	newReport := func(name string, archive protocol.DiskStatus) client.ServerStatus {
		archive.IsArchive = true
		return client.ServerStatus{Name: name, UnarchivedBytes: new(uint64), Disks: []protocol.DiskStatus{{State: protocol.DiskHealthy}, archive}}
	}
	reports := IndexReports(client.Status{Servers: []client.ServerStatus{
		newReport("a", protocol.DiskStatus{State: protocol.DiskHealthy, AvailableBytes: 900}),
		newReport("b", protocol.DiskStatus{State: protocol.DiskMissing}),
	}})
	for isFull, expected := range map[bool]uint64{false: 900, true: 0} {
		status := client.ChainStatus{Members: []client.MemberStatus{{Name: "a"}, {Name: "b"}}, Full: isFull}
		if actual := *AssessChain(status, reports).FreeBytes; actual != expected {
			t.Errorf("full=%t: FreeBytes = %d, expected %d", isFull, actual, expected)
		}
	}
}
