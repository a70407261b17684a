package topology

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// comparisonInterval separates the reads of a map whose version is already known.
const comparisonInterval = 10 * time.Second

var errMergeRequired = errors.New("it lacks revocations or chains of this server's map")

// requiresMerge reports whether other, which may be nil, has revocations or chains that commitMergedMap would add to base.
func requiresMerge(base, other *cluster.Map) bool {
	return !base.HasRevocationsOf(other) || base.CanMergeChains(other) || hasLowerChainsVersion(base, other)
}

// hasLowerChainsVersion reports whether the epochs of other's branch would refuse the listings of base, although it has every chain.
func hasLowerChainsVersion(base, other *cluster.Map) bool {
	return other != nil && len(base.Chains) >= len(other.Chains) && base.ChainsVersion < other.ChainsVersion
}

// startComparisonIfDue runs resolveMapFork in the background, so that it delays no proposal.
func (t *Tracker) startComparisonIfDue() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.Runtime.Now()
	if now.Sub(t.lastComparison).Abs() < comparisonInterval {
		return
	}
	t.lastComparison = now
	t.Runtime.Go(func() { _ = t.resolveMapFork() }) // A later refresh tries again.
}

// resolveMapFork commits the registry's map again, as the next version, if this server has other content
// under the same version. That follows a rollback, and servers and clients compare only versions.
// A head publishes a handover again that only the abandoned map had.
func (t *Tracker) resolveMapFork() error {
	known := t.Snapshot().Map
	committed, err := t.readMap(known.Version)
	if err != nil || committed.Version != known.Version || committed.HasContentOf(known) {
		return err
	}
	return t.commitMergedMap(committed, known)
}

// commitMergedMap commits the successor of base that also has the revocations and chains of other. One of the
// two is this server's map, and the other one the registry's. It fails if another change takes that version.
func (t *Tracker) commitMergedMap(base, other *cluster.Map) error {
	base, _, err := t.attachRevocationLists(base, t.listAllSources())
	if err != nil {
		return err
	}
	if err := t.restoreRevocationLists(t.Snapshot().Map); err != nil {
		return err
	}
	merged := base.MergeRevocations(other)
	if merged.CanMergeChains(other) {
		merged.MergeChains(other)
	} else if hasLowerChainsVersion(merged, other) {
		merged.ChainsVersion = other.ChainsVersion
	}
	isCommitted, err := t.appendMap(merged)
	if err != nil || !isCommitted {
		return errors.Join(fmt.Errorf("cluster map version %d, which merges two branches, was not committed", merged.Version), err)
	}
	t.Logger.Warn("a rollback of the registry has forked the cluster map; of the abandoned branch only the revocations and added chains remain",
		"version", merged.Version, "abandoned_version", other.Version)
	return t.installMap(merged, t.listAllSources()...)
}
