package cluster

import "slices"

const (
	// ZeroWeight is how a map stores the weight 0, which released clients would refuse.
	ZeroWeight = 1e-9
	// Free space gives a chain at most about maxSpaceFactor times the share of its weight, so
	// that one new chain does not get the load of many old ones. See journal/free-space.md.
	maxSpaceFactor     = 2
	boundingRoundCount = 8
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
// weight and to the square of the free part of the capacity, so that the chains become full at about
// the same time even if clients prefer some. It is 0 only for a closed chain, and the sum is 1.
func ComputeShares(chains []Chain) []float64 {
	// The command refuses to close the last chain, but a program may have written the map.
	hasOpenChain := slices.ContainsFunc(chains, func(chain Chain) bool { return !chain.IsClosed() })
	weights := make([]float64, len(chains))
	shares := make([]float64, len(chains))
	for index := range chains {
		if chain := &chains[index]; !chain.IsClosed() || !hasOpenChain {
			freePercent := float64(max(100-chain.UsedPercent, 1))
			weights[index] = chain.Weight
			shares[index] = chain.Weight * freePercent * freePercent
		}
	}
	normalize(weights)
	// Each round passes what the bound takes from some chains to the others.
	for range boundingRoundCount {
		normalize(shares)
		for index := range shares {
			shares[index] = min(shares[index], maxSpaceFactor*weights[index])
		}
	}
	normalize(shares)
	return shares
}

// normalize scales values so that their sum is 1.
func normalize(values []float64) {
	var sum float64
	for _, value := range values {
		sum += value
	}
	for index := range values {
		values[index] /= sum
	}
}
