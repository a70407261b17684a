package storage

import (
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
)

// unarchivedLog is a log with Indexed ranges that are not in packs.
type unarchivedLog struct {
	id        cluster.EpochID
	ranges    rangeset.Set
	committed CommittedLength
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

// notifyArchiver follows a change of e. It needs the mutex.
func (s *Store) notifyArchiver(e *extent) {
	a := s.archiver.Load()
	switch {
	case a == nil || e.isPack && e.segment.Disk.IsArchive:
		return
	case !e.isPack:
		a.candidates[e.segment.Log] = true
	case !e.isMisplaced:
		e.isMisplaced = true
		a.misplacedPacks = append(a.misplacedPacks, e)
	}
	s.WakeArchiver()
}

// listUnarchivedLogs returns the oldest log first. It forgets the logs that need nothing
// more, so that its cost does not grow with the number of epochs.
func (a *archiver) listUnarchivedLogs() (logs []unarchivedLog) {
	var ids []cluster.EpochID
	a.withMutex(func() { ids = slices.SortedFunc(maps.Keys(a.candidates), compareLogs) })
	for _, id := range ids {
		log := unarchivedLog{id: id, committed: a.findCommitted(id)}
		a.withMutex(func() {
			table := a.logs[id]
			log.ranges = table.Indexed.Subtract(table.packed)
			log.lost = table.listLost(log.committed)
			if table.isSettled(log) {
				delete(a.candidates, id)
			} else {
				logs = append(logs, log)
			}
		})
	}
	return logs
}

// listLost returns the value of unarchivedLog.lost.
func (t *logTable) listLost(committed CommittedLength) rangeset.Set {
	lost := committed.Lost.Subtract(t.Indexed)
	for _, r := range committed.Lost {
		for _, e := range t.listExtentsIn(r) {
			damage := e.listDamage().Intersect(rangeset.Set{}.Add(rangeset.Range{End: committed.Bytes}))
			if !e.isPack && len(damage) > 0 && len(damage.Subtract(committed.Lost)) == 0 {
				lost = lost.Add(e.Range)
			}
		}
	}
	return lost
}

// isSettled reports whether only a change of an extent can give the archiver more work in log.
func (t *logTable) isSettled(log unarchivedLog) bool {
	if len(log.ranges) > 0 && (!log.committed.IsFinal || len(log.listCommitted()) > 0) {
		return false
	}
	isOnLogDisk := func(e *extent) bool { return !e.segment.Disk.IsArchive && !e.segment.Disk.IsLost() }
	return !slices.ContainsFunc(log.ranges, func(r rangeset.Range) bool { return slices.ContainsFunc(t.listExtentsIn(r), isOnLogDisk) })
}

// needsPolling is false if log has only a committed part of one window, which waits for more batches or a seal.
func (a *archiver) needsPolling(log unarchivedLog) bool {
	first, last := log.ranges[0], log.ranges[len(log.ranges)-1]
	return log.committed.IsFinal || last.End > log.committed.Bytes || last.End >= pack.FindWindowEnd(first.Start, a.config.PackBytes)
}

// UnarchivedBytes returns the committed bytes that wait for a pack. It does no I/O, and
// returns nil if the store does not archive.
func (s *Store) UnarchivedBytes() *uint64 {
	a := s.archiver.Load()
	if a == nil {
		return nil
	}
	var sizeBytes uint64
	for _, log := range a.listUnarchivedLogs() {
		sizeBytes += log.listCommitted().Length()
	}
	return &sizeBytes
}
