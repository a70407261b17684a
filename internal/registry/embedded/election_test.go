package embedded

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestOnlyACandidateAfterAFailedElectionTicksSlowly(t *testing.T) {
	var pacer electionPacer
	for index, step := range []struct {
		term, leader uint64
		state        raft.StateType
		expected     time.Duration
	}{
		{7, raft.None, raft.StateFollower, heartbeatInterval},
		{8, raft.None, raft.StateCandidate, heartbeatInterval},
		{8, raft.None, raft.StatePreCandidate, heartbeatInterval},
		{9, raft.None, raft.StateCandidate, slowTickInterval},
		{10, raft.None, raft.StateFollower, heartbeatInterval},
		{11, raft.None, raft.StateCandidate, slowTickInterval},
		{11, 1, raft.StateLeader, heartbeatInterval},
		{12, raft.None, raft.StateCandidate, heartbeatInterval},
	} {
		if actual := pacer.selectTickInterval(step.term, raft.SoftState{Lead: step.leader, RaftState: step.state}); actual != step.expected {
			t.Errorf("step %d: tick interval = %v, expected %v", index, actual, step.expected)
		}
	}
}

// This test fails if an upgrade of etcd changes the fields that findRaftClock reads.
func TestRaftClockIsThatOfTheServer(t *testing.T) {
	ports, err := localcluster.ReservePorts(2)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	n := &node{directory: &dataDirectory{path: t.TempDir()}, Config: Config{
		Name: "node", Peers: []Peer{{Name: "node", Address: fmt.Sprint("127.0.0.1:", ports.Base)}},
		ClientAddress: fmt.Sprint("127.0.0.1:", ports.Base+1), Logger: slog.New(slog.DiscardHandler),
	}}
	etcd, err := n.startEtcd(startPlan{mode: modeBootstrap})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { closeEtcd(etcd) })
	<-etcd.Server.ReadyNotify()

	clock := findRaftClock(etcd.Server)
	if actual, expected := clock.node.Status().Lead, uint64(etcd.Server.MemberID()); actual != expected {
		t.Errorf("leader = %x, expected %x", actual, expected)
	}
	clock.ticker.Reset(slowTickInterval) // It panics unless the ticker runs.
}
