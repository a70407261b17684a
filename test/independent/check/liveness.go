package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
)

// resumeTimeout is the time after the end of a fault in which appends must succeed.
const resumeTimeout = 15 * time.Second

// checkLiveness requires that no append or put fails or waits once resumeTimeout has passed without a fault.
func (x *index) checkLiveness(verdict *Verdict) {
	var probes operations
	for _, operation := range slices.Concat(x.byKind[history.Append], x.byKind[history.Put]) {
		if operation.IsProbe {
			probes = append(probes, operation)
		}
		if operation.HasShortTimeout || !x.isAfterRecovery(operation.End) {
			continue
		}
		verdict.require(!operation.Outcome.IsTransient(), "the write failed more than %s after any fault: %v", resumeTimeout, operation)
		verdict.require(operation.End.Sub(operation.Start) <= resumeTimeout, "the write was waiting %s after any fault: %v", resumeTimeout, operation)
	}
	// A probe skips a full chain, and gets a receipt from another. No fault fills a disk.
	for _, report := range x.byKind[history.EpochReport] {
		if report.IsFull {
			verdict.require(!x.isAfterRecovery(report.End), "the chain was full more than %s after any fault: %v", resumeTimeout, report)
		}
	}
	x.checkProbes(verdict, groupByName(probes))
}

// isAfterRecovery reports whether instant is more than resumeTimeout after every earlier fault.
func (x *index) isAfterRecovery(instant time.Time) bool {
	return x.isBefore(x.findLastFaultEnd(instant).Add(resumeTimeout), instant)
}

// checkProbes requires a receipt from each chain within resumeTimeout after each fault,
// unless the next fault or the end of the load comes first.
func (x *index) checkProbes(verdict *Verdict, probesByPrefix map[string]operations) {
	var slowest time.Duration
	undecidedCount := 0
	for _, fault := range x.Faults {
		deadline := fault.End.Add(resumeTimeout + x.ClockSkew)
		for prefix, probes := range probesByPrefix {
			first := slices.IndexFunc(probes, func(probe *history.Operation) bool {
				return probe.Outcome == history.OK && x.isBefore(fault.End, probe.Start)
			})
			hasResumed := first >= 0 && !probes[first].End.After(deadline)
			wasProbing := probes[0].Start.Before(deadline) && probes[len(probes)-1].End.After(deadline)
			if !hasResumed && (!wasProbing || x.findLastFaultEnd(deadline).After(fault.End)) {
				undecidedCount++
				continue
			}
			verdict.require(hasResumed, "prefix=%s had no receipt within %s after fault=%s, which ended at %s", prefix, resumeTimeout, fault.Name, fault.End)
			if hasResumed {
				slowest = max(slowest, probes[first].End.Sub(fault.End))
			}
		}
	}
	verdict.Note = fmt.Sprintf("slowest_probe=%s undecided_probes=%d", slowest.Round(time.Millisecond), undecidedCount)
}

// findLastFaultEnd returns the latest end of the faults that may have started before instant, or the zero time.
func (x *index) findLastFaultEnd(instant time.Time) time.Time {
	var latest time.Time
	for _, fault := range x.Faults {
		if !fault.IsLoadOnly && !x.isBefore(instant, fault.Start) && fault.End.After(latest) {
			latest = fault.End
		}
	}
	return latest
}

func (x *index) checkRecovery(verdict *Verdict) {
	for _, fault := range x.Faults {
		verdict.require(fault.RecoveryError == "", "after fault=%s: %s", fault.Name, fault.RecoveryError)
	}
}
