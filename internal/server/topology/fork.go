package topology

import (
	"bytes"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// comparisonInterval separates the reads of a map whose version is already known.
const comparisonInterval = 10 * time.Second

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
	entries, err := t.Registry.Read(registry.MapStream, known.Version, 1, RegistryTimeout)
	if err != nil || len(entries) == 0 || entries[0].Number != known.Version {
		return err
	}
	committed, err := cluster.DecodeMap(entries[0].Value)
	if err != nil || bytes.Equal(committed.Encode(), known.Encode()) {
		return err
	}
	t.Logger.Warn("the registry has another cluster map with this version, which replaces this server's", "version", known.Version)
	_, err = t.CommitMap(committed.Next())
	return err
}
