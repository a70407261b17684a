package server

import (
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// The scrubber of the metadata files pauses for minMetadataScrubDelay, or for metadataScrubFactor times the duration of its pass.
	minMetadataScrubDelay = time.Minute
	maxMetadataScrubDelay = 24 * time.Hour
	metadataScrubFactor   = 1000
)

// runMetadataScrubber repeats repairMetadata until the server stops.
func (s *Server) runMetadataScrubber() {
	for delay := minMetadataScrubDelay; ; {
		s.tasks.Sleep(delay)
		if s.tasks.IsStopped() {
			return
		}
		// Each rewrite would take from the reserves that epoch changes need.
		if s.store.Health().IsExhausted {
			continue
		}
		startTime := s.config.Runtime.Now()
		if damagedBytes, err := s.repairMetadata(); damagedBytes > 0 || err != nil {
			s.config.Logger.Warn("the scrubber found damaged or missing metadata files", "damaged_bytes", damagedBytes, "error", err)
		}
		elapsed := min(s.config.Runtime.Now().Sub(startTime).Abs(), maxMetadataScrubDelay/metadataScrubFactor)
		delay = max(metadataScrubFactor*elapsed, minMetadataScrubDelay)
	}
}

// repairMetadata rewrites from memory the damaged files that the next start needs, and returns their size. It blocks.
func (s *Server) repairMetadata() (damagedBytes uint64, err error) {
	store := s.store
	addResult := func(sizeBytes uint64, repairError error) {
		damagedBytes += sizeBytes
		err = errors.Join(err, repairError)
	}
	addResult(store.RepairIdentities())
	history := s.epochs.View().History
	for _, bundle := range history.Bundles() {
		addResult(store.CheckProjectionBundle(bundle.FirstEpoch, bundle.LastEpoch).Repair(len(bundle.Encoded()), func() error {
			return s.epochs.RewriteEpoch(history.FindID(bundle.LastEpoch), func() error {
				return store.PutProjectionBundle(bundle.FirstEpoch, bundle.LastEpoch, bundle.Encoded(), nil)
			})
		}))
	}
	for _, projection := range history.Page(history.BundledLength()+1, int(history.Length())) {
		addResult(store.CheckProjection(projection.Epoch).Repair(len(projection.Encoded()), func() error {
			return s.epochs.RewriteEpoch(projection.ID(), func() error { return store.PutProjection(projection.Epoch, projection.Encoded()) })
		}))
	}
	if m := s.topology.Snapshot().Map; m != nil {
		encodedMap := m.Encode()
		addResult(store.CheckClusterMap().Repair(len(encodedMap), func() error { return store.PutClusterMap(m.Version, encodedMap) }))
		for _, name := range m.RevocationLists {
			encodedList := m.FindRevocationList(name).Encode()
			addResult(store.CheckRevocationList(name).Repair(len(encodedList), func() error { return store.PutRevocationList(name, encodedList) }))
		}
	}
	if err != nil {
		return damagedBytes, protocol.Errorf(protocol.Unavailable, "repair the metadata files: %v", err)
	}
	return damagedBytes, nil
}
