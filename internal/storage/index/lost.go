package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A catalog row shows that its name or key is taken, even if the index of its run is lost.

// ErrRunLost is wrapped by an error of Search.ReadRun if no local file has an intact index of the run.
var ErrRunLost = errors.New("the index of the run is lost")

// ErrRunOmitted is the result of Search.ReadRun for a run that a QueryChunks with OmitsLostRuns skips.
var ErrRunOmitted = errors.New("the run is omitted")

// newUnreadableEntry returns an entry with what the row of run says about the position of its last record.
func newUnreadableEntry(run *Run, name string) record.Entry {
	lastBlock := run.locateLastBlock()
	return record.Entry{Record: record.Record{Kind: record.KindObject, Name: name}, Location: record.Location{Log: run.Log, Batch: lastBlock, Position: lastBlock.Start}}
}

// deferLostRun lets the search go on if it has just failed because a run is lost. Finish
// reports that loss unless a record takes precedence. It returns whether it did so.
func (s *Search) deferLostRun() (isDeferred bool) {
	if !errors.Is(s.err, ErrRunLost) {
		return false
	}
	s.lostRunErr, s.err = s.err, nil
	return true
}

// checkLostRuns fails if a deferred run decides a search for one name or key, whose result is page.
func (s *Search) checkLostRuns(page []record.Entry) error {
	if s.Query.Kind == protocol.QueryRequest && len(page) == 0 || s.Query.Kind == protocol.QueryObject && len(page) > 0 && page[0].IsUnreadable() {
		return s.lostRunErr
	}
	return nil
}

// appendSurvivors follows a failed read of run, which is s.err. It clears that if the records
// that survive in the pack or in its supplement are all that the query needs of run.
func (s *Search) appendSurvivors(entries []record.Entry, run *Run, bounds rangeset.Range) []record.Entry {
	if run.PackEnd == 0 || run.LastBatchEnd > s.VisibleLength(run.Log) {
		return entries
	}
	supplement := FindSupplement(s.Supplements, run.Log, run.ExtentStart)
	if supplement.HasRun(run) {
		s.err = nil
		return entries
	}
	if s.ListSurvivors == nil || s.Query.Kind != protocol.QueryChunks && s.Query.Kind != protocol.QueryRequest {
		return entries
	}
	survivors, err := s.ListSurvivors(*run, s.err)
	if err != nil {
		s.err = err
		return entries
	}
	survivors = slices.DeleteFunc(survivors, func(entry record.Entry) bool { return !entry.Range().Overlaps(bounds) })
	if s.Query.Kind == protocol.QueryRequest {
		if s.hasSurvivingRequest(run, survivors, supplement) {
			s.err = nil
		}
	} else {
		s.checkSurvivingChunks(run.Range.Intersect(bounds), survivors, supplement)
	}
	if s.err != nil {
		return entries
	}
	return append(entries, survivors...)
}

// hasSurvivingRequest reports whether survivors or supplement, which may be nil, has the requested record of run.
func (s *Search) hasSurvivingRequest(run *Run, survivors []record.Entry, supplement *Supplement) bool {
	other := Search{Query: s.Query, VisibleLength: s.VisibleLength}
	if supplement != nil {
		other.Supplements = []*Supplement{supplement}
	}
	other.AddSupplements()
	return slices.ContainsFunc(slices.Concat(survivors, other.entries), func(entry record.Entry) bool {
		return matchesRequest(&s.Query, &entry) && run.Range.Contains(entry.Range()) && run.hasBatchesIn(entry.Location.Batch)
	})
}

// checkSurvivingChunks clears s.err if survivors and supplement, which may be nil, cover the file range needed.
func (s *Search) checkSurvivingChunks(needed rangeset.Range, survivors []record.Entry, supplement *Supplement) {
	covered := supplement.ListCoveredRanges(s.Query.Name)
	for position := range survivors {
		covered = covered.Add(survivors[position].Range())
	}
	switch end := covered.ContiguousEnd(needed.Start); {
	case end >= needed.End:
		s.err = nil
	case end > needed.Start:
		// Servers prove a loss by equal texts, which they thus lack while each has other records.
		s.err = fmt.Errorf("at offset %d of the file, %w", end, s.err)
	}
}
