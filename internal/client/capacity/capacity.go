// Package capacity derives from the servers' write rates how many chains a cluster needs.
package capacity

import (
	"maps"
	"math"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// plannedChainBytesPerSecond is the load per chain that docs/capacity.md plans for.
	plannedChainBytesPerSecond = 100e6
	// LowSpaceFraction is the usage from which a chain does not count as having space.
	LowSpaceFraction = 0.9
)

// IsOpen reports whether a chain with these properties takes a share of a peak.
func IsOpen(isFull bool, weight float64, usedPercent int) bool {
	return !isFull && weight > 0 && usedPercent < 100*LowSpaceFraction
}

// ChainPeak is the highest rate of a chain on one day, according to the server called ServerName.
type ChainPeak struct {
	ServerName     string
	BytesPerSecond uint64
	// WindowRates is nil until that server has sent them.
	WindowRates []uint32
}

// Peak is the highest recent rate of a cluster.
type Peak struct {
	protocol.PeakRate
	// Chains has the peaks of that day, in the order of the chains' IDs.
	Chains []ChainPeak
	// NeededChainCount credits a chain with the planned rate, or with the best that one has shown.
	NeededChainCount int
}

// FindPeak takes the rate of a day from measured, or else its upper bound, the sum of the chains' peaks.
func FindPeak(servers []protocol.ServerStatus, measured map[int64]uint64) (highest Peak) {
	peaksByDay := map[int64]map[uint32]ChainPeak{}
	chainRate := uint64(plannedChainBytesPerSecond)
	for _, server := range servers {
		for _, peak := range server.PeakRates {
			if server.Projection == nil || peak.BytesPerSecond <= peaksByDay[peak.Day][server.Projection.Chain].BytesPerSecond {
				continue
			}
			if peaksByDay[peak.Day] == nil {
				peaksByDay[peak.Day] = map[uint32]ChainPeak{}
			}
			peaksByDay[peak.Day][server.Projection.Chain] = ChainPeak{ServerName: server.Name, BytesPerSecond: peak.BytesPerSecond}
			chainRate = max(chainRate, peak.BytesPerSecond)
		}
	}
	for _, day := range slices.Sorted(maps.Keys(peaksByDay)) {
		peak := Peak{PeakRate: protocol.PeakRate{Day: day}}
		for _, chainID := range slices.Sorted(maps.Keys(peaksByDay[day])) {
			peak.Chains = append(peak.Chains, peaksByDay[day][chainID])
			peak.BytesPerSecond += peaksByDay[day][chainID].BytesPerSecond
		}
		if rate, isMeasured := measured[day]; isMeasured {
			peak.BytesPerSecond = rate
		}
		if peak.BytesPerSecond > highest.BytesPerSecond {
			highest = peak
		}
	}
	highest.NeededChainCount = int(math.Ceil(float64(highest.BytesPerSecond) / float64(chainRate)))
	return highest
}

// ComputeSimultaneousRate returns the highest sum of the rates of chains in one window. A chain
// without WindowRates counts with its peak in every window.
func ComputeSimultaneousRate(chains []ChainPeak) uint64 {
	sums := make([]uint64, protocol.RateWindowsPerDay)
	for _, chain := range chains {
		for index := range sums {
			if len(chain.WindowRates) == len(sums) {
				sums[index] += uint64(chain.WindowRates[index])
			} else {
				sums[index] += chain.BytesPerSecond
			}
		}
	}
	return slices.Max(sums)
}
