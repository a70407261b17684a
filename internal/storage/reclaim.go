package storage

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A pass lists every log directory, so it follows start-up and is then rare.
const (
	firstReclamationDelay = 10 * time.Second
	reclamationInterval   = 6 * time.Hour
	// The archiver depends on the space of its leftovers, so their directories are examined more often.
	pendingReclamationInterval = 2 * time.Second
)

// logDirectory is the directory of one log on one disk.
type logDirectory struct {
	disk *disk.Disk
	log  cluster.EpochID
}

// verifiedCopies holds the extents whose files one pass has found intact and durably recorded.
type verifiedCopies map[*extent]segment.Segment

// requestReclamation needs the mutex.
func (s *Store) requestReclamation(d *disk.Disk, log cluster.EpochID) {
	if directory := (logDirectory{d, log}); s.archiver.Load() != nil && !slices.Contains(s.pendingReclamations, directory) {
		s.pendingReclamations = append(s.pendingReclamations, directory)
	}
}

// requestFinalReclamation follows the last pack of log, after which a file with a torn end can be deleted.
func (s *Store) requestFinalReclamation(log cluster.EpochID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks.ListUsable() {
		if !d.IsArchive {
			s.requestReclamation(d, log)
		}
	}
}

func (s *Store) runPendingReclamations() {
	for s.tasks.Sleep(pendingReclamationInterval) {
		var pending []logDirectory
		s.withMutex(func() {
			pending = s.pendingReclamations
			s.pendingReclamations = nil
		})
		for _, directory := range pending {
			s.reclaimLog(directory.disk, directory.log, verifiedCopies{})
		}
	}
}

// runReclamation deletes the segments that no extent uses: those of an interrupted
// restore, and those that were replaced while their disk was missing or had failed.
func (s *Store) runReclamation() {
	for delay := firstReclamationDelay; s.tasks.Sleep(delay); delay = reclamationInterval {
		for _, d := range s.disks.ListUsable() {
			names, _ := d.FileSystem.List(filepath.Join(d.Path, segment.LogsDirectory)) // The next pass tries again.
			for _, name := range names {
				if log, isValid := segment.ParseLogName(name); isValid {
					s.reclaimLog(d, log, verifiedCopies{})
				}
			}
		}
	}
}

// unusedSegment is a segment and its indexes, complete or not, that no extent uses.
type unusedSegment struct {
	segment.Segment
	paths []string
	// end is the highest log offset that one of the files covers.
	end uint64
}

// hasNoIntactBatch reports whether r is readable, and no intact batch starts in it.
func (u *unusedSegment) hasNoIntactBatch(r rangeset.Range) bool {
	scanner := segment.NewScanner(segment.Slice{Range: r, Segment: u.Segment, IsReadable: true, Requester: diskqueue.Requester{Class: diskqueue.Archive}})
	defer scanner.Close()
	for span := range scanner.ScanRange(r) {
		if span.IsIntact {
			return false
		}
	}
	return !scanner.HasUnreadBytes
}

func (s *Store) reclaimLog(d *disk.Disk, log cluster.EpochID, verified verifiedCopies) {
	if !d.IsUsable() {
		return
	}
	segments, err := s.listUnusedSegments(d, log)
	isPending := err != nil && !disk.IsAbsent(err)
	for _, unused := range segments {
		if s.tasks.IsStopped() || !d.IsUsable() {
			return
		}
		isPending = s.reclaimSegment(unused, verified) || isPending
	}
	if isPending {
		s.withMutex(func() { s.requestReclamation(d, log) })
	}
}

func (s *Store) listUnusedSegments(d *disk.Disk, log cluster.EpochID) (segments []*unusedSegment, err error) {
	directory := segment.Segment{Disk: d, Log: log}.Directory()
	isUsed := map[segment.Segment]bool{}
	names, err := d.FileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	s.withMutex(func() {
		for _, e := range s.logs[log].listExtentsFrom(0) {
			if e.segment.Disk == d {
				isUsed[e.segment] = true
			}
		}
	})
	for _, name := range names {
		g, indexed, isValid := segment.ParseFileName(d, log, strings.TrimSuffix(name, filesystem.TemporarySuffix))
		if !isValid || isUsed[g] {
			continue
		}
		if len(segments) == 0 || segments[len(segments)-1].Segment != g {
			// Even an empty file covers one byte: it may be a new segment's first write.
			segments = append(segments, &unusedSegment{Segment: g, end: g.Start + 1})
		}
		unused := segments[len(segments)-1]
		unused.paths = append(unused.paths, filepath.Join(directory, name))
		unused.end = max(unused.end, indexed.End, g.PackEnd)
		if indexed.IsEmpty() && !g.IsPack() {
			if err := s.trimUnlessOpen(g); err != nil {
				return nil, err
			}
			stamp, err := filesystem.ReadStamp(d.FileSystem, filepath.Join(directory, name))
			// Another task has deleted or renamed the file since the listing.
			if disk.IsAbsent(err) {
				segments = segments[:len(segments)-1]
				continue
			}
			if err != nil {
				return nil, err
			}
			unused.end = max(unused.end, g.Start+uint64(stamp.SizeBytes))
		}
	}
	return segments, nil
}

// reclaimSegment deletes unused if other segments have an intact copy of its whole
// range. Their locks exclude a restore or a recovery that writes or adopts unused.
// It reports whether they cover that range, but the file could not be deleted yet.
func (s *Store) reclaimSegment(unused *unusedSegment, verified verifiedCopies) (isPending bool) {
	r := rangeset.Range{Start: unused.Start, End: unused.end}
	visibleEnd := r.End
	if a := s.archiver.Load(); a != nil {
		// A torn write beyond the final length would keep the whole file on a log disk forever.
		if committed := a.findCommitted(unused.Log); committed.IsFinal && committed.Bytes > r.Start {
			r.End = min(r.End, max(committed.Bytes, s.State(unused.Log).Indexed.ContiguousEnd(r.Start)))
			visibleEnd = committed.Bytes
		}
	}
	var extents []*extent
	s.withMutex(func() {
		table := s.logs[unused.Log]
		if table == nil || !table.Indexed.Contains(r) || s.isWritingPack(unused.Segment) {
			return
		}
		extents = slices.Clone(table.listExtentsIn(r))
		isPending = slices.ContainsFunc(extents, func(e *extent) bool { return e.isOpen || e.isLocked })
		if isPending {
			extents = nil
		}
		for _, e := range extents {
			e.isLocked = true
		}
	})
	for _, e := range extents {
		defer s.unlockExtent(e)
	}
	if len(extents) == 0 || slices.ContainsFunc(extents, func(e *extent) bool { return e.segment == unused.Segment }) {
		return isPending
	}
	for _, e := range extents {
		if verified[e] != e.segment && !s.isDurableCopy(e) {
			// Damage beyond the final length is never repaired, so only an intact batch there is a reason to keep unused.
			if e.segment.Start >= visibleEnd && unused.hasNoIntactBatch(rangeset.Range{Start: visibleEnd, End: r.End}) {
				continue
			}
			return true
		}
		verified[e] = e.segment
	}
	for _, path := range unused.paths {
		if path != unused.Path() && unused.Disk.FileSystem.Remove(path) != nil {
			return true
		}
	}
	if !s.removeSegment(segment.Slice{Range: rangeset.Range{Start: unused.Start, End: unused.end}, Segment: unused.Segment}, nil) {
		return true
	}
	s.logger.Info("reclaimed an unused segment", "path", unused.Path(), "range", r)
	return false
}

// isDurableCopy reports whether the batches and the index of e, which is locked, are
// intact now, and the catalog on disk names them.
func (s *Store) isDurableCopy(e *extent) bool {
	var view extentView
	isCataloged := func() bool {
		view = s.newView(e)
		// A pack that is indexed like a segment has an invalid block, even if its batches can be reproduced.
		return len(e.listDamage()) == 0 && e.builder == nil && view.isPack == view.Segment.IsPack() && s.catalog.IsReady()
	}
	if !s.waitUntil(0, isCataloged) {
		return false
	}
	var err error
	if view.isPack {
		view.Requester.Class = diskqueue.Archive
		if damaged, err := s.verifyPack(view, selectWholeFile); err != nil || len(damaged) > 0 {
			return false
		}
	} else if _, err = s.verifyBatches(view, view.Range); err == nil {
		_, _, err = readIndex(view.Slice)
	}
	return err == nil && s.publishExtent(e, nil) == nil && s.waitUntil(0, isCataloged)
}
