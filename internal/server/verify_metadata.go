package server

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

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
