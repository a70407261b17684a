package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestAssessChain(t *testing.T) {
	type chain = client.ChainStatus
	type report = client.ServerStatus
	fill := func(c *chain, _ *report) { c.Writable, c.Full = false, true }
	setAvailableBytes := func(logBytes, archiveBytes uint64) func(*chain, *report) {
		return func(_ *chain, r *report) {
			r.UnarchivedBytes = new(uint64(1))
			r.Disks = []protocol.DiskStatus{{TotalBytes: 100, AvailableBytes: logBytes}, {TotalBytes: 100, AvailableBytes: archiveBytes, IsArchive: true}}
		}
	}
	testCases := []struct {
		name   string
		modify func(*chain, *report)
		// expected is the state and the labels of the problems.
		expected string
	}{
		{"complete", func(*chain, *report) {}, "healthy []"},
		{"no epoch", func(c *chain, _ *report) { *c = chain{Absent: []string{"a", "b", "c"}} }, "unavailable [unavailable absent]"},
		{"sealed member", func(c *chain, _ *report) { c.Writable = false }, "unavailable [unavailable]"},
		{"full", fill, "full [full]"},
		{"full with a silent member", func(c *chain, r *report) { fill(c, r); c.Members[1].Reachable = false }, "unavailable [unavailable full]"},
		{"one member", func(c *chain, _ *report) { c.Writable, c.Members, c.Absent = false, c.Members[:1], []string{"b", "c"} }, "read-only [read-only absent]"},
		{"two members", func(c *chain, _ *report) { c.Members = c.Members[:2] }, "degraded [degraded]"},
		{"alarm", func(c *chain, _ *report) { c.Alarms = []string{"a: text"} }, "degraded [alarm]"},
		{"provisional seal", func(c *chain, _ *report) { c.ProvisionalSeals = []client.ProvisionalSeal{{}} }, "degraded [provisional seal]"},
		{"missing bytes", func(c *chain, _ *report) { c.Members[0].MissingBytes = new(uint64(1)) }, "repairing [repairing]"},
		{"unknown missing bytes", func(_ *chain, r *report) { r.IsServing = true }, "repairing [repairing]"},
		{"low space", func(_ *chain, r *report) { r.Disks = []protocol.DiskStatus{{TotalBytes: 100, AvailableBytes: 9}} }, "healthy [low space]"},
		{"space on both classes of disk", setAvailableBytes(26, 11), "healthy []"},
		{"low archive space", setAvailableBytes(100, 9), "healthy [low space]"},
		{"low log space", setAvailableBytes(25, 100), "healthy [log disk filling]"},
	}
	for _, testCase := range testCases {
		status := chain{Epoch: 1, Writable: true}
		first := &report{Name: "a"}
		for _, name := range []string{"a", "b", "c"} {
			status.Members = append(status.Members, client.MemberStatus{Name: name, Reachable: true})
		}
		testCase.modify(&status, first)
		assessed := AssessChain(status, map[string]*report{"a": first})
		var labels []string
		for _, problem := range assessed.Problems {
			labels = append(labels, problem.Label)
		}
		if actual := fmt.Sprint(assessed.State.Label, " ", labels); actual != testCase.expected {
			t.Errorf("%s: assessment = %q, expected %q", testCase.name, actual, testCase.expected)
		}
	}
}

func TestAdviceNamesTheSafeActionAndTheHost(t *testing.T) {
	type report = client.ServerStatus
	for expected, modify := range map[string]func(*client.ChainStatus, map[string]*report){
		"Check that /srv/1 is mounted on host h2, and restart b.": func(c *client.ChainStatus, reports map[string]*report) {
			c.Alarms = []string{"b: disk is missing"}
			reports["b"].Disks = []protocol.DiskStatus{{ID: "1", Path: "/srv/1", State: protocol.DiskMissing}}
		},
		"Mount /srv/1 on host h2, and restart b. That is enough, and loses nothing. But if /srv/1 is already mounted, it has I/O errors, which the log of b names": func(c *client.ChainStatus, reports map[string]*report) {
			c.ProvisionalSeals = []client.ProvisionalSeal{{PendingMembers: []string{"b"}, Commands: []string{"chainstore admin declare-lost"}}}
			reports["b"].Disks = []protocol.DiskStatus{{ID: "1", Path: "/srv/1", State: protocol.DiskFailed}}
		},
		"b answers, but needs a working log disk": func(c *client.ChainStatus, reports map[string]*report) {
			c.Members, c.Absent = []client.MemberStatus{c.Members[0], c.Members[2]}, []string{"b"}
			reports["b"].Disks = []protocol.DiskStatus{{ID: "1", State: protocol.DiskFailed}, {ID: "2", State: protocol.DiskHealthy, IsArchive: true}}
		},
		"b has log disks that are full of other files. It rejoins once that is corrected on host h2.": func(c *client.ChainStatus, reports map[string]*report) {
			c.Members, c.Absent = []client.MemberStatus{c.Members[0], c.Members[2]}, []string{"b"}
			reports["b"].Disks, reports["b"].StorageFault = []protocol.DiskStatus{{State: protocol.DiskHealthy}}, "has log disks that are full of other files"
		},
		"Add disks to b on host h2": func(_ *client.ChainStatus, reports map[string]*report) {
			reports["b"].Disks = []protocol.DiskStatus{{TotalBytes: 100, AvailableBytes: 5}}
		},
		// A chain that cannot write needs its drained server.
		"Start b on host h2.": func(c *client.ChainStatus, reports map[string]*report) {
			c.Writable, c.Members, c.Absent, c.MapServers[0].State = false, c.Members[:1], []string{"b"}, "drained"
			delete(reports, "b")
		},
	} {
		status := client.ChainStatus{Epoch: 1, Writable: true, MapServers: []client.MapServer{{Name: "b", Host: "h2"}}}
		reports := map[string]*report{}
		for _, name := range []string{"a", "b", "c"} {
			status.Members = append(status.Members, client.MemberStatus{Name: name, Reachable: true})
			reports[name] = &report{Name: name}
		}
		modify(&status, reports)
		if _, actual, _ := strings.Cut(AssessChain(status, reports).Problems[0].Text, "\n"); !strings.HasPrefix(actual, expected) {
			t.Errorf("advice = %q, expected it to start with %q", actual, expected)
		}
	}
}

func TestStalledRepairNamesTheMissingArchiveDisk(t *testing.T) {
	for state, expected := range map[protocol.DiskState]bool{protocol.DiskHealthy: false, protocol.DiskFull: true, protocol.DiskMissing: true} {
		member := Server{Report: &client.ServerStatus{UnarchivedBytes: new(uint64(0)), Disks: []protocol.DiskStatus{{IsArchive: true, State: state}}}}
		member.MissingBytes = new(uint64(1))
		actual := describeRepair(&Chain{Servers: []Server{member}})[0]
		if strings.Contains(actual, "waits for an archive disk") != expected {
			t.Errorf("state=%s: text = %q, expected names_archive_disk=%t", state, actual, expected)
		}
	}
}
