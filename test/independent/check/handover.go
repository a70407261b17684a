package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// checkHandovers requires that a key keeps its receipt once the receipt's chain has given all slots
// away. No fault excuses a miss then: the later owners need a proof of absence from that chain.
func (x *index) checkHandovers(verdict *Verdict) {
	reportsWithoutSlots := map[int]operations{}
	handoverCount := 0
	hadSlots := map[int]bool{}
	for _, report := range x.byKind[history.EpochReport] {
		if report.HasNoSlots {
			reportsWithoutSlots[report.Chain] = append(reportsWithoutSlots[report.Chain], report)
			if hadSlots[report.Chain] {
				handoverCount++
			}
		}
		hadSlots[report.Chain] = !report.HasNoSlots
	}
	for _, attempts := range x.groupByKey() {
		acknowledged := filterByOutcome(attempts, history.OK)
		if len(acknowledged) == 0 {
			continue
		}
		chain, _ := acknowledged[0].Receipt.ParseOrigin()
		for _, later := range acknowledged[1:] {
			if !x.hasReportBetween(reportsWithoutSlots[chain], acknowledged[0].End, later.Start) {
				continue
			}
			// A duplicate from before the handover leaves the key two receipts.
			isKnown := slices.ContainsFunc(acknowledged, func(earlier *history.Operation) bool {
				return earlier.Receipt == later.Receipt && !x.hasReportBetween(reportsWithoutSlots[chain], acknowledged[0].End, earlier.Start)
			})
			verdict.require(isKnown, "the key got a new receipt after a handover: %v after %v", later, acknowledged[0])
		}
	}
	verdict.Note = fmt.Sprintf("observed_handovers=%d", handoverCount)
}

// hasReportBetween reports whether one of reports started after start and ended before end.
func (x *index) hasReportBetween(reports operations, start, end time.Time) bool {
	ended := x.listEndedBefore(reports, end)
	return len(ended) > 0 && x.isBefore(start, ended[len(ended)-1].Start)
}
