package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// This file records what each server writes to its segments and what the faults do to
// it. The invariants excuse a missing copy only from this record.

// indexingTimeout bounds the time from the sync of a copy until lookups find it, on a healthy server.
const indexingTimeout = 200 * time.Millisecond

// batchID identifies a batch across chains and forked histories.
type batchID struct {
	log      cluster.EpochID
	logRange rangeset.Range
}

// ledger is the history of the batches on one machine.
type ledger struct {
	// copies holds each copy whose write and sync succeeded, oldest first.
	copies map[batchID][]syncedCopy
	// syncedLengths holds, by segment path, the end of the last write whose sync succeeded.
	syncedLengths map[string]uint64
	// survivedLengths holds, by segment path, its length after the last power loss. Those bytes are on the device without a sync.
	survivedLengths map[string]uint64
	// damagedRanges holds, by segment path, the file ranges that a fault corrupted.
	damagedRanges map[string]rangeset.Set
	// damagedBatches are those of which a fault corrupted a copy in a pack.
	damagedBatches map[batchID]bool
	// damagedPackBlocks holds, by pack, the blocks that a fault ever corrupted here or in the source of a copy.
	damagedPackBlocks map[packStart]rangeset.Set
	// inheritableDamage holds, by temporary pack, those of a peer's damagedPackBlocks that were still invalid
	// when that peer read its copy, since the temporary pack was last opened for writing.
	inheritableDamage map[string]rangeset.Set
	// removalEpochs holds, for each batch that a fault removed, the chain's latest epoch at that time.
	removalEpochs map[batchID]uint64
	// lossEpoch is the chain's latest epoch at the last loss of any file.
	lossEpoch uint64
	// syncedRanges is the union of copies, by log.
	syncedRanges map[cluster.EpochID]rangeset.Set
	// marks holds the highest synced mark of each log, and markPaths the files that have had one.
	marks     map[cluster.EpochID]uint64
	markPaths map[string]bool
	// writtenMarks also counts the marks whose sync has not returned.
	writtenMarks map[cluster.EpochID]uint64
}

type syncedCopy struct {
	path      string
	fileRange rangeset.Range
	syncTime  time.Duration
}

func newLedger() ledger {
	return ledger{
		copies: map[batchID][]syncedCopy{}, damagedRanges: map[string]rangeset.Set{}, damagedBatches: map[batchID]bool{}, removalEpochs: map[batchID]uint64{},
		damagedPackBlocks: map[packStart]rangeset.Set{}, inheritableDamage: map[string]rangeset.Set{}, syncedLengths: map[string]uint64{},
		syncedRanges: map[cluster.EpochID]rangeset.Set{}, marks: map[cluster.EpochID]uint64{}, markPaths: map[string]bool{},
		writtenMarks: map[cluster.EpochID]uint64{}, survivedLengths: map[string]uint64{},
	}
}

// findPersistedLength returns the length of the segment at path that a sync or a power loss has shown to be on the device.
func (l *ledger) findPersistedLength(path string) uint64 {
	return max(l.syncedLengths[path], l.survivedLengths[path])
}

func (l *ledger) addCopy(b storedBatch, syncTime time.Duration) {
	l.copies[b.getID()] = append(l.copies[b.getID()], syncedCopy{b.path, b.fileRange, syncTime})
	l.syncedRanges[b.log] = l.syncedRanges[b.log].Add(b.logRange)
}

func (l *ledger) addDamagedPackCopy(b storedBatch, time time.Duration) {
	l.addCopy(b, time)
	l.damagedBatches[b.getID()] = true
}

// addPackDamage records that a fault corrupted the file range damaged of the pack at path.
func (l *ledger) addPackDamage(path string, damaged rangeset.Range) {
	blocks := rangeset.Range{Start: damaged.Start / packBlockBytes * packBlockBytes, End: (damaged.End + packBlockBytes - 1) / packBlockBytes * packBlockBytes}
	l.damagedPackBlocks[parsePackStart(path)] = l.damagedPackBlocks[parsePackStart(path)].Add(blocks)
}

// isLost reports whether a fault destroyed a synced copy of id without the knowledge of the process
// that epoch names: by corrupting it, or by removing it in that epoch or later.
func (l *ledger) isLost(id batchID, epoch uint64) bool {
	if removalEpoch, isRemoved := l.removalEpochs[id]; isRemoved && removalEpoch >= epoch {
		return true
	}
	return l.damagedBatches[id] || slices.ContainsFunc(l.copies[id], func(c syncedCopy) bool {
		return slices.ContainsFunc(l.damagedRanges[c.path], c.fileRange.Overlaps)
	})
}

// collectLostRanges returns the ranges of log for which isLost is true.
func (l *ledger) collectLostRanges(log cluster.EpochID, epoch uint64) (lost rangeset.Set) {
	for id := range l.copies {
		if id.log == log && l.isLost(id, epoch) {
			lost = lost.Add(id.logRange)
		}
	}
	return lost
}

// hasIndexedCopy reports whether m synced id early enough to have indexed it at time, and no fault interfered.
func (m *machine) hasIndexedCopy(id batchID, time time.Duration) bool {
	copies := m.ledger.copies[id]
	if len(copies) == 0 || m.storageFaults.affects(time) {
		return false
	}
	syncTime := copies[len(copies)-1].syncTime
	return syncTime+indexingTimeout < time && !m.pauses.overlaps(syncTime, syncTime+indexingTimeout)
}

// observedDisks is the filesystem of one server process. It reports the writes to segments, and new packs.
type observedDisks struct {
	filesystem.FileSystem
	simulation *simulation
	machine    *machine
	// failedPaths are the segments and mark files on which a write or its sync has failed.
	failedPaths map[string]bool
}

func (d *observedDisks) Open(path string, flags filesystem.Flags) (filesystem.File, error) {
	written := d.machine.overwrites[path]
	isWriter := flags&filesystem.Create != 0 || written != nil && !written.hasWriter && flags&filesystem.Update != 0
	if isWriter && written != nil {
		written.hasWriter = true
	}
	file, err := d.FileSystem.Open(path, flags)
	if err == nil && classifyFile(path) == "temporary pack" {
		if flags&(filesystem.Create|filesystem.Update) != 0 {
			d.machine.ledger.inheritableDamage[path] = nil
		}
		return temporaryPack{file}, nil
	}
	if log, isMark := parseMarkPath(path); err == nil && isMark {
		if !isWriter {
			return markReader{file, d.machine, log}, nil
		}
		return &observedMarks{File: file, disks: d, path: path, log: log}, nil
	}
	segmentPath := strings.TrimSuffix(path, ".tmp")
	if err == nil && !isWriter && written != nil && flags&filesystem.Update != 0 {
		return trimmedSegment{file, d.simulation}, nil
	}
	if err != nil || !isWriter || classifyFile(segmentPath) != "segment" {
		return file, err
	}
	return &observedSegment{File: file, disks: d, path: segmentPath, written: cmp.Or(written, &overwrite{})}, nil
}

func (d *observedDisks) Rename(oldPath, newPath string) error {
	if classifyFile(oldPath) == "temporary pack" {
		d.simulation.observeNewPack(d.machine, oldPath)
	}
	if isSpare(newPath) {
		d.machine.retiredPaths[newPath] = oldPath
	}
	if isSpare(oldPath) {
		d.simulation.observeTakenSpare(d.machine, oldPath, newPath)
	}
	return d.FileSystem.Rename(oldPath, newPath)
}

// trimmedSegment was a spare file, and is open for its trimming or a repair.
type trimmedSegment struct {
	filesystem.File
	simulation *simulation
}

func (g trimmedSegment) WriteBuffers(buffers [][]byte, offset int64) error {
	g.simulation.counters["reuse: closed segment written"]++
	return g.File.WriteBuffers(buffers, offset)
}

// temporaryPack is a pack that has no final name yet.
type temporaryPack struct{ filesystem.File }

func (p temporaryPack) Sync() error {
	if err := p.File.Sync(); !errors.Is(err, errWriteLost) {
		return err
	}
	return nil
}

// observedSegment is a segment that is open for writing.
type observedSegment struct {
	filesystem.File
	disks *observedDisks
	// path is the segment's final one, also while it has a temporary name.
	path     string
	unsynced []storedBatch
	written  *overwrite
}

func (g *observedSegment) WriteBuffers(buffers [][]byte, offset int64) error {
	data := bytes.Join(buffers, nil)
	g.written.writtenBytes = uint64(offset) + uint64(len(data))
	visitBatches(g.path, data, uint64(offset), func(stored storedBatch, b *batch.Batch) {
		g.unsynced = append(g.unsynced, stored)
		g.disks.simulation.observeBatch(b)
	})
	return g.disks.runOperation(g.path, "writes", func() error { return g.File.WriteBuffers(buffers, offset) })
}

func (g *observedSegment) Sync() error {
	if err := g.disks.runOperation(g.path, "syncs", g.File.Sync); err != nil {
		return err
	}
	for _, b := range g.unsynced {
		g.disks.machine.ledger.addCopy(b, g.disks.simulation.Now())
	}
	g.unsynced = nil
	g.written.syncedBytes = g.written.writtenBytes
	g.disks.machine.ledger.syncedLengths[g.path] = g.written.syncedBytes
	return nil
}

// runOperation verifies that the segment or mark file at path is not used after an error, since a later
// sync can succeed although the device lacks the earlier bytes.
func (d *observedDisks) runOperation(path, verb string, operation func() error) error {
	if d.failedPaths[path] {
		d.simulation.failf("R5: %s %s %s after a write or sync of it failed", d.machine.name, verb, path)
	}
	err := operation()
	if err != nil {
		d.simulation.counters["storage: "+classifyFile(path)+" write or sync failed"]++
		d.failedPaths[path] = true
	}
	return err
}
