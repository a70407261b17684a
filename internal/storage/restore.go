package storage

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ErrNoValidCopy reports that a restore has kept all that it obtained, and that this was not everything.
var ErrNoValidCopy = errors.New("no valid copy is available")

// Fetch yields, one peer at a time, unverified and aligned copies of a prefix of r.
// The consumer owns them.
type Fetch = func(r rangeset.Range) iter.Seq[[]byte]

// Restore repairs the extent that contains damaged.Start with fetched batches: in place if
// that is safe, and otherwise in a new file that also has the valid local ones. It succeeds if that extent is
// then no longer Damaged. Otherwise it keeps the batches, metadata and blocks that it could
// repair, and writes nothing if that is nothing.
func (s *Store) Restore(class diskqueue.Class, log cluster.EpochID, damaged rangeset.Range, fetch Fetch) error {
	view, err := s.viewExtent(log, damaged.Start)
	if err != nil {
		return err
	}
	e := view.extent
	var damage rangeset.Set
	s.withMutex(func() {
		damage = e.listDamage()
		if len(damage) > 0 {
			s.closeExtents(e)
		}
	})
	if len(damage) == 0 {
		return nil
	}
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return catalog.ErrNotReady
	}
	defer s.unlockExtent(e)
	s.withMutex(func() { damage = e.listDamage() })
	if len(damage) == 0 {
		return nil
	}
	view.Requester.Class = class
	r := &restorer{store: s, view: view, fetch: s.addUnusedSegments(fetch, view.Segment), scanner: segment.NewScanner(view.Slice)}
	defer r.scanner.Close()
	r.fetchRecords = func(part rangeset.Range) (list protocol.RecordList) {
		list.Entries, list.End, list.IsKnown = s.ListRecords(log, part)
		return list
	}
	if view.isPack {
		r.fetch, r.fetchLocal = fetch, s.addUnusedSegments(fetchNothing, view.Segment)
		r.fetchRecords = nil // No pack can be built from a batch without metadata.
	}
	if disk.IsAbsent(r.scanner.Err) && view.isPack {
		s.markIndexLost(view)
	} else if disk.IsAbsent(r.scanner.Err) {
		s.suspectIndex(view)
	}
	// An earlier release may have recorded damage that starts inside a batch.
	for _, damaged := range damage {
		damage = damage.Add(rangeset.Range{Start: r.scanner.FindBatchStart(damaged.Start), End: damaged.End})
	}
	remaining := damage
	if e.hasIncompleteAttempt() {
		// A pack is replaced only as a whole, so another copy of the same batches would achieve nothing.
		remaining = e.latestAttempt.damaged.Union(e.latestAttempt.unverified.Intersect(damage))
	}
	if r.canRepairAny(remaining) {
		if remaining, err = r.overwriteDamage(damage); err != nil {
			remaining, err = r.replaceFile()
		}
		if err != nil && !r.clearIntactBatches(damage, err) {
			return fmt.Errorf("restore range %v of log %v: %w", view.Range, log, err)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("restore ranges %v of log %v: %w", remaining, log, ErrNoValidCopy)
	}
	return nil
}

// FindExtentEnd returns the end of what one Restore at offset covers, which is above offset.
func (s *Store) FindExtentEnd(log cluster.EpochID, offset uint64) uint64 {
	view, _ := s.viewExtent(log, offset) // Without an extent the view is empty.
	return max(view.End, offset+batch.Alignment)
}

// restoreFromBatches repairs the Damaged part of written, which batches cover.
func (s *Store) restoreFromBatches(class diskqueue.Class, batches []*batch.Batch, written rangeset.Range) error {
	log := batches[0].Log
	fetch := func(r rangeset.Range) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			if !r.Overlaps(written) {
				return
			}
			// Zeros before the first batch let the restorer find it.
			data := buffer.Get(int(min(r.End, written.End) - r.Start)).Bytes
			clear(data)
			for _, b := range batches {
				if b.Offset >= r.Start && b.Offset < r.End {
					copy(data[b.Offset-r.Start:], b.Bytes)
				}
			}
			yield(data)
		}
	}
	findDamage := func() rangeset.Set { return rangeset.Set{written}.Subtract(s.State(log).Damaged.Gaps(written)) }
	for damage := findDamage(); len(damage) > 0; {
		if err := s.checkRestorableFrom(log, damage[0].Start, written); err != nil {
			return err
		}
		err := s.Restore(class, log, damage[0], fetch)
		previousBytes := damage.Length()
		damage = findDamage()
		if damage.Length() >= previousBytes {
			return cmp.Or(err, fmt.Errorf("ranges %v were damaged again", damage))
		}
	}
	return nil
}

// restoreAttempt is a file that a restore wrote, and the ranges that are damaged in it. If the files of a
// pack already had every available byte, Segment is zero.
type restoreAttempt struct {
	segment.Segment
	damaged rangeset.Set
	// unverified holds the ranges that the files may have lost since the attempt. lockExtent guards it.
	unverified rangeset.Set
}

// restorer rewrites one locked extent.
type restorer struct {
	store   *Store
	view    extentView
	fetch   Fetch
	scanner *segment.Scanner
	// fetchLocal, unless nil, yields the copies that count as stored already. They precede those of fetch.
	fetchLocal Fetch
	// fetchRecords, unless nil, describes the batches whose metadata is damaged in every copy.
	fetchRecords FetchRecords
	// hasFetchedBatch and hasFetchedPart are true once fetch has supplied a valid batch, or a valid
	// part of a damaged one, that was not stored.
	hasFetchedBatch, hasFetchedPart bool
	// undecodable holds the spans whose entries came from fetchRecords.
	undecodable rangeset.Set
	// fetched holds the latest batches from peers, so that canRepairAny costs no transfer.
	fetched []segment.Span
	// hasMerged is true once a batch was assembled from several damaged copies.
	hasMerged bool
	// builder indexes the new file. It is nil for a pack, and if the metadata of some batch is unavailable.
	builder *index.Builder
	// remaining holds the ranges that are damaged in the new file.
	remaining rangeset.Set
}

// obtainSpans returns consecutive spans that start at offset: intact ones, or one
// for which no valid copy exists. That has the valid blocks of all copies, if its records are known.
func (r *restorer) obtainSpans(offset uint64) []segment.Span {
	if len(r.fetched) > 0 && r.fetched[0].Start == offset {
		return r.fetched
	}
	local := r.scanner.Scan(offset, min(offset+transferBytes, r.view.End))
	if local.IsIntact {
		return []segment.Span{local}
	}
	log := r.view.Segment.Log
	copies := [][]byte{r.scanner.Peek(offset, int(min(local.Length(), batch.MaxBytes)))}
	collectCopies := func(fetch Fetch) (isValid bool) {
		for data := range fetch(local.Range) {
			copies = append(copies, data[:min(uint64(len(data)), local.Length())])
			if spans, isMerged := decodeCopies(copies, log, offset); len(spans) > 0 {
				r.fetched = spans
				r.hasMerged = r.hasMerged || isMerged
				return true
			}
		}
		return false
	}
	if r.fetchLocal != nil && collectCopies(r.fetchLocal) {
		return r.fetched
	}
	storedCount := len(copies)
	if collectCopies(r.fetch) {
		r.hasFetchedBatch = true
		return r.fetched
	}
	if len(copies) == 1 {
		return []segment.Span{r.extendToBoundary(local)}
	}
	// The damage ends where any copy has the next batch.
	for _, data := range copies {
		for skipped := uint64(batch.Alignment); local.Batch == nil && skipped < min(local.Length(), uint64(len(data))); skipped += batch.Alignment {
			if _, err := batch.PeekLength(data[skipped:], log, offset+skipped); err == nil {
				local.End = offset + skipped
			}
		}
	}
	local = r.extendToBoundary(local)
	merged := r.mergePartially(local.Range, copies, storedCount)
	if merged == nil {
		return []segment.Span{{Range: local.Range}}
	}
	r.fetched = []segment.Span{{Range: merged.Range(), Batch: merged}}
	return r.fetched
}

// mergePartially returns the first batch of damaged with the valid blocks of all copies, or nil if its
// records are unknown. The first storedCount copies are stored already.
func (r *restorer) mergePartially(damaged rangeset.Range, copies [][]byte, storedCount int) *batch.Batch {
	log := r.view.Segment.Log
	merged, err := batch.MergeMetadata(copies, log, damaged.Start)
	if err == nil && merged.Range().End <= r.view.End {
		_, err := batch.MergeMetadata(copies[:storedCount], log, damaged.Start)
		r.hasFetchedPart = r.hasFetchedPart || err != nil
	} else if merged = r.describeUndecodable(damaged, copies); merged == nil {
		return nil
	}
	invalidCount := merged.MergeBlocks(copies[:storedCount])
	if merged.MergeBlocks(copies) < invalidCount {
		r.hasFetchedPart = true
	}
	return merged
}

// describeUndecodable returns the first batches of damaged with the entries of an index, or nil if none has them.
func (r *restorer) describeUndecodable(damaged rangeset.Range, copies [][]byte) *batch.Batch {
	if r.fetchRecords == nil {
		return nil
	}
	damaged.End = min(damaged.End, damaged.Start+batch.MaxBytes)
	list := r.fetchRecords(damaged)
	damaged.End = min(damaged.End, list.End)
	if cut := slices.IndexFunc(list.Entries, func(entry record.Entry) bool { return entry.Location.Batch.End > damaged.End }); cut >= 0 {
		damaged.End = min(damaged.End, list.Entries[cut].Location.Batch.Start)
		list.Entries = list.Entries[:cut]
	}
	if !list.IsKnown || damaged.IsEmpty() {
		return nil
	}
	b, err := batch.NewUndecodable(copies, r.view.Segment.Log, damaged.Start, int(damaged.Length()), list.Entries)
	if err != nil {
		return nil
	}
	r.undecodable = r.undecodable.Add(damaged)
	return b
}

// decodeCopies returns the valid batches at the start of the last copy, or else the
// first batch if it can be merged from all copies.
func decodeCopies(copies [][]byte, log cluster.EpochID, offset uint64) (spans []segment.Span, isMerged bool) {
	for data := copies[len(copies)-1]; len(data) > 0; {
		b, err := batch.Decode(data, log, offset)
		if err != nil {
			break
		}
		spans = append(spans, segment.Span{Range: b.Range(), Batch: b, IsIntact: true})
		data = data[len(b.Bytes):]
		offset = b.Range().End
	}
	if len(spans) == 0 {
		// The garbage collector frees the merged batch.
		if b, _, err := batch.Merge(copies, log, offset); err == nil {
			return []segment.Span{{Range: b.Range(), Batch: b, IsIntact: true}}, true
		}
	}
	return spans, false
}

// canRepairAny reports whether a new file would have more than the present one, or be on a usable disk instead of a failed one.
func (r *restorer) canRepairAny(damage rangeset.Set) bool {
	s := r.store
	e := r.view.extent
	var unavailable rangeset.Set
	hasAllMetadata := true
	for _, damaged := range damage {
		for offset := damaged.Start; offset < damaged.End; {
			for _, found := range r.obtainSpans(offset) {
				// A pack is replaced only as a whole, so its other batches are no reason to copy it.
				isMovable := !e.isPack && (found.IsIntact || found.Batch != nil && !r.view.Segment.Disk.IsUsable())
				if isMovable || r.hasFetchedBatch || r.hasFetchedPart {
					return true
				}
				if !found.IsIntact {
					unavailable = unavailable.Add(found.Range)
				}
				hasAllMetadata = hasAllMetadata && found.Batch != nil
				offset = found.End
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !e.isPack {
		return e.needsRestoredIndex && hasAllMetadata && len(r.undecodable) == 0
	}
	if e.latestAttempt == nil && len(unavailable) > 0 && (e.needsRestoredIndex || e.segment.Disk.IsLost()) {
		e.latestAttempt = &restoreAttempt{damaged: unavailable}
	} else if e.latestAttempt != nil {
		e.latestAttempt.unverified = unavailable
	}
	return len(unavailable) == 0
}

// replaceFile rewrites the extent in its present format. It returns the ranges that are still damaged.
func (r *restorer) replaceFile() (remaining rangeset.Set, err error) {
	if r.view.isPack {
		return r.replacePack()
	}
	s := r.store
	var selected *disk.Disk
	if r.view.Segment.Disk.IsArchive {
		selected = s.lockAndSelectPackDisk(r.view.Length())
	}
	if selected == nil {
		selected = s.disks.Select(r.view.Length() + s.disks.MarginBytes())
	}
	return r.replaceSegment(selected)
}

// replaceSegment writes the new file and its index to selected, which may be nil, makes the catalog
// name them, and only then deletes the old files. It returns the ranges that are still damaged.
func (r *restorer) replaceSegment(selected *disk.Disk) (remaining rangeset.Set, err error) {
	s := r.store
	e := r.view.extent
	r.builder = index.NewBuilder(r.view.Segment.Log, r.view.Start)
	replacement, err := r.copyToSegment(selected)
	if err != nil {
		return nil, err
	}
	var encodedIndex []byte
	if builder := cmp.Or(r.builder, e.builder); builder != nil {
		encodedIndex = builder.Encode()
	} else {
		encodedIndex, _, _ = readIndex(r.view.Slice) // Lookups fail until a later call completes the index.
	}
	if encodedIndex != nil {
		if err := s.writeIndex(replacement, e.Range, encodedIndex); err != nil {
			return nil, err
		}
	}
	// The old file stays as an unused one, which reads and restores search, while it may have a last copy.
	if s.switchSegment(r.view, replacement, r.remaining, encodedIndex) && !r.mayLeaveLastCopy() {
		s.removeSegment(r.view.Slice, nil)
	}
	return r.remaining, nil
}

// copyToSegment writes the extent's batches to a new segment on selected, which may be nil.
func (r *restorer) copyToSegment(selected *disk.Disk) (copied segment.Segment, err error) {
	if selected == nil {
		return copied, ErrNoSpace
	}
	old := r.view.Segment
	copied = segment.New(r.store.runtime, selected, old.Log, r.view.Start, old.Generation()+1)
	if err := r.writeSegment(copied); err != nil {
		return copied, err
	}
	r.removeSupersededAttempt(copied)
	return copied, nil
}

// switchSegment makes the locked extent of view use replacement, in which remaining is damaged. It
// reports whether the catalog has recorded that, and only then deletes the old index.
func (s *Store) switchSegment(view extentView, replacement segment.Segment, remaining rangeset.Set, encodedIndex []byte) (isRecorded bool) {
	e := view.extent
	old := view.Segment
	s.withMutex(func() {
		s.restoreCount++
		e.restoreNumber = s.restoreCount
		e.segment = replacement
		e.damaged = remaining
		e.hasCurrentRows = false
		e.unrepairableBlocks = nil
		s.setIndexLost(e, encodedIndex == nil && !e.isPack)
		s.logs[old.Log].noteRegression()
		e.stamp, e.stampState, e.fileEnd = 0, stampDue, endsWithExtent
		e.latestAttempt = nil
	})
	s.logger.Info("restored a segment", "log", old.Log, "range", e.Range, "path", replacement.Path(), "damaged_bytes", remaining.Length())
	s.files.Invalidate(segment.FileKey{Segment: old})
	s.files.Invalidate(segment.FileKey{Segment: old, Index: e.Range})
	if err := s.publishExtent(e, encodedIndex); err != nil {
		// The old files stay, because the catalog on disk may still name them.
		s.withMutex(func() { s.scheduleMaintenance(e) })
		return false
	}
	s.removeIndex(view.Slice)
	return true
}

// removeSupersededAttempt keeps restores that cannot write an index from filling the
// disk: it deletes the previous one's file if replacement has all of its intact batches.
func (r *restorer) removeSupersededAttempt(replacement segment.Segment) {
	e := r.view.extent
	if previous := e.latestAttempt; previous != nil && len(r.remaining.Subtract(previous.damaged)) == 0 {
		if previous.Disk != nil {
			r.store.removeSegment(segment.Slice{Range: e.Range, Segment: previous.Segment}, nil)
		}
	}
	r.store.withMutex(func() { e.latestAttempt = &restoreAttempt{Segment: replacement, damaged: r.remaining} })
}

// writeSegment durably copies the extent to target.
func (r *restorer) writeSegment(target segment.Segment) error {
	return writeSegmentFile(r.view.Requester.Class, target, func(file filesystem.File) error {
		if err := r.copyBatches(file, target.Disk); err != nil {
			return err
		}
		// A read error may end, so the extent keeps its file unless that is of no use any more.
		if r.mayLeaveLastCopy() && !r.view.isPack && r.view.Segment.Disk.IsUsable() && !r.store.findCommitted(target.Log).isAbandoned(r.remaining) {
			return fmt.Errorf("no valid copy of %v is available, and %s may still have one: %w", r.remaining, r.view.Segment.Path(), r.scanner.Err)
		}
		return nil
	})
}

// mayLeaveLastCopy reports whether the old file may have bytes that could not be read, and that the new one lacks.
func (r *restorer) mayLeaveLastCopy() bool {
	return len(r.remaining) > 0 && r.scanner.HasUnreadBytes && !r.view.Segment.Disk.IsLost()
}

// writeSegmentFile gives target its name once what fill has written is durable.
func writeSegmentFile(class diskqueue.Class, target segment.Segment, fill func(filesystem.File) error) error {
	fileSystem := target.Disk.FileSystem
	temporaryPath := target.Path() + filesystem.TemporarySuffix
	var file filesystem.File
	err := target.Disk.TrackWrite(class, 0, func() (err error) {
		file, err = target.Create(filesystem.TemporarySuffix)
		return err
	})
	if err == nil {
		defer file.Close()
		err = fill(file)
	}
	if err == nil {
		err = target.Disk.TrackWrite(class, 0, func() error {
			if err := file.Sync(); err != nil {
				return err
			}
			if err := fileSystem.Rename(temporaryPath, target.Path()); err != nil {
				return err
			}
			return fileSystem.SyncDirectory(target.Directory())
		})
	}
	if err != nil {
		// A file that was renamed stays, as after a crash: its fetched batches may be the last copy by now.
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	return nil
}

// copyBatches obtains and verifies each part of the extent while it writes the previous one.
func (r *restorer) copyBatches(file filesystem.File, target *disk.Disk) (err error) {
	sizeBytes := int(min(r.view.Length(), segment.ReadAheadBytes+transferBytes))
	first, second := buffer.Get(sizeBytes), buffer.Get(sizeBytes)
	defer first.Release()
	defer second.Release()
	current := r.appendPart(first.Bytes[:0], r.view.Start)
	next := second.Bytes
	for offset := r.view.Start; len(current) > 0 && err == nil; current, next = next, current {
		end := offset + uint64(len(current))
		steps := [...]func(){
			func() { next = r.appendPart(next[:0], end) },
			func() {
				err = target.TrackWrite(r.view.Requester.Class, end-offset, func() error { return file.WriteBuffers([][]byte{current}, int64(offset-r.view.Start)) })
			},
		}
		platform.RunParallel(r.store.runtime, len(steps), len(steps), func(position int) { steps[position]() })
		offset = end
	}
	return err
}

// appendPart appends and indexes segment.ReadAheadBytes or more at offset, or the rest of the extent.
func (r *restorer) appendPart(part []byte, offset uint64) []byte {
	for len(part) < segment.ReadAheadBytes && offset < r.view.End {
		for _, found := range r.obtainSpans(offset) {
			if !found.IsIntact {
				r.remaining = r.remaining.Add(found.Range)
			}
			if found.Batch != nil {
				part = append(part, found.Batch.Bytes...)
			} else {
				// The damaged bytes are kept: with a peer's they may still form a valid batch.
				part = append(part, r.scanner.Peek(offset, int(found.Length()))...)
			}
			// The catalog's rows depend on the order of a batch's records, which only its metadata states.
			if found.Batch == nil || r.undecodable.Contains(found.Range) {
				r.builder = nil
			} else if r.builder != nil {
				r.builder.Add(found.Batch)
			}
			offset = found.End
		}
	}
	return part
}
