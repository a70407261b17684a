package cluster

import "github.com/rivenmoor/chainstore/internal/base/rangeset"

// ListWaivedRanges returns the lost ranges of the log of epochNumber whose proof an operator has waived.
func (c *Chain) ListWaivedRanges(epochNumber uint64) (ranges rangeset.Set) {
	for _, lost := range c.LostRanges {
		if lost.Epoch == epochNumber && lost.WaiveProof {
			ranges = ranges.Add(lost.Range)
		}
	}
	return ranges
}
