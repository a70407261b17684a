package embedded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

// sourceCheckTimeout is how long a leader whose keys cannot be read delays a join.
const sourceCheckTimeout = 15 * time.Second

var (
	errInvalidKeys    = errors.New("its keys are damaged")
	errDamagedLeader  = errors.New("a join would copy the damaged database of the leader")
	errNoIntactSource = errors.New("no other registry node has an intact database")
)

// checkSnapshotSource returns nil if this node may replace its data with that of the leader, which is the
// source of every snapshot. If the leader is damaged, it moves that role to an intact voter and
// returns errDamagedLeader. If most voters are damaged and none is intact, no wait could help, so it returns errNoIntactSource.
func (n *node) checkSnapshotSource(ctx context.Context, peers peerStates) error {
	voters := slices.DeleteFunc(slices.Clone(peers), func(peer peerState) bool { return peer.committedMembers == nil })
	leaderIndex := slices.IndexFunc(voters, func(peer peerState) bool { return peer.isLeader })
	if leaderIndex < 0 {
		return errors.New("the leader did not answer the probe")
	}
	leader := voters[leaderIndex]
	damage := n.validateKeys(ctx, leader)
	if !errors.Is(damage, errInvalidKeys) {
		return damage
	}
	damagedCount := 1
	for _, follower := range slices.Delete(voters, leaderIndex, leaderIndex+1) {
		switch err := n.validateKeys(ctx, follower); {
		case err == nil:
			n.Logger.Warn("moving the leadership from a damaged node", "new_leader", follower.Name, "error", damage)
			return errors.Join(errDamagedLeader, n.moveLeader(ctx, leader, follower.memberID))
		case errors.Is(err, errInvalidKeys):
			damagedCount++
		}
	}
	if damagedCount <= leader.voterCount/2 {
		return fmt.Errorf("%w: %w", errDamagedLeader, damage)
	}
	n.Logger.Warn("no other registry node has an intact database; rebuild the registry", "error", damage)
	return errNoIntactSource
}

// validateKeys reads all keys of peer at one revision. The error wraps errInvalidKeys if they are damaged.
func (n *node) validateKeys(ctx context.Context, peer peerState) error {
	conn, err := etcdregistry.Dial(peer.clientURL, n.buildClientTLS(peer.Peer))
	if err != nil {
		return err
	}
	defer conn.Close()
	var validator etcdregistry.KeyValidator
	request := &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: comparisonPageLength}
	for {
		pageContext, cancel := context.WithTimeout(ctx, comparisonPageTimeout)
		page, err := etcdserverpb.NewKVClient(conn).Range(pageContext, request)
		cancel()
		if err != nil {
			return fmt.Errorf("read the keys of %s: %w", peer.Name, err)
		}
		if err := validator.ValidatePage(page); err != nil {
			return fmt.Errorf("%s: %w: %w", peer.Name, errInvalidKeys, err)
		}
		if !page.More {
			return nil
		}
		request.Key = append(slices.Clone(page.Kvs[len(page.Kvs)-1].Key), 0)
		if request.Revision == 0 {
			request.Revision = page.Header.Revision
		}
	}
}

func (n *node) moveLeader(ctx context.Context, leader peerState, targetID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	conn, err := etcdregistry.Dial(leader.clientURL, n.buildClientTLS(leader.Peer))
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = etcdserverpb.NewMaintenanceClient(conn).MoveLeader(ctx, &etcdserverpb.MoveLeaderRequest{TargetID: targetID})
	return err
}
