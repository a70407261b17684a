package accounting

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/format/usage"
)

const checkpointVersion = 1

// tally is the state of the count.
//
// Invariant: table holds exactly the writes in the counted ranges, and those are committed.
type tally struct {
	table   *usage.Table
	counted map[cluster.EpochID]rangeset.Set
}

func newTally() tally { return tally{&usage.Table{}, map[cluster.EpochID]rangeset.Set{}} }

// encode returns the version (1 byte), the table, and then for each log its epoch number and
// checksum (8 bytes each), its range count, and each range's start and end (varints).
func (t tally) encode() []byte {
	data := t.table.Append([]byte{checkpointVersion}, nil)
	for _, log := range slices.SortedFunc(maps.Keys(t.counted), func(a, b cluster.EpochID) int { return cmp.Compare(a.Number, b.Number) }) {
		data = codec.AppendVarint(record.AppendLog(data, log), uint64(len(t.counted[log])))
		for _, r := range t.counted[log] {
			data = codec.AppendVarint(codec.AppendVarint(data, r.Start), r.End)
		}
	}
	return data
}

func decodeTally(data []byte) (tally, error) {
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint8(); version != checkpointVersion {
		return tally{}, fmt.Errorf("format version is %d, expected %d", version, checkpointVersion)
	}
	t := newTally()
	t.table = usage.ReadTable(decoder)
	for len(decoder.Remaining()) > 0 && decoder.Err() == nil {
		log := record.ReadLog(decoder)
		for count := decoder.ReadVarint(); count > 0 && decoder.Err() == nil; count-- {
			t.counted[log] = t.counted[log].Add(rangeset.Range{Start: decoder.ReadVarint(), End: decoder.ReadVarint()})
		}
	}
	return t, decoder.Err()
}

// isContradictedBy reports whether t has writes that history has given up, as a rebuild of the registry can.
func (t tally) isContradictedBy(history *cluster.History) bool {
	for log, ranges := range t.counted {
		if history.Contradicts(log) || history.IsFinal(log) && len(ranges) > 0 && ranges[len(ranges)-1].End > history.VisibleLength(log, 0) {
			return true
		}
	}
	return false
}
