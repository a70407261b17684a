package embedded

// A voter syncs its vote before it answers. If that takes longer than the election timeout, every candidate
// gives up before its votes arrive. etcd has no setting that changes the timeout of a running member, and a longer
// one would delay every failover. So this file slows the Raft clock of a candidate after a failed election.
// Raft's safety does not depend on that clock. See journal/bugs/fence-5.md.

import (
	"context"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// slowTickInterval gives a candidate 5 to 10 s, which exceeds what a server waits for one write.
const slowTickInterval = 10 * heartbeatInterval

// raftClock holds the unexported fields of an etcd server that drive its elections. Both are safe for concurrent use.
type raftClock struct {
	node   raft.Node
	ticker *time.Ticker
}

// findRaftClock panics if the release of etcd in go.mod has other fields.
func findRaftClock(server *etcdserver.EtcdServer) raftClock {
	readField := func(name string) any {
		field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName(name)
		return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface()
	}
	return raftClock{node: readField("Node").(raft.Node), ticker: readField("ticker").(*time.Ticker)}
}

// electionPacer selects the tick interval of one member.
type electionPacer struct {
	// leaderTerm is the last term in which the member knew a leader, or else its first.
	leaderTerm uint64
}

// selectTickInterval leaves the first election after a leader at full speed, so that a split vote is repeated soon.
func (p *electionPacer) selectTickInterval(term uint64, state raft.SoftState) time.Duration {
	if state.Lead != raft.None || p.leaderTerm == 0 {
		p.leaderTerm = term
	}
	if state.RaftState == raft.StateCandidate && term > p.leaderTerm+1 {
		return slowTickInterval
	}
	return heartbeatInterval
}

// paceElections runs until ctx ends.
func (c raftClock) paceElections(ctx context.Context) {
	var pacer electionPacer
	for interval := heartbeatInterval; platform.SleepContext(ctx, heartbeatInterval) == nil; {
		status := c.node.Status()
		if next := pacer.selectTickInterval(status.GetTerm(), status.SoftState); next != interval {
			interval = next
			c.ticker.Reset(interval)
		}
	}
}
