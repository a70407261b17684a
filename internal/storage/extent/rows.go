package extent

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// extentTable is the first byte of the catalog keys of extents.
const extentTable = index.FirstUnusedTable

func encodeExtentKey(e *Extent) []byte {
	return binary.BigEndian.AppendUint64(record.AppendLog([]byte{extentTable}, e.segment.Log), e.Start)
}

// encodeExtentRow returns the catalog row that records the coverage of e.
func encodeExtentRow(e *Extent, watermark uint64) (key, value []byte) {
	// Earlier releases set these for an extent that was all of its file, and for a list of lost blocks.
	const isWholeFile, hasBlockList = false, false
	value = codec.AppendFlags(codec.AppendString(nil, e.segment.Disk.ID), isWholeFile, e.segment.IsPack(), e.isPack, e.isPartial(), hasBlockList, e.rowDigest != nil, e.isDescribed)
	for _, field := range [...]uint64{e.End, e.segment.Start, e.segment.ID, watermark} {
		value = codec.AppendVarint(value, field)
	}
	if e.segment.IsPack() {
		value = codec.AppendVarint(value, e.segment.PackEnd)
	}
	if e.rowDigest != nil {
		value = codec.AppendString(codec.AppendVarint(value, e.rowDigest.RowCount), e.rowDigest.SHA256)
	}
	// An earlier release refuses the flag of these fields, and rebuilds the catalog.
	if e.isDescribed {
		value = codec.AppendUint64(codec.AppendUint64(value, uint64(e.objectTimes.First)), uint64(e.objectTimes.Last))
	}
	for _, r := range e.damaged {
		value = codec.AppendVarint(codec.AppendVarint(value, r.Start), r.End)
	}
	return encodeExtentKey(e), value
}

func decodeExtentRow(key, value []byte, findDisk func(id string) *disk.Disk) (e *Extent, watermark uint64, err error) {
	const keyBytes = 1 + 16 + 8
	if len(key) != keyBytes {
		return nil, 0, fmt.Errorf("extent key has %d bytes, expected %d", len(key), keyBytes)
	}
	e = &Extent{segment: segment.Segment{Log: record.ReadLog(codec.NewDecoder(key[1:]))}}
	decoder := codec.NewDecoder(value)
	id := decoder.ReadString()
	var isInPack, isPartial, hasBlockList, hasRowDigest bool
	decoder.ReadFlags(new(bool), &isInPack, &e.isPack, &isPartial, &hasBlockList, &hasRowDigest, &e.isDescribed)
	if isPartial {
		e.rows = rowsOutdated
	}
	e.Start, e.End = binary.BigEndian.Uint64(key[keyBytes-8:]), decoder.ReadVarint()
	e.segment.Start = decoder.ReadVarint()
	e.segment.ID = decoder.ReadVarint()
	watermark = decoder.ReadVarint()
	if isInPack {
		e.segment.PackEnd = decoder.ReadVarint()
	}
	readRange := func() rangeset.Range { return rangeset.Range{Start: decoder.ReadVarint(), End: decoder.ReadVarint()} }
	// Releases up to v0.5 listed the lost blocks of a pack.
	if hasBlockList {
		for rangeCount := decoder.ReadVarint(); rangeCount > 0 && decoder.Err() == nil; rangeCount-- {
			readRange()
		}
	}
	if hasRowDigest {
		e.rowDigest = &cluster.RowDigest{RowCount: decoder.ReadVarint(), SHA256: decoder.ReadString()}
	}
	if e.isDescribed {
		e.objectTimes = protocol.TimeSpan{First: int64(decoder.ReadUint64()), Last: int64(decoder.ReadUint64())}
	}
	for len(decoder.Remaining()) > 0 {
		e.damaged = e.damaged.Add(readRange())
	}
	e.segment.Disk = findDisk(id)
	if e.segment.Disk == nil {
		decoder.Fail(fmt.Errorf("extent %v is on unknown disk %q", e.Range, id))
	}
	return e, watermark, decoder.Err()
}

// Clear removes every extent. It precedes the recovery into an empty catalog.
func (t *Table) Clear() { t.mutex.WithLock(func() { clear(t.logs) }) }

// Load replaces the extents of every log with those that the catalog names.
func (t *Table) Load(handle *catalog.Handle) error {
	t.Clear()
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	for isValid := rows.SeekGE([]byte{extentTable}); isValid && rows.Key()[0] == extentTable; isValid = rows.Next() {
		e, watermark, err := decodeExtentRow(rows.Key(), rows.Value(), t.config.Disks.Find)
		if err != nil {
			return errors.Join(err, rows.Close())
		}
		e.catalogGeneration = handle.Generation
		e.stampState = stampAssumed
		t.mutex.WithLock(func() { t.insertExtent(e, watermark) })
	}
	if err = rows.Error(); err == nil { // A seek would clear it.
		err = t.loadStamps(rows)
	}
	return errors.Join(err, rows.Close())
}

// insertRows inserts the row of e atomically with those of summary, which is nil
// if the catalog has them.
func (t *Table) insertRows(handle *catalog.Handle, e *Extent, summary *index.Summary) error {
	t.readDueStamp(e)
	var key, value, stampKey, stampValue []byte
	var watermark uint64
	if summary != nil {
		watermark = summary.Watermark
		summary.Describe()
	}
	if err := t.invalidateRowDigest(handle, e, summary); err != nil {
		return err
	}
	t.mutex.WithLock(func() {
		// e proves no more absence until the catalog has the rows.
		recorded := *e
		if summary != nil {
			recorded.rows = findRowState(summary)
			recorded.takeDescriptions(summary)
		}
		key, value = encodeExtentRow(&recorded, max(watermark, t.logs[e.segment.Log].RecordedWatermark))
		stampKey, stampValue = encodeStampRow(e)
	})
	err := handle.Insert(func(yield func(key, value []byte) bool) {
		if yield(key, value) && yield(stampKey, stampValue) && summary != nil {
			summary.CatalogRows()(yield)
		}
	})
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	e.catalogGeneration = handle.Generation
	if table := t.logs[e.segment.Log]; summary != nil && e.isPack && table.findExtent(e.Start) == e {
		e.rows = findRowState(summary)
		table.updatePartial(e)
	}
	if summary != nil {
		e.takeDescriptions(summary)
	}
	if t.contains(e) {
		t.noteDescriptions(e)
	}
	return nil
}

// ListCataloged returns the extents that are not indexed in RAM, in log order.
func (t *Table) ListCataloged() (extents []*Extent) {
	t.visitExtents(func(e *Extent) {
		if e.builder == nil {
			extents = append(extents, e)
		}
	})
	return extents
}

// Recatalog inserts e into a new catalog. Without a valid index it removes e, so Indexed may shrink,
// and calls rescan with the lock of the log held.
func (t *Table) Recatalog(handle *catalog.Handle, e *Extent, rescan func(segment.Slice)) error {
	view, isCurrent := t.Lock(e)
	if !isCurrent {
		return nil
	}
	defer t.Unlock(e)
	// A restore may have inserted e. Its rows cannot be deleted, so its range must stay.
	var isCataloged bool
	t.mutex.WithLock(func() { isCataloged = e.catalogGeneration == handle.Generation })
	if isCataloged {
		return nil
	}
	summary, damaged, err := ReadSummary(view)
	if err == nil {
		t.MarkRangesDamaged(view, damaged)
		t.mutex.WithLock(func() { t.setIndexLost(e, false) })
		return t.insertRows(handle, e, summary)
	}
	if filesystem.IsResourceShortage(err) {
		return err
	}
	defer t.LockLog(view.Segment.Log).Release()
	t.mutex.WithLock(func() {
		t.logs[e.segment.Log].removeExtent(e)
		t.removedExtentCount++
	})
	rescan(view.Slice)
	return nil
}
