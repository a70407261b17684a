package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// selectPackDisk returns a disk for a file of sizeBytes that replaces a pack, or nil. A
// server whose archive disks were reclassified keeps its packs on log disks. It needs the mutex.
func (s *Store) selectPackDisk(sizeBytes uint64) *disk.Disk {
	if !s.disks.HasArchive() || s.canKeepPacksOnLogDisks(sizeBytes) {
		return s.disks.Select(sizeBytes + s.disks.MarginBytes())
	}
	return s.disks.SelectAmong(s.disks.ListArchive(sizeBytes))
}

// lockAndSelectPackDisk is selectPackDisk for a caller without the mutex.
func (s *Store) lockAndSelectPackDisk(sizeBytes uint64) (selected *disk.Disk) {
	s.withMutex(func() { selected = s.selectPackDisk(sizeBytes) })
	return selected
}

// canKeepPacksOnLogDisks reports whether no archive disk works, and all packs fit in half of the
// log disks. A part of them would not complete the server, and would take space from appends. It needs the mutex.
func (s *Store) canKeepPacksOnLogDisks(addedBytes uint64) bool {
	if !s.disks.HasArchive() || len(s.disks.ListArchive(0)) > 0 {
		return false
	}
	var packedBytes uint64
	for _, table := range s.logs {
		packedBytes += table.packed.Length()
	}
	headroomBytes, totalBytes := s.disks.MeasureLogSpace()
	return packedBytes <= totalBytes/2 && addedBytes <= headroomBytes/2
}

// replacePack copies the batches of a pack, its valid ones and fetched ones, to a segment, and
// builds the pack again from that. The catalog's rows stay valid, because the bytes are the same. If
// some batches are unavailable it returns those, keeps the segment for the next attempt and
// leaves the extent as it is.
func (r *restorer) replacePack() (remaining rangeset.Set, err error) {
	s := r.store
	// The live log must not wait behind a copy of gigabytes.
	r.view.Requester.Class = diskqueue.Repair
	copied, err := r.copyToSegment(s.lockAndSelectPackDisk(r.view.Length()))
	if err != nil || len(r.remaining) > 0 {
		return r.remaining, err
	}
	defer s.files.Invalidate(segment.FileKey{Segment: copied})
	sources := []extentView{{Slice: segment.Slice{Range: r.view.Range, Segment: copied, IsReadable: true, Requester: r.view.Requester}}}
	builder, err := s.planPack(sources, r.view.Range, func(*pack.Builder) bool { return false })
	if err != nil {
		return nil, err
	}
	layout := builder.Finish()
	selected := s.lockAndSelectPackDisk(layout.Header.FileBytes())
	if selected == nil {
		return nil, ErrNoSpace
	}
	writer := &packWriter{store: s, class: diskqueue.Repair, target: segment.NewPack(s.runtime, selected, layout.ID, copied.Generation()), onProgress: func(uint64) {}}
	if err := writer.write(func() error { return writer.gather(layout, sources) }); err != nil {
		return nil, err
	}
	if s.switchSegment(r.view, writer.target, nil, nil) {
		s.removeSegment(r.view.Slice, nil)
		s.removeSegment(sources[0].Slice, nil)
	}
	return nil, nil
}

// UnpackDamaged replaces the pack id with a segment, if that repairs all of its Damaged batches outside lost. No pack
// can be built without the lost ones, and a server that has the others in segments cannot supply the pack's blocks.
func (s *Store) UnpackDamaged(id pack.ID, lost rangeset.Set, fetch Fetch, fetchRecords FetchRecords) error {
	view, _ := s.viewExtent(id.Log, id.Start) // Without an extent the view is empty.
	if !view.isPack || view.Range != id.Range || !view.Segment.Disk.IsUsable() {
		return nil
	}
	view, isCurrent := s.lockExtent(view.extent)
	if !isCurrent {
		return errExtentsChanged
	}
	defer s.unlockExtent(view.extent)
	view.Requester.Class = diskqueue.Repair
	r := &restorer{store: s, view: view, fetch: s.addUnusedSegments(fetch, view.Segment), fetchRecords: fetchRecords, scanner: segment.NewScanner(view.Slice)}
	defer r.scanner.Close()
	if !r.lacksOnly(lost) {
		return nil
	}
	return r.unpack(lost)
}

// lacksOnly reports whether some Damaged batch is outside lost, each of those is available, and all records are known.
func (r *restorer) lacksOnly(lost rangeset.Set) bool {
	damage := r.store.State(r.view.Segment.Log).Damaged.Intersect(rangeset.Set{r.view.Range})
	if len(damage.Subtract(lost)) == 0 {
		return false
	}
	for _, damaged := range damage {
		for offset := damaged.Start; offset < damaged.End; {
			for _, found := range r.obtainSpans(offset) {
				if found.Batch == nil || !found.IsIntact && !lost.Contains(found.Range) {
					return false
				}
				offset = found.End
			}
		}
	}
	return true
}

func (r *restorer) unpack(lost rangeset.Set) error {
	s, old := r.store, r.view.Segment
	r.builder = index.NewBuilder(old.Log, r.view.Start)
	copied, err := r.copyToSegment(s.lockAndSelectPackDisk(r.view.Length()))
	if err != nil {
		return err
	}
	if r.builder == nil || len(r.remaining.Subtract(lost)) > 0 || r.mayLeaveLastCopy() {
		return fmt.Errorf("ranges %v of %v: %w", r.remaining, old.PackID(), ErrNoValidCopy)
	}
	// The catalog's rows of the pack are deleted by their keys, which its damaged blocks may no longer state.
	oldSummary, err := derivePackSummary(old.PackID(), copied)
	if err != nil {
		return err
	}
	encoded := r.builder.Encode()
	summary, err := index.DecodeSummary(encoded, old.Log, r.view.Range)
	if err != nil {
		return err
	}
	if err := s.writeIndex(copied, r.view.Range, encoded); err != nil {
		return err
	}
	added := &extent{Range: r.view.Range, segment: copied, damaged: r.remaining, stampState: stampDue}
	// The catalog may name the segment even after an error, so a later attempt must not delete it.
	s.withMutex(func() { r.view.extent.latestAttempt = nil })
	if err := s.replaceExtents([]summarizedExtent{{r.view.extent, oldSummary}}, []summarizedExtent{{added, summary}}); err != nil {
		return err
	}
	s.logger.Info("replaced a pack with a segment", "log", old.Log, "range", added.Range, "path", copied.Path(), "damaged_bytes", r.remaining.Length())
	if s.removeSegment(r.view.Slice, nil) {
		// If a power loss brought the pack back, a catalog rebuild would prefer it to the segment.
		_ = old.Disk.Bind(diskqueue.Repair).SyncDirectory(old.Directory())
	}
	return nil
}

// derivePackSummary is pack.DeriveSummary for the batches of copied, which has the range of id.
func derivePackSummary(id pack.ID, copied segment.Segment) (summary *index.Summary, err error) {
	scanner := segment.NewScanner(segment.Slice{Range: id.Range, Segment: copied, IsReadable: true, Requester: diskqueue.Requester{Class: diskqueue.Repair}})
	defer scanner.Close()
	summary = pack.DeriveSummary(id, func(yield func(*batch.Batch) bool) {
		for found := range scanner.ScanRange(id.Range) {
			if found.Batch == nil {
				err = errors.Join(fmt.Errorf("range %v of %s has no valid metadata", found.Range, copied.Path()), scanner.Err)
			}
			if err != nil || !yield(found.Batch) {
				return
			}
		}
	})
	return summary, err
}

// checkRestorableFrom fails if the extent at offset is a pack with damage outside available. A
// restore from those batches alone would copy the whole pack and repair nothing.
func (s *Store) checkRestorableFrom(log cluster.EpochID, offset uint64, available rangeset.Range) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.logs[log].findExtent(offset); e != nil && e.isPack && len(e.listDamage().Subtract(rangeset.Set{available})) > 0 {
		return fmt.Errorf("%s has further damage, and is left to repair", e.segment.Path())
	}
	return nil
}
