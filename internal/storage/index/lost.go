package index

import (
	"errors"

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
