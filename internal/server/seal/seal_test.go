package seal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func newChain(lostName string) *cluster.Chain {
	chain := &cluster.Chain{}
	for _, name := range []string{"a", "b", "c"} {
		chain.Servers = append(chain.Servers, cluster.Server{Name: name, State: cluster.ServerActive})
		if name == lostName {
			chain.FindServer(name).State = cluster.ServerLost
		}
	}
	return chain
}

func newProjection(names ...string) *cluster.Projection {
	configuration := cluster.Configuration{Epoch: 1}
	for _, name := range names {
		configuration.Members = append(configuration.Members, cluster.Member{Name: name, Incarnation: 1})
	}
	return cluster.NewProjection(configuration)
}

// newReport returns the report of a restarted server that holds [start, end).
func newReport(name string, watermark, start, end uint64) protocol.SealResponse {
	held := rangeset.Set{}.Add(rangeset.Range{Start: start, End: end})
	return protocol.SealResponse{Name: name, Incarnation: 2, HasAllDisks: true, Logs: []protocol.LogReport{{Held: held, Watermark: watermark}}}
}

// newHistory returns an epoch of members, and a lone survivor's provisional seal of it at length.
func newHistory(t *testing.T, length uint64, members ...string) *cluster.History {
	return newHistoryWithSeal(t, cluster.Seal{Epoch: 1, Length: length, PendingMembers: members}, members...)
}

func newHistoryWithSeal(t *testing.T, seal cluster.Seal, members ...string) *cluster.History {
	first := newProjection(members...)
	second := cluster.NewProjection(cluster.Configuration{
		Epoch: 2, Parent: first.ID(), Members: first.Members[:1], Seals: []cluster.Seal{seal},
	})
	history, err := new(cluster.History).Extend([]*cluster.Projection{first, second})
	if err != nil {
		t.Fatal(err)
	}
	return history
}

// resolveFirstLog is Resolve for reports of only the first log of newHistory.
func resolveFirstLog(history *cluster.History, reports []protocol.SealResponse, chain *cluster.Chain, memberCount int) Resolution {
	for index := range reports {
		reports[index].Logs = []protocol.LogReport{reports[index].Logs[0], {}}
	}
	resolution := Resolve(history, reports, chain, memberCount)
	return Resolution{Seals: resolution.Seals[:1], Extensions: resolution.Extensions[:1]}
}

func TestResolve(t *testing.T) {
	witness := newReport("a", 10, 0, 20)
	witness.Logs[0].IsWitness = true
	withoutDisk := newReport("c", 0, 0, 0)
	withoutDisk.HasAllDisks = false
	type reports = []protocol.SealResponse
	testCases := []struct {
		name                   string
		previousLength         uint64
		reports                reports
		lostName               string
		memberCount            int
		expectedExtension      rangeset.Range
		expectedPendingMembers []string
	}{
		{"a witness makes the longest log final", 0, reports{witness, newReport("b", 5, 0, 30)}, "", 2, rangeset.Range{Start: 10, End: 30}, nil},
		{"restarted majority is provisional", 0, reports{newReport("a", 10, 0, 20), newReport("b", 5, 0, 20)}, "", 2, rangeset.Range{Start: 10, End: 20}, []string{"c"}},
		{"every member is heard", 0, reports{newReport("a", 0, 0, 0), newReport("b", 0, 0, 0), newReport("c", 5, 0, 20)}, "", 3, rangeset.Range{Start: 5, End: 20}, nil},
		{"a member without all disks is not heard", 0, reports{newReport("a", 0, 0, 8), newReport("b", 0, 0, 8), withoutDisk}, "", 3, rangeset.Range{End: 8}, []string{"c"}},
		{"a lost member counts as heard", 0, reports{newReport("a", 0, 0, 8), newReport("b", 0, 0, 8)}, "c", 2, rangeset.Range{End: 8}, nil},
		{"reports join", 0, reports{newReport("a", 0, 0, 10), newReport("b", 0, 10, 20)}, "", 2, rangeset.Range{End: 20}, []string{"c"}},
		{"a hole ends the log", 0, reports{newReport("a", 0, 0, 10), newReport("b", 0, 11, 20)}, "c", 2, rangeset.Range{End: 10}, nil},
		{"a hole below the watermark does not", 0, reports{newReport("a", 0, 0, 10), newReport("b", 15, 15, 20)}, "", 2, rangeset.Range{Start: 15, End: 20}, []string{"c"}},
		{"the length never decreases", 40, reports{newReport("a", 0, 0, 10), newReport("b", 0, 0, 0)}, "", 2, rangeset.Range{Start: 40, End: 40}, []string{"c"}},
		{"a lone survivor stops at its watermark", 0, reports{witness}, "", 1, rangeset.Range{Start: 10, End: 10}, []string{"a", "b", "c"}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			history := newHistory(t, testCase.previousLength, "a", "b", "c")
			actual := resolveFirstLog(history, testCase.reports, newChain(testCase.lostName), testCase.memberCount)
			expected := Resolution{
				Seals:      []cluster.Seal{{Epoch: 1, Length: testCase.expectedExtension.End, PendingMembers: testCase.expectedPendingMembers}},
				Extensions: []rangeset.Range{testCase.expectedExtension},
			}
			if difference := cmp.Diff(expected, actual); difference != "" {
				t.Errorf("Resolve (-expected +actual):\n%s", difference)
			}
		})
	}
}

func TestResolveKeepsAMemberWithBatchesBeyondAGapPending(t *testing.T) {
	reports := []protocol.SealResponse{newReport("a", 0, 0, 10), newReport("b", 0, 11, 20)}
	actual := resolveFirstLog(newHistory(t, 0, "a", "b", "c"), reports, newChain(""), 2).Seals[0]
	expected := cluster.Seal{Epoch: 1, Length: 10, PendingMembers: []string{"b", "c"}, BeyondGap: []string{"b"}}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("seal (-expected +actual):\n%s", difference)
	}
}

// Server d is a replacement, so its empty report says nothing about the first epoch.
func TestResolveCoversACorruptBatchOnTheOnlyMemberLeft(t *testing.T) {
	for otherName, expectedLength := range map[string]uint64{"b": 10, "d": 20} {
		chain := newChain("c")
		chain.Servers = append(chain.Servers, cluster.Server{Name: "d", State: cluster.ServerActive})
		if otherName == "d" {
			chain.FindServer("b").State = cluster.ServerLost
		}
		reports := []protocol.SealResponse{newReport("a", 10, 0, 10), newReport(otherName, 10, 0, 10)}
		reports[0].Logs[0].Corrupt = rangeset.Set{{Start: 10, End: 20}}
		actual := resolveFirstLog(newHistory(t, 0, "a", "b", "c"), reports, chain, 2).Seals[0]
		if !actual.IsFinal() || actual.Length != expectedLength {
			t.Errorf("seal with server %s = %+v, expected a final one of length %d", otherName, actual, expectedLength)
		}
	}
}

// The test enumerates which of 4 batches each member holds, and every sequence of reporting groups.
func TestResolveNeverMakesASealFinalBeforeTheContiguousEnd(t *testing.T) {
	const batchCount = 4
	names := []string{"a", "b", "c"}
	for assignment := range 1 << (batchCount * len(names)) {
		var reports []protocol.SealResponse
		var union rangeset.Set
		for index, name := range names {
			report := newReport(name, 0, 0, 0)
			for offset := range uint64(batchCount) {
				if assignment>>(uint64(index*batchCount)+offset)&1 == 1 {
					report.Logs[0].Held = report.Logs[0].Held.Add(rangeset.Range{Start: offset, End: offset + 1})
				}
			}
			reports, union = append(reports, report), union.Union(report.Logs[0].Held)
		}
		isVisited := map[string]bool{}
		for pending := []cluster.Seal{{Epoch: 1, PendingMembers: names}}; len(pending) > 0; pending = pending[1:] {
			history := newHistoryWithSeal(t, pending[0], names...)
			for subset := 1; subset < 1<<len(names); subset++ {
				group := slices.DeleteFunc(slices.Clone(reports), func(report protocol.SealResponse) bool { return subset>>slices.Index(names, report.Name)&1 == 0 })
				actual := resolveFirstLog(history, group, newChain(""), 2).Seals[0]
				if expected := union.ContiguousEnd(0); (actual.IsFinal() || len(group) == len(names)) && (actual.Length != expected || !actual.IsFinal()) {
					t.Fatalf("reports %+v change seal %+v to %+v, expected a final length of %d", group, pending[0], actual, expected)
				}
				if key := fmt.Sprint(actual); !actual.IsFinal() && !isVisited[key] {
					isVisited[key], pending = true, append(pending, actual)
				}
			}
		}
	}
}

func TestIsFenced(t *testing.T) {
	testCases := []struct {
		name        string
		base        *cluster.Projection
		sealedNames []string
		lostName    string
		memberCount int
		expected    bool
	}{
		{"first epoch with two members", nil, nil, "", 2, true},
		{"first epoch with one member", nil, []string{"a"}, "", 1, false},
		{"one member is sealed", newProjection("a", "b"), []string{"b", "c"}, "", 2, true},
		{"only an outsider is sealed", newProjection("a", "b"), []string{"c"}, "", 1, false},
		{"a member is lost", newProjection("a", "b"), []string{"c"}, "a", 1, true},
		{"two servers replace a lone survivor", newProjection("a"), []string{"b", "c"}, "", 2, true},
		{"one server does not", newProjection("a"), []string{"b"}, "", 1, false},
	}
	for _, testCase := range testCases {
		if actual := IsFenced(testCase.base, newChain(testCase.lostName), testCase.sealedNames, testCase.memberCount); actual != testCase.expected {
			t.Errorf("%s: IsFenced = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestOrderMembersPutsIncompleteServersLast(t *testing.T) {
	reports := []protocol.SealResponse{newReport("a", 0, 0, 5), newReport("b", 20, 0, 20), newReport("c", 20, 0, 20)}
	actual := OrderMembers(newProjection("a", "b", "c"), newChain(""), reports, Resolution{Extensions: []rangeset.Range{{Start: 20, End: 20}}})
	expected := []cluster.Member{{Name: "b", Incarnation: 2}, {Name: "c", Incarnation: 2}, {Name: "a", Incarnation: 2, Repairing: true}}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("OrderMembers (-expected +actual):\n%s", difference)
	}
}

func TestResolveDoesNotWaitForAServerThatLeftTheMap(t *testing.T) {
	reports := []protocol.SealResponse{newReport("a", 0, 0, 8), newReport("b", 0, 0, 8)}
	if actual := resolveFirstLog(newHistory(t, 0, "a", "b", "retired"), reports, newChain(""), 2).Seals[0]; !actual.IsFinal() {
		t.Errorf("seal of a 3-member epoch = %+v, expected a final one", actual)
	}
	if actual := resolveFirstLog(newHistory(t, 0, "a", "retired"), reports, newChain(""), 2).Seals[0]; actual.IsFinal() {
		t.Errorf("seal of a 2-member epoch = %+v, expected a provisional one", actual)
	}
}
