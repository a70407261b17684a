package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/history"
)

// faultPeriods holds the times at which one kind of fault was active.
type faultPeriods []faultPeriod

type faultPeriod struct{ start, end time.Duration }

// recordPeriod adds the duration of run to periods.
func (s *simulation) recordPeriod(periods *faultPeriods, run func()) {
	index := len(*periods)
	*periods = append(*periods, faultPeriod{s.Now(), math.MaxInt64})
	run()
	(*periods)[index].end = s.Now()
}

// recordInstant adds a fault without a duration to periods.
func (s *simulation) recordInstant(periods *faultPeriods) {
	*periods = append(*periods, faultPeriod{s.Now(), s.Now()})
}

func (p faultPeriods) overlaps(start, end time.Duration) bool {
	return slices.ContainsFunc(p, func(period faultPeriod) bool { return period.start <= end && period.end >= start })
}

// affects reports whether a fault was active at or after start, or so shortly before it that recovery may be incomplete.
func (p faultPeriods) affects(start time.Duration) bool {
	return p.overlaps(start-history.RecoveryTimeout, math.MaxInt64)
}
