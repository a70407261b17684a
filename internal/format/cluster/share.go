package cluster

import "slices"

const (
	// ZeroWeight is how a map stores the weight 0, which released clients would refuse.
	ZeroWeight = 1e-9
	// Free space scales a chain's share within these factors of the mean. The upper bound keeps
	// one new chain from getting the load of many old ones. See journal/free-space.md.
	minSpaceFactor, maxSpaceFactor = 1.0 / 32, 2
)

// IsClosed reports whether an operator set the weight to 0, so that the chain takes no new data.
func (c *Chain) IsClosed() bool { return c.Weight <= ZeroWeight }

// NominalWeight returns the weight that the operator set.
func (c *Chain) NominalWeight() float64 {
	if c.IsClosed() {
		return 0
	}
	return c.Weight
}

// ComputeShares returns the part of new data that each chain should get. It is proportional to the
// weight and the free part of the capacity, so that the chains become full at about the same time.
// It is 0 only for a closed chain, and the sum is 1.
func ComputeShares(chains []Chain) []float64 {
	var weightSum, freeSum float64
	findFreePercent := func(chain *Chain) float64 { return float64(max(100-chain.UsedPercent, 1)) }
	for index := range chains {
		weightSum += chains[index].Weight
		freeSum += chains[index].Weight * findFreePercent(&chains[index])
	}
	// The command refuses to close the last chain, but a program may have written the map.
	hasOpenChain := slices.ContainsFunc(chains, func(chain Chain) bool { return !chain.IsClosed() })
	shares := make([]float64, len(chains))
	var shareSum float64
	for index := range chains {
		if chain := &chains[index]; !chain.IsClosed() || !hasOpenChain {
			shares[index] = chain.Weight * min(max(findFreePercent(chain)*weightSum/freeSum, minSpaceFactor), maxSpaceFactor)
			shareSum += shares[index]
		}
	}
	for index := range shares {
		shares[index] /= shareSum
	}
	return shares
}
