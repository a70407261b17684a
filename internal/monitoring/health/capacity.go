package health

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
)

// plannedChainBytesPerSecond is the load per chain that docs/capacity.md plans for.
const plannedChainBytesPerSecond = 100e6

// findRecentPeak returns the highest sum of the chains' peaks of one day, and the highest peak of one chain.
func findRecentPeak(status client.Status) (clusterRate, chainRate uint64) {
	type chainDay struct {
		chain uint32
		day   int64
	}
	rates := map[chainDay]uint64{}
	for _, server := range status.Servers {
		for _, peak := range server.PeakRates {
			if server.Projection != nil {
				key := chainDay{server.Projection.Chain, peak.Day}
				rates[key] = max(rates[key], peak.BytesPerSecond)
			}
		}
	}
	sums := map[int64]uint64{}
	for key, rate := range rates {
		sums[key.day] += rate
		clusterRate = max(clusterRate, sums[key.day])
		chainRate = max(chainRate, rate)
	}
	return clusterRate, chainRate
}

// findCapacityProblems warns before the chains with space are too few for the recent peak. A
// chain is credited with the planned rate, or with the best that one has shown. Chains that are
// only down count, because they have their own problem and adding chains is not its remedy.
func findCapacityProblems(status client.Status) []Problem {
	clusterRate, chainRate := findRecentPeak(status)
	neededCount := int(math.Ceil(float64(clusterRate) / max(float64(chainRate), plannedChainBytesPerSecond)))
	openCount := 0
	for _, chain := range status.Chains {
		if !chain.Full && chain.Weight > 0 && chain.UsedPercent < 100*lowSpaceFraction {
			openCount++
		}
	}
	if openCount >= neededCount {
		return nil
	}
	return []Problem{{Condition{"too few chains", SeverityWarning}, fmt.Sprintf(
		"the last week's peak of %s/s needs %d chains with space, but %d have a weight above 0 and are under %.0f%% full. Add %d:\nchainstore admin add-chain SERVER...",
		humanize.Bytes(clusterRate), neededCount, openCount, 100*lowSpaceFraction, neededCount-openCount)}}
}
