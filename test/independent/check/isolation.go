package check

import "github.com/rivenmoor/chainstore/test/independent/history"

// checkIsolation requires that each chain keeps its epoch, and that no append fails, while the only disturbance is load.
func (x *index) checkIsolation(verdict *Verdict) {
	for _, period := range x.Faults {
		if !period.IsLoadOnly {
			continue
		}
		firstEpochs := map[int]uint64{}
		for _, report := range listWithin(x.byKind[history.EpochReport], period) {
			if firstEpochs[report.Chain] == 0 {
				firstEpochs[report.Chain] = report.Epoch
			}
			verdict.require(report.Epoch == firstEpochs[report.Chain],
				"chain=%d went from epoch=%d to epoch=%d during %s: %v", report.Chain, firstEpochs[report.Chain], report.Epoch, period.Name, report)
		}
		for _, operation := range listWithin(x.byKind[history.Append], period) {
			if !operation.HasShortTimeout {
				verdict.require(!operation.Outcome.IsTransient(), "the append failed during %s: %v", period.Name, operation)
			}
		}
	}
}

// listWithin returns the candidates that started and ended in period.
func listWithin(candidates operations, period *history.Fault) operations {
	var selected operations
	for _, candidate := range candidates {
		if !candidate.Start.Before(period.Start) && !candidate.End.After(period.End) {
			selected = append(selected, candidate)
		}
	}
	return selected
}
