package index

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// source finds runs in one Builder or in the catalog. A visit ends when the
// callback returns false.
type source interface {
	// seekName returns the lowest name that is at least from. Unless times is zero, it may pass over objects outside it.
	seekName(table table, from string, times protocol.TimeSpan) (string, bool)
	// visitRuns visits the runs of name that end after offset, ordered by their end.
	visitRuns(table table, name string, offset uint64, visit func(Run) bool)
	visitChunkRunsBackward(name string, visit func(Run) bool)
	visitRequestRuns(query *protocol.Query, visit func(Run) bool)
}

var everyOffset = rangeset.Range{End: math.MaxUint64}

// Search evaluates one query. Each source contributes its own first page, and
// Finish merges them, so a record may be in several sources.
type Search struct {
	Query         protocol.Query
	VisibleLength func(cluster.EpochID) uint64
	// ReadRun returns the verified bytes of a run that the catalog lists.
	ReadRun func(Run) ([]byte, error)
	// ListSurvivors, unless nil, returns the verified records of a run for which ReadRun has failed with cause.
	ListSurvivors func(run Run, cause error) ([]record.Entry, error)
	// Supplements may have further records of such a run.
	Supplements []*Supplement
	// ListWaived, unless nil, returns the lost ranges of a log whose proof was waived. The name, key or
	// range of a record there may have been written again. The record then yields to that write, should a copy turn up.
	ListWaived func(epochNumber uint64) rangeset.Set
	// ListDamaged returns the ranges of a log that are known to be damaged. If it is nil, no description is used.
	ListDamaged func(cluster.EpochID) rangeset.Set
	// Selection is that of the catalog's iterator, or nil.
	Selection *ObjectSelection

	entries []record.Entry
	err     error
	// lostRunErr is the latest error that deferLostRun has taken from err.
	lostRunErr error
	// lastName, unless empty, ends a full page of one source, so the result has no later name.
	lastName        string
	omittedRowCount int
	// doubtfulRanges caches the results of ListDamaged and ListWaived.
	doubtfulRanges map[cluster.EpochID]rangeset.Set
}

func (s *Search) isWaived(entry record.Entry) bool {
	return s.ListWaived != nil && slices.ContainsFunc(s.ListWaived(entry.Location.Log.Number), entry.Location.Batch.Overlaps)
}

// comparePrecedence orders the records of one name or key: the first one counts.
func (s *Search) comparePrecedence(a, b record.Entry) int {
	order := compareLogOrder(a, b)
	if order < 0 && s.isWaived(a) || order > 0 && s.isWaived(b) {
		return -order
	}
	return order
}

// dropSuperseded removes each chunk of a waived range that a later one overlaps.
func (s *Search) dropSuperseded() {
	if !slices.ContainsFunc(s.entries, s.isWaived) {
		return
	}
	slices.SortFunc(s.entries, func(a, b record.Entry) int { return compareLogOrder(b, a) })
	var covered rangeset.Set
	s.entries = slices.DeleteFunc(s.entries, func(entry record.Entry) bool {
		isSuperseded := s.isWaived(entry) && slices.ContainsFunc(covered, entry.Range().Overlaps)
		covered = covered.Add(entry.Range())
		return isSuperseded
	})
}

// AddBuilder searches an index in RAM.
func (s *Search) AddBuilder(builder *Builder) {
	defer builder.lock(&s.Query)()
	s.addSource(builder)
}

// AddCatalog searches the catalog. It returns the catalog's own failure, and
// Finish returns any other.
func (s *Search) AddCatalog(rows Iterator) error {
	catalog := &catalogSource{rows: rows}
	s.addSource(catalog)
	return catalog.err
}

// IsComplete reports whether no further source can change the result, because
// visible chunks never overlap and those found cover the range.
func (s *Search) IsComplete() bool {
	var covered rangeset.Set
	if s.Query.Kind != protocol.QueryChunks {
		return false
	}
	for position := range s.entries {
		if entry := s.entries[position]; !s.isWaived(entry) {
			covered = covered.Add(entry.Range())
		}
	}
	return covered.Contains(s.Query.Range)
}

// Finish returns the result.
func (s *Search) Finish() ([]record.Entry, error) {
	if s.err != nil {
		return nil, s.err
	}
	page := s.selectPage()
	if err := s.checkLostRuns(page); err != nil {
		return nil, err
	}
	return page, nil
}

// selectPage sorts the entries, and returns the first distinct ones up to the limit.
func (s *Search) selectPage() []record.Entry {
	compare := func(a, b record.Entry) int { return cmp.Or(cmp.Compare(a.Offset, b.Offset), compareLogOrder(a, b)) }
	isSame := func(a, b record.Entry) bool { return compare(a, b) == 0 }
	// Of the entries that are the same, the first in this order is kept.
	switch s.Query.Kind {
	case protocol.QueryChunks:
		s.dropSuperseded()
	case protocol.QueryRequest:
		compare = s.comparePrecedence
	case protocol.QueryFiles:
		compare = func(a, b record.Entry) int {
			return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(b.Length, a.Length))
		}
		isSame = hasSameName
	case protocol.QueryObjects, protocol.QueryObject:
		compare = func(a, b record.Entry) int {
			if order := strings.Compare(a.Name, b.Name); order != 0 {
				return order
			}
			return s.comparePrecedence(a, b)
		}
		isSame = hasSameName
	}
	if !slices.IsSortedFunc(s.entries, compare) {
		slices.SortStableFunc(s.entries, compare)
	}
	entries := slices.CompactFunc(s.entries, isSame)
	return entries[:min(len(entries), s.Query.Limit)]
}

func hasSameName(a, b record.Entry) bool { return a.Name == b.Name }

// compareLogOrder also separates records without a payload, which share a position.
func compareLogOrder(a, b record.Entry) int {
	return cmp.Or(cmp.Compare(a.Location.Log.Number, b.Location.Log.Number), cmp.Compare(a.Location.Position, b.Location.Position),
		cmp.Compare(a.PayloadBytes(), b.PayloadBytes()), cmp.Compare(a.Request.Sequence, b.Request.Sequence), bytes.Compare(a.Request.Writer[:], b.Request.Writer[:]))
}

func (s *Search) addSource(from source) {
	switch query := &s.Query; query.Kind {
	case protocol.QueryChunks:
		s.addRanges(from, tableChunks)
	case protocol.QueryReservations:
		s.addRanges(from, tableReservations)
	case protocol.QueryObject:
		s.entries = s.appendObjects(s.entries, from, query.Name)
	case protocol.QueryFiles:
		s.addNames(from.seekName, tableChunks, func(entries []record.Entry, name string) []record.Entry { return s.appendFile(entries, from, name) })
	case protocol.QueryObjects:
		s.addNames(from.seekName, tableObjects, func(entries []record.Entry, name string) []record.Entry { return s.appendObjects(entries, from, name) })
	case protocol.QueryRequest:
		s.addRequests(from)
	default:
		s.err = fmt.Errorf("query kind %q is unknown", query.Kind)
	}
}

// addRequests keeps only a page of records, because clients decide how many share a key or a request ID.
func (s *Search) addRequests(from source) {
	from.visitRequestRuns(&s.Query, func(run Run) bool {
		for _, entry := range s.appendVisible(nil, &run, everyOffset) {
			if matchesRequest(&s.Query, &entry) {
				s.entries = append(s.entries, entry)
			}
		}
		// The key of a waived record may have been bound again.
		if s.err != nil && s.isWaived(newUnreadableEntry(&run, "")) {
			s.deferLostRun()
		}
		if len(s.entries) > 2*s.Query.Limit {
			s.entries = s.selectPage()
		}
		return s.err == nil
	})
}

func matchesRequest(query *protocol.Query, entry *record.Entry) bool {
	directory := entry.Name[:strings.LastIndexByte(entry.Name, '/')+1]
	if query.Name != "" && query.Name != entry.Name && query.Name != directory {
		return false
	}
	if query.Key != (record.Digest{}) {
		return entry.Key == query.Key
	}
	return entry.Request == query.Request
}

// appendVisible appends the visible records of run that overlap bounds.
func (s *Search) appendVisible(entries []record.Entry, run *Run, bounds rangeset.Range) []record.Entry {
	visibleLength := s.VisibleLength(run.Log)
	data := run.data
	if s.err != nil || run.FirstBatchEnd > visibleLength || !run.Range.Overlaps(bounds) {
		return entries
	}
	if data == nil {
		if data, s.err = s.ReadRun(*run); s.err != nil {
			return s.appendSurvivors(entries, run, bounds)
		}
	}
	entries, s.err = run.appendEntries(entries, data, bounds, visibleLength)
	return entries
}

// addRanges passes over runs that are not wholly visible or were waived, because only those can
// overlap a later visible run. The latter do not count toward the page, since their entries may be dropped.
func (s *Search) addRanges(from source, table table) {
	bounds := s.Query.Range
	limit := len(s.entries) + s.Query.Limit
	from.visitRuns(table, s.Query.Name, bounds.Start, func(run Run) bool {
		isVisible := run.LastBatchEnd <= s.VisibleLength(run.Log)
		earlierCount := len(s.entries)
		s.entries = s.appendVisible(s.entries, &run, bounds)
		if errors.Is(s.err, ErrRunOmitted) {
			s.err = nil
		}
		if slices.ContainsFunc(s.entries[earlierCount:], s.isWaived) {
			limit += len(s.entries) - earlierCount
			return s.err == nil
		}
		return s.err == nil && (!isVisible || run.Range.End < bounds.End && len(s.entries) < limit)
	})
}

func (s *Search) appendFile(entries []record.Entry, from source, name string) []record.Entry {
	var length uint64
	from.visitChunkRunsBackward(name, func(run Run) bool {
		if run.LastBatchEnd <= s.VisibleLength(run.Log) {
			length = max(length, run.Range.End)
			return false
		}
		for _, entry := range s.appendVisible(nil, &run, everyOffset) {
			length = max(length, entry.Range().End)
		}
		return s.err == nil
	})
	if length == 0 {
		return entries
	}
	return append(entries, record.Entry{Record: record.Record{Name: name, Length: length}})
}

// A name that is extended by afterName precedes all later names, and a directory that
// is extended by afterDirectory follows all of its names. No UTF-8 name contains the byte 0xff.
const afterName, afterDirectory = "\x00", "\xff"

// A page that has reached likelyFullPageCount names gets its memory at once.
const likelyFullPageCount = 128

// addNames lists one page. It seeks past each name and each directory, so its cost
// does not depend on how many runs or names those have.
func (s *Search) addNames(seekName func(table, string, protocol.TimeSpan) (string, bool), table table, appendEntries func(entries []record.Entry, name string) []record.Entry) {
	query := &s.Query
	isDelimited := query.Delimited && table == tableObjects
	var times protocol.TimeSpan
	if table == tableObjects {
		times = query.Times
	}
	cursor := max(query.After+afterName, query.Name)
	for count := 0; count < query.Limit && s.err == nil; {
		name, exists := seekName(table, cursor, times)
		if !exists || !strings.HasPrefix(name, query.Name) || s.lastName != "" && name > s.lastName {
			return
		}
		cursor = name + afterName
		earlierCount := len(s.entries)
		s.entries = appendEntries(s.entries, name)
		if len(s.entries) == earlierCount {
			continue
		}
		if slash := strings.IndexByte(name[len(query.Name):], '/'); isDelimited && slash >= 0 {
			name = name[:len(query.Name)+slash+1]
			s.entries = append(s.entries[:earlierCount], record.Entry{Record: record.Record{Name: name}})
			cursor = name + afterDirectory
		}
		if name <= query.After {
			s.entries = s.entries[:earlierCount]
			continue
		}
		count++
		if count == likelyFullPageCount {
			s.entries = slices.Grow(s.entries, query.Limit-count)
		}
		if count == query.Limit {
			s.lastName = name
		}
	}
}
