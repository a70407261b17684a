package embedded

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

// replaceMember replaces the node's member with a new learner, through a node of
// the quorum, and returns the resulting membership. It can be repeated after any
// failure or crash.
//
// The data is discarded only after a quorum that excludes this node has committed
// a membership without it. That quorum holds every committed entry.
// Unless isSourceIntact, the data may be the last intact database, and is renamed instead.
func (n *node) replaceMember(ctx context.Context, quorum *peerState, isSourceIntact bool) ([]*etcdserverpb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	conn, err := etcdregistry.Dial(quorum.clientURL, n.buildClientTLS(quorum.Peer))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	client := etcdserverpb.NewClusterClient(conn)
	own := n.ownPeer()
	for _, member := range quorum.committedMembers {
		if member.ID == n.unusedLearnerID {
			return quorum.committedMembers, nil
		}
		if own.ownsMember(member) {
			if _, err := client.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: member.ID}); err != nil {
				return nil, fmt.Errorf("remove member %x: %w", member.ID, err)
			}
			n.Logger.Info("removed the previous member", "member_id", fmt.Sprintf("%x", member.ID))
		}
	}
	if err := n.directory.acquire(n.Name, n.Peers); err != nil {
		return nil, err
	}
	if !isSourceIntact && n.directory.hasData() {
		path, err := n.directory.preserveData()
		if err != nil {
			return nil, err
		}
		n.Logger.Warn("joining a leader whose database is damaged or unchecked; the previous data is preserved", "path", path)
	}
	if err := n.directory.discardData(); err != nil {
		return nil, err
	}
	added, err := client.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: []string{n.formatURL(own.Address).String()}, IsLearner: true})
	if err != nil {
		return nil, fmt.Errorf("add a learner: %w", err)
	}
	n.unusedLearnerID = added.Member.ID
	return added.Members, nil
}

// superviseMember promotes the member once it has caught up, and returns when it
// stops or turns out not to belong to the quorum, or to differ from it.
func (n *node) superviseMember(ctx context.Context, etcd *embed.Etcd) error {
	// The comparison reads the database, so it must end before the caller closes etcd.
	var comparison sync.WaitGroup
	defer comparison.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	divergence := make(chan error, 1)
	comparison.Go(func() { divergence <- n.waitForDivergence(ctx, etcd.Server) })
	comparison.Go(func() { n.scrubWAL(ctx, etcd.Server) })
	comparison.Go(func() { n.renewStamps(ctx, etcd.Server) })
	comparison.Go(func() { findRaftClock(etcd.Server).paceElections(ctx) })
	exclusion := make(chan struct{})
	clientFailure := make(chan error, 1)
	go func() { clientFailure <- n.serveClients(ctx, etcd.Server) }()
	go n.promoteMember(ctx, etcd.Server)
	go func() {
		if n.waitForExclusion(ctx, etcd) {
			close(exclusion)
		}
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-etcd.Err():
		return fmt.Errorf("%w: peer listener failed: %w", errRestart, err)
	case err := <-clientFailure:
		return fmt.Errorf("%w: client listener failed: %w", errRestart, err)
	case <-etcd.Server.StopNotify():
		return fmt.Errorf("%w: it was removed", errRestart)
	case err := <-divergence:
		return fmt.Errorf("%w: %w", errRestart, err)
	case <-exclusion:
		return fmt.Errorf("%w: the other nodes have a quorum that does not include it", errRestart)
	}
}

// renewStamps keeps the stamp at the applied index, and renews it once more when ctx ends.
func (n *node) renewStamps(ctx context.Context, server *etcdserver.EtcdServer) {
	var renewedIndex uint64
	var renewalTime time.Time
	for isStopping := false; !isStopping; {
		isStopping = platform.SleepContext(ctx, minStampInterval) != nil
		index := server.AppliedIndex()
		if index == renewedIndex && time.Since(renewalTime) < maxStampInterval && !isStopping {
			continue
		}
		renewedIndex = index
		renewalTime = time.Now()
		if err := n.stamp.Renew(index); err != nil {
			n.Logger.Warn("the data directory's stamp was not renewed", "error", err)
		}
	}
}

// promoteMember returns once the member has caught up and is a voter, or ctx ends.
func (n *node) promoteMember(ctx context.Context, server *etcdserver.EtcdServer) {
	for stopped := ctx.Err(); stopped == nil; stopped = platform.SleepContext(ctx, pollInterval) {
		err := attemptPromotion(ctx, server)
		if err == nil {
			n.Logger.Info("registry node is a voter", "member_id", server.MemberID().String())
			return
		}
		n.Logger.Debug("promotion failed", "error", err)
	}
}

// waitForCatchUp returns nil once the member has applied every committed entry. etcd's
// own check accepts 90% of them, and its ReadyNotify comes 6 s late when the member
// receives a snapshot.
func waitForCatchUp(ctx context.Context, server *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return server.LinearizableReadNotify(ctx)
}

func attemptPromotion(ctx context.Context, server *etcdserver.EtcdServer) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if err := waitForCatchUp(ctx, server); err != nil {
		return err
	}
	if member := server.Cluster().Member(server.MemberID()); member != nil && !member.IsLearner {
		return nil
	}
	_, err := server.PromoteMember(ctx, uint64(server.MemberID()))
	return err
}

// waitForExclusion reports whether, before ctx ended, the other nodes had a
// quorum that does not know this member. It was then removed, or its disk is from an earlier registry.
//
// Only a linearizable read proves that the member is included. A learner has no election timeout, so
// it keeps its last leader, and etcd reports a removal only to a member that has received a membership.
func (n *node) waitForExclusion(ctx context.Context, etcd *embed.Etcd) bool {
	isOwn := func(member *etcdserverpb.Member) bool { return member.ID == uint64(etcd.Server.MemberID()) }
	nextWarningTime := time.Now().Add(electionWait)
	for platform.SleepContext(ctx, time.Second) == nil {
		if etcd.Server.Leader() != 0 && waitForCatchUp(ctx, etcd.Server) == nil {
			nextWarningTime = time.Now().Add(electionWait)
			continue
		}
		peers := n.probePeers(ctx)
		if quorum := peers.findQuorum(); quorum != nil && !slices.ContainsFunc(quorum.committedMembers, isOwn) {
			return true
		}
		if time.Now().After(nextWarningTime) && ctx.Err() == nil {
			message := "registry node has no leader"
			if etcd.Server.Leader() != 0 {
				message = "registry node has not caught up with its leader"
			}
			n.Logger.Warn(message, "peers", peers.String())
			nextWarningTime = time.Now().Add(warningInterval)
		}
	}
	return false
}
