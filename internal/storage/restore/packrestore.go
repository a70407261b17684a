package restore

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// selectPackDisk returns a disk for a file of sizeBytes that replaces a pack, or nil. A
// server whose archive disks were reclassified keeps its packs on log disks.
func (s *Service) selectPackDisk(sizeBytes uint64) *disk.Disk {
	if !s.config.Disks.HasArchive() || s.canKeepPacksOnLogDisks(sizeBytes) {
		return s.config.Disks.Select(sizeBytes + s.config.Disks.MarginBytes())
	}
	return s.config.Disks.SelectAmong(s.config.Disks.ListArchive(sizeBytes))
}

// canKeepPacksOnLogDisks reports whether no archive disk works, and all packs fit in half of the
// log disks. A part of them would not complete the server, and would take space from appends.
func (s *Service) canKeepPacksOnLogDisks(addedBytes uint64) bool {
	if !s.config.Disks.HasArchive() || len(s.config.Disks.ListArchive(0)) > 0 {
		return false
	}
	packedBytes := s.config.Extents.SumPackedBytes()
	headroomBytes, totalBytes := s.config.Disks.MeasureLogSpace()
	return packedBytes <= totalBytes/2 && addedBytes <= headroomBytes/2
}

// replacePack copies the batches of a pack, its valid ones and fetched ones, to a segment, and
// builds the pack again from that. The catalog's rows stay valid, because the bytes are the same. If
// some batches are unavailable it returns those, keeps the segment for the next attempt and
// leaves the extent as it is.
func (r *restorer) replacePack() (remaining rangeset.Set, err error) {
	s := r.service
	// The live log must not wait behind a copy of gigabytes.
	r.view.Requester.Class = diskqueue.Repair
	copied, err := r.copyToSegment(s.selectPackDisk(r.view.Length()))
	if err != nil || len(r.remaining) > 0 {
		return r.remaining, err
	}
	defer s.config.Files.Invalidate(segment.FileKey{Segment: copied})
	sources := []packfile.Source{{Slice: segment.Slice{Range: r.view.Range, Segment: copied, IsReadable: true, Requester: r.view.Requester}}}
	builder, err := s.config.Packs.Plan(sources, r.view.Range, func(*pack.Builder) bool { return false })
	if err != nil {
		return nil, err
	}
	layout := builder.Finish()
	selected := s.selectPackDisk(layout.Header.FileBytes())
	if selected == nil {
		return nil, disk.ErrNoSpace
	}
	writer := s.config.Packs.NewWriter(diskqueue.Repair, segment.NewPack(s.config.Runtime, selected, layout.ID, copied.Generation()))
	if err := writer.Write(func() error { return writer.Gather(layout, sources) }); err != nil {
		return nil, err
	}
	if s.config.Extents.SwitchFile(r.view, writer.Target, nil, nil) {
		s.config.Reclaimer.RemoveSegment(r.view.Slice)
		s.config.Reclaimer.RemoveSegment(sources[0].Slice)
	}
	return nil, nil
}

// UnpackDamaged replaces the pack id with a segment, if that repairs all of its Damaged batches outside lost. No pack
// can be built without the lost ones, and a server that has the others in segments cannot supply the pack's blocks.
func (s *Service) UnpackDamaged(id pack.ID, lost rangeset.Set, fetch Fetch, fetchRecords FetchRecords) error {
	view, isFound := s.config.Extents.FindPack(id)
	if !isFound || !view.Segment.Disk.IsUsable() {
		return nil
	}
	view, isCurrent := s.config.Extents.Lock(view.Extent)
	if !isCurrent {
		return extent.ErrChanged
	}
	defer s.config.Extents.Unlock(view.Extent)
	view.Requester.Class = diskqueue.Repair
	r := s.newRestorer(view, fetch)
	r.fetchRecords = fetchRecords
	defer r.scanner.Close()
	if !r.lacksOnly(lost) {
		return nil
	}
	return r.unpack(lost)
}

// lacksOnly reports whether some Damaged batch is outside lost, each of those is available, and all records are known.
func (r *restorer) lacksOnly(lost rangeset.Set) bool {
	damage := r.service.config.Extents.State(r.view.Segment.Log).Damaged.Intersect(rangeset.Set{r.view.Range})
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
	s, old := r.service, r.view.Segment
	r.builder = index.NewBuilder(old.Log, r.view.Start)
	copied, err := r.copyToSegment(s.selectPackDisk(r.view.Length()))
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
	if err := s.config.Extents.WriteIndex(copied, r.view.Range, encoded); err != nil {
		return err
	}
	added := extent.NewSegment(copied, r.remaining, summary)
	// The catalog may name the segment even after an error, so a later attempt must not delete it.
	s.config.Extents.SetAttempt(r.view.Extent, nil)
	if err := s.config.Extents.Replace([]extent.Summarized{{Extent: r.view.Extent, Summary: oldSummary}}, []extent.Summarized{added}); err != nil {
		return err
	}
	s.config.Logger.Info("replaced a pack with a segment", "log", old.Log, "range", added.Range, "path", copied.Path(), "damaged_bytes", r.remaining.Length())
	if s.config.Reclaimer.RemoveSegment(r.view.Slice) {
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
func (s *Service) checkRestorableFrom(log cluster.EpochID, offset uint64, available rangeset.Range) error {
	view, _ := s.config.Extents.Find(log, offset) // Without an extent the view is empty.
	if view.IsPack && len(view.ListDamage().Subtract(rangeset.Set{available})) > 0 {
		return fmt.Errorf("%s has further damage, and is left to repair", view.Segment.Path())
	}
	return nil
}
