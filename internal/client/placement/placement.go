// Package placement decides which chain takes an append. It does no I/O.
package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// LargeBlobBytes is the size from which concurrent blobs spread over chains.
	LargeBlobBytes = 256 << 10
	// spreadBytes in flight to a chain send the next large blob to another one.
	spreadBytes = 8 << 20
)

// Rank returns the IDs of the chains that take new data in the order in which name prefers them,
// by weighted rendezvous hashing. A chain is first for a share of all names that is proportional to
// its result in cluster.ComputeShares. Adding one of equal use does not reorder the others.
func Rank(chains []cluster.Chain, name []byte) []uint32 {
	nameHash := uint64(checksum.Compute(name))
	ranking := make([]uint32, 0, len(chains))
	costs := make([]float64, len(chains))
	for index, share := range cluster.ComputeShares(chains) {
		if share == 0 {
			continue
		}
		// The minimum of exponential variables with rates w(i) is the i-th with
		// probability w(i) / sum(w).
		uniform := (float64(mixBits(nameHash^mixBits(uint64(index)+1))>>12) + 0.5) / (1 << 52)
		ranking = append(ranking, uint32(index))
		costs[index] = -math.Log(uniform) / share
	}
	slices.SortFunc(ranking, func(a, b uint32) int { return cmp.Or(cmp.Compare(costs[a], costs[b]), cmp.Compare(a, b)) })
	return ranking
}

// mixBits is the finalizer of SplitMix64. A CRC alone is linear, which would
// correlate the costs of different chains.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Condition is one client's knowledge of a chain. The zero value is a healthy, idle chain.
type Condition struct {
	// IsImpaired is true for a chain that is read-only, or was recently stalled,
	// overloaded, full or in an epoch change.
	IsImpaired bool
	// IsCongested is true for a chain that answers, but late.
	IsCongested bool
	// IsDegraded is true for a chain with 2 members.
	IsDegraded bool
	// InFlightBytes counts the client's own appends.
	InFlightBytes int
}

// Choose returns the index in a ranking of chainCount chains that takes a blob of
// sizeBytes. It calls describe only for the indexes that it considers.
//
// The first chain that is neither impaired nor congested is chosen, with two exceptions. A degraded
// one yields to the next if that has 3 members; the search ends there, or a rack
// failure would send all load to the few intact chains. A large blob skips chains
// that this client already keeps busy. A congested chain is the last resort.
func Choose(chainCount, sizeBytes int, describe func(index int) Condition) int {
	best := 0
	bestBytes := math.MaxInt
	hasCongested := false
	for index := 0; index < chainCount; index++ {
		condition := describe(index)
		if condition.IsCongested && !condition.IsImpaired && !hasCongested && bestBytes == math.MaxInt {
			best = index
			hasCongested = true
		}
		if condition.IsImpaired || condition.IsCongested {
			continue
		}
		if condition.IsDegraded && bestBytes == math.MaxInt && index+1 < chainCount {
			if next := describe(index + 1); !next.IsImpaired && !next.IsCongested && !next.IsDegraded {
				index++
				condition = next
			}
		}
		if sizeBytes < LargeBlobBytes || condition.InFlightBytes < spreadBytes {
			return index
		}
		if condition.InFlightBytes < bestBytes {
			best = index
			bestBytes = condition.InFlightBytes
		}
	}
	return best
}
