package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// extentTable is the first byte of the catalog keys of extents.
const extentTable = index.FirstUnusedTable

func encodeExtentKey(e *extent) []byte {
	return binary.BigEndian.AppendUint64(record.AppendLog([]byte{extentTable}, e.segment.Log), e.Start)
}

// encodeExtentRow returns the catalog row that records the coverage of e.
func encodeExtentRow(e *extent, watermark uint64) (key, value []byte) {
	// Earlier releases set these for an extent that was all of its file, and for a list of lost blocks.
	const isWholeFile, hasBlockList = false, false
	value = codec.AppendFlags(codec.AppendString(nil, e.segment.Disk.ID), isWholeFile, e.segment.IsPack(), e.isPack, e.isPartial, hasBlockList, e.rowDigest != nil)
	for _, field := range [...]uint64{e.End, e.segment.Start, e.segment.ID, watermark} {
		value = codec.AppendVarint(value, field)
	}
	if e.segment.IsPack() {
		value = codec.AppendVarint(value, e.segment.PackEnd)
	}
	if e.rowDigest != nil {
		value = codec.AppendString(codec.AppendVarint(value, e.rowDigest.RowCount), e.rowDigest.SHA256)
	}
	for _, r := range e.damaged {
		value = codec.AppendVarint(codec.AppendVarint(value, r.Start), r.End)
	}
	return encodeExtentKey(e), value
}

func decodeExtentRow(key, value []byte, findDisk func(id string) *disk.Disk) (e *extent, watermark uint64, err error) {
	const keyBytes = 1 + 16 + 8
	if len(key) != keyBytes {
		return nil, 0, fmt.Errorf("extent key has %d bytes, expected %d", len(key), keyBytes)
	}
	e = &extent{segment: segment.Segment{Log: record.ReadLog(codec.NewDecoder(key[1:]))}}
	decoder := codec.NewDecoder(value)
	id := decoder.ReadString()
	var isInPack, hasBlockList, hasRowDigest bool
	decoder.ReadFlags(new(bool), &isInPack, &e.isPack, &e.isPartial, &hasBlockList, &hasRowDigest)
	e.Start, e.End = binary.BigEndian.Uint64(key[keyBytes-8:]), decoder.ReadVarint()
	e.segment.Start = decoder.ReadVarint()
	e.segment.ID = decoder.ReadVarint()
	watermark = decoder.ReadVarint()
	if isInPack {
		e.segment.PackEnd = decoder.ReadVarint()
	}
	readRange := func() rangeset.Range { return rangeset.Range{Start: decoder.ReadVarint(), End: decoder.ReadVarint()} }
	// Releases up to 2f5e6884 listed the lost blocks of a pack.
	if hasBlockList {
		for rangeCount := decoder.ReadVarint(); rangeCount > 0 && decoder.Err() == nil; rangeCount-- {
			readRange()
		}
	}
	if hasRowDigest {
		e.rowDigest = &cluster.RowDigest{RowCount: decoder.ReadVarint(), SHA256: decoder.ReadString()}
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

// loadExtents replaces the extents of every log with those that the catalog names.
func (s *Store) loadExtents(handle *catalog.Handle) error {
	s.withMutex(func() { clear(s.logs) })
	rows, err := handle.NewIterator()
	if err != nil {
		return err
	}
	for isValid := rows.SeekGE([]byte{extentTable}); isValid && rows.Key()[0] == extentTable; isValid = rows.Next() {
		e, watermark, err := decodeExtentRow(rows.Key(), rows.Value(), s.disks.Find)
		if err != nil {
			return errors.Join(err, rows.Close())
		}
		e.catalogGeneration = handle.Generation
		e.stampState = stampAssumed
		s.withMutex(func() { s.insertExtent(e, watermark) })
	}
	if err = rows.Error(); err == nil { // A seek would clear it.
		err = s.loadStamps(rows)
	}
	return errors.Join(err, rows.Close())
}

// insertExtentRows inserts the row of e atomically with those of summary, which is nil
// if the catalog has them.
func (s *Store) insertExtentRows(handle *catalog.Handle, e *extent, summary *index.Summary) error {
	s.readDueStamp(e)
	var key, value, stampKey, stampValue []byte
	var watermark uint64
	if summary != nil {
		watermark = summary.Watermark
	}
	if err := s.invalidateRowDigest(handle, e, summary); err != nil {
		return err
	}
	s.withMutex(func() {
		// e proves no more absence until the catalog has the rows.
		recorded := *e
		if summary != nil {
			recorded.isPartial = summary.IsPartial
		}
		key, value = encodeExtentRow(&recorded, max(watermark, s.logs[e.segment.Log].RecordedWatermark))
		stampKey, stampValue = encodeStampRow(e)
	})
	err := handle.Insert(func(yield func(key, value []byte) bool) {
		if yield(key, value) && yield(stampKey, stampValue) && summary != nil {
			summary.Rows()(yield)
		}
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e.catalogGeneration = handle.Generation
	if table := s.logs[e.segment.Log]; summary != nil && e.isPack && table.findExtent(e.Start) == e {
		e.isPartial, e.hasCurrentRows = summary.IsPartial, true
		table.updatePartial(e)
	}
	return nil
}

// listCatalogedExtents returns the extents that are not indexed in RAM.
func (s *Store) listCatalogedExtents() (extents []*extent) {
	s.withMutex(func() {
		for _, log := range slices.SortedFunc(maps.Keys(s.logs), compareLogs) {
			for _, e := range s.logs[log].extents {
				if e.builder == nil {
					extents = append(extents, e)
				}
			}
		}
	})
	return extents
}

// fillCatalog fills a new catalog from the index files and the packs while the store runs.
func (s *Store) fillCatalog(handle *catalog.Handle) error {
	extents := s.listCatalogedExtents()
	recatalog := func(e *extent) error {
		if s.tasks.IsStopped() {
			return errClosed
		}
		err := s.recatalogExtent(handle, e)
		// Starting over would discard the work so far.
		for filesystem.IsResourceShortage(err) && s.tasks.Sleep(catalog.RetryDelay) {
			err = s.recatalogExtent(handle, e)
		}
		return err
	}
	findDisk := func(e *extent) (d *disk.Disk) {
		// The segments form one group, because each one that has to be scanned is indexed in RAM.
		s.withMutex(func() {
			if e.isPack {
				d = e.segment.Disk
			}
		})
		return d
	}
	if err := runPerDisk(s, extents, findDisk, recatalog); err != nil {
		return err
	}
	// Another file may have a range that recatalogExtent dropped.
	s.recoverAllDisks(handle)
	return nil
}

func compareLogs(a, b cluster.EpochID) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Checksum, b.Checksum))
}

// recatalogExtent inserts e into a new catalog. Without a valid index file, e is
// replaced by what a scan of its segment finds, so Indexed may shrink.
func (s *Store) recatalogExtent(handle *catalog.Handle, e *extent) error {
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return nil
	}
	defer s.unlockExtent(e)
	// A restore may have inserted e. Its rows cannot be deleted, so its range must stay.
	var isCataloged bool
	s.withMutex(func() { isCataloged = e.catalogGeneration == handle.Generation })
	if isCataloged {
		return nil
	}
	summary, damaged, err := readSummary(view)
	if err == nil {
		s.markRangesDamaged(view, damaged)
		s.withMutex(func() { s.setIndexLost(e, false) })
		return s.insertExtentRows(handle, e, summary)
	}
	if filesystem.IsResourceShortage(err) {
		return err
	}
	table := s.lockLog(view.Segment.Log)
	defer table.writeLock.Release()
	s.withMutex(func() {
		table.removeExtent(e)
		s.removedExtentCount++
	})
	s.adoptBatches([]segment.Slice{view.Slice}, view.End)
	return nil
}
