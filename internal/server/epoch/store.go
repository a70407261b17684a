package epoch

import (
	"cmp"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// defaultBundleEpochCount makes a bundle of about 25 KB, and 80 of them in 20,000 epochs.
const defaultBundleEpochCount = 256

// loadHistory reads the projection store.
func loadHistory(store Store) (*cluster.History, error) {
	encodedBundles, entries := store.LoadProjections()
	bundles := make([]*cluster.Bundle, len(encodedBundles))
	projections := make([]*cluster.Projection, len(entries))
	var err error
	for index, encoded := range encodedBundles {
		if bundles[index], err = cluster.DecodeBundle(encoded); err != nil {
			return nil, err
		}
	}
	for index, encoded := range entries {
		if projections[index], err = cluster.DecodeProjection(encoded); err != nil {
			return nil, fmt.Errorf("entry %d after %d bundles: %w", index, len(bundles), err)
		}
	}
	return cluster.RestoreHistory(bundles, projections)
}

// appendStoredEpochs extends history with the stored epochs that follow it. Start-up has skipped
// those if the file of an earlier epoch was damaged.
func appendStoredEpochs(store Store, history *cluster.History) (*cluster.History, error) {
	for {
		projections, err := loadProjectionsFrom(store, history.Length()+1)
		if err != nil || len(projections) == 0 {
			return history, err
		}
		if history, err = history.Extend(projections); err != nil {
			return nil, err
		}
	}
}

// loadProjectionsFrom returns the projections of one file, starting at the epoch number.
func loadProjectionsFrom(store Store, number uint64) ([]*cluster.Projection, error) {
	switch encodedBundle, entry := store.LoadProjectionFile(number); {
	case encodedBundle != nil:
		bundle, err := cluster.DecodeBundle(encodedBundle)
		if err != nil {
			return nil, fmt.Errorf("stored bundle with epoch %d: %w", number, err)
		}
		return bundle.ListProjections(number), nil
	case entry != nil:
		projection, err := cluster.DecodeProjection(entry)
		if err != nil {
			return nil, fmt.Errorf("stored epoch %d: %w", number, err)
		}
		return []*cluster.Projection{projection}, nil
	}
	return nil, nil
}

// storeHistory stores the epochs of history after storedLength, and returns an equal history. A new
// server thus writes one file per bundle, instead of one per epoch.
func (c *Config) storeHistory(history *cluster.History, storedLength uint64) (*cluster.History, error) {
	history = c.storeBundles(history, storedLength)
	for _, projection := range history.Page(max(storedLength, history.BundledLength())+1, int(history.Length())) {
		if err := c.Store.PutProjection(projection.Epoch, projection.Encoded()); err != nil {
			return nil, fmt.Errorf("store epoch %d: %w", projection.Epoch, err)
		}
	}
	return history, nil
}

// RewriteEpoch calls write, which stores epoch again, unless that was discarded. No adoption runs meanwhile.
func (t *Tracker) RewriteEpoch(epoch cluster.EpochID, write func() error) error {
	t.adoption.Acquire(t.Runtime)
	defer t.adoption.Release()
	if !t.View().History.Contains(epoch) {
		return nil
	}
	return write()
}

// storeBundles returns an equal history, all of whose bundles are stored. If it cannot store one, it
// returns history, whose entries need less space and show a conflict too.
func (c *Config) storeBundles(history *cluster.History, storedLength uint64) *cluster.History {
	compacted, bundles := history.Compact(cmp.Or(c.BundleEpochCount, defaultBundleEpochCount))
	for _, bundle := range bundles {
		var newEntries [][]byte
		for number := max(storedLength+1, bundle.FirstEpoch); number <= bundle.LastEpoch; number++ {
			newEntries = append(newEntries, history.Find(number).Encoded())
		}
		if err := c.Store.PutProjectionBundle(bundle.FirstEpoch, bundle.LastEpoch, bundle.Encoded(), newEntries); err != nil {
			c.Logger.Warn("bundling projections failed", "error", err)
			return history
		}
	}
	return compacted
}
