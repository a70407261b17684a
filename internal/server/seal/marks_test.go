package seal

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRequiredLength(t *testing.T) {
	// A report is of a heard member with the disks 0 and 1, unless an edit changes it.
	type edit = func(*protocol.SealResponse)
	report := func(name string, mark uint64, edits ...edit) protocol.SealResponse {
		diskIDs := []string{name + "0", name + "1"}
		response := protocol.SealResponse{Name: name, HasAllDisks: true, DiskIDs: diskIDs, Logs: []protocol.LogReport{{Mark: mark, IntactMarkDiskIDs: diskIDs}}}
		for _, apply := range edits {
			apply(&response)
		}
		return response
	}
	emptied := func(r *protocol.SealResponse) { r.DiskIDs = r.DiskIDs[:1] }
	unheard := func(r *protocol.SealResponse) { r.HasAllDisks = false }
	damaged := func(r *protocol.SealResponse) { r.Logs[0].IntactMarkDiskIDs = nil }
	oneFile := func(r *protocol.SealResponse) { r.Logs[0].IntactMarkDiskIDs = r.DiskIDs[:1] }
	type reports = []protocol.SealResponse
	testCases := []struct {
		name                      string
		unownedMark               uint64
		reports                   reports
		lostName, nameWithoutDisk string
		expected                  uint64
	}{
		{name: "emptied", reports: reports{report("a", 30), report("b", 20), report("c", 10), report("a", 0, emptied)}, expected: 20},
		{name: "lost", reports: reports{report("a", 30, unheard), report("b", 20), report("c", 10)}, lostName: "a", expected: 20},
		{name: "bounds of 0", reports: reports{report("a", 30, emptied), report("b", 0), report("c", 0)}},
		{name: "owner has its disks", reports: reports{report("a", 30), report("b", 20), report("c", 10)}, expected: 30},
		{name: "owner has its disks again", reports: reports{report("a", 30, emptied), report("b", 20), report("c", 10), report("a", 30)}, expected: 30},
		{name: "one bound", reports: reports{report("a", 30, emptied), report("b", 20)}, expected: 30},
		{name: "damaged mark, or a reporter of v0.6", reports: reports{report("a", 30, emptied), report("b", 20, damaged), report("c", 10)}, expected: 30},
		{name: "a log disk without a file", reports: reports{report("a", 30, emptied), report("b", 20, oneFile), report("c", 10)}, expected: 30},
		{name: "unheard member", reports: reports{report("a", 30, emptied), report("b", 20, unheard), report("c", 10)}, expected: 30},
		{name: "emptied member is no bound", reports: reports{report("a", 30, emptied), report("b", 20, emptied), report("c", 10)}, expected: 30},
		{name: "unknown log disks", reports: reports{report("a", 30, emptied), report("b", 20), report("c", 10)}, nameWithoutDisk: "b", expected: 30},
		{name: "old disk after a report", reports: reports{report("a", 30, emptied), report("b", 30), report("b", 10), report("c", 10)}, expected: 30},
		{name: "higher mark ends a bound", reports: reports{report("a", 30, emptied), report("b", 10), report("b", 20, damaged), report("c", 10)}, expected: 30},
		{name: "no owner", unownedMark: 30, reports: reports{report("a", 30, emptied), report("b", 20), report("c", 10)}, lostName: "a", expected: 30},
		{name: "no owner of a lower mark", unownedMark: 25, reports: reports{report("a", 30, emptied), report("b", 20), report("c", 10)}, expected: 25},
		{name: "mark of no member", reports: reports{report("x", 30, emptied), report("b", 20), report("c", 10)}, expected: 30},
		{name: "bound of no member", reports: reports{report("a", 30, emptied), report("x", 20), report("c", 10)}, expected: 30},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			configuration := newProjection("a", "b", "c").Configuration
			configuration.LogDiskIDs = map[string][]string{"a": {"a0", "a1"}, "b": {"b0", "b1"}, "c": {"c0", "c1"}}
			delete(configuration.LogDiskIDs, testCase.nameWithoutDisk)
			epoch := cluster.NewProjection(configuration)
			// Each report has its own provisional seal.
			seal := cluster.Seal{Mark: testCase.unownedMark}
			for _, response := range testCase.reports {
				marks := loadMarks(seal)
				marks.addReport(epoch, response, 0, response.HasAllDisks)
				marks.storeIn(&seal)
			}
			if actual := loadMarks(seal).findRequiredLength(epoch, newChain(testCase.lostName)); actual != testCase.expected {
				t.Errorf("required length = %d, expected %d; seal = %+v", actual, testCase.expected, seal)
			}
		})
	}
}
