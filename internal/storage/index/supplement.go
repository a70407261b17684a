package index

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Supplement indexes, in RAM, the damaged batches of a pack that have valid metadata in another file.
// After the last call of Add it is safe for concurrent use.
type Supplement struct {
	Log cluster.EpochID
	// Pack is the log range of the pack.
	Pack rangeset.Range
	// Described holds the batches that were added.
	Described rangeset.Set

	builders []*Builder
}

// Add indexes next, unless it is Described already. It returns an estimate of the memory that this took.
func (s *Supplement) Add(next *batch.Batch) (sizeBytes int) {
	const builderBytes = 1024
	if s.Described.Contains(next.Range()) {
		return 0
	}
	if len(s.builders) == 0 || s.builders[len(s.builders)-1].summary.Range.End != next.Offset {
		s.builders = append(s.builders, NewBuilder(s.Log, next.Offset))
		sizeBytes = builderBytes
	}
	builder := s.builders[len(s.builders)-1]
	sizeBytes -= builder.Size().MemoryBytes
	builder.Add(next)
	s.Described = s.Described.Add(next.Range())
	return sizeBytes + builder.Size().MemoryBytes
}

// visitEntries visits the records of the batches that overlap logRange.
func (s *Supplement) visitEntries(logRange rangeset.Range, visit func(*record.Entry)) {
	for _, builder := range s.builders {
		for _, run := range builder.runs {
			if !run.hasBatchesIn(rangeset.Range{Start: logRange.Start, End: logRange.End + batch.MaxBytes}) {
				continue
			}
			entries, _ := run.DecodeEntries(run.data) // The builder has encoded them.
			for position := range entries {
				if entries[position].Location.Batch.Overlaps(logRange) {
					visit(&entries[position])
				}
			}
		}
	}
}

// ListEntries returns the records of the batches that overlap logRange, in log order.
func (s *Supplement) ListEntries(logRange rangeset.Range) (entries []record.Entry) {
	s.visitEntries(logRange, func(entry *record.Entry) { entries = append(entries, *entry) })
	slices.SortFunc(entries, compareLogOrder)
	return entries
}

// ListCoveredRanges returns the ranges of the file name that have a chunk. s may be nil.
func (s *Supplement) ListCoveredRanges(name string) (covered rangeset.Set) {
	if s == nil {
		return nil
	}
	for _, builder := range s.builders {
		builder.visitRuns(tableChunks, name, 0, func(run Run) bool {
			covered = covered.Add(run.Range)
			return true
		})
	}
	return covered
}

// HasRun reports whether s, which may be nil, has every record of run.
func (s *Supplement) HasRun(run *Run) bool {
	return s != nil && s.Described.Contains(rangeset.Range{Start: run.FirstBatchEnd - 1, End: run.LastBatchEnd})
}

// CollectUncatalogedNames returns the object names and keys for which the catalog has no row of the pack.
func (s *Supplement) CollectUncatalogedNames(rows Iterator) (names []protocol.RetainedName, err error) {
	addUnlessCataloged := func(key []byte, location *record.Location) {
		for isValid := rows.SeekGE(key); isValid && bytes.HasPrefix(rows.Key(), key); isValid = rows.Next() {
			if run, err := decodeCatalogValue(rows.Value()); err == nil && run.Log == s.Log && run.ExtentStart == s.Pack.Start {
				return
			}
		}
		if err == nil {
			err = rows.Error() // The next seek would clear it.
		}
		names = append(names, protocol.RetainedName{Key: key, Range: rangeset.Range{Start: location.Batch.End - batch.Alignment, End: location.Batch.End}})
	}
	s.visitEntries(s.Pack, func(entry *record.Entry) {
		if entry.Kind == record.KindObject {
			addUnlessCataloged(appendNameKey(nil, tableObjects, entry.Name), &entry.Location)
		}
		if entry.Key != (record.Digest{}) {
			addUnlessCataloged(appendRequestKey(nil, entry.Key, entry.Request), &entry.Location)
		}
	})
	return names, err
}

// AddSupplements searches s.Supplements. It follows AddCatalog, whose copy of a record also locates the payload in the pack.
func (s *Search) AddSupplements() {
	for _, supplement := range s.Supplements {
		for _, builder := range supplement.builders {
			s.AddBuilder(builder)
		}
	}
}

// FindSupplement returns the element of supplements for the pack that starts at packStart of log, or nil.
func FindSupplement(supplements []*Supplement, log cluster.EpochID, packStart uint64) *Supplement {
	for _, supplement := range supplements {
		if supplement.Log == log && supplement.Pack.Start == packStart {
			return supplement
		}
	}
	return nil
}
