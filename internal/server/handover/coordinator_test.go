package handover

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// serveStatuses makes every server report an empty disk in a working epoch, as changed by edit.
func (f *fixture) serveStatuses(edit func(status *protocol.ServerStatus)) {
	for _, chain := range f.clusterMap.Chains {
		configuration := cluster.Configuration{Chain: chain.ID, Epoch: 1}
		for _, server := range chain.Servers {
			configuration.Members = append(configuration.Members, cluster.Member{Name: server.Name})
		}
		for _, server := range chain.Servers {
			status := protocol.ServerStatus{
				Name: server.Name, ClusterID: f.clusterMap.ClusterID, MapFormat: cluster.LatestFormat, Projection: cluster.NewProjection(configuration), IsServing: true,
				Disks: []protocol.DiskStatus{{State: protocol.DiskHealthy, TotalBytes: 100, AvailableBytes: 100}},
			}
			edit(&status)
			f.handlers[server.Name] = func(request *transport.Request) { request.ReplyJSON(status, nil) }
		}
	}
}

// advanceFor calls Advance as the manager does, and returns its last result.
func (f *fixture) advanceFor(c *Coordinator, own protocol.Heartbeat, duration time.Duration) (progress Progress) {
	own.Epoch = f.view.Projection.ID()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		progress = c.Advance(f.view, &own)
	}
	return progress
}

func TestFaultOfOneMemberIsNoReasonForAHandover(t *testing.T) {
	faulty := protocol.Heartbeat{Space: protocol.SpaceFull, StorageFault: "has no working archive disk"}
	for _, testCase := range []struct {
		name     string
		others   []*protocol.Heartbeat
		expected need
	}{
		{"two healthy members", []*protocol.Heartbeat{{}, {}}, needNone},
		{"one healthy member", []*protocol.Heartbeat{{}}, needUrgent},
		{"another with the fault", []*protocol.Heartbeat{{}, new(faulty)}, needUrgent},
		{"another that is nearly full", []*protocol.Heartbeat{{}, {IsSpaceLow: true}}, needEarly},
	} {
		c := &Coordinator{ownsSlots: true}
		c.observeNeed(&topology.Snapshot{Chain: &cluster.Chain{Weight: 1}}, append(testCase.others, &faulty), time.Time{})
		if c.need != testCase.expected {
			t.Errorf("%s: need = %v, expected %v", testCase.name, c.need, testCase.expected)
		}
	}
}

func TestCoordinatorPlansAHandover(t *testing.T) {
	full, low := protocol.Heartbeat{Space: protocol.SpaceExhausted}, protocol.Heartbeat{IsSpaceLow: true}
	for _, testCase := range []struct {
		name               string
		own                protocol.Heartbeat
		duration           time.Duration
		isClosed           bool
		edit               func(status *protocol.ServerStatus)
		expectedGrantCount int
		expectedObstacle   string
	}{
		{name: "enough space", duration: time.Minute},
		{name: "briefly full", own: full, duration: time.Second},
		{name: "full", own: full, duration: 3 * time.Second, expectedGrantCount: 2},
		{name: "nearly full", own: low, duration: 3 * time.Second, expectedGrantCount: 2},
		{name: "weight 0", isClosed: true, duration: 3 * time.Second, expectedGrantCount: 2},
		{name: "one other is full", own: full, duration: 3 * time.Second, edit: func(s *protocol.ServerStatus) { s.IsFull = s.Name == "c1" }, expectedGrantCount: 1},
		{name: "all are full", own: full, duration: 3 * time.Second, edit: func(s *protocol.ServerStatus) { s.IsFull = true }, expectedObstacle: "add disks or chains"},
		{name: "another server answers", own: full, duration: 3 * time.Second, expectedGrantCount: 1, edit: func(s *protocol.ServerStatus) {
			if s.Name == "b2" || s.Name == "c2" {
				s.Name = "another"
			}
		}},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t)
			if testCase.isClosed {
				f.clusterMap.Chains[0].Weight = cluster.ZeroWeight
			}
			f.serveStatuses(func(status *protocol.ServerStatus) {
				if testCase.edit != nil {
					testCase.edit(status)
				}
			})
			c := NewCoordinator(f.buildConfig())
			progress := f.advanceFor(c, testCase.own, testCase.duration)
			isExpected := testCase.expectedGrantCount > 0
			if grants := c.PlanGrants(f.view); len(grants) != testCase.expectedGrantCount || progress.IsDue != isExpected {
				t.Errorf("grants = %v and is_due=%t, expected %d grants", grants, progress.IsDue, testCase.expectedGrantCount)
			}
			if actual := c.DescribeObstacle(); !strings.Contains(actual, testCase.expectedObstacle) || (actual == "") != (testCase.expectedObstacle == "") {
				t.Errorf("obstacle = %q, expected %q", actual, testCase.expectedObstacle)
			}
			if testCase.expectedObstacle != "" && testCase.own.Space == protocol.SpaceExhausted && c.IsImminent() {
				t.Error("the handover is imminent despite its obstacle")
			}
		})
	}
}

func TestHandoverIsPublishedOnceEveryMemberHasStoredIt(t *testing.T) {
	servertest.RunCase(t, "two members", func(t *testing.T) {
		f := newFixture(t)
		f.serveStatuses(func(*protocol.ServerStatus) {})
		c, full := NewCoordinator(f.buildConfig()), protocol.Heartbeat{Space: protocol.SpaceFull}
		f.advanceFor(c, full, 3*time.Second)
		first := f.view.Projection
		configuration := servertest.NewProjection(first, []cluster.Seal{{Epoch: 1}}, "a0", "b0").Configuration
		configuration.Grants = c.PlanGrants(f.view)
		freeze := cluster.NewProjection(configuration)
		f.view = &epoch.View{History: servertest.NewHistory(t, first, freeze), Projection: freeze, Replica: servertest.StartReplica(t, freeze, "a0")}
		expectPublished := func(expected int) {
			t.Helper()
			f.advanceFor(c, full, time.Second)
			if actual := f.Snapshot().Map.Handovers; len(actual) != expected {
				t.Errorf("handovers = %+v, expected %d", actual, expected)
			}
			if grants := c.PlanGrants(f.view); grants != nil {
				t.Errorf("grants = %v, expected none for slots that are frozen", grants)
			}
		}
		f.peers[0].RecordHeartbeat(&protocol.Heartbeat{Epoch: first.ID()})
		expectPublished(0)
		unpublished := f.Snapshot().Map
		f.peers[0].RecordHeartbeat(&protocol.Heartbeat{Epoch: freeze.ID()})
		expectPublished(1)

		t.Log("A map that lost the handover gets it again.")
		_, _ = f.CommitMap(unpublished.Next()) // It never fails.
		expectPublished(1)
	})
}
