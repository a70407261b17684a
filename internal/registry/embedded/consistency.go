package embedded

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/protobuf/proto"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

const (
	// The pause after a comparison is comparisonPausePerByte for each byte that it has read from one node, within
	// these bounds. It does not depend on the comparison's duration, which one stalled request can multiply.
	minComparisonPause, maxComparisonPause = 5 * time.Second, time.Hour
	comparisonPausePerByte                 = 5 * time.Microsecond
	comparisonPageLength                   = 1000
	comparisonPageTimeout                  = 10 * time.Second
)

// errOutvoted reports that the other nodes are a majority, and agree on other keys than this node has.
var errOutvoted = errors.New("its database differs from that of a majority")

// errDamaged reports that this node has damaged entries, which the leader has intact.
var errDamaged = errors.New("its database is damaged, and that of the leader is not")

// waitForDivergence compares the member's keys with those of the other nodes periodically. It returns
// errOutvoted, errDamaged, or the error of ctx. Raft notices neither a damaged database, nor a majority that has
// forgotten entries and committed others at their indexes.
func (n *node) waitForDivergence(ctx context.Context, server *etcdserver.EtcdServer) error {
	defer n.hasDifferentKeys.Store(false)
	for pause := minComparisonPause; platform.SleepContext(ctx, pause) == nil; {
		peers := n.probeVoters(ctx)
		if len(peers) == 0 {
			continue
		}
		sizeBytes, err := n.compareKeys(ctx, server, peers)
		if errors.Is(err, errOutvoted) || errors.Is(err, errDamaged) {
			return err
		} else if err != nil {
			n.Logger.Debug("the comparison with the other nodes failed", "error", err)
			continue
		}
		pause = min(max(comparisonPausePerByte*time.Duration(sizeBytes), minComparisonPause), maxComparisonPause)
	}
	return ctx.Err()
}

// probeVoters returns the other nodes that are voters of a working quorum.
func (n *node) probeVoters(ctx context.Context) peerStates {
	return slices.DeleteFunc(n.probePeers(ctx), func(peer peerState) bool { return peer.committedMembers == nil })
}

// compareKeys compares all keys with those of peers, page by page. sizeBytes is the size of the own pages that it has read.
func (n *node) compareKeys(ctx context.Context, server *etcdserver.EtcdServer, peers peerStates) (sizeBytes int, err error) {
	var clients []etcdserverpb.KVClient
	for _, peer := range peers {
		conn, err := etcdregistry.Dial(peer.clientURL, n.buildClientTLS(peer.Peer))
		if err != nil {
			return sizeBytes, err
		}
		defer conn.Close()
		clients = append(clients, etcdserverpb.NewKVClient(conn))
	}
	for startKey := []byte{0}; ; {
		own, others, err := readPages(ctx, server, clients, startKey)
		if err != nil {
			return sizeBytes, err
		}
		for _, pair := range own {
			sizeBytes += proto.Size(pair)
		}
		if own.isOutvoted(others, len(n.Peers)) {
			return sizeBytes, errOutvoted
		}
		if own.countEqual(others) < len(others) {
			n.Logger.Warn("registry nodes have different keys; if that lasts, rebuild the registry", "start_key", string(startKey))
			n.hasDifferentKeys.Store(true)
			return sizeBytes, n.startRepair(ctx, server, peers, own, others)
		}
		if len(own) < comparisonPageLength {
			n.hasDifferentKeys.Store(false)
			return sizeBytes, nil
		}
		startKey = append(slices.Clone(own[len(own)-1].Key), 0)
	}
}

// startRepair handles damage that a snapshot has spread to a majority. own is this node's page, and others
// are those of peers. A joining node copies the leader, so a damaged leader passes its role to an intact
// node. The damaged nodes then get errDamaged one at a time, in the order of their names.
func (n *node) startRepair(ctx context.Context, server *etcdserver.EtcdServer, peers peerStates, own keyPage, others []keyPage) error {
	if own.countDamaged() == 0 {
		return nil
	}
	ownID, leaderID := uint64(server.MemberID()), uint64(server.Leader())
	mayRejoin := len(peers) > len(n.Peers)/2
	var intactIDs []uint64
	for index, peer := range peers {
		if others[index].countDamaged() > 0 {
			mayRejoin = mayRejoin && n.Name < peer.Name
		} else if memberIndex := slices.IndexFunc(peer.committedMembers, peer.ownsMember); memberIndex >= 0 && own.isContainedIn(others[index]) {
			intactIDs = append(intactIDs, peer.committedMembers[memberIndex].ID)
		}
	}
	switch {
	case leaderID == ownID && len(intactIDs) > 0:
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		return server.MoveLeader(ctx, ownID, intactIDs[0])
	case mayRejoin && slices.Contains(intactIDs, leaderID):
		return errDamaged
	}
	return nil
}

// keyPage is a sequence of consecutive keys of one node.
type keyPage []*mvccpb.KeyValue

// readPages reads from startKey on every node, at the revision that server has.
func readPages(ctx context.Context, server *etcdserver.EtcdServer, clients []etcdserverpb.KVClient, startKey []byte) (own keyPage, others []keyPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, comparisonPageTimeout)
	defer cancel()
	request := &etcdserverpb.RangeRequest{Key: startKey, RangeEnd: []byte{0}, Limit: comparisonPageLength}
	local, err := server.Range(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	request.Revision = local.Header.Revision
	for _, client := range clients {
		// The read is linearizable, so a node that lacks the revision has lost it. Its page is empty.
		remote, err := client.Range(ctx, request)
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCFutureRev) {
			return nil, nil, err
		}
		others = append(others, remote.GetKvs())
	}
	return local.Kvs, others, nil
}

func (p keyPage) countEqual(others []keyPage) (count int) {
	for _, other := range others {
		if slices.EqualFunc(p, other, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
			count++
		}
	}
	return count
}

func (p keyPage) countDamaged() (count int) {
	for _, pair := range p {
		if etcdregistry.ValidatePair(pair) != nil {
			count++
		}
	}
	return count
}

// isContainedIn reports whether other has the length of p, each of its valid pairs, and the key or the
// value of each damaged one. If not, one of the pages has damage that ValidatePair does not detect.
func (p keyPage) isContainedIn(other keyPage) bool {
	for _, pair := range p {
		isDamaged := etcdregistry.ValidatePair(pair) != nil
		if !slices.ContainsFunc(other, func(candidate *mvccpb.KeyValue) bool {
			hasKey, hasValue := bytes.Equal(pair.Key, candidate.Key), bytes.Equal(pair.Value, candidate.Value)
			return hasKey && hasValue || isDamaged && (hasKey || hasValue)
		}) {
			return false
		}
	}
	return len(p) == len(other)
}

// isOutvoted reports whether a majority of nodeCount nodes has another page. A snapshot
// can spread damage to a majority, which must not displace the intact copy.
func (p keyPage) isOutvoted(others []keyPage, nodeCount int) bool {
	return slices.ContainsFunc(others, func(other keyPage) bool {
		return other.countEqual(others) > nodeCount/2 && p.countEqual([]keyPage{other}) == 0 && other.countDamaged() <= p.countDamaged()
	})
}
