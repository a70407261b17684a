package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// RetainedNames holds the object names, keys and request IDs of one log whose catalog rows no file reproduces.
// It is immutable, and nil is the empty set.
type RetainedNames struct {
	names []protocol.RetainedName
	// digests maps a rangeset.Range to the result of ComputeDigest.
	digests sync.Map
}

// CollectRetainedNames returns the names of the catalog rows that isDropped selects.
func CollectRetainedNames(rows Iterator, isDropped func(key []byte, run *Run) bool) (map[cluster.EpochID][]protocol.RetainedName, error) {
	names := map[cluster.EpochID][]protocol.RetainedName{}
	// The earlier tables have byte ranges, to which no waiver applies.
	for isValid := rows.SeekGE([]byte{byte(tableObjects)}); isValid && rows.Key()[0] < FirstUnusedTable; isValid = rows.Next() {
		key := rows.Key()
		run, err := decodeCatalogValue(rows.Value())
		if err != nil {
			return nil, err
		}
		if !isDropped(key, &run) {
			continue
		}
		key = bytes.TrimSuffix(key, appendRunID(nil, &run))
		if table(key[0]) == tableObjects {
			key = key[:bytes.IndexByte(key, 0)+1]
		}
		batches := rangeset.Range{Start: run.FirstBatchEnd - batch.Alignment, End: run.LastBatchEnd}
		names[run.Log] = append(names[run.Log], protocol.RetainedName{Key: bytes.Clone(key), Range: batches})
	}
	return names, rows.Error()
}

func compareRetainedNames(a, b protocol.RetainedName) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Range.Start, b.Range.Start), cmp.Compare(a.Range.End, b.Range.End))
}

// NewRetainedNames takes ownership of names, which may be unsorted and have duplicates.
func NewRetainedNames(names []protocol.RetainedName) *RetainedNames {
	if len(names) == 0 {
		return nil
	}
	slices.SortFunc(names, compareRetainedNames)
	return &RetainedNames{names: slices.CompactFunc(names, func(a, b protocol.RetainedName) bool { return compareRetainedNames(a, b) == 0 })}
}

// List returns the names in order. The caller must not modify the slice.
func (r *RetainedNames) List() []protocol.RetainedName {
	if r == nil {
		return nil
	}
	return r.names
}

// ComputeDigest covers the names whose records may be in logRange.
func (r *RetainedNames) ComputeDigest(logRange rangeset.Range) (digest cluster.RowDigest) {
	if r == nil {
		return digest
	}
	if cached, isCached := r.digests.Load(logRange); isCached {
		return cached.(cluster.RowDigest)
	}
	hash := sha256.New()
	for _, name := range r.names {
		if name.Range.Overlaps(logRange) {
			hash.Write(codec.AppendVarint(codec.AppendVarint(codec.AppendString(nil, string(name.Key)), name.Range.Start), name.Range.End))
			digest.RowCount++
		}
	}
	if digest.RowCount > 0 {
		digest.SHA256 = hex.EncodeToString(hash.Sum(nil))
	}
	r.digests.Store(logRange, digest)
	return digest
}

// Locate returns the log ranges that had a record with the one name, key or request ID that query asks for.
func (r *RetainedNames) Locate(query *protocol.Query) rangeset.Set {
	switch query.Kind {
	case protocol.QueryObject:
		return r.locateKey(appendNameKey(nil, tableObjects, query.Name))
	case protocol.QueryRequest:
		return r.locateKey(appendRequestKey(nil, query.Key, query.Request))
	}
	return nil
}

func (r *RetainedNames) locateKey(key []byte) (ranges rangeset.Set) {
	for _, name := range r.listFrom(key) {
		if !bytes.Equal(name.Key, key) {
			break
		}
		ranges = ranges.Add(name.Range)
	}
	return ranges
}

func (r *RetainedNames) listFrom(key []byte) []protocol.RetainedName {
	first, _ := slices.BinarySearchFunc(r.List(), protocol.RetainedName{Key: key}, compareRetainedNames)
	return r.List()[first:]
}

func (r *RetainedNames) seekName(table table, from string, _ protocol.TimeSpan) (string, bool) {
	names := r.listFrom(appendNameBound(nil, table, from))
	if len(names) == 0 {
		return "", false
	}
	return decodeName(table, names[0].Key)
}

// AddRetainedNames follows the other sources of a listing of objects. It adds an unreadable
// entry for each of names, those of log, whose record is visible and outside identified.
func (s *Search) AddRetainedNames(names *RetainedNames, log cluster.EpochID, identified rangeset.Set) {
	s.addNames(names.seekName, tableObjects, func(entries []record.Entry, name string) []record.Entry {
		missing := names.locateKey(appendNameKey(nil, tableObjects, name)).Intersect(identified.Gaps(rangeset.Range{End: s.VisibleLength(log)}))
		if len(missing) == 0 || !s.Query.Interval.ContainsBatch(log, missing[0].End) || slices.ContainsFunc(entries, func(entry record.Entry) bool { return entry.Name == name && entry.Location.Log == log }) {
			return entries
		}
		return append(entries, newUnreadableEntry(&Run{Log: log, LastBatchEnd: missing[0].End}, name))
	})
}
