package archive

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
)

// startEviction moves a segment that cannot be packed to an archive disk, and reports whether it found
// one. That is any with a lost range or beyond the final length of its log. While log space is low and no job will free some, it
// is any at all: its window may be damaged, incomplete or larger than the log disks.
func (a *Archiver) startEviction(logs []unarchivedLog) bool {
	if len(a.copyActiveJobs()) > 0 {
		return false
	}
	view := a.findEvictable(logs)
	if view.Extent == nil {
		return false
	}
	a.Extents.Close(view.Extent)
	job := &archiveJob{log: view.Segment.Log, Range: view.Range}
	if err := a.admitJob(job, view.Length(), view.Length()); err != nil {
		return false
	}
	a.runJob(job, view.Start, func() error { return a.Restorer.MoveSegment(view.Extent, job.disk) })
	return true
}

// findEvictable returns the first extent that startEviction may move, or the zero View.
func (a *Archiver) findEvictable(logs []unarchivedLog) extent.View {
	isLow := a.isLogSpaceLow()
	for _, log := range logs {
		ranges := log.ranges
		if !isLow {
			ranges = log.listUnpackable()
		}
		for view := range a.Extents.Iterate(log.id, ranges...) {
			if ranges.Contains(view.Range) && a.isEvictable(log, view) {
				return view
			}
		}
	}
	return extent.View{}
}

func (a *Archiver) isEvictable(log unarchivedLog, view extent.View) bool {
	// Closing a small segment that still grows would free too little.
	isSmallAndOpen := view.IsOpen && !log.committed.IsFinal && !a.isLogFull()
	d := view.Segment.Disk
	return !view.IsPack && (!d.IsArchive || log.isRemnant(view)) && d.IsUsable() && !isSmallAndOpen && a.mayStartMove(view)
}

// mayStartMove reports whether no recent failure delays a move of view, and an archive disk has space for it.
func (a *Archiver) mayStartMove(view extent.View) bool {
	return !a.isDelayed(logOffset{view.Segment.Log, view.Start}) && len(a.Disks.ListArchive(view.Length())) > 0
}

// startPackMove moves a pack from a log disk to an archive disk, and reports whether it found one.
func (a *Archiver) startPackMove() bool {
	if len(a.copyActiveJobs()) > 0 {
		return false
	}
	view := a.findMisplacedPack()
	if view.Extent == nil {
		return false
	}
	job := &archiveJob{log: view.Segment.Log, Range: view.Range}
	if err := a.admitJob(job, view.Length(), view.Length()); err != nil {
		return false
	}
	a.createTarget(job, view.Segment.PackID(), view.Segment.Generation()+1)
	a.runJob(job, view.Start, func() error { return a.movePack(view.Extent, job) })
	return true
}

// findMisplacedPack returns the first pack on a log disk that can be moved now, or the zero View. It forgets the packs that were moved or removed.
func (a *Archiver) findMisplacedPack() (found extent.View) {
	var misplaced []*extent.Extent
	// A pack that changes from here on is listed again.
	a.mutex.WithLock(func() {
		misplaced = a.misplacedPacks
		a.misplacedPacks = nil
		clear(a.isMisplaced)
	})
	var remaining []*extent.Extent
	for _, e := range misplaced {
		view, _ := a.Extents.FindPack(a.Extents.View(e).Segment.PackID())
		if view.Extent != e || view.Segment.Disk.IsArchive {
			continue
		}
		remaining = append(remaining, e)
		if found.Extent == nil && len(view.ListDamage()) == 0 && a.mayStartMove(view) {
			found = view
		}
	}
	a.mutex.WithLock(func() {
		remaining = slices.DeleteFunc(remaining, func(e *extent.Extent) bool { return a.isMisplaced[e] })
		for _, e := range remaining {
			a.isMisplaced[e] = true
		}
		a.misplacedPacks = append(remaining, a.misplacedPacks...)
	})
	return found
}

// movePack copies the file of e to job.target, and leaves the old one to reclamation, which reads the new one back.
func (a *Archiver) movePack(e *extent.Extent, job *archiveJob) error {
	id := job.target.PackID()
	fetch := a.Restorer.NewLocalFetch(diskqueue.Archive, id)
	header, err := packfile.FetchHeader(id, fetch)
	if err != nil {
		return err
	}
	writer := a.newPackWriter(job)
	writer.IsReadBackDeferred = true
	if err := writer.Write(func() error { return writer.Receive(header, fetch, fetch) }); err != nil {
		return err
	}
	return a.Restorer.SwitchPack(e, job.target, nil)
}
