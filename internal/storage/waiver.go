package storage

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// WaiverScope is the stored form of protocol.WaiverScope.
type WaiverScope protocol.WaiverScope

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
