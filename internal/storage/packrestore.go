package storage

import (
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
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
		s.removeFile(segment.FileKey{Segment: copied})
	}
	return nil, nil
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
