package extent

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// CommittedLength says how much of a log is committed, and may therefore be in a pack.
type CommittedLength struct {
	Bytes uint64
	// IsFinal is true if the log has a final seal.
	IsFinal bool
	// Lost holds the ranges that an operator has declared lost, so that no repair supplies them.
	Lost rangeset.Set
}

// Excludes reports whether the byte at offset will never be visible.
func (c CommittedLength) Excludes(offset uint64) bool { return c.IsFinal && offset >= c.Bytes }

// IsAbandoned reports whether each byte of ranges was declared lost or will never be visible.
func (c CommittedLength) IsAbandoned(ranges rangeset.Set) bool {
	needed := ranges.Subtract(c.Lost)
	return len(needed) == 0 || c.Excludes(needed[0].Start)
}
