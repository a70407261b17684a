package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// WaiverScope restricts the waivers of the cluster maps up to MapVersion to Blocks, the file
// ranges that were then lost of the pack with the log range Pack.
type WaiverScope struct {
	Pack       rangeset.Range `json:"pack"`
	Blocks     rangeset.Set   `json:"blocks"`
	MapVersion uint64         `json:"map_version"`
}

// excludesRun reports whether run is in w.Pack, and its index has none of w.Blocks.
func (w WaiverScope) excludesRun(run index.Run) bool {
	blocks := pack.LocateRunBlocks(run)
	return w.Pack == rangeset.Range{Start: run.ExtentStart, End: run.PackEnd} && !slices.ContainsFunc(w.Blocks, blocks.Overlaps)
}

// ListLostBlocks returns the file ranges that ConfirmLostBlocks has recorded for the pack id. It does no I/O.
func (s *Store) ListLostBlocks(id pack.ID) rangeset.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.logs[id.Log].findExtent(id.Start); e != nil && e.Range == id.Range {
		return e.lostBlocks
	}
	return nil
}
