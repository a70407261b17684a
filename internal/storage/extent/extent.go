package extent

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/segment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Extent is an indexed log range and the file that stores it. Table.mutex guards its fields. Range grows while it is open.
// Once it is closed, segment, builder, latestAttempt and stamp change only under Table.Lock, whose holder may read them without the mutex.
type Extent struct {
	rangeset.Range
	segment segment.Segment
	// damaged ranges start at batch boundaries.
	damaged rangeset.Set
	// builder is the index until the catalog has it.
	builder *index.Builder
	// latestAttempt is the file of a restore that has not replaced segment, or nil.
	latestAttempt *Attempt
	// stamp is that of the file when the range was written or last scanned, or zero.
	stamp stampDigest
	// catalogGeneration identifies the latest catalog that has the rows of the index.
	catalogGeneration uint32

	access      accessState
	maintenance maintenanceState
	rows        rowState
	stampState  stampState
	fileEnd     fileEnd
	// isPack is true if segment is a pack, Range is all of it and the rows are those of its summary. It never
	// changes. A pack of which only the summary is damaged, or only a part is needed, is indexed like a segment.
	isPack bool
	// needsRestoredIndex is set if damage in the log prevents a rebuild of the index, or a pack is gone. See setIndexLost.
	needsRestoredIndex bool
	// isIndexSuspect is set when a read of the index file or of the pack fails, until that was examined.
	isIndexSuspect bool
	// isDescribed is true if the catalog has the descriptions of all objects. objectTimes then covers their times.
	// isDescriptionDue requests an attempt of describeExtents.
	isDescribed, isDescriptionDue bool
	objectTimes                   protocol.TimeSpan

	// rowDigest is PartialPack.Digest.
	rowDigest *cluster.RowDigest
	// unrepairableBlocks holds the ranges of a pack's file that the latest repair left invalid. It is
	// emptied when another block is found to be invalid. It only decides when the next repair is due.
	// It is a pointer, or nil, because a full server has 350,000 extents.
	unrepairableBlocks *rangeset.Set
	// restoreNumber is Table.restoreCount after the latest replacement of segment, or 0.
	restoreNumber uint64
	// packFileBytes is the size that the header of a pack states, or 0 before the scrubber has read that.
	packFileBytes uint64
}

// accessState says who may change the files of an extent. It goes from open to idle once, and then between idle and locked.
type accessState uint8

const (
	accessIdle accessState = iota
	// accessOpen gives the file to the log writer.
	accessOpen
	// accessLocked gives the files to the caller of Table.Lock.
	accessLocked
)

// maintenanceState is that of the task that updates the index file and the catalog rows of a closed extent.
type maintenanceState uint8

const (
	// maintenanceIdle means that there is no task.
	maintenanceIdle maintenanceState = iota
	// maintenanceDue requests a pass that has not started.
	maintenanceDue
	// maintenanceRunning means that the task ends after its current pass.
	maintenanceRunning
)

// rowState says whether the catalog has a row for each record of an extent. Only a pack can lack some.
type rowState uint8

const (
	rowsComplete rowState = iota
	// rowsPartial means that the catalog has each row that the file yields.
	rowsPartial
	// rowsOutdated is rowsPartial for a file that may yield more by now.
	rowsOutdated
)

func findRowState(summary *index.Summary) rowState {
	if summary.IsPartial {
		return rowsPartial
	}
	return rowsComplete
}

// fileEnd is what this process has itself written or measured of the bytes that follow an extent in its file.
type fileEnd uint8

const (
	fileEndUnknown fileEnd = iota
	// endsWithExtent means that there are none.
	endsWithExtent
	// endsWithOldContent means that they are the rest of a spare file, because no write has failed.
	endsWithOldContent
	// endsWithFailedWrite means that the file was new, so they are at most the batches of a write that failed.
	endsWithFailedWrite
)

// Attempt is a file that a restore wrote, and the ranges that are damaged in it. If the files of a
// pack already had every available byte, Segment is zero. It is immutable.
type Attempt struct {
	segment.Segment
	Damaged rangeset.Set
	// Unverified holds the ranges that the files may have lost since the attempt.
	Unverified rangeset.Set
}

// NewSegment returns an extent for Table.Replace, whose file and index file this process has just written.
func NewSegment(file segment.Segment, damaged rangeset.Set, summary *index.Summary) Summarized {
	return Summarized{&Extent{Range: summary.Range, segment: file, damaged: damaged, stampState: stampDue}, summary}
}

// NewPack returns an extent for Table.Replace, whose file this process has just written.
func NewPack(file segment.Segment, damaged rangeset.Set, summary *index.Summary) Summarized {
	e := &Extent{Range: file.PackID().Range, segment: file, damaged: damaged, isPack: true, rows: findRowState(summary), stampState: stampDue}
	return Summarized{e, summary}
}

// NewPart returns an extent for Table.Replace that has a part of the file of e, which is locked and intact.
func (e *Extent) NewPart(summary *index.Summary) Summarized {
	return Summarized{&Extent{Range: summary.Range, segment: e.segment, stamp: e.stamp}, summary}
}

// NewScanned returns an empty extent for AddSpan and then Table.InsertScanned.
func NewScanned(file segment.Segment, start uint64) *Extent {
	return &Extent{Range: rangeset.Range{Start: start, End: start}, segment: file, builder: index.NewBuilder(file.Log, start), stampState: stampDue}
}

// AddSpan extends e, which is in no table yet, with a batch that starts at its end and has valid metadata.
func (e *Extent) AddSpan(found segment.Span) {
	e.End = found.End
	e.builder.Add(found.Batch)
	if !found.IsIntact {
		e.damaged = e.damaged.Add(found.Range)
	}
}

// Slice returns the file and the range of e, which is locked or in no table.
func (e *Extent) Slice() segment.Slice { return segment.Slice{Range: e.Range, Segment: e.segment} }

// takeDescriptions accompanies the insertion of the rows of summary, which is described.
func (e *Extent) takeDescriptions(summary *index.Summary) {
	e.isDescribed, e.objectTimes = summary.IsDescribed, summary.ObjectTimes
}

func (e *Extent) listUnrepairableBlocks() rangeset.Set {
	if e.unrepairableBlocks == nil {
		return nil
	}
	return *e.unrepairableBlocks
}

func (e *Extent) isPartial() bool { return e.rows != rowsComplete }

// outdateRows follows a change of the file.
func (e *Extent) outdateRows() {
	if e.isPartial() {
		e.rows = rowsOutdated
	}
}

// listDamage returns the ranges of e that are not held.
func (e *Extent) listDamage() rangeset.Set { return listDamage(e.Slice(), e.damaged) }

func listDamage(stored segment.Slice, marked rangeset.Set) rangeset.Set {
	if !stored.Segment.Disk.IsUsable() {
		return rangeset.Set{stored.Range}
	}
	return marked
}
