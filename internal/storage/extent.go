package storage

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

const (
	logsDirectory     = "logs"
	logNameFormat     = "%010d-%016x"
	segmentNameFormat = "%016x-%016x.log"
	indexNameFormat   = "%016x-%016x-%016x-%016x.idx"
	// generationShift divides a segment ID into a generation and random bits.
	generationShift = 40
)

// segment identifies a file. A replacement has a higher id than the file it replaces.
type segment struct {
	disk *disk
	log  cluster.EpochID
	// start is the log offset of the file's first byte.
	start, id uint64
}

func (s *Store) newSegment(d *disk, log cluster.EpochID, start, generation uint64) segment {
	return segment{d, log, start, generation<<generationShift | s.runtime.Uint64()>>(64-generationShift)}
}

func formatLogName(log cluster.EpochID) string {
	return fmt.Sprintf(logNameFormat, log.Number, log.Checksum)
}

func parseLogName(name string) (log cluster.EpochID, isValid bool) {
	_, err := fmt.Sscanf(name, "%d-%x", &log.Number, &log.Checksum)
	return log, err == nil && name == formatLogName(log)
}

// parseFileName decodes the name of a segment, or of an index, whose range is not empty.
func parseFileName(d *disk, log cluster.EpochID, name string) (g segment, indexed rangeset.Range, isValid bool) {
	g = segment{disk: d, log: log}
	if _, err := fmt.Sscanf(name, segmentNameFormat, &g.start, &g.id); err == nil {
		return g, indexed, name == filepath.Base(g.path())
	}
	_, err := fmt.Sscanf(name, indexNameFormat, &g.start, &g.id, &indexed.Start, &indexed.End)
	return g, indexed, err == nil && !indexed.IsEmpty() && name == filepath.Base(g.indexPath(indexed))
}

func (g segment) directory() string {
	return filepath.Join(g.disk.Path, logsDirectory, formatLogName(g.log))
}

func (g segment) path() string {
	return filepath.Join(g.directory(), fmt.Sprintf(segmentNameFormat, g.start, g.id))
}

func (g segment) indexPath(r rangeset.Range) string {
	return filepath.Join(g.directory(), fmt.Sprintf(indexNameFormat, g.start, g.id, r.Start, r.End))
}

// extent is an indexed log range and the segment that stores it. Range grows while
// the extent is open. Once it is closed, segment and builder change only under
// lockExtent, whose holder may read them without the mutex.
type extent struct {
	rangeset.Range
	segment segment
	// damaged ranges start at batch boundaries.
	damaged rangeset.Set
	// builder is the index until the catalog has it.
	builder *index.Builder
	// latestAttempt is the file of a restore that has not replaced segment, or nil. It needs lockExtent.
	latestAttempt *restoreAttempt
	// isWholeFile is true if the segment has no other bytes that recovery must examine.
	isWholeFile bool
	isOpen      bool
	isLocked    bool
	// catalogGeneration identifies the latest catalog that has the rows of the index.
	catalogGeneration uint32
	// needsRestoredIndex is set if damage in the log prevents a rebuild of the index.
	needsRestoredIndex bool
	// isIndexSuspect is set when a read of the index file fails.
	isIndexSuspect bool
	// isDirty requests a pass of the maintenance task, which exists while hasTask is set.
	isDirty, hasTask bool
}

// listDamage returns the ranges of e that are not held.
func (e *extent) listDamage() rangeset.Set {
	if !e.segment.disk.isUsable() {
		return rangeset.Set{e.Range}
	}
	return e.damaged
}

// LogState describes what a store has of one log. It holds Indexed minus Damaged.
type LogState struct {
	// Indexed ranges are covered by Lookup. Only a catalog rebuild can shrink them.
	Indexed rangeset.Set
	// Damaged is the subset of Indexed that needs Restore.
	Damaged rangeset.Set
	// RecordedWatermark is the highest commit watermark seen in a batch header.
	RecordedWatermark uint64
}

// logTable holds the extents of one log.
type logTable struct {
	LogState
	// extents are sorted and disjoint, and Indexed is their union.
	extents []*extent
	// isDamageStale is true if Damaged must be computed again.
	isDamageStale bool
	// writeLock is held while extents are added or grow.
	writeLock platform.Lock
}

// ensureTable needs the mutex, like every method of logTable.
func (s *Store) ensureTable(log cluster.EpochID) *logTable {
	if s.logs[log] == nil {
		s.logs[log] = &logTable{}
	}
	return s.logs[log]
}

// lockLog returns the table of log with its writeLock held.
func (s *Store) lockLog(log cluster.EpochID) (table *logTable) {
	s.withMutex(func() { table = s.ensureTable(log) })
	table.writeLock.Acquire(s.runtime)
	return table
}

// listExtentsFrom returns the extents that end after offset. t may be nil.
func (t *logTable) listExtentsFrom(offset uint64) []*extent {
	if t == nil {
		return nil
	}
	return t.extents[sort.Search(len(t.extents), func(position int) bool { return t.extents[position].End > offset }):]
}

// findExtent returns the extent that contains offset, or nil.
func (t *logTable) findExtent(offset uint64) *extent {
	if extents := t.listExtentsFrom(offset); len(extents) > 0 && extents[0].Start <= offset {
		return extents[0]
	}
	return nil
}

func (t *logTable) insertExtent(e *extent, watermark uint64) {
	t.extents = slices.Insert(t.extents, len(t.extents)-len(t.listExtentsFrom(e.Start)), e)
	t.addCoverage(e, watermark)
}

// addCoverage follows the insertion or the growth of e.
func (t *logTable) addCoverage(e *extent, watermark uint64) {
	t.Indexed, t.RecordedWatermark = t.Indexed.Add(e.Range), max(t.RecordedWatermark, watermark)
	t.isDamageStale = t.isDamageStale || len(e.listDamage()) > 0
}

func (t *logTable) removeExtent(e *extent) {
	t.extents = slices.DeleteFunc(t.extents, func(other *extent) bool { return other == e })
	t.Indexed, t.isDamageStale = t.Indexed.Subtract(rangeset.Set{e.Range}), true
}

// State does no I/O.
func (s *Store) State(log cluster.EpochID) LogState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := s.logs[log]
	if table == nil {
		return LogState{}
	}
	if table.isDamageStale {
		var damaged rangeset.Set
		for _, e := range table.extents {
			for _, r := range e.listDamage() {
				if last := len(damaged) - 1; last >= 0 && damaged[last].End == r.Start {
					damaged[last].End = r.End
				} else {
					damaged = append(damaged, r)
				}
			}
		}
		table.Damaged, table.isDamageStale = damaged, false
	}
	return table.LogState
}

// extentView is a copy of an extent's state, for I/O without the mutex.
type extentView struct {
	rangeset.Range
	extent     *extent
	segment    segment
	isReadable bool
	hasBuilder bool
}

func (e *extent) view() extentView {
	return extentView{e.Range, e, e.segment, e.segment.disk.isReadable(), e.builder != nil}
}

func (s *Store) viewExtent(log cluster.EpochID, offset uint64) (extentView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.logs[log].findExtent(offset); e != nil {
		return e.view(), nil
	}
	return extentView{}, fmt.Errorf("offset %d of log %v is not stored", offset, log)
}

// lockExtent waits until e is closed and no other task works on its files. It fails
// if a catalog rebuild removed e.
func (s *Store) lockExtent(e *extent) (view extentView, isCurrent bool) {
	s.waitUntil(platform.NoTimeout, func() bool {
		if e.isLocked || e.isOpen {
			return false
		}
		view, isCurrent = e.view(), s.logs[e.segment.log].findExtent(e.Start) == e
		e.isLocked = isCurrent
		return true
	})
	return view, isCurrent
}

func (s *Store) unlockExtent(e *extent) { s.update(func() { e.isLocked = false }) }

// ReportDamage marks a batch as Damaged after a checksum mismatch or a read error.
func (s *Store) ReportDamage(log cluster.EpochID, batchRange rangeset.Range) {
	if view, err := s.viewExtent(log, batchRange.Start); err == nil {
		s.markDamaged(view, batchRange)
	}
}

// markDamaged ignores a segment that was not read, or was replaced since view was taken.
func (s *Store) markDamaged(view extentView, r rangeset.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := view.extent
	if r = r.Intersect(view.Range); e.segment != view.segment || !view.isReadable || e.damaged.Contains(r) {
		return
	}
	s.logger.Warn("log range is damaged", "log", e.segment.log, "range", r, "path", e.segment.path())
	s.checksumErrors.Add(1)
	e.damaged, s.logs[e.segment.log].isDamageStale = e.damaged.Add(r), true
	// The file may be truncated or deleted, so it takes no more batches.
	s.closeWriters(func(writer *segmentWriter) bool { return writer.extent == e })
	s.scheduleMaintenance(e)
}

// extentTable is the first byte of the catalog keys of extents.
const extentTable = index.FirstUnusedTable

// encodeExtentRow returns the catalog row that records the coverage of e (R8).
func encodeExtentRow(e *extent, watermark uint64) (key, value []byte) {
	key = binary.BigEndian.AppendUint64(record.AppendLog([]byte{extentTable}, e.segment.log), e.Start)
	value = codec.AppendFlags(codec.AppendString(nil, e.segment.disk.ID), e.isWholeFile)
	for _, field := range [...]uint64{e.End, e.segment.start, e.segment.id, watermark} {
		value = codec.AppendVarint(value, field)
	}
	for _, r := range e.damaged {
		value = codec.AppendVarint(codec.AppendVarint(value, r.Start), r.End)
	}
	return key, value
}

func (s *Store) decodeExtentRow(key, value []byte) (e *extent, watermark uint64, err error) {
	const keyBytes = 1 + 16 + 8
	if len(key) != keyBytes {
		return nil, 0, fmt.Errorf("extent key has %d bytes, expected %d", len(key), keyBytes)
	}
	e = &extent{segment: segment{log: record.ReadLog(codec.NewDecoder(key[1:]))}}
	decoder := codec.NewDecoder(value)
	id := decoder.ReadString()
	decoder.ReadFlags(&e.isWholeFile)
	e.Start, e.End = binary.BigEndian.Uint64(key[keyBytes-8:]), decoder.ReadVarint()
	e.segment.start, e.segment.id, watermark = decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()
	for len(decoder.Remaining()) > 0 {
		e.damaged = e.damaged.Add(rangeset.Range{Start: decoder.ReadVarint(), End: decoder.ReadVarint()})
	}
	if e.segment.disk = s.findDisk(id); e.segment.disk == nil {
		decoder.Fail(fmt.Errorf("extent %v is on unknown disk %q", e.Range, id))
	}
	return e, watermark, decoder.Err()
}
