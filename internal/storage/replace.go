package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// replacementTimeout bounds the wait of a failed lookup for a replacement of extents to end.
const replacementTimeout = time.Second

// errExtentsChanged reports that a catalog rebuild or another replacement came first.
var errExtentsChanged = errors.New("the extents of the range have changed")

// summarizedExtent is an extent with its catalog rows.
type summarizedExtent struct {
	*extent
	summary *index.Summary
}

// listExtentsIn returns the extents that overlap r. t may be nil.
func (t *logTable) listExtentsIn(r rangeset.Range) []*extent {
	extents := t.listExtentsFrom(r.Start)
	return extents[:len(extents)-countStartingFrom(extents, r.End)]
}

func countStartingFrom(extents []*extent, offset uint64) int {
	position, _ := slices.BinarySearchFunc(extents, offset, func(e *extent, offset uint64) int { return cmp.Compare(e.Start, offset) })
	return len(extents) - position
}

// lockSegmentExtents locks the extents that make up exactly r, none of which is a pack, and reads their rows.
func (s *Store) lockSegmentExtents(log cluster.EpochID, r rangeset.Range) (locked []summarizedExtent, err error) {
	for offset := r.Start; offset < r.End && err == nil; {
		view, viewErr := s.viewExtent(log, offset)
		isCurrent := false
		// An extent without an index may be open, and its lock would wait for a close that nobody requests.
		if viewErr == nil && !view.isPack && !view.hasBuilder && view.Start == offset && view.End <= r.End {
			view, isCurrent = s.lockExtent(view.extent)
		}
		if !isCurrent {
			err = errExtentsChanged
			break
		}
		view.Requester.Class = diskqueue.Archive
		var summary *index.Summary
		_, summary, err = readIndex(view.Slice)
		if isDamage(err) {
			s.suspectIndex(view)
		}
		locked = append(locked, summarizedExtent{view.extent, summary})
		offset = view.End
	}
	if err != nil {
		s.unlockExtents(locked)
		return nil, err
	}
	return locked, nil
}

func (s *Store) unlockExtents(extents []summarizedExtent) {
	for _, e := range extents {
		s.unlockExtent(e.extent)
	}
}

// replaceExtents substitutes added for removed, which are locked and are all the extents in its range, atomically in
// the catalog and then in RAM. After an error that may have happened, but is not durable.
func (s *Store) replaceExtents(removed, added []summarizedExtent) (err error) {
	handle := s.catalog.AcquireReady()
	if handle == nil {
		return catalog.ErrNotReady
	}
	defer handle.Release()
	for _, e := range added {
		s.readDueStamp(e.extent)
	}
	var table *logTable
	var addedKeys, addedValues [][]byte
	s.withMutex(func() {
		if slices.ContainsFunc(removed, func(e summarizedExtent) bool { return e.builder != nil || e.catalogGeneration != handle.Generation }) {
			err = errExtentsChanged
			return
		}
		table = s.ensureTable(added[0].segment.Log)
		for _, e := range added {
			key, value := encodeExtentRow(e.extent, max(e.summary.Watermark, table.RecordedWatermark))
			stampKey, stampValue := encodeStampRow(e.extent)
			addedKeys = append(addedKeys, key, stampKey)
			addedValues = append(addedValues, value, stampValue)
		}
		s.replacingCount++
	})
	if err != nil {
		return err
	}
	err = handle.Insert(func(yield func(key, value []byte) bool) {
		isRunning := true
		for _, e := range removed {
			isRunning = isRunning && yield(encodeExtentKey(e.extent), nil) && yield(encodeStampKey(e.extent), nil)
			e.summary.Rows()(func(key, _ []byte) bool {
				isRunning = isRunning && yield(key, nil)
				return isRunning
			})
		}
		for position, key := range addedKeys {
			isRunning = isRunning && yield(key, addedValues[position])
		}
		for _, e := range added {
			e.summary.Rows()(func(key, value []byte) bool {
				isRunning = isRunning && yield(key, value)
				return isRunning
			})
		}
	})
	s.update(func() {
		s.replacingCount--
		// A rebuild that has started has listed the removed extents, and would miss the added ones.
		if err == nil && handle.IsFailed() {
			err = catalog.ErrNotReady
		}
		if err == nil {
			s.spliceExtents(table, removed, added, handle.Generation)
		}
	})
	if err != nil {
		return err
	}
	return handle.Sync()
}

// spliceExtents needs the mutex.
func (s *Store) spliceExtents(table *logTable, removed, added []summarizedExtent, catalogGeneration uint32) {
	s.restoreCount++
	first := len(table.extents) - len(table.listExtentsFrom(added[0].Start))
	table.extents = slices.Delete(table.extents, first, first+len(removed))
	for _, e := range removed {
		table.removeCoverage(e.extent)
	}
	table.noteRegression()
	for _, e := range added {
		e.catalogGeneration = catalogGeneration
		e.restoreNumber = s.restoreCount
		s.insertExtent(e.extent, e.summary.Watermark)
	}
}

// hasReplacedExtents reports whether Store.restoreCount has passed restoreCount, once the replacements in
// progress have ended. The catalog and the extents do not change in the same instant, so a lookup can fail meanwhile.
func (s *Store) hasReplacedExtents(restoreCount uint64) (isReplaced bool) {
	s.waitUntil(replacementTimeout, func() bool {
		isReplaced = s.restoreCount != restoreCount
		return isReplaced || s.replacingCount == 0
	})
	return isReplaced
}

// splitExtent makes the batch boundary offset the start of an extent, if it is inside one.
// Both parts stay in the same file. The second ends at any damage that committed excludes.
func (s *Store) splitExtent(log cluster.EpochID, offset uint64, committed CommittedLength) error {
	view, err := s.viewExtent(log, offset)
	if err != nil || view.Start == offset {
		return nil //nolint:nilerr // Without an extent there is nothing to split.
	}
	locked, err := s.lockSegmentExtents(log, view.Range)
	if err != nil {
		s.DiscardUnrestorableIndexes(log, committed)
		return err
	}
	defer s.unlockExtents(locked)
	s.withMutex(func() { view = s.newView(locked[0].extent) })
	view.Requester.Class = diskqueue.Archive
	var parts []summarizedExtent
	for _, r := range [...]rangeset.Range{{Start: view.Start, End: offset}, {Start: offset, End: view.End}} {
		summary, err := s.writeIndexOfPart(view, r, committed)
		if err != nil {
			return fmt.Errorf("split %s at log offset %d: %w", view.Segment.Path(), offset, err)
		}
		if summary != nil {
			parts = append(parts, summarizedExtent{&extent{Range: summary.Range, segment: view.Segment, stamp: locked[0].stamp}, summary})
		}
	}
	if err := s.replaceExtents(locked, parts); err != nil {
		return err
	}
	s.removeIndex(view.Slice)
	return nil
}

// writeIndexOfPart returns no summary if the part is empty.
func (s *Store) writeIndexOfPart(view extentView, r rangeset.Range, committed CommittedLength) (*index.Summary, error) {
	builder := index.NewBuilder(view.Segment.Log, r.Start)
	scanner := segment.NewCachedScanner(view.Slice)
	defer scanner.Close()
	for found := range scanner.ScanRange(r) {
		if !found.IsIntact && committed.excludes(found.Start) {
			r.End = found.Start
			break
		}
		if !found.IsIntact {
			return nil, s.checkSource(view, found.Range, scanner.Err)
		}
		builder.Add(found.Batch)
	}
	if r.IsEmpty() {
		return nil, nil
	}
	encoded := builder.Encode()
	summary, err := index.DecodeSummary(encoded, view.Segment.Log, r)
	if err != nil {
		return nil, err
	}
	return summary, s.writeIndex(view.Segment, r, encoded)
}

// installPack makes the catalog name file, a pack that has just been verified, instead of the
// segments of its range. It deletes those only once that record is durable.
func (s *Store) installPack(file segment.Segment) error {
	id := file.PackID()
	added, removed, err := s.replaceWithPack(file, nil)
	if err != nil {
		// If only the sync failed, the segments are now unused.
		s.withMutex(func() { s.requestReclamationOf(removed) })
		return err
	}
	// A catalog rebuild may have replaced the pack with its segments again.
	if _, isCurrent := s.lockExtent(added); !isCurrent {
		s.withMutex(func() { s.requestReclamationOf(removed) })
		return nil
	}
	var disks []*disk.Disk
	for _, e := range removed {
		if d := e.segment.Disk; !slices.Contains(disks, d) {
			disks = append(disks, d)
			s.retireSegments(d, removed)
		}
	}
	s.unlockExtent(added)
	verified := verifiedCopies{added: file}
	for _, d := range disks {
		if d.IsUsable() {
			s.reclaimLog(d, id.Log, verified)
			d.RefreshSpace()
		}
	}
	return nil
}

// replaceWithPack durably substitutes file for the extents and the gaps in its range, and deletes no file.
// It replaces no extent that overlaps damaged, the batches that file lacks.
func (s *Store) replaceWithPack(file segment.Segment, damaged rangeset.Set) (added *extent, removed []summarizedExtent, err error) {
	id := file.PackID()
	summary, err := readPackSummary(diskqueue.Archive, file)
	if err != nil {
		return nil, nil, err
	}
	defer func() { s.unlockExtents(removed) }()
	indexed := s.State(id.Log).Indexed.Intersect(rangeset.Set{id.Range})
	if overlap := indexed.Intersect(damaged); len(overlap) > 0 {
		return nil, nil, fmt.Errorf("%w for range %v of %v, which is stored in a segment", errNoValidBlock, overlap[0], id)
	}
	for _, r := range indexed {
		locked, err := s.lockSegmentExtents(id.Log, r)
		if err != nil {
			return nil, removed, err
		}
		removed = append(removed, locked...)
	}
	// Only a gap needs the lock that the live log's writes wait for.
	if !indexed.Contains(id.Range) {
		table := s.lockLog(id.Log)
		defer table.writeLock.Release()
		if s.State(id.Log).Indexed.Intersect(rangeset.Set{id.Range}).Length() != indexed.Length() {
			return nil, removed, errExtentsChanged
		}
	}
	added = newPackExtent(file)
	added.stampState = stampDue
	added.damaged, added.isPartial = damaged, summary.IsPartial
	return added, removed, s.replaceExtents(removed, []summarizedExtent{{added, summary}})
}

// requestReclamationOf needs the mutex.
func (s *Store) requestReclamationOf(extents []summarizedExtent) {
	for _, e := range extents {
		s.requestReclamation(e.segment.Disk, e.segment.Log)
	}
}

func newPackExtent(file segment.Segment) *extent {
	return &extent{Range: file.PackID().Range, segment: file, isPack: true, hasCurrentRows: true}
}
