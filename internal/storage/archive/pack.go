package archive

import (
	"cmp"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/packfile"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// window is a log range that is ready for the archiver. Its first pack has the first batch that starts in it.
type window struct {
	log cluster.EpochID
	rangeset.Range
	committed extent.CommittedLength
	sources   []packfile.Source
}

// findWindow returns the first window of log that is committed and held up to its end, or nil.
func (a *Archiver) findWindow(log unarchivedLog) *window {
	// A job installs its pack before it ends, so the extents are read second.
	jobs := a.copyActiveJobs()
	_, packed := a.Extents.FindCoverage(log.id)
	windowBytes := a.PackBytes
	taken := packed.Union(log.lost)
	for _, job := range jobs {
		if job.log == log.id && job.target.IsPack() {
			taken = taken.Add(job.Range)
		}
	}
	isTaken := func(offset uint64) bool { return taken.ContiguousEnd(offset) > offset }
	for _, free := range log.listCommitted().Subtract(taken) {
		start := free.Start
		if start > 0 && !isTaken(start-1) {
			// What precedes is missing, so the first known boundary of a pack is that of the next window.
			start = pack.FindWindowEnd(start-1, windowBytes)
		}
		endsPack := isTaken(free.End) || log.committed.IsFinal && free.End == log.committed.Bytes
		for ; start < free.End; start = pack.FindWindowEnd(start, windowBytes) {
			end := pack.FindWindowEnd(start, windowBytes)
			if end > free.End && !endsPack {
				break
			}
			if found := a.prepareWindow(log, rangeset.Range{Start: start, End: min(end, free.End)}, jobs); found != nil {
				return found
			}
		}
	}
	return nil
}

// prepareWindow closes the segments of r, and returns nil unless they are indexed and intact and
// an archive disk has space for them.
func (a *Archiver) prepareWindow(log unarchivedLog, r rangeset.Range, jobs []archiveJob) *window {
	isMoving := slices.ContainsFunc(jobs, func(job archiveJob) bool { return job.log == log.id && job.Overlaps(r) })
	if a.isDelayed(logOffset{log.id, r.Start}) || isMoving || len(a.Disks.ListArchive(r.Length())) == 0 {
		return nil
	}
	views := a.Extents.CloseRange(log.id, r)
	if len(views) == 0 {
		return nil
	}
	found := &window{log: log.id, Range: r, committed: log.committed}
	for _, view := range views {
		// Nothing repairs the bytes beyond a final length.
		damage := view.ListDamage()
		if view.IsPack || view.Builder != nil || len(damage) > 0 && !log.committed.Excludes(damage[0].Start) {
			return nil
		}
		view.Requester.Class = diskqueue.Archive
		found.sources = append(found.sources, a.Extents.NewPackSource(view))
	}
	return found
}

// startPack plans the first pack of w, and starts its job once a disk is idle.
func (a *Archiver) startPack(w *window) error {
	builder, err := a.Packs.Plan(w.sources, w.Range, func(builder *pack.Builder) bool { return builder.IsFull(a.PackBytes) })
	if err != nil {
		return err
	}
	if builder == nil {
		a.delayRetry(logOffset{w.log, w.Start}, emptyWindowDelay)
		return nil
	}
	id := builder.ID()
	if err := cmp.Or(a.Restorer.SplitExtent(id.Log, id.Start, w.committed), a.Restorer.SplitExtent(id.Log, id.End, w.committed)); err != nil {
		return err
	}
	const writeBufferBytes = 3 * packfile.ChunkBytes
	job := &archiveJob{log: id.Log, Range: id.Range, memoryBytes: builder.IndexBytes() + writeBufferBytes}
	layout := builder.Finish()
	fileBytes := layout.Header.FileBytes()
	if a.resumePack(job, id, fileBytes) {
		a.runJob(job, w.Start, func() error { return a.finishPack(job, w, a.newPackWriter(job).ReadBack(job.target.Path())) })
		return nil
	}
	if err := a.admitJob(job, fileBytes, 2*fileBytes); err != nil {
		return err
	}
	a.createTarget(job, id, 0)
	a.runJob(job, w.Start, func() error {
		writer := a.newPackWriter(job)
		return a.finishPack(job, w, writer.Write(func() error {
			err := writer.Gather(layout, w.sources)
			layout = nil // Reading back does not need it.
			a.mutex.WithLock(func() { job.memoryBytes = packfile.ReadDepth * packfile.ChunkBytes })
			return err
		}))
	})
	return nil
}

// finishPack installs the file of job, unless writing it or reading it back has failed with err.
func (a *Archiver) finishPack(job *archiveJob, w *window, err error) error {
	if err != nil {
		return err
	}
	if err := a.Restorer.InstallPack(job.target); err != nil {
		// While the catalog fails, reclamation cannot delete the file, and each new attempt would add another.
		a.Reclaimer.Claim(job.target)
		a.mutex.WithLock(func() { a.uninstalledPacks = append(a.uninstalledPacks, job.target) })
		return err
	}
	a.archivedBytes.Add(job.Length())
	if w.committed.Excludes(job.End) {
		a.requestFinalReclamation(job.log)
	}
	a.Logger.Info("archived a pack", "log", job.log, "range", job.Range, "path", job.target.Path())
	return nil
}

// resumePack makes job continue with the uninstalled file of the pack id, and reports whether there is one.
// The job takes over the claim that has kept reclamation from that file since its creation.
func (a *Archiver) resumePack(job *archiveJob, id pack.ID, fileBytes uint64) bool {
	a.discardUninstalledPacks(func(file segment.Segment) bool {
		return file.Log == id.Log && file.PackID().Overlaps(id.Range) && file.PackID() != id
	})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	position := slices.IndexFunc(a.uninstalledPacks, func(file segment.Segment) bool { return file.PackID() == id })
	if position < 0 {
		return false
	}
	job.target = a.uninstalledPacks[position]
	job.disk = job.target.Disk
	a.uninstalledPacks = slices.Delete(a.uninstalledPacks, position, position+1)
	a.registerJob(job, fileBytes)
	return true
}

// requestFinalReclamation follows the last pack of log, after which a file with a torn end can be deleted.
func (a *Archiver) requestFinalReclamation(log cluster.EpochID) {
	for _, d := range a.Disks.ListUsable() {
		if !d.IsArchive {
			a.Reclaimer.Request(d, log)
		}
	}
}

// isObsolete reports whether no job will install file.
func (a *Archiver) isObsolete(file segment.Segment) bool {
	_, packed := a.Extents.FindCoverage(file.Log)
	return !file.Disk.IsUsable() || slices.ContainsFunc(packed, file.PackID().Overlaps)
}

// discardUninstalledPacks leaves the selected files to reclamation. Only the planning task removes uninstalled packs.
func (a *Archiver) discardUninstalledPacks(isSelected func(segment.Segment) bool) {
	var files []segment.Segment
	a.mutex.WithLock(func() { files = slices.Clone(a.uninstalledPacks) })
	for _, file := range files {
		if isSelected(file) {
			a.mutex.WithLock(func() {
				a.uninstalledPacks = slices.DeleteFunc(a.uninstalledPacks, func(other segment.Segment) bool { return other == file })
			})
			a.Reclaimer.Release(file)
			a.Reclaimer.Request(file.Disk, file.Log)
		}
	}
}
