// Package embedded runs one registry node: an etcd member inside this process.
//
// A node cannot tell its own disk from an old snapshot of it, and Raft is unsafe if a
// member forgets what it acknowledged. So a starting node keeps etcd stopped,
// probes the other nodes, and then does one of the following:
//
//   - If they have a quorum without it, it removes its member, discards its data,
//     joins as a learner under a new member ID, and is promoted once it has caught up.
//     It copies the leader's database, so it first validates that.
//   - If they have none and it has data, it resumes its member, so that a restart
//     of all nodes works. It never resumes from a copy of its files, which it
//     recognizes by a stamp, or from files that etcd could not open.
//   - If every node is empty and Config.Bootstrap is set, the first node creates
//     a one-member registry, which the others join as above.
//
// Otherwise it waits. In particular an empty node never votes before it has
// caught up, and never creates a registry while any node is unreachable.
package embedded

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry/stamp"
)

const (
	// electionTimeout is the minimum; Raft draws each timeout from up to twice as much.
	electionTimeout = 500 * time.Millisecond
	// electionWait is how long enough running nodes get to elect a leader before a
	// starting node concludes that they have no quorum.
	electionWait = 6 * electionTimeout
	// joinWait is how long a node defers to another that is joining.
	joinWait = 3 * time.Second
	// changeTimeout bounds one membership change. Raft drops a change without an
	// answer while another is pending.
	changeTimeout = 2 * time.Second
	pollInterval  = 20 * time.Millisecond
	// idlePollInterval applies once a wait has lasted for electionWait.
	idlePollInterval = 500 * time.Millisecond
	// warningInterval separates the warnings about one lasting condition.
	warningInterval = time.Minute
	// The stamp follows a new entry within minStampInterval, which bounds what an unnoticed restore can lose.
	// After maxStampInterval it is renewed anyway, in case a chown has changed it.
	minStampInterval = time.Second
	maxStampInterval = time.Minute
)

// node is the state of one registry process.
type node struct {
	Config
	directory *dataDirectory
	// stamp is valid while etcd runs.
	stamp *stamp.Stamp
	// unusedLearnerID is a learner that this process added and that has never
	// run, or zero. No other member may be started from an empty directory.
	unusedLearnerID uint64
	// hasDifferentKeys is the result of the running member's last comparison with the other nodes.
	hasDifferentKeys atomic.Bool
}

// Run serves until ctx ends, which returns nil, or until a fatal error. It
// disables HTTP proxies for the whole process.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := disableProxies(); err != nil {
		return err
	}
	directory, err := openDataDirectory(config.Directory, config.Name, config.Peers)
	if err != nil {
		return err
	}
	defer directory.close()
	n := &node{Config: config, directory: directory}
	for {
		err := n.runMember(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errRestart) {
			return err
		}
		n.Logger.Warn("etcd stopped", "error", err)
		_ = platform.SleepContext(ctx, electionTimeout)
	}
}

// errRestart marks the errors after which the node probes the others again.
var errRestart = errors.New("restarting the member")

// runMember runs etcd once.
func (n *node) runMember(ctx context.Context) error {
	if n.directory.hasUnusedMember() {
		n.Logger.Warn("discarding a member whose first start was interrupted")
		if err := n.directory.discardData(); err != nil {
			return err
		}
	}
	plan, err := n.waitForPlan(ctx)
	if err != nil {
		return err
	}
	if n.stamp, err = stamp.Create(n.Directory); err != nil {
		return fmt.Errorf("stamp directory %s: %w", n.Directory, err)
	}
	defer n.stamp.Close()
	etcd, err := n.startEtcd(plan)
	if err != nil && plan.mode == modeJoin {
		return fmt.Errorf("%w: %w", errRestart, err)
	} else if err != nil {
		return err
	}
	defer closeEtcd(etcd)
	n.unusedLearnerID = 0
	n.Logger.Info("etcd started", "mode", string(plan.mode), "member_id", etcd.Server.MemberID().String())
	return n.superviseMember(ctx, etcd)
}

// waitForPlan answers probes and probes the other nodes until etcd can be started.
func (n *node) waitForPlan(ctx context.Context) (startPlan, error) {
	// Fail on an occupied address before the membership is changed.
	listener, err := net.Listen("tcp", n.ClientAddress)
	if err != nil {
		return startPlan{}, err
	}
	listener.Close()
	stopAnswering, err := n.answerProbes()
	if err != nil {
		return startPlan{}, err
	}
	defer stopAnswering()

	startTime := time.Now()
	lastQuorumTime, lastNoQuorumTime, lastLogTime := startTime, startTime, startTime
	for ctx.Err() == nil {
		peers := n.probePeers(ctx)
		if peers.findQuorum() != nil {
			lastQuorumTime = time.Now()
		} else {
			lastNoQuorumTime = time.Now()
		}
		mode, reason := selectMode(observation{
			peers: peers, ownIndex: n.findOwnIndex(), hasData: n.directory.hasData(), stampErr: n.directory.checkStamp(), mayBootstrap: n.Bootstrap,
			quorumDuration: time.Since(lastNoQuorumTime), noQuorumDuration: time.Since(lastQuorumTime),
		})
		switch mode {
		case modeBootstrap:
			return startPlan{mode: mode}, nil
		case modeResume:
			err := n.directory.prepareResume()
			if err == nil || len(n.Peers) == 1 {
				return startPlan{mode: mode}, err
			}
			reason = err.Error()
		case modeJoin:
			err := n.checkSnapshotSource(ctx, peers)
			isUnchecked := err != nil && !errors.Is(err, errNoIntactSource)
			if errors.Is(err, errDamagedLeader) || isUnchecked && time.Since(lastNoQuorumTime) < sourceCheckTimeout {
				reason = err.Error()
				break
			}
			members, err := n.replaceMember(ctx, peers.findQuorum(), err == nil)
			if err == nil {
				return startPlan{mode: mode, members: members}, nil
			}
			reason = err.Error()
		}
		if time.Since(lastLogTime) > electionWait {
			n.Logger.Warn("registry node is waiting", "reason", reason)
			lastLogTime = time.Now().Add(warningInterval)
		}
		if time.Since(startTime) < electionWait {
			_ = platform.SleepContext(ctx, pollInterval)
		} else {
			_ = platform.SleepContext(ctx, idlePollInterval)
		}
	}
	return startPlan{}, ctx.Err()
}
