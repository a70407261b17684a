package pebblecatalog

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Nearly every idempotency key that a head looks up is absent, so each table has a Bloom filter of them. See journal/catalog-cost.md.
const (
	filterBitsPerKey = 10
	// A filter is read as a whole, so a table with more than maxFilteredKeys gets omittedFilter, which is shorter than any other.
	maxFilteredKeys = 300_000
	omittedFilter   = "\x00"
	// keySchemaBundleSize is that of Pebble's default schema.
	keySchemaBundleSize = 16
)

// enableKeyFilters keeps the comparer's name and order, so a catalog opens with and without it.
func enableKeyFilters(options *pebble.Options) {
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int {
		if prefix, isKey := index.CutKeyPrefix(key); isKey {
			return len(prefix)
		}
		return len(key)
	}
	// Columnar tables store each key divided by Split. Those of earlier releases are therefore read with the
	// default one, and new tables have row blocks, which do not depend on it.
	schema := colblk.DefaultKeySchema(pebble.DefaultComparer, keySchemaBundleSize)
	options.Comparer, options.KeySchema, options.KeySchemas = &comparer, schema.Name, sstable.MakeKeySchemas(&schema)
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.Levels[0].FilterPolicy = keyFilter{bloom.FilterPolicy(filterBitsPerKey)} // The other levels inherit it.
}

// keyFilter is a Bloom filter of the results of index.CutKeyPrefix.
type keyFilter struct{ bloom pebble.FilterPolicy }

// Name is stored in the tables. Pebble ignores a filter whose name it does not know.
func (keyFilter) Name() string { return "chainstore.KeyFilter1" }

func (f keyFilter) MayContain(kind pebble.FilterType, filter, key []byte) bool {
	prefix, isKey := index.CutKeyPrefix(key)
	return !isKey || len(filter) == len(omittedFilter) || f.bloom.MayContain(kind, filter, prefix)
}

func (f keyFilter) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	return &keyFilterWriter{bloom: f.bloom.NewWriter(kind)}
}

type keyFilterWriter struct {
	bloom    pebble.FilterWriter
	keyCount int
}

func (w *keyFilterWriter) AddKey(key []byte) {
	if prefix, isKey := index.CutKeyPrefix(key); isKey && w.keyCount <= maxFilteredKeys {
		w.keyCount++
		w.bloom.AddKey(prefix)
	}
}

func (w *keyFilterWriter) Finish(data []byte) []byte {
	if w.keyCount > maxFilteredKeys {
		return append(data, omittedFilter...)
	}
	return w.bloom.Finish(data)
}
