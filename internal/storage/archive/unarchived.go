package archive

import (
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/extent"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
)

// unarchivedLog is a log with Indexed ranges that are not in packs.
type unarchivedLog struct {
	id        cluster.EpochID
	ranges    rangeset.Set
	committed extent.CommittedLength
	// lost holds the gaps and the whole extents that a declared loss keeps out of packs. A pack ends next to each.
	lost rangeset.Set
}

// listCommitted returns the ranges that will be in packs.
func (l unarchivedLog) listCommitted() rangeset.Set {
	return l.ranges.Intersect(rangeset.Set{}.Add(rangeset.Range{End: l.committed.Bytes})).Subtract(l.lost)
}

// listUnpackable returns the ranges that stay in segments: the lost ones, and those beyond the final length.
func (l unarchivedLog) listUnpackable() rangeset.Set {
	if l.committed.IsFinal {
		return l.ranges.Subtract(l.listCommitted())
	}
	return l.ranges.Intersect(l.lost)
}

// isRemnant reports whether view is beyond the final length, and keeps a file with earlier batches from being deleted.
func (l unarchivedLog) isRemnant(view extent.View) bool {
	return l.committed.Excludes(view.Start) && view.Start > view.Segment.Start
}

// NoteChange follows a change of e, which is stored in file.
func (a *Archiver) NoteChange(e *extent.Extent, file segment.Segment, isPack bool) {
	if !a.isRunning.Load() || isPack && file.Disk.IsArchive {
		return
	}
	a.mutex.WithLock(func() {
		switch {
		case !isPack:
			a.changeCount++
			a.candidates[file.Log] = a.changeCount
		case !a.isMisplaced[e]:
			a.isMisplaced[e] = true
			a.misplacedPacks = append(a.misplacedPacks, e)
		}
	})
	a.Wake()
}

// listUnarchivedLogs returns the oldest log first. It forgets the logs that need nothing
// more, so that its cost does not grow with the number of epochs.
func (a *Archiver) listUnarchivedLogs() (logs []unarchivedLog) {
	var candidates map[cluster.EpochID]uint64
	a.mutex.WithLock(func() { candidates = maps.Clone(a.candidates) })
	for _, id := range slices.SortedFunc(maps.Keys(candidates), extent.CompareLogs) {
		log := unarchivedLog{id: id, committed: a.FindCommitted(id)}
		indexed, packed := a.Extents.FindCoverage(id)
		log.ranges = indexed.Subtract(packed)
		log.lost = log.committed.Lost.Subtract(indexed).Union(a.listLostExtents(log))
		if !a.isSettled(log) {
			logs = append(logs, log)
			continue
		}
		a.mutex.WithLock(func() {
			// A change since the copy may have given the archiver more work.
			if a.candidates[id] == candidates[id] {
				delete(a.candidates, id)
			}
		})
	}
	return logs
}

// listLostExtents returns the segments of log whose committed damage was all declared lost.
func (a *Archiver) listLostExtents(log unarchivedLog) (lost rangeset.Set) {
	committed := log.committed
	for view := range a.Extents.Iterate(log.id, committed.Lost...) {
		damage := view.ListDamage().Intersect(rangeset.Set{}.Add(rangeset.Range{End: committed.Bytes}))
		if !view.IsPack && len(damage) > 0 && len(damage.Subtract(committed.Lost)) == 0 {
			lost = lost.Add(view.Range)
		}
	}
	return lost
}

// isSettled reports whether only a change of an extent can give the archiver more work in log.
func (a *Archiver) isSettled(log unarchivedLog) bool {
	if len(log.ranges) > 0 && (!log.committed.IsFinal || len(log.listCommitted()) > 0) {
		return false
	}
	for view := range a.Extents.Iterate(log.id, log.ranges...) {
		if d := view.Segment.Disk; (!d.IsArchive || log.isRemnant(view)) && !d.IsLost() {
			return false
		}
	}
	return true
}

// needsPolling is false if log has only a committed part of one window, which waits for more batches or a seal.
func (a *Archiver) needsPolling(log unarchivedLog) bool {
	first, last := log.ranges[0], log.ranges[len(log.ranges)-1]
	return log.committed.IsFinal || last.End > log.committed.Bytes || last.End >= pack.FindWindowEnd(first.Start, a.PackBytes)
}

// UnarchivedBytes returns the committed bytes that wait for a pack. It does no I/O, and
// returns nil if the store does not archive.
func (a *Archiver) UnarchivedBytes() *uint64 {
	if !a.isRunning.Load() {
		return nil
	}
	var sizeBytes uint64
	for _, log := range a.listUnarchivedLogs() {
		sizeBytes += log.listCommitted().Length()
	}
	return &sizeBytes
}
