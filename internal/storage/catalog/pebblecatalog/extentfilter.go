package pebblecatalog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// Each block and table records the range of the extents of its objects, so a listing by time skips most of them without
// an index of its own. Pebble shows a collector no values, and skips no table without the property. See journal/listings.md.

// extentProperty is stored in the tables.
const extentProperty = "chainstore.ExtentNumbers1"

func enableExtentFilters(options *pebble.Options) {
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, func() pebble.BlockPropertyCollector {
		return sstable.NewBlockIntervalCollector(extentProperty, extentMapper{}, nil)
	})
}

// extentMapper gives a deletion the number of the deleted row, so no row of a selected extent reappears.
type extentMapper struct{}

func (extentMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	number, isObject := index.FindExtentNumber(key.UserKey)
	if !isObject {
		return sstable.BlockInterval{}, nil
	}
	return sstable.BlockInterval{Lower: uint64(number), Upper: uint64(number) + 1}, nil
}

func (extentMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

type extentFilter struct{ selection *index.ObjectSelection }

func (extentFilter) Name() string { return extentProperty }

// Intersects decodes the interval itself, because Pebble's filter takes only one. That is empty, or its start and its length as varints.
func (f extentFilter) Intersects(property []byte) (bool, error) {
	if len(property) == 0 {
		return false, nil
	}
	first, firstBytes := binary.Uvarint(property)
	count, countBytes := binary.Uvarint(property[max(firstBytes, 0):])
	if firstBytes <= 0 || firstBytes+countBytes != len(property) || count == 0 {
		return false, fmt.Errorf("block property %x is no interval", property)
	}
	return f.selection.Overlaps(index.ExtentNumber(first), index.ExtentNumber(first+count-1)), nil
}

func (extentFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) {
	return false, errors.New("a catalog has no synthetic suffix")
}

func (c *database) NewObjectIterator(selection *index.ObjectSelection) (index.Iterator, error) {
	return c.newIterator(&pebble.IterOptions{UpperBound: selection.KeyLimit(), PointKeyFilters: []pebble.BlockPropertyFilter{extentFilter{selection}}})
}
