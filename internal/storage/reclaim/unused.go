package reclaim

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// VerifiedCopies holds the extents whose files one pass has found intact and durably recorded.
type VerifiedCopies map[*extent.Extent]segment.Segment

// unusedSegment is a segment and its indexes, complete or not, that no extent uses.
type unusedSegment struct {
	segment.Segment
	paths []string
	// end is the highest log offset that one of the files covers.
	end uint64
}

// hasNoIntactBatch reports whether r is readable, and no intact batch starts in it.
func (u *unusedSegment) hasNoIntactBatch(r rangeset.Range) bool {
	// A truncated file can end inside a block, but a direct read cannot.
	r.End = (r.End + batch.Alignment - 1) / batch.Alignment * batch.Alignment
	scanner := segment.NewScanner(segment.Slice{Range: r, Segment: u.Segment, IsReadable: true, Requester: diskqueue.Requester{Class: diskqueue.Archive}})
	defer scanner.Close()
	for span := range scanner.ScanRange(r) {
		if span.IsIntact {
			return false
		}
	}
	return !scanner.HasUnreadBytes
}

// ReclaimLog deletes the unused files of log on d that it can, and requests another pass for the rest. It adds to verified.
func (c *Reclaimer) ReclaimLog(d *disk.Disk, log cluster.EpochID, verified VerifiedCopies) {
	if !d.IsUsable() {
		return
	}
	segments, err := c.listUnusedSegments(d, log)
	isPending := err != nil && !disk.IsAbsent(err)
	for _, unused := range segments {
		if c.Tasks.IsStopped() || !d.IsUsable() {
			return
		}
		isPending = c.reclaimSegment(unused, verified) || isPending
	}
	if isPending {
		c.Request(d, log)
	}
}

func (c *Reclaimer) listUnusedSegments(d *disk.Disk, log cluster.EpochID) (segments []*unusedSegment, err error) {
	directory := segment.Segment{Disk: d, Log: log}.Directory()
	names, err := d.FileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	isUsed := c.Extents.ListUsedFiles(log, d)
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
			if err := c.Extents.TrimUnlessOpen(g); err != nil {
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
func (c *Reclaimer) reclaimSegment(unused *unusedSegment, verified VerifiedCopies) (isPending bool) {
	r := rangeset.Range{Start: unused.Start, End: unused.end}
	visibleEnd := r.End
	if c.takesRequests.Load() {
		// A torn write beyond the final length would keep the whole file on a log disk forever.
		if committed := c.FindCommitted(unused.Log); committed.IsFinal && committed.Bytes > r.Start {
			r.End = min(r.End, max(committed.Bytes, c.Extents.State(unused.Log).Indexed.ContiguousEnd(r.Start)))
			visibleEnd = committed.Bytes
		}
	}
	extents, isPending := c.Extents.TryLockRange(unused.Log, r, func() bool { return !c.isClaimed(unused.Segment) })
	for _, e := range extents {
		defer c.Extents.Unlock(e)
	}
	if len(extents) == 0 || slices.ContainsFunc(extents, func(e *extent.Extent) bool { return e.Slice().Segment == unused.Segment }) {
		return isPending
	}
	for _, e := range extents {
		file := e.Slice().Segment
		if verified[e] != file && !c.isDurableCopy(e) {
			// Damage beyond the final length is never repaired, so only an intact batch there is a reason to keep unused.
			if file.Start >= visibleEnd && unused.hasNoIntactBatch(rangeset.Range{Start: visibleEnd, End: r.End}) {
				continue
			}
			return true
		}
		verified[e] = file
	}
	for _, path := range unused.paths {
		if path != unused.Path() && unused.Disk.FileSystem.Remove(path) != nil {
			return true
		}
	}
	if !c.RemoveSegment(segment.Slice{Range: rangeset.Range{Start: unused.Start, End: unused.end}, Segment: unused.Segment}) {
		return true
	}
	c.Logger.Info("reclaimed an unused segment", "path", unused.Path(), "range", r)
	return false
}

// isDurableCopy reports whether the batches and the index of e, which is locked, are
// intact now, and the catalog on disk names them.
func (c *Reclaimer) isDurableCopy(e *extent.Extent) bool {
	var view extent.View
	isCataloged := func() bool {
		view = c.Extents.View(e)
		// A pack that is indexed like a segment has an invalid block, even if its batches can be reproduced.
		return len(view.ListDamage()) == 0 && view.Builder == nil && view.IsPack == view.Segment.IsPack() && c.Catalog.IsReady()
	}
	if !isCataloged() {
		return false
	}
	var err error
	if view.IsPack {
		view.Requester.Class = diskqueue.Archive
		if damaged, err := c.Extents.VerifyPack(view, packfile.SelectWholeFile); err != nil || len(damaged) > 0 {
			return false
		}
	} else if _, err = c.Extents.VerifyBatches(view, view.Range); err == nil {
		_, _, err = extent.ReadIndex(view.Slice)
	}
	return err == nil && c.Extents.Publish(e, nil) == nil && isCataloged()
}
