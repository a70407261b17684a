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
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// A pass lists every log directory, so it follows start-up and is then rare.
const (
	firstReclamationDelay = 10 * time.Second
	reclamationInterval   = 6 * time.Hour
)

// runReclamation deletes the segments that no extent uses: those of an interrupted
// restore, and those that were replaced while their disk was missing or had failed.
func (s *Store) runReclamation() {
	for delay := firstReclamationDelay; s.tasks.Sleep(delay); delay = reclamationInterval {
		for _, d := range s.disks.ListUsable() {
			names, _ := d.FileSystem.List(filepath.Join(d.Path, segment.LogsDirectory)) // The next pass tries again.
			for _, name := range names {
				if log, isValid := segment.ParseLogName(name); isValid {
					s.reclaimLog(d, log)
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

func (s *Store) reclaimLog(d *disk.Disk, log cluster.EpochID) {
	for _, unused := range s.listUnusedSegments(d, log) {
		if s.tasks.IsStopped() || !d.IsUsable() {
			return
		}
		s.reclaimSegment(unused)
	}
}

func (s *Store) listUnusedSegments(d *disk.Disk, log cluster.EpochID) (segments []*unusedSegment) {
	directory := segment.Segment{Disk: d, Log: log}.Directory()
	isUsed := map[segment.Segment]bool{}
	names, _ := d.FileSystem.List(directory) // The next pass tries again.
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
		unused.end = max(unused.end, indexed.End)
		if indexed.IsEmpty() {
			size, err := segment.MeasureFile(d, filepath.Join(directory, name))
			if err != nil {
				return nil
			}
			unused.end = max(unused.end, g.Start+uint64(size))
		}
	}
	return segments
}

// reclaimSegment deletes unused if other segments have an intact copy of its whole
// range. Their locks exclude a restore or a recovery that writes or adopts unused.
func (s *Store) reclaimSegment(unused *unusedSegment) {
	r := rangeset.Range{Start: unused.Start, End: unused.end}
	var extents []*extent
	s.withMutex(func() {
		table := s.logs[unused.Log]
		if table == nil || !table.Indexed.Contains(r) {
			return
		}
		for _, e := range table.listExtentsFrom(r.Start) {
			if e.Start >= r.End {
				break
			}
			extents = append(extents, e)
		}
		if slices.ContainsFunc(extents, func(e *extent) bool { return e.isOpen || e.isLocked }) {
			extents = nil
		}
		for _, e := range extents {
			e.isLocked = true
		}
	})
	for _, e := range extents {
		defer s.unlockExtent(e)
	}
	if len(extents) == 0 || slices.ContainsFunc(extents, func(e *extent) bool { return e.segment == unused.Segment || !s.isDurableCopy(e) }) {
		return
	}
	for _, path := range unused.paths {
		if unused.Disk.FileSystem.Remove(path) != nil {
			return
		}
	}
	s.logger.Info("reclaimed an unused segment", "path", unused.Path(), "range", r)
}

// isDurableCopy reports whether the batches and the index of e, which is locked, are
// intact now, and the catalog on disk names them.
func (s *Store) isDurableCopy(e *extent) bool {
	var view extentView
	isCataloged := func() bool {
		view = e.view()
		return len(e.listDamage()) == 0 && e.builder == nil && s.catalog.IsReady()
	}
	if !s.waitUntil(0, isCataloged) {
		return false
	}
	if _, err := s.verifyBatches(view, view.Range); err != nil {
		return false
	}
	_, _, err := readIndex(view.Slice)
	return err == nil && s.publishExtent(e, nil) == nil && s.waitUntil(0, isCataloged)
}
