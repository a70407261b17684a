package quota

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// burstDuration of a chain's share of the rate is admitted at once.
	burstDuration = time.Second
	// maxRetryDelay keeps a waiting client's demand visible in every interval.
	maxRetryDelay = time.Second
)

// account is the state of one quota on one server. It does no I/O, and is not safe for concurrent use.
type account struct {
	limits cluster.Quota
	// local.Bytes is the last count of this chain, plus the bytes that were admitted since.
	local protocol.QuotaUsage
	// remotes holds the last report of each other chain, and the next two fields their sums.
	remotes      map[uint32]protocol.QuotaUsage
	remoteBytes  uint64
	remoteDemand float64

	// offeredBytes have reached the rate limit since the last updateDemand.
	offeredBytes uint64
	// debtBytes were admitted, and at debtTime not yet covered by the share of the rate.
	debtBytes float64
	debtTime  time.Time

	sizeRefusalCount, rateRefusalCount uint64
}

func newAccount(name string) *account {
	return &account{local: protocol.QuotaUsage{Name: name, IsLowerBound: true}, remotes: map[uint32]protocol.QuotaUsage{}}
}

func (a *account) sumUsedBytes() uint64 { return a.local.Bytes + a.remoteBytes }

// checkSize refuses a write only once the limit is reached, so the last write may cross it.
func (a *account) checkSize() *protocol.Error {
	if a.limits.Bytes == 0 || a.sumUsedBytes() < a.limits.Bytes {
		return nil
	}
	a.sizeRefusalCount++
	return protocol.Errorf(protocol.QuotaExceeded, "%q holds %d bytes, and its quota is %d; an operator can raise it with `chainstore admin set-quota`",
		a.limits.Name, a.sumUsedBytes(), a.limits.Bytes)
}

// computeShare returns the bytes per second that this chain may admit: what the other chains do not
// ask for, or else a part in proportion to the demand.
func (a *account) computeShare() float64 {
	limit, demand := float64(a.limits.BytesPerSecond), a.local.DemandBytesPerSecond
	if a.remoteDemand+demand <= limit {
		return limit - a.remoteDemand
	}
	return limit * demand / (demand + a.remoteDemand)
}

// checkRate admits a write of any size while the debt is small, so no blob is too large for a rate.
func (a *account) checkRate(sizeBytes uint64, now time.Time) *protocol.Error {
	if a.limits.BytesPerSecond == 0 {
		return nil
	}
	a.offeredBytes += sizeBytes
	share := a.computeShare()
	a.debtBytes = max(a.debtBytes-share*max(now.Sub(a.debtTime).Seconds(), 0), 0)
	a.debtTime = now
	excessBytes := a.debtBytes - share*burstDuration.Seconds()
	if excessBytes <= 0 {
		return nil
	}
	a.rateRefusalCount++
	refusal := protocol.Errorf(protocol.Overloaded, "the writes to %q exceed its quota of %d bytes per second", a.limits.Name, a.limits.BytesPerSecond)
	refusal.QuotaName = a.limits.Name
	refusal.RetryAfterMilliseconds = 1 + uint32(1000*min(excessBytes/share, maxRetryDelay.Seconds()))
	return refusal
}

func (a *account) charge(sizeBytes uint64) {
	a.local.Bytes += sizeBytes
	if a.limits.BytesPerSecond > 0 {
		a.debtBytes += float64(sizeBytes)
	}
}

// updateDemand averages the demand with that of the interval that has just ended.
func (a *account) updateDemand(elapsed time.Duration) {
	demand := float64(a.offeredBytes) / max(elapsed, countInterval).Seconds()
	a.local.DemandBytesPerSecond = (a.local.DemandBytesPerSecond + demand) / 2
	a.offeredBytes = 0
}

// mergeBytes lets only an exact count lower an earlier one.
func mergeBytes(earlier, later protocol.QuotaUsage) uint64 {
	if later.IsLowerBound {
		return max(earlier.Bytes, later.Bytes)
	}
	return later.Bytes
}

func (a *account) recordCount(count protocol.QuotaUsage) {
	a.local.Bytes = mergeBytes(a.local, count)
	a.local.IsLowerBound = count.IsLowerBound
}

func (a *account) recordRemote(chain uint32, usage protocol.QuotaUsage) {
	earlier := a.remotes[chain]
	usage.Bytes = mergeBytes(earlier, usage)
	a.remotes[chain] = usage
	a.remoteBytes += usage.Bytes - earlier.Bytes
	a.remoteDemand = max(a.remoteDemand+usage.DemandBytesPerSecond-earlier.DemandBytesPerSecond, 0)
}
