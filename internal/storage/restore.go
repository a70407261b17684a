package storage

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Fetch yields, one peer at a time, unverified and aligned copies of a prefix of r.
// The consumer owns them.
type Fetch = func(r rangeset.Range) iter.Seq[[]byte]

// Restore replaces the segment of the extent that contains damaged.Start with a new
// file, made of the valid local batches and fetched ones. It succeeds if that extent is
// then no longer Damaged. Otherwise it keeps what it could repair, and writes nothing
// if that is nothing.
func (s *Store) Restore(log cluster.EpochID, damaged rangeset.Range, fetch Fetch) error {
	view, err := s.viewExtent(log, damaged.Start)
	if err != nil {
		return err
	}
	e := view.extent
	var damage rangeset.Set
	s.withMutex(func() {
		if damage = e.listDamage(); len(damage) > 0 {
			s.closeWriters(func(writer *segmentWriter) bool { return writer.extent == e })
		}
	})
	if len(damage) == 0 {
		return nil
	}
	view, isCurrent := s.lockExtent(e)
	if !isCurrent {
		return errCatalogNotReady
	}
	defer s.unlockExtent(e)
	if s.withMutex(func() { damage = e.listDamage() }); len(damage) == 0 {
		return nil
	}
	r := &restorer{store: s, view: view, fetch: s.addUnusedSegments(fetch, view.segment), scanner: s.newScanner(view)}
	defer r.scanner.close()
	remaining := damage
	if r.canRepairAny(damage) {
		if remaining, err = r.replaceSegment(); err != nil {
			return fmt.Errorf("restore range %v of log %v: %w", view.Range, log, err)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("restore log %v: no valid copy of %v is available", log, remaining)
	}
	return nil
}

// FindExtentEnd returns the end of what one Restore at offset covers, which is above offset.
func (s *Store) FindExtentEnd(log cluster.EpochID, offset uint64) uint64 {
	view, _ := s.viewExtent(log, offset) // Without an extent the view is empty.
	return max(view.End, offset+batch.Alignment)
}

// restoreFromBatches repairs the Damaged part of written, which batches cover.
func (s *Store) restoreFromBatches(batches []*batch.Batch, written rangeset.Range) error {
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
		err := s.Restore(log, damage[0], fetch)
		previousBytes := damage.Length()
		if damage = findDamage(); damage.Length() >= previousBytes {
			return cmp.Or(err, fmt.Errorf("ranges %v were damaged again", damage))
		}
	}
	return nil
}

// restoreAttempt is a file that a restore wrote, and the ranges that are damaged in it.
type restoreAttempt struct {
	segment
	damaged rangeset.Set
}

// restorer rewrites one locked extent.
type restorer struct {
	store   *Store
	view    extentView
	fetch   Fetch
	scanner *scanner
	// fetched holds the latest batches from peers, so that canRepairAny costs no transfer.
	fetched []span
	// builder indexes the new file. It is nil if the metadata of some batch is unavailable.
	builder *index.Builder
	// remaining holds the ranges that are damaged in the new file.
	remaining rangeset.Set
}

// obtainSpans returns consecutive spans that start at offset: intact ones, or one
// for which no valid copy exists.
func (r *restorer) obtainSpans(offset uint64) []span {
	if len(r.fetched) > 0 && r.fetched[0].Start == offset {
		return r.fetched
	}
	local := r.scanner.scan(offset, min(offset+transferBytes, r.view.End))
	if local.isIntact {
		return []span{local}
	}
	log := r.view.segment.log
	var copies [][]byte
	for data := range r.fetch(local.Range) {
		if copies == nil {
			copies = append(copies, r.scanner.peek(offset, int(min(local.Length(), batch.MaxBytes))))
		}
		copies = append(copies, data[:min(uint64(len(data)), local.Length())])
		if spans := decodeCopies(copies, log, offset); len(spans) > 0 {
			r.fetched = spans
			return spans
		}
	}
	// The damage ends where any copy has the next batch.
	for _, data := range copies {
		for skipped := uint64(batch.Alignment); local.batch == nil && skipped < min(local.Length(), uint64(len(data))); skipped += batch.Alignment {
			if _, err := batch.PeekLength(data[skipped:], log, offset+skipped); err == nil {
				local.End = offset + skipped
			}
		}
	}
	return []span{local}
}

// decodeCopies returns the valid batches at the start of the last copy, or else the
// first batch if it can be merged from all copies.
func decodeCopies(copies [][]byte, log cluster.EpochID, offset uint64) (spans []span) {
	for data := copies[len(copies)-1]; len(data) > 0; {
		b, err := batch.Decode(data, log, offset)
		if err != nil {
			break
		}
		spans, data, offset = append(spans, span{b.Range(), b, true}), data[len(b.Bytes):], b.Range().End
	}
	if len(spans) == 0 {
		// The garbage collector frees the merged batch.
		if b, _, err := batch.Merge(copies, log, offset); err == nil {
			spans = append(spans, span{b.Range(), b, true})
		}
	}
	return spans
}

func (r *restorer) canRepairAny(damage rangeset.Set) bool {
	for _, damaged := range damage {
		for offset := damaged.Start; offset < damaged.End; {
			first := r.obtainSpans(offset)[0]
			if first.isIntact {
				return true
			}
			offset = first.End
		}
	}
	return false
}

// replaceSegment writes the new file and its index, makes the catalog name them, and
// only then deletes the old files. It returns the ranges that are still damaged.
func (r *restorer) replaceSegment() (remaining rangeset.Set, err error) {
	s, e, old := r.store, r.view.extent, r.view.segment
	var selected *disk
	s.withMutex(func() {
		selected = s.selectDisk(func(d *disk) bool { return d.space.AvailableBytes >= e.Length()+s.computeMarginBytes() })
	})
	if selected == nil {
		return nil, ErrNoSpace
	}
	replacement := s.newSegment(selected, old.log, e.Start, old.id>>generationShift+1)
	err = r.writeSegment(replacement)
	if remaining = r.remaining; err == nil {
		r.removeSupersededAttempt(replacement)
	}
	var encodedIndex []byte
	if builder := cmp.Or(r.builder, e.builder); builder != nil {
		encodedIndex = builder.Encode()
	} else {
		encodedIndex, _, _ = s.readIndex(r.view) // Lookups fail until a later call completes the index.
	}
	if err == nil && encodedIndex != nil {
		err = s.writeIndex(replacement, e.Range, encodedIndex)
	}
	if err != nil {
		// A file that was renamed stays, as after a crash: its fetched batches may be the last copy by now.
		return nil, errors.Join(err, s.fileSystem.Remove(replacement.path()+filesystem.TemporarySuffix))
	}
	var isShared, isReadable bool
	s.withMutex(func() {
		table := s.logs[old.log]
		e.segment, e.damaged, e.needsRestoredIndex, table.isDamageStale = replacement, remaining, encodedIndex == nil, true
		// Other bytes in the old file may be a last copy, so it is left to reclamation, which checks that.
		isShared = !e.isWholeFile
		e.isWholeFile, e.latestAttempt, isReadable = true, nil, old.disk.isReadable()
	})
	s.logger.Info("restored a segment", "log", old.log, "range", e.Range, "path", replacement.path(), "damaged_bytes", remaining.Length())
	s.files.invalidate(fileKey{segment: old})
	s.files.invalidate(fileKey{old, e.Range})
	if err := s.publishExtent(e, encodedIndex); err != nil {
		// The old files stay, because the catalog on disk may still name them.
		s.withMutex(func() { s.scheduleMaintenance(e) })
	} else if isReadable {
		_ = s.fileSystem.Remove(old.indexPath(e.Range)) // A file that stays only takes space.
		if !isShared {
			_ = s.fileSystem.Remove(old.path())
		}
	}
	return remaining, nil
}

// removeSupersededAttempt keeps restores that cannot write an index from filling the
// disk: it deletes the previous one's file if replacement has all of its intact batches.
func (r *restorer) removeSupersededAttempt(replacement segment) {
	e := r.view.extent
	if previous := e.latestAttempt; previous != nil && len(r.remaining.Subtract(previous.damaged)) == 0 {
		var isReadable bool
		if r.store.withMutex(func() { isReadable = previous.disk.isReadable() }); isReadable {
			_ = r.store.fileSystem.Remove(previous.path()) // A file that stays is left to reclamation.
		}
	}
	e.latestAttempt = &restoreAttempt{replacement, r.remaining}
}

// writeSegment durably copies the extent to target.
func (r *restorer) writeSegment(target segment) error {
	s := r.store
	var file filesystem.File
	if err := s.trackWrite(target.disk, 0, func() (err error) {
		file, err = s.createSegmentFile(target, filesystem.TemporarySuffix)
		return err
	}); err != nil {
		return err
	}
	defer file.Close()
	if err := r.copyBatches(file, target.disk); err != nil {
		return err
	}
	// What could not be read this time may be the last copy, so it is not replaced with zeros.
	var isLost bool
	if s.withMutex(func() { isLost = r.view.segment.disk.IsLost }); len(r.remaining) > 0 && r.scanner.hasUnreadBytes && !isLost {
		return fmt.Errorf("no valid copy of %v is available, and %s may still have one: %w", r.remaining, r.view.segment.path(), r.scanner.err)
	}
	return s.trackWrite(target.disk, 0, func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := s.fileSystem.Rename(target.path()+filesystem.TemporarySuffix, target.path()); err != nil {
			return err
		}
		return s.fileSystem.SyncDirectory(target.directory())
	})
}

// copyBatches obtains and verifies each part of the extent while it writes the previous one.
func (r *restorer) copyBatches(file filesystem.File, target *disk) (err error) {
	sizeBytes := int(min(r.view.Length(), readAheadBytes+transferBytes))
	first, second := buffer.Get(sizeBytes), buffer.Get(sizeBytes)
	defer first.Release()
	defer second.Release()
	r.builder = index.NewBuilder(r.view.segment.log, r.view.Start)
	current, next := r.appendPart(first.Bytes[:0], r.view.Start), second.Bytes
	for offset := r.view.Start; len(current) > 0 && err == nil; current, next = next, current {
		end := offset + uint64(len(current))
		steps := [...]func(){
			func() { next = r.appendPart(next[:0], end) },
			func() {
				err = r.store.trackWrite(target, end-offset, func() error { return file.WriteBuffers([][]byte{current}, int64(offset-r.view.Start)) })
			},
		}
		platform.RunParallel(r.store.runtime, len(steps), len(steps), func(position int) { steps[position]() })
		offset = end
	}
	return err
}

// appendPart appends and indexes readAheadBytes or more at offset, or the rest of the extent.
func (r *restorer) appendPart(part []byte, offset uint64) []byte {
	for len(part) < readAheadBytes && offset < r.view.End {
		for _, found := range r.obtainSpans(offset) {
			if found.isIntact {
				part = append(part, found.batch.Bytes...)
			} else {
				// The damaged bytes are kept: with a peer's they may still form a valid batch.
				r.remaining, part = r.remaining.Add(found.Range), append(part, r.scanner.peek(offset, int(found.Length()))...)
			}
			if found.batch == nil {
				r.builder = nil
			} else if r.builder != nil {
				r.builder.Add(found.batch)
			}
			offset = found.End
		}
	}
	return part
}
