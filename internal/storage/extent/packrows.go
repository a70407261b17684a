package extent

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
func (t *Table) ListPackRows(request protocol.PackRowRequest) (page protocol.PackRowPage, err error) {
	id := pack.ID{Log: request.Pack.Log, Range: request.Pack.Range}
	handle := t.config.Catalog.AcquireReady()
	if handle == nil {
		return page, catalog.ErrNotReady
	}
	defer handle.Release()
	var e *Extent
	isCataloged := func() bool {
		return e != nil && e.isPack && e.Range == id.Range && e.catalogGeneration == handle.Generation && t.logs[id.Log].findExtent(id.Start) == e
	}
	t.mutex.WithLock(func() {
		e = t.logs[id.Log].findExtent(id.Start)
		page.IsComplete = isCataloged() && !e.isPartial()
	})
	rows, err := CollectPackRows(handle, id, request.FirstKey, packRowScanLimit)
	t.mutex.WithLock(func() { page.IsComplete = page.IsComplete && t.replacingCount == 0 && isCataloged() })
	page.Rows, page.NextKey = bytes.Join(rows.Encoded, nil), rows.NextKey
	return page, err
}

// CollectPackRows is index.CollectPackRows for the pack id in the catalog of handle.
func CollectPackRows(handle *catalog.Handle, id pack.ID, firstKey []byte, scanLimit int) (index.PackRows, error) {
	iterator, err := handle.NewIterator()
	if err != nil {
		return index.PackRows{}, err
	}
	rows, err := index.CollectPackRows(iterator, id.Log, id.Range, firstKey, scanLimit)
	return rows, errors.Join(err, iterator.Close())
}

// withPartialPack calls action with the locked extent of the pack id, unless that is not partial.
func (t *Table) withPartialPack(id pack.ID, action func(*catalog.Handle, *Extent) error) error {
	view, isFound := t.FindPack(id)
	if !isFound {
		return nil
	}
	e := view.Extent
	if _, isCurrent := t.Lock(e); !isCurrent {
		return ErrChanged
	}
	defer t.Unlock(e)
	handle := t.config.Catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	if !t.mutex.WaitUntil(0, func() bool { return e.isPartial() && e.catalogGeneration == handle.Generation }) {
		return nil
	}
	if err := action(handle, e); err != nil {
		return err
	}
	return handle.Sync()
}

// AddPackRows gives the partial pack id the concatenated rows of a peer's pages. isComplete is true if that was so for each page.
func (t *Table) AddPackRows(id pack.ID, rows []byte, isComplete bool) error {
	summary, err := index.DecodePackRows(rows, id.Log, id.Range)
	if err != nil {
		return fmt.Errorf("add rows to %v: %w", id, err)
	}
	summary.IsPartial = !isComplete
	return t.withPartialPack(id, func(handle *catalog.Handle, e *Extent) error { return t.insertRows(handle, e, summary) })
}

// ComputeRowDigest sets PartialPack.Digest of the pack id, if it is unknown. That scans the whole catalog, which then records the result.
func (t *Table) ComputeRowDigest(id pack.ID) error {
	return t.withPartialPack(id, func(handle *catalog.Handle, e *Extent) error {
		if t.mutex.WaitUntil(0, func() bool { return e.rowDigest != nil }) {
			return nil
		}
		rows, err := CollectPackRows(handle, id, nil, math.MaxInt)
		if err != nil {
			return err
		}
		digest := rows.ComputeDigest()
		t.mutex.WithLock(func() { t.setRowDigest(e, &digest) })
		return t.insertRows(handle, e, nil)
	})
}

// invalidateRowDigest precedes the insertion of summary for e, so that no digest omits a row that a lookup can find.
func (t *Table) invalidateRowDigest(handle *catalog.Handle, e *Extent, summary *index.Summary) error {
	if summary == nil || t.mutex.WaitUntil(0, func() bool { return e.rowDigest == nil }) {
		return nil
	}
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	isCataloged := summary.IsCataloged(rows)
	t.mutex.WithLock(func() {
		if !isCataloged || !summary.IsPartial || e.catalogGeneration != handle.Generation {
			t.setRowDigest(e, nil)
		}
	})
	return rows.Close()
}

// setRowDigest needs the mutex.
func (t *Table) setRowDigest(e *Extent, digest *cluster.RowDigest) {
	e.rowDigest = digest
	if table := t.logs[e.segment.Log]; table.findExtent(e.Start) == e {
		table.updatePartial(e)
	}
}

// OutdateRows precedes a write to the file of the locked pack e, after which that may yield more rows.
func (t *Table) OutdateRows(e *Extent) { t.mutex.WithLock(e.outdateRows) }

// AddRecoveredRows gives the catalog the records of the locked pack e that repaired blocks have made known.
func (t *Table) AddRecoveredRows(e *Extent) error {
	if !t.mutex.WaitUntil(0, func() bool { return e.rows == rowsOutdated }) {
		return nil
	}
	return t.Publish(e, nil)
}
