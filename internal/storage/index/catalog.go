package index

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// table is the first byte of a catalog key.
type table byte

const (
	tableChunks table = iota
	tableReservations
	tableObjects
	tableKeys
	tableSequences

	// The tables below namedTableCount are keyed by name.
	namedTableCount = tableKeys
)

// FirstUnusedTable is the lowest first byte of a catalog key that no index uses.
const FirstUnusedTable = byte(tableSequences) + 1

func selectTable(kind record.Kind) (_ table, isNamed bool) {
	switch kind {
	case record.KindAppend, record.KindWrite:
		return tableChunks, true
	case record.KindReserve:
		return tableReservations, true
	default:
		return tableObjects, kind == record.KindObject
	}
}

// appendNameKey ends name with a zero byte, which no valid name contains.
func appendNameKey(key []byte, table table, name string) []byte {
	return append(append(append(key, byte(table)), name...), 0)
}

func appendRequestKey(key []byte, digest record.Digest, request record.RequestID) []byte {
	if digest != (record.Digest{}) {
		return append(append(key, byte(tableKeys)), digest[:]...)
	}
	return binary.BigEndian.AppendUint64(append(append(key, byte(tableSequences)), request.Writer[:]...), request.Sequence)
}

// CutKeyPrefix reports whether a catalog key is that of an idempotency key, and returns the part that its rows share.
func CutKeyPrefix(key []byte) (prefix []byte, isKey bool) {
	const prefixBytes = 1 + len(record.Digest{})
	if len(key) < prefixBytes || table(key[0]) != tableKeys {
		return nil, false
	}
	return key[:prefixBytes], true
}

// appendRunID makes a key unique, so that no insertion replaces another run's row.
func appendRunID(key []byte, run *Run) []byte {
	key = codec.AppendUint64(codec.AppendVarint(key, run.Log.Number), run.Log.Checksum)
	return run.appendPackLength(codec.AppendVarint(codec.AppendVarint(key, run.ExtentStart/batch.Alignment), run.Offset))
}

// Iterator reads catalog rows in key order. A method that moves it reports whether
// it is on a row; after a failure that is false, and Error and Close return the
// failure. Key and Value are valid until the next move.
type Iterator interface {
	SeekGE(key []byte) bool
	// SeekPrefixGE is SeekGE for a result of CutKeyPrefix. It and Next may then end at the first row without that prefix.
	SeekPrefixGE(prefix []byte) bool
	SeekLT(key []byte) bool
	Next() bool
	Prev() bool
	Key() []byte
	Value() []byte
	Error() error
	Close() error
}

// catalogSource finds runs in the catalog. It keeps the first failure in err.
type catalogSource struct {
	rows Iterator
	err  error
	// Unless bound is empty, rows is on the first row whose key is at least bound. key is a buffer.
	bound, key []byte
}

// seek is SeekGE. A listing mostly asks for the row that rows is on, and a seek would visit every level of the catalog.
func (c *catalogSource) seek(key []byte) bool {
	if len(c.bound) > 0 && bytes.Compare(c.bound, key) <= 0 && bytes.Compare(key, c.rows.Key()) <= 0 {
		return true
	}
	c.bound = c.bound[:0]
	return c.rows.SeekGE(key)
}

// check records the failure of a move, which a later seek would clear.
func (c *catalogSource) check(isValid bool) bool {
	if !isValid && c.err == nil {
		c.err = c.rows.Error()
	}
	return isValid && c.err == nil
}

// visitRows reports whether it has ended on a row without prefix.
func (c *catalogSource) visitRows(prefix []byte, isValid bool, move func(Iterator) bool, visit func(Run) bool) (isOnOtherRow bool) {
	c.bound = c.bound[:0]
	for ; c.check(isValid) && bytes.HasPrefix(c.rows.Key(), prefix); isValid = move(c.rows) {
		var run Run
		if run, c.err = decodeCatalogValue(c.rows.Value()); c.err != nil || !visit(run) {
			return false
		}
	}
	return isValid && c.err == nil
}

func (c *catalogSource) seekName(table table, from string, _ protocol.TimeSpan) (string, bool) {
	c.key = appendNameBound(c.key[:0], table, from)
	if !c.check(c.seek(c.key)) {
		return "", false
	}
	c.bound = append(c.bound[:0], c.key...)
	return decodeName(table, c.rows.Key())
}

// appendNameBound appends the lowest key of table whose name is at least from.
func appendNameBound(key []byte, table table, from string) []byte {
	// A name is followed by a zero byte, so a bound that contains one needs a larger byte.
	before, _, hasZero := strings.Cut(from, "\x00")
	key = append(append(key, byte(table)), before...)
	if hasZero {
		return append(key, 1)
	}
	return key
}

func decodeName(table table, key []byte) (_ string, isInTable bool) {
	if key[0] != byte(table) {
		return "", false
	}
	name, _, _ := bytes.Cut(key[1:], []byte{0})
	return string(name), true
}

func (c *catalogSource) visitRuns(table table, name string, offset uint64, visit func(Run) bool) {
	c.key = binary.BigEndian.AppendUint64(appendNameKey(slices.Grow(c.key[:0], len(name)+10), table, name), offset+1)
	prefix := c.key[:len(c.key)-8]
	isListing := len(c.bound) > 0
	if c.visitRows(prefix, c.seek(c.key), Iterator.Next, visit) && isListing {
		c.bound = append(append(c.bound, prefix[:len(prefix)-1]...), 1)
	}
}

func (c *catalogSource) visitChunkRunsBackward(name string, visit func(Run) bool) {
	prefix := appendNameKey(nil, tableChunks, name)
	c.visitRows(prefix, c.rows.SeekLT(binary.BigEndian.AppendUint64(prefix, math.MaxUint64)), Iterator.Prev, visit)
}

func (c *catalogSource) visitRequestRuns(query *protocol.Query, visit func(Run) bool) {
	prefix := appendRequestKey(nil, query.Key, query.Request)
	seek := c.rows.SeekGE
	if _, isKey := CutKeyPrefix(prefix); isKey {
		seek = c.rows.SeekPrefixGE
	}
	c.visitRows(prefix, seek(prefix), Iterator.Next, visit)
}
