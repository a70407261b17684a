package index

import (
	"bytes"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// ExtentNumber follows from the key of an object's row, so the catalog can keep the lowest and the highest one of each block
// of rows, and skip blocks. It is stored there. Extents may share a number, but later ones normally have higher numbers.
type ExtentNumber uint64

// NumberExtent returns the number of the extent that starts at offset start of log. It is below 1<<63.
func NumberExtent(log cluster.EpochID, start uint64) ExtentNumber {
	const offsetBits = 38
	return ExtentNumber(log.Number<<offsetBits+start/batch.Alignment) &^ (1 << 63)
}

// FindExtentNumber returns the number of the extent of a catalog key, if that is an object's.
func FindExtentNumber(key []byte) (_ ExtentNumber, isObject bool) {
	if !isObjectKey(key) {
		return 0, false
	}
	_, rest, _ := bytes.Cut(key[1:], []byte{0})
	decoder := codec.NewDecoder(rest)
	decoder.ReadUint64() // The run's end offset.
	log := cluster.EpochID{Number: decoder.ReadVarint(), Checksum: decoder.ReadUint64()}
	return NumberExtent(log, decoder.ReadVarint()*batch.Alignment), true
}

// ObjectSelection names the rows of objects that an iterator must have. It may lack any other row, and may have deleted ones.
type ObjectSelection struct {
	// NamePrefix starts the names.
	NamePrefix string
	// Extents is sorted.
	Extents []ExtentNumber
}

// Overlaps reports whether s has an extent from first to last, inclusive.
func (s *ObjectSelection) Overlaps(first, last ExtentNumber) bool {
	position, _ := slices.BinarySearch(s.Extents, first)
	return position < len(s.Extents) && s.Extents[position] <= last
}

// KeyLimit returns a key above those of s.
func (s *ObjectSelection) KeyLimit() []byte {
	return appendNameBound(nil, tableObjects, s.NamePrefix+afterDirectory)
}
