package admin

import (
	"cmp"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func buildServers(names ...string) []cluster.Server {
	var servers []cluster.Server
	for _, name := range names {
		servers = append(servers, cluster.Server{Name: name, Address: name + ":1", Host: "host-" + name, State: cluster.ServerActive})
	}
	return servers
}

func buildProjection(parent *cluster.Projection, seals []cluster.Seal, memberNames ...string) *cluster.Projection {
	configuration := cluster.Configuration{ClusterID: "test", Epoch: parent.ID().Number + 1, Parent: parent.ID(), Seals: seals, MapVersion: 1}
	for _, name := range memberNames {
		configuration.Members = append(configuration.Members, cluster.Member{Name: name, Incarnation: 1})
	}
	return cluster.NewProjection(configuration)
}

// buildSnapshot returns a healthy chain a, b, c, the spare s, and the running
// servers x, y and z outside the map. Each server has the disk "1".
func buildSnapshot() Snapshot {
	s := Snapshot{Map: cluster.NewMap("test", [][]cluster.Server{buildServers("a", "b", "c")}), Statuses: map[string]*protocol.ServerStatus{}}
	s.Map.Spares = buildServers("s")
	for name := range strings.SplitSeq("abcsxyz", "") {
		s.Statuses[name] = &protocol.ServerStatus{
			Name: name, Incarnation: 1, MissingBytes: new(uint64(0)), MapFormat: cluster.LatestFormat,
			Disks: []protocol.DiskStatus{{ID: "1", Path: "/disk/" + name, State: protocol.DiskHealthy}},
		}
	}
	commitEpoch(s, nil, "a", "b", "c")
	return s
}

func commitEpoch(s Snapshot, seals []cluster.Seal, memberNames ...string) {
	projection := buildProjection(s.findLatestProjection(&s.Map.Chains[0]), seals, memberNames...)
	for _, name := range memberNames {
		s.Statuses[name].Projection = projection
		s.Statuses[name].IsServing = true
		s.Statuses[name].IsEpochConfirmed = true
	}
}

type fault func(Snapshot)

func stopServer(name string) fault { return func(s Snapshot) { delete(s.Statuses, name) } }

// omitConfirmations makes the servers answer as those that cannot confirm their epoch.
func omitConfirmations(s Snapshot) {
	for _, status := range s.Statuses {
		status.IsEpochConfirmed = false
	}
}

// failDisk leaves MissingBytes at 0, as after the repair.
func failDisk(name string) fault {
	return func(s Snapshot) { s.Statuses[name].Disks[0].State = protocol.DiskFailed }
}

func restartServer(name string) fault { return func(s Snapshot) { s.Statuses[name].Incarnation++ } }

func setState(name string, state cluster.ServerState) fault {
	return func(s Snapshot) { s.Map.Chains[0].FindServer(name).State = state }
}

func unmountDisk(name string) fault {
	return func(s Snapshot) { s.Statuses[name].Disks[0].State = protocol.DiskMissing }
}

func unmountArchiveDisk(name string) fault {
	return func(s Snapshot) {
		s.Statuses[name].Disks = append(s.Statuses[name].Disks, protocol.DiskStatus{ID: "2", IsArchive: true, State: protocol.DiskMissing})
	}
}

func damageRange(name string, start, end uint64) fault {
	return func(s Snapshot) {
		s.Statuses[name].MissingBytes = new(end - start)
		s.Statuses[name].Missing = []protocol.LogRanges{{Epoch: 1, Ranges: rangeset.Set{{Start: start, End: end}}}}
	}
}

func setSizes(chainBytes, spareBytes uint64) fault {
	return func(s Snapshot) {
		// The log's padding makes it longer than the space that it occupies.
		s.Statuses["b"].StoredBytes, s.Statuses["b"].Disks[0].TotalBytes = 2*chainBytes, chainBytes
		s.Statuses["s"].Disks[0].AvailableBytes = spareBytes
	}
}

func sealProvisionally(s Snapshot) {
	commitEpoch(s, []cluster.Seal{{Epoch: 1, PendingMembers: []string{"c"}}}, "a", "b")
}

// learnUnlistedChain gives a server an epoch from after an add-chain that the map has lost.
func learnUnlistedChain(name string) fault {
	return func(s Snapshot) {
		configuration := buildProjection(s.Statuses[name].Projection, nil, name).Configuration
		configuration.MapVersion = s.Map.ChainsVersion + 1
		s.Statuses[name].Projection = cluster.NewProjection(configuration)
	}
}

type planner func(Snapshot) (*Plan, error)

func TestPlansDescribeCopiesOrRefuse(t *testing.T) {
	drain := func(names ...string) planner { return func(s Snapshot) (*Plan, error) { return PlanDrain(s, names) } }
	loseServers := func(acceptsDataLoss bool, names ...string) planner {
		return func(s Snapshot) (*Plan, error) { return PlanDeclareServersLost(s, names, acceptsDataLoss) }
	}
	loseDisk := func(disk string) planner {
		return func(s Snapshot) (*Plan, error) { return PlanDeclareDiskLost(s, "a", disk, false) }
	}
	loseRanges := func(s Snapshot) (*Plan, error) { return PlanDeclareRangesLost(s, 0, false) }
	replace := func(spare string) planner {
		return func(s Snapshot) (*Plan, error) { return PlanReplace(s, "a", spare) }
	}
	addSpare := func(name string) planner {
		return func(s Snapshot) (*Plan, error) { return PlanAddSpares(s, buildServers(name)) }
	}
	addChain := func(names ...string) planner {
		return func(s Snapshot) (*Plan, error) { return PlanAddChains(s, buildServers(names...)) }
	}
	rebuild := func(lost ...string) planner {
		return func(s Snapshot) (*Plan, error) { return planRebuild(s, lost, false) }
	}
	for _, testCase := range []struct {
		name   string
		faults []fault
		plan   planner
		// Exactly one of these is set.
		expectedEffect, expectedError string
	}{
		{"drain host", nil, drain("host-a"), "from 3 to 2 complete copies (b, c)", ""},
		{"drain stopped server", []fault{stopServer("a")}, drain("a"), "from 2 to 2", ""},
		{"drain two", nil, drain("a", "b"), "", "1 complete copy (c)"},
		{"drain during another drain", []fault{setState("b", cluster.ServerDrained)}, drain("a"), "", "1 complete copy (c)"},
		{"drain during repair", []fault{damageRange("b", 0, 1)}, drain("a"), "", "1 complete copy (c)"},
		{"drain beside restarted server", []fault{restartServer("b")}, drain("a"), "", "1 complete copy (c)"},
		{"drain retiring server", []fault{setState("a", cluster.ServerRetiring)}, drain("a"), "", "being replaced"},
		{"drain without confirmations", []fault{omitConfirmations}, drain("a"), "from 3 to 2 complete copies (b, c)", ""},
		{"drain beside failed disk", []fault{failDisk("b"), damageRange("b", 0, 1)}, drain("a"), "", "1 complete copy (c)"},
		{"drain beside repaired disk", []fault{failDisk("b")}, drain("a"), "from 3 to 2 complete copies (b, c)", ""},
		{"drain host of retiring server", []fault{setState("a", cluster.ServerRetiring), stopServer("b")}, drain("host-a"), "", "1 complete copy (c)"},
		{"drain beside retiring server", []fault{setState("a", cluster.ServerRetiring)}, drain("b"), "", "1 complete copy (c)"},
		{"drain unknown server", nil, drain("q"), "", `"q"`},

		{"lose stopped server", []fault{stopServer("a")}, loseServers(false, "a"), "keeps 2 complete copies (b, c)", ""},
		{"lose running server", nil, loseServers(true, "a"), "", "still answers"},
		{"lose last copy", []fault{stopServer("a"), damageRange("b", 0, 1), stopServer("c")}, loseServers(false, "a"), "", "last copy"},
		{"lose last copy on request", []fault{stopServer("a"), damageRange("b", 0, 1), stopServer("c")}, loseServers(true, "a"), "warning: server a may hold", ""},
		{"lose servers beside unconfirmed epoch", []fault{omitConfirmations, stopServer("a"), stopServer("b")}, loseServers(false, "a", "b"), "", "last copy"},
		{"lose servers beside failed disk", []fault{failDisk("c"), damageRange("c", 0, 1), stopServer("a"), stopServer("b")}, loseServers(false, "a", "b"), "", "last copy"},
		{"lose pending server", []fault{sealProvisionally, stopServer("c")}, loseServers(false, "c"), "", "provisional"},
		{"lose whole chain", []fault{stopServer("a"), stopServer("b"), stopServer("c")}, loseServers(true, "a", "b", "c"), "", "no server left"},
		{"lose spare", []fault{stopServer("s")}, loseServers(false, "s"), "spare s leaves", ""},
		{"lose running spare", nil, loseServers(true, "s"), "", "still answers"},

		{"lose disk by mount point", []fault{unmountDisk("a"), damageRange("a", 0, 1)}, loseDisk("/disk/"), "2 complete copies (b, c)", ""},
		{"lose failed disk before its repair", []fault{failDisk("a"), damageRange("a", 0, 1)}, loseDisk("1"), "2 complete copies (b, c)", ""},
		{"lose failed disk after its repair", []fault{failDisk("a")}, loseDisk("1"), "3 complete copies (a, b, c)", ""},
		{"lose only log disk", []fault{failDisk("a"), damageRange("a", 0, 1)}, loseDisk("1"), "until it gets a new log disk", ""},
		{"lose healthy disk", nil, loseDisk("1"), "", "is healthy"},
		{"lose unknown disk", nil, loseDisk("2"), "", `expected one of: 1 ("/disk/a", healthy)`},
		{"lose disk with last copy", []fault{unmountDisk("a"), damageRange("a", 0, 1), stopServer("b"), stopServer("c")}, loseDisk("1"), "", "last copy"},

		{"lose common range", []fault{damageRange("a", 0, 30), damageRange("b", 10, 40), damageRange("c", 0, 20)}, loseRanges, "range [10, 20)", ""},
		{"lose range that has a copy", []fault{damageRange("a", 0, 30), damageRange("b", 10, 40)}, loseRanges, "", "no range"},
		{"lose range while server is down", []fault{damageRange("a", 0, 9), damageRange("b", 0, 9), stopServer("c")}, loseRanges, "", "does not answer"},
		{"lose range while disk is missing", []fault{damageRange("a", 0, 9), damageRange("b", 0, 9), damageRange("c", 0, 9), unmountDisk("c")}, loseRanges, "", "is missing"},

		{"replace", nil, replace(""), "s joins chain 0, which has 3 complete copies", ""},
		{"replace without running spare", []fault{stopServer("s")}, replace(""), "", "none of the spares"},
		{"replace with a spare without its disk", []fault{failDisk("s")}, replace("s"), "", "failed or missing disk"},
		{"replace with a spare that fits", []fault{setSizes(100, 100)}, replace(""), "s joins chain 0", ""},
		{"replace with a named spare that is too small", []fault{setSizes(100, 99)}, replace("s"), "", "s has 99 bytes available, but the chain has 100"},
		{"replace while every spare is too small", []fault{setSizes(100, 99)}, replace(""), "", "space for its data"},
		{"replace with other than a spare", nil, replace("x"), "", "add-spare"},

		{"add spare", nil, addSpare("x"), "x is a spare", ""},
		{"add stopped spare", []fault{stopServer("x")}, addSpare("x"), "", "does not answer"},
		{"reuse lost name", []fault{setState("a", cluster.ServerLost)}, addSpare("a"), "", "never reused"},
		{"reuse retired server", []fault{func(s Snapshot) { s.Statuses["x"].Projection = s.Statuses["a"].Projection }}, addSpare("x"), "", "holds data of chain 0"},
		{"add chain", nil, addChain("x", "y", "z", "s"), "chain 1 is new, with 3 copies", ""},
		{"add chain with member", nil, addChain("a", "y", "z"), "", "belongs to chain 0"},
		{"add chain while one server may know another", []fault{stopServer("a")}, addChain("x", "y", "z"), "", `silent: ["a"]`},
		{"add chain while two servers may know another", []fault{stopServer("a"), stopServer("b")}, addChain("x", "y", "z"), "", `silent: ["a" "b"]`},
		{"add chain to a map that lacks one", []fault{learnUnlistedChain("b")}, addChain("x", "y", "z"), "", "b knows a chain of cluster map version 2"},
		{"add short chain", nil, addChain("x", "y"), "", "needs 3 servers"},
		{"set fractional delay", nil, func(s Snapshot) (*Plan, error) { return PlanSpareDelay(s, time.Millisecond) }, "", "1ms"},

		{"rebuild with lost server", []fault{omitConfirmations, stopServer("a")}, rebuild("a"), "a never joins again", ""},
		{"rebuild with lost server beside restarted ones", []fault{omitConfirmations, stopServer("a"), restartServer("b"), restartServer("c")}, rebuild("a"), "", "last copy"},
		{"rebuild with silent server", []fault{stopServer("a")}, rebuild(), "", "--lost a"},
		{"rebuild with silent spare", []fault{stopServer("s")}, rebuild(), "", "--lost s"},
		{"rebuild with lost spare", []fault{stopServer("s")}, rebuild("s"), "spare s leaves", ""},
		{"rebuild with lost server and spare", []fault{stopServer("a"), stopServer("s")}, rebuild("a", "s"), "", "could have formed an epoch"},
		{"rebuild with missing disk", []fault{unmountDisk("a")}, rebuild(), "", "is missing"},
		{"rebuild with missing archive disk", []fault{unmountArchiveDisk("a")}, rebuild(), "without the archive disk 2", ""},
		{"rebuild with two missing archive disks", []fault{unmountArchiveDisk("a"), unmountArchiveDisk("s")}, rebuild(), "", "could have formed an epoch"},
		{"rebuild with missing archive disk and lost server", []fault{unmountArchiveDisk("a"), stopServer("b")}, rebuild("b"), "", "could have formed an epoch"},
		{"rebuild with two lost servers", []fault{stopServer("a"), stopServer("b")}, rebuild("a", "b"), "", "could have formed an epoch"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			snapshot := buildSnapshot()
			for _, inject := range testCase.faults {
				inject(snapshot)
			}
			expectedMap := snapshot.Map.Encode()
			plan, err := testCase.plan(snapshot)
			switch {
			case !reflect.DeepEqual(snapshot.Map.Encode(), expectedMap):
				t.Error("planning modified the current map")
			case testCase.expectedError != "":
				if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
					t.Errorf("error = %v, expected %q", err, testCase.expectedError)
				}
			case err != nil || plan.Next == nil || !strings.Contains(strings.Join(plan.Effects, "\n"), testCase.expectedEffect):
				t.Errorf("plan = %+v, %v; expected a change with effect %q", plan, err, testCase.expectedEffect)
			}
		})
	}
}

func TestWaitLastsUntilTheCopyIsComplete(t *testing.T) {
	replace := func(s Snapshot) (*Plan, error) { return PlanReplace(s, "a", "") }
	undrain := func(s Snapshot) (*Plan, error) { return PlanUndrain(s, []string{"host-b"}) }
	loseDisk := func(s Snapshot) (*Plan, error) { return PlanDeclareDiskLost(s, "b", "2", false) }
	addLostDisk := func(s Snapshot) { s.Map.Chains[0].FindServer("b").LostDisks = []string{"2"} }
	for _, testCase := range []struct {
		name     string
		faults   []fault
		plan     planner
		expected string
	}{
		{"undrain of an older release", []fault{omitConfirmations}, undrain, ""},
		{"undrain with failed disk", []fault{failDisk("b"), damageRange("b", 0, 1)}, undrain, "b is repairing"},
		{"undrain of retiring server", []fault{setState("b", cluster.ServerRetiring), damageRange("b", 0, 1)}, undrain, "b is repairing"},
		{"repeated loss of a disk", []fault{addLostDisk, damageRange("b", 0, 1)}, loseDisk, "b is repairing"},
		{"replacement with drained server", []fault{setState("a", cluster.ServerLost), setState("b", cluster.ServerDrained), stopServer("b")}, replace, "b does not answer"},
	} {
		snapshot := buildSnapshot()
		for _, inject := range testCase.faults {
			inject(snapshot)
		}
		plan, err := testCase.plan(snapshot)
		if err != nil {
			t.Fatalf("%s: %v", testCase.name, err)
		}
		if actual := plan.describePending(snapshot); actual != testCase.expected {
			t.Errorf("%s: pending = %q, expected %q", testCase.name, actual, testCase.expected)
		}
	}
}

func TestRepeatedPlanChangesNothing(t *testing.T) {
	for name, plan := range map[string]planner{
		"drain":   func(s Snapshot) (*Plan, error) { return PlanDrain(s, []string{"a"}) },
		"replace": func(s Snapshot) (*Plan, error) { return PlanReplace(s, "a", "") },
		"lose":    func(s Snapshot) (*Plan, error) { return PlanDeclareServersLost(s, []string{"a"}, false) },
		"spare":   func(s Snapshot) (*Plan, error) { return PlanAddSpares(s, buildServers("x")) },
		"chain":   func(s Snapshot) (*Plan, error) { return PlanAddChains(s, buildServers("x", "y", "z", "s")) },
		"revoke":  func(s Snapshot) (*Plan, error) { return PlanRevoke(s, "id") },
	} {
		snapshot := buildSnapshot()
		// A chain is added only while every server of an older one answers.
		if name != "chain" {
			stopServer("a")(snapshot)
		}
		first, err := plan(snapshot)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		snapshot.Map = first.Next
		if second, err := plan(snapshot); err != nil || second.Next != nil {
			t.Errorf("%s: second plan = %+v, %v; expected no change", name, second, err)
		}
	}
}

func TestWaiverOfAnEpochIsRecordedInTheMap(t *testing.T) {
	s := buildSnapshot()
	s.Statuses["a"].LostEpochs = []uint64{1}
	for waivesProof, expectedCount := range map[bool]int{false: 0, true: 1} {
		plan, err := PlanDeclareRangesLost(s, 0, waivesProof)
		if err != nil || len(cmp.Or(plan.Next, s.Map).Chains[0].WaivedEpochs) != expectedCount {
			t.Errorf("waives_proof=%t: plan = %+v, %v; expected %d waived epochs", waivesProof, plan, err, expectedCount)
		}
	}
}

func TestWaiverNeedsEqualDigestsFromEveryServer(t *testing.T) {
	loss := cluster.UnidentifiedLoss{Epoch: 1, Range: rangeset.Range{End: 4096}, Digest: cluster.RowDigest{RowCount: 2, SHA256: "ab"}}
	for name, testCase := range map[string]struct {
		change          func(s Snapshot)
		expectedCount   int
		expectedPending string
	}{
		"equal digests":    {func(Snapshot) {}, 1, ""},
		"other digest":     {func(s Snapshot) { s.Statuses["c"].UnidentifiedLosses[0].Digest.SHA256 = "cd" }, 0, "know different records"},
		"running salvage":  {func(s Snapshot) { s.Statuses["c"].UnidentifiedLosses[0].IsSettled = false }, 0, "c has not salvaged"},
		"silent server":    {func(s Snapshot) { delete(s.Statuses, "c") }, 0, "does not answer"},
		"older map":        {func(s Snapshot) { s.Statuses["c"].MapVersion-- }, 0, "lacks the latest cluster map"},
		"complete catalog": {func(s Snapshot) { s.Statuses["c"].UnidentifiedLosses = nil }, 0, ""},
	} {
		s := buildSnapshot()
		chain := &s.Map.Chains[0]
		chain.LostRanges = []cluster.LostRange{{Epoch: loss.Epoch, Range: loss.Range}}
		for _, status := range s.Statuses {
			status.MapVersion, status.UnidentifiedLosses = s.Map.Version, []protocol.LossStatus{{UnidentifiedLoss: loss, IsSettled: true}}
		}
		testCase.change(s)
		request, pending := s.PlanWaivers(chain)
		if len(request.Losses) != testCase.expectedCount || !strings.Contains(pending, testCase.expectedPending) || (pending == "") != (testCase.expectedPending == "") {
			t.Errorf("%s: losses = %v, pending = %q; expected %d and %q", name, request.Losses, pending, testCase.expectedCount, testCase.expectedPending)
		}
	}
}

func TestOnlyAWaiverExcludesTheServersThatWouldIgnoreIt(t *testing.T) {
	for _, waivesProof := range []bool{false, true} {
		snapshot := buildSnapshot()
		for _, name := range []string{"a", "b", "c"} {
			damageRange(name, 0, 9)(snapshot)
		}
		plan, err := PlanDeclareRangesLost(snapshot, 0, waivesProof)
		if err != nil {
			t.Fatal(err)
		}
		if actual := plan.Next.SelectFormat() > cluster.HandoverFormat; actual != waivesProof {
			t.Errorf("waivesProof=%t: a reader of format 3 is refused = %t", waivesProof, actual)
		}
	}
}
