package embedded

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	// The pause after a verification of the WAL grows with its last index, within the bounds of a comparison's pause.
	walPausePerEntry = 5 * time.Millisecond
	// A read can fail because etcd writes or deletes a file meanwhile, so only consecutive failures count as damage.
	minWALFailureCount = 2
	// The lease rejoinLeaseID has no keys. While it exists, no other node removes its running member.
	rejoinLeaseID      = 1
	rejoinLeaseSeconds = 10
)

// scrubWAL verifies the member's WAL periodically until ctx ends, and removes the member if that is damaged or was exchanged,
// so that the node rejoins. etcd reads its WAL only at a start, and without a quorum of other nodes it is then irreplaceable.
func (n *node) scrubWAL(ctx context.Context, server *etcdserver.EtcdServer) {
	var storedIndex uint64
	var failureCount int
	var nextWarningTime time.Time
	for pause := minComparisonPause; platform.SleepContext(ctx, pause) == nil; {
		damage := errors.Join(n.directory.verifyWAL(storedIndex), n.stamp.Verify())
		if damage == nil || filesystem.IsResourceShortage(damage) {
			// etcd can apply an entry shortly before it writes it, so this index is for the next verification.
			storedIndex, failureCount = server.AppliedIndex(), 0
			pause = min(max(walPausePerEntry*time.Duration(storedIndex), minComparisonPause), maxComparisonPause)
			continue
		}
		pause = minComparisonPause
		if failureCount++; failureCount < minWALFailureCount {
			continue
		}
		err := n.removeRunningMember(ctx, server)
		if err == nil || time.Now().After(nextWarningTime) {
			n.Logger.Warn("the WAL is damaged; this node rejoins as soon as all others are voters", "damage", damage, "error", err)
			nextWarningTime = time.Now().Add(warningInterval)
		}
	}
}

// verifyWAL fails if the WAL on the device is invalid, or ends before storedIndex, as it does at a zeroed sector.
func (d *dataDirectory) verifyWAL(storedIndex uint64) error {
	d.evictCachedWAL()
	_, lastIndex, err := d.readWAL()
	if err == nil && lastIndex < storedIndex {
		return fmt.Errorf("the WAL in %s ends at index %d, expected at least %d", d.etcdPath(), lastIndex, storedIndex)
	}
	return err
}

// evictCachedWAL leaves errors to the read that follows it.
func (d *dataDirectory) evictCachedWAL() {
	directory := datadir.ToWALDir(d.etcdPath())
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if file, err := os.Open(filepath.Join(directory, entry.Name())); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}

// removeRunningMember proposes a membership without server, which stops once that is committed. It
// keeps voting until then, because it could not resume if the other nodes turned out to need it.
func (n *node) removeRunningMember(ctx context.Context, server *etcdserver.EtcdServer) error {
	voters := n.probeVoters(ctx)
	if len(voters) == 0 || len(voters) < len(n.Peers)-1 {
		return fmt.Errorf("%d other nodes are voters with a quorum", len(voters))
	}
	if _, err := n.compareKeys(ctx, server, voters); err != nil {
		return err
	}
	if n.hasDifferentKeys.Load() {
		return errors.New("the nodes have different keys, and this node may have the intact ones")
	}
	ctx, cancel := context.WithTimeout(ctx, 2*changeTimeout)
	defer cancel()
	if _, err := server.LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{ID: rejoinLeaseID, TTL: rejoinLeaseSeconds}); err != nil {
		return fmt.Errorf("acquire the lease for a rejoin: %w", err)
	}
	isLearner := func(member *membership.Member) bool { return member.IsLearner }
	if voterCount := len(slices.DeleteFunc(server.Cluster().Members(), isLearner)); voterCount < len(n.Peers) {
		return fmt.Errorf("the registry has %d voters, expected %d", voterCount, len(n.Peers))
	}
	ownID := uint64(server.MemberID())
	if uint64(server.Leader()) == ownID {
		if err := server.MoveLeader(ctx, ownID, voters[0].memberID); err != nil {
			return err
		}
	}
	_, err := server.RemoveMember(ctx, ownID)
	return err
}
