package manager

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/membership"
)

// maximumAdmissionInterval is less than the detection of a fault, which P5 allows for and an admission does not need.
const maximumAdmissionInterval = 2 * time.Second

// admissionBackoff limits the rate of a proposal that repeatedly fails to add a server to a
// one-member epoch. It never delays a proposal with another base or other servers.
type admissionBackoff struct {
	// base, plan and startTime are those of the last failure. base is nil before the first.
	base      *epoch.View
	plan      *membership.Plan
	startTime time.Time
	// interval counts from startTime, so it adds no delay to a proposal that failed slowly.
	interval time.Duration
}

func (b *admissionBackoff) isRetry(base *epoch.View, plan *membership.Plan) bool {
	return base == b.base && slices.Equal(plan.Members, b.plan.Members) && slices.Equal(plan.Reporters, b.plan.Reporters)
}

func (b *admissionBackoff) isDelaying(base *epoch.View, plan *membership.Plan, now time.Time) bool {
	return b.isRetry(base, plan) && now.Sub(b.startTime).Abs() < b.interval
}

func (b *admissionBackoff) recordFailure(base *epoch.View, plan *membership.Plan, startTime time.Time) {
	if base.Projection == nil || base.Projection.IsWritable() || len(plan.Members) < 2 {
		return
	}
	interval := proposalRetryDelay
	if b.isRetry(base, plan) {
		interval = min(2*b.interval, maximumAdmissionInterval)
	}
	*b = admissionBackoff{base: base, plan: plan, startTime: startTime, interval: interval}
}
