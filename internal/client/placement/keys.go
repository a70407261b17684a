package placement

import (
	"math"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// shareTolerance is the part of the mean share by which a chain's slots may differ from its share of
// new data before any key is forwarded. A forward triples the commits of an append.
const shareTolerance = 0.25

// KeyBalancer selects the idempotency keys whose blobs leave the owner of their slot, so that every
// chain gets its result in cluster.ComputeShares. It selects as few as possible. It is immutable.
type KeyBalancer struct {
	// The slices are indexed by chain ID, and are nil if the slots match the shares. excessFractions holds
	// the part of its keys that a chain passes on, and deficits the part of all keys that it should receive.
	excessFractions, deficits []float64
	totalDeficit              float64
}

// NewKeyBalancer returns the balancer of a valid map.
func NewKeyBalancer(m *cluster.Map) *KeyBalancer {
	shares := cluster.ComputeShares(m.Chains)
	b := &KeyBalancer{excessFractions: make([]float64, len(shares)), deficits: make([]float64, len(shares))}
	var largestDifference float64
	for chain, slots := range m.ListOwnedSlots() {
		slotShare := float64(slots.Length()) / cluster.SlotCount
		difference := shares[chain] - slotShare
		largestDifference = max(largestDifference, math.Abs(difference))
		if difference < 0 {
			b.excessFractions[chain] = -difference / slotShare
		} else {
			b.deficits[chain] = difference
			b.totalDeficit += difference
		}
	}
	if largestDifference <= shareTolerance/float64(len(shares)) {
		return &KeyBalancer{}
	}
	return b
}

// SelectChain returns the chain that should store the blob of key, whose slot belongs to owner.
func (b *KeyBalancer) SelectChain(key []byte, owner uint32) uint32 {
	if b.deficits == nil {
		return owner
	}
	uniform := float64(mixBits(uint64(checksum.Compute(key)))>>11) / (1 << 53)
	if uniform >= b.excessFractions[owner] {
		return owner
	}
	remaining := uniform / b.excessFractions[owner] * b.totalDeficit
	for chain, deficit := range b.deficits {
		remaining -= deficit
		if remaining < 0 {
			return uint32(chain)
		}
	}
	return owner
}
