package extent

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// extentTimes covers the times of the objects of one extent.
type extentTimes struct {
	number index.ExtentNumber
	times  protocol.TimeSpan
}

// listObjectTimes returns an immutable element for each extent that may have objects, and Table.restoreCount.
func (t *Table) listObjectTimes() (_ []extentTimes, restoreCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.objectTimes != nil {
		return t.objectTimes, t.restoreCount
	}
	t.objectTimes = []extentTimes{}
	for log, table := range t.logs {
		for _, e := range table.extents {
			times := protocol.EveryTime
			if e.isDescribed {
				times = e.objectTimes
			}
			if times != protocol.NoTime {
				t.objectTimes = append(t.objectTimes, extentTimes{index.NumberExtent(log, e.Start), times})
			}
		}
	}
	return t.objectTimes, t.restoreCount
}

// NewObjectIterator follows BeginLookup. It returns an iterator for a listing of objects, and the rows that
// it selects because of query.Times. If the selection is nil, the iterator has exactly the rows of the catalog.
func (t *Table) NewObjectIterator(handle *catalog.Handle, query *protocol.Query) (index.Iterator, *index.ObjectSelection, error) {
	if !query.Times.IsZero() {
		extents, restoreCount := t.listObjectTimes()
		selection := &index.ObjectSelection{NamePrefix: query.Name}
		for _, e := range extents {
			if e.times.Overlaps(query.Times) {
				selection.Extents = append(selection.Extents, e.number)
			}
		}
		slices.Sort(selection.Extents)
		rows, err := handle.NewObjectIterator(selection)
		// Replace moves rows to extents that the selection may lack.
		if err != nil || t.mutex.WaitUntil(0, func() bool { return t.replacingCount == 0 && t.restoreCount == restoreCount }) {
			return rows, selection, err
		}
		_ = rows.Close() // It has read nothing.
	}
	rows, err := handle.NewIterator()
	return rows, nil, err
}
