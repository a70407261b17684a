package index

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// maxOmittedRows bounds the time of one page to some 50 ms. Further objects outside Query.Times fill it, and the client drops them.
const maxOmittedRows = 100_000

// appendObjects appends the visible records of the object called name.
func (s *Search) appendObjects(entries []record.Entry, from source, name string) []record.Entry {
	from.visitRuns(tableObjects, name, 0, func(run Run) bool {
		if !s.Query.Interval.ContainsBatch(run.Log, run.LastBatchEnd) || s.omitByTime(&run) {
			return true
		}
		if s.isDescriptionEnough(&run) {
			entries = s.appendDescribed(entries, &run, name)
			return true
		}
		if s.isUnselected(&run) {
			return true
		}
		entries = s.appendVisible(entries, &run, everyOffset)
		if s.deferLostRun() {
			entries = append(entries, newUnreadableEntry(&run, name))
		}
		return s.err == nil
	})
	return entries
}

// omitByTime reports whether the page leaves out run, whose description is outside Query.Times.
func (s *Search) omitByTime(run *Run) bool {
	if s.Query.Times.IsZero() || run.description == nil || s.omittedRowCount == maxOmittedRows || s.Query.Times.Overlaps(findObjectTime(run.description)) {
		return false
	}
	s.omittedRowCount++
	return true
}

// isUnselected reports whether run is a row of the catalog that may have been deleted, and that the listing does not need.
func (s *Search) isUnselected(run *Run) bool {
	number := NumberExtent(run.Log, run.ExtentStart)
	return s.Selection != nil && run.data == nil && !s.Selection.Overlaps(number, number)
}

// isDescriptionEnough is false for a batch that is known to be damaged or was waived. Its index then shows whether the object is readable.
func (s *Search) isDescriptionEnough(run *Run) bool {
	if run.description == nil || !s.Query.IsBrief || s.ListDamaged == nil {
		return false
	}
	doubtful, isCached := s.doubtfulRanges[run.Log]
	if !isCached {
		doubtful = s.ListDamaged(run.Log)
		if s.ListWaived != nil {
			doubtful = doubtful.Union(s.ListWaived(run.Log.Number))
		}
		if s.doubtfulRanges == nil {
			s.doubtfulRanges = map[cluster.EpochID]rangeset.Set{}
		}
		s.doubtfulRanges[run.Log] = doubtful
	}
	return !slices.ContainsFunc(doubtful, run.locateLastBlock().Overlaps)
}

// appendDescribed appends the brief entry of run, if that is visible.
func (s *Search) appendDescribed(entries []record.Entry, run *Run, name string) []record.Entry {
	if run.LastBatchEnd > s.VisibleLength(run.Log) {
		return entries
	}
	entry := newUnreadableEntry(run, name)
	entry.Offset, entry.Length = run.Range.Start, run.Range.Length()
	entry.Attributes = bytes.Clone(run.description)
	return append(entries, entry)
}
