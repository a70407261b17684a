package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Once the summary of a pack is lost, each catalog may know other records of it. The servers exchange
// those rows, so that a waiver can name one set of unknown records by a digest of the known ones.

// packRowScanLimit bounds the work and the size of one PackRowPage.
const packRowScanLimit = 16_384

// ListPackRows answers a peer. It blocks.
func (s *Store) ListPackRows(request protocol.PackRowRequest) (page protocol.PackRowPage, err error) {
	id := pack.ID{Log: request.Pack.Log, Range: request.Pack.Range}
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return page, catalog.ErrNotReady
	}
	defer handle.Release()
	var e *extent
	isCataloged := func() bool {
		return e != nil && e.isPack && e.Range == id.Range && e.catalogGeneration == handle.Generation && s.logs[id.Log].findExtent(id.Start) == e
	}
	s.withMutex(func() {
		e = s.logs[id.Log].findExtent(id.Start)
		page.IsComplete = isCataloged() && !e.isPartial
	})
	rows, err := collectPackRows(handle, id, request.FirstKey, packRowScanLimit)
	s.withMutex(func() { page.IsComplete = page.IsComplete && s.replacingCount == 0 && isCataloged() })
	page.Rows, page.NextKey = bytes.Join(rows.Encoded, nil), rows.NextKey
	return page, err
}

func collectPackRows(handle *catalog.Handle, id pack.ID, firstKey []byte, scanLimit int) (index.PackRows, error) {
	iterator, err := handle.NewIterator()
	if err != nil {
		return index.PackRows{}, err
	}
	rows, err := index.CollectPackRows(iterator, id.Log, id.Range, firstKey, scanLimit)
	return rows, errors.Join(err, iterator.Close())
}

// withPartialPack calls action with the locked extent of the pack id, unless that is not partial.
func (s *Store) withPartialPack(id pack.ID, action func(*catalog.Handle, *extent) error) error {
	view, _ := s.viewExtent(id.Log, id.Start) // Without an extent the view is empty.
	if !view.isPack || view.Range != id.Range {
		return nil
	}
	e := view.extent
	if _, isCurrent := s.lockExtent(e); !isCurrent {
		return errExtentsChanged
	}
	defer s.unlockExtent(e)
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	if !s.waitUntil(0, func() bool { return e.isPartial && e.catalogGeneration == handle.Generation }) {
		return nil
	}
	if err := action(handle, e); err != nil {
		return err
	}
	return handle.Sync()
}

// AddPackRows gives the partial pack id the concatenated rows of a peer's pages. isComplete is true if that was so for each page.
func (s *Store) AddPackRows(id pack.ID, rows []byte, isComplete bool) error {
	summary, err := index.DecodePackRows(rows, id.Log, id.Range)
	if err != nil {
		return fmt.Errorf("add rows to %v: %w", id, err)
	}
	summary.IsPartial = !isComplete
	return s.withPartialPack(id, func(handle *catalog.Handle, e *extent) error { return s.insertExtentRows(handle, e, summary) })
}

// ComputeRowDigest sets PartialPack.Digest of the pack id, if it is unknown. That scans the whole catalog, which then records the result.
func (s *Store) ComputeRowDigest(id pack.ID) error {
	return s.withPartialPack(id, func(handle *catalog.Handle, e *extent) error {
		if s.waitUntil(0, func() bool { return e.rowDigest != nil }) {
			return nil
		}
		rows, err := collectPackRows(handle, id, nil, math.MaxInt)
		if err != nil {
			return err
		}
		digest := rows.ComputeDigest()
		s.withMutex(func() { s.setRowDigest(e, &digest) })
		return s.insertExtentRows(handle, e, nil)
	})
}

// invalidateRowDigest precedes the insertion of summary for e, so that no digest omits a row that a lookup can find.
func (s *Store) invalidateRowDigest(handle *catalog.Handle, e *extent, summary *index.Summary) error {
	if summary == nil || s.waitUntil(0, func() bool { return e.rowDigest == nil }) {
		return nil
	}
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	isCataloged := summary.IsCataloged(rows)
	s.withMutex(func() {
		if !isCataloged || !summary.IsPartial || e.catalogGeneration != handle.Generation {
			s.setRowDigest(e, nil)
		}
	})
	return rows.Close()
}

// setRowDigest needs the mutex.
func (s *Store) setRowDigest(e *extent, digest *cluster.RowDigest) {
	e.rowDigest = digest
	if table := s.logs[e.segment.Log]; table.findExtent(e.Start) == e {
		table.updatePartial(e)
	}
}
