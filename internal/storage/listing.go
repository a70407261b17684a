package storage

import (
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// listObjects runs search, a QueryObjects. The catalog comes first, since a full page of it ends the search of the other sources early.
func (s *Store) listObjects(search *index.Search, builders []*index.Builder, handle *catalog.Handle) ([]record.Entry, error) {
	if handle == nil {
		return nil, catalog.ErrNotReady
	}
	retainedLogs := s.ListRetainedLogs()
	// Any object makes a directory appear, and a retained name is unreadable only if no source has its record.
	if search.Query.Delimited || len(retainedLogs) > 0 {
		search.Query.Times = protocol.TimeSpan{}
	}
	search.ListDamaged = func(log cluster.EpochID) rangeset.Set { return s.State(log).Damaged }
	rows, selection, err := s.extents.NewObjectIterator(handle, &search.Query)
	if err == nil {
		search.Selection = selection
		err = errors.Join(search.AddCatalog(rows), rows.Close())
	}
	if err != nil {
		handle.Suspect(s.newCatalogRead(handle, search.Query, search.VisibleLength))
		return nil, fmt.Errorf("catalog %s: %w", handle.Directory, err)
	}
	for _, builder := range builders {
		search.AddBuilder(builder)
	}
	search.AddSupplements()
	for _, log := range retainedLogs {
		state := s.State(log)
		search.AddRetainedNames(state.RetainedNames, log, state.ListIdentified())
	}
	return search.Finish()
}
