package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/client/capacity"
)

// findCapacityProblems warns before the chains with space are too few for the recent peak. Chains that are
// only down, or full from a member's failed archive disks, count, because they have their own problem and adding chains is not its remedy.
func findCapacityProblems(status client.Status) []Problem {
	peak := capacity.FindPeak(status.Servers, status.SimultaneousPeaks)
	neededCount := peak.NeededChainCount
	openCount := 0
	reports := IndexReports(status)
	for _, chain := range status.Chains {
		isFull := chain.Full && findFullMemberWithoutArchive(assessServers(chain, reports, nil)) == nil
		if capacity.IsOpen(isFull, chain.Weight, chain.UsedPercent) {
			openCount++
		}
	}
	if openCount >= neededCount {
		return nil
	}
	return []Problem{{Condition{"too few chains", SeverityWarning}, fmt.Sprintf(
		"the last week's peak of %s/s needs %d chains with space, but %d have a weight above 0 and are under %.0f%% full. Add %d:\nchainstore admin add-chain SERVER...",
		humanize.Bytes(peak.BytesPerSecond), neededCount, openCount, 100*lowSpaceFraction, neededCount-openCount)}}
}
