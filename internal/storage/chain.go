package storage

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// Chain is what a store needs to know of the protocol's state. A nil function reports nothing.
// The store calls none of them before Recover, and none may block or call the store.
type Chain struct {
	// MayHaveImitations reports whether a payload in log may be a valid batch for its position.
	MayHaveImitations func(log cluster.EpochID) bool
	// FindCommittedLength is called without a mutex of the store, and only by the archiver, a repair or ReadWrites.
	FindCommittedLength func(log cluster.EpochID) CommittedLength
	// ListFinalLengths returns the current value of the argument of Recover. It may be called before Recover has returned.
	ListFinalLengths func() map[cluster.EpochID]uint64
	// ListWaived returns the lost ranges of a log that were ever waived. Only Lookup and ReadCached call it, and it must take no lock.
	ListWaived func(epochNumber uint64) rangeset.Set
}

func (c Chain) withDefaults() Chain {
	if c.MayHaveImitations == nil {
		c.MayHaveImitations = func(cluster.EpochID) bool { return false }
	}
	if c.FindCommittedLength == nil {
		c.FindCommittedLength = func(cluster.EpochID) CommittedLength { return CommittedLength{} }
	}
	if c.ListFinalLengths == nil {
		c.ListFinalLengths = func() map[cluster.EpochID]uint64 { return nil }
	}
	if c.ListWaived == nil {
		c.ListWaived = func(uint64) rangeset.Set { return nil }
	}
	return c
}
