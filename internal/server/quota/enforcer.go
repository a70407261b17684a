// Package quota enforces the quotas of the cluster map. Each head decides alone, from its chain's
// count and the last reports of the other chains, so no write waits for the registry or for
// another chain. The price is an overshoot. See journal/quotas.md.
package quota

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// countInterval is how often the limits, the count and the demand are updated.
	countInterval = time.Second
	// maxMirroredCounts bounds those of all chains, which a restore adds to the cluster map.
	maxMirroredCounts = 4096
)

// Config holds the dependencies of an Enforcer.
type Config struct {
	Runtime *platform.TaskGroup
	// ClusterMap returns nil until the server has a map.
	ClusterMap func() *cluster.Map
	// FindRole returns the server's chain or cluster.MaxChainCount, and whether it serves as its head.
	FindRole func() (chain uint32, isHead bool)
	// CountUsage returns this chain's committed bytes for each of names. It blocks.
	CountUsage func(names []string) []protocol.QuotaUsage
	// FetchReport calls Enforcer.Report on server, with a timeout.
	FetchReport func(server cluster.Server) (protocol.QuotaReport, error)
}

// Enforcer is safe for concurrent use.
type Enforcer struct {
	Config
	// hasQuotas spares a cluster without quotas the mutex.
	hasQuotas atomic.Bool

	// mutex guards the fields below, and every account.
	mutex sync.Mutex
	// accounts are in the order of the map's quotas, and accountsByKey holds the same ones.
	accounts      []*account
	accountsByKey map[usage.Key]*account
}

// Admit charges a new write of sizeBytes to the quotas of a prefix or an object's name. It returns QuotaExceeded
// if one of their sizes is reached, or else Overloaded with a retry delay if a rate is. It does not block.
func (e *Enforcer) Admit(name string, isObject bool, sizeBytes uint64) *protocol.Error {
	if !e.hasQuotas.Load() {
		return nil
	}
	key := usage.SelectKey(name, isObject)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	accounts := make([]*account, 0, usage.Depth)
	if topLevel := e.accountsByKey[usage.Key{TopLevel: key.TopLevel}]; topLevel != nil {
		accounts = append(accounts, topLevel)
	}
	if instrument := e.accountsByKey[key]; instrument != nil && key.Instrument != "" {
		accounts = append(accounts, instrument)
	}
	for _, a := range accounts {
		if refusal := a.checkSize(); refusal != nil {
			return refusal
		}
	}
	// The instrument goes first, so that what its own rate refuses is no demand on that of its lab.
	for index := len(accounts) - 1; index >= 0; index-- {
		if refusal := accounts[index].checkRate(sizeBytes, e.Runtime.Now()); refusal != nil {
			return refusal
		}
	}
	for _, a := range accounts {
		a.charge(sizeBytes)
	}
	return nil
}

// RunCounts keeps the limits and this chain's usage current until Runtime is stopped.
// Every member does so, and is thus ready to become the head.
func (e *Enforcer) RunCounts() {
	for lastTime := e.Runtime.Now(); !e.Runtime.IsStopped(); e.Runtime.Sleep(countInterval) {
		now := e.Runtime.Now()
		e.updateAccounts(now.Sub(lastTime))
		lastTime = now
	}
}

func (e *Enforcer) updateAccounts(elapsed time.Duration) {
	m := e.ClusterMap()
	if m == nil || len(m.Quotas) == 0 && !e.hasQuotas.Load() {
		return
	}
	// The limits apply before the count, which can take a second.
	accounts := e.installQuotas(m.Quotas, elapsed)
	counts := e.CountUsage(m.ListQuotaNames())
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, a := range accounts {
		a.recordCount(counts[index])
	}
}

func (e *Enforcer) installQuotas(quotas []cluster.Quota, elapsed time.Duration) []*account {
	accounts, accountsByKey := make([]*account, len(quotas)), make(map[usage.Key]*account, len(quotas))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, quota := range quotas {
		key := selectQuotaKey(quota.Name)
		a := e.accountsByKey[key]
		if a == nil {
			a = newAccount(quota.Name)
		}
		a.limits = quota
		a.updateDemand(elapsed)
		accounts[index], accountsByKey[key] = a, a
	}
	e.accounts, e.accountsByKey = accounts, accountsByKey
	e.hasQuotas.Store(len(quotas) > 0)
	return accounts
}

// selectQuotaKey differs from usage.SelectKey for a prefix of an object's blobs, whose quota must not replace that of its lab.
func selectQuotaKey(name string) usage.Key {
	topLevel, instrument, _ := strings.Cut(name, "/")
	return usage.Key{TopLevel: topLevel, Instrument: instrument}
}

// Report returns this chain's part of every quota. It does not block.
func (e *Enforcer) Report() (report protocol.QuotaReport) {
	report.Chain, report.IsHead = e.FindRole()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.accounts {
		local := a.local
		// Another member lacks the writes since its last count.
		local.IsLowerBound = local.IsLowerBound || !report.IsHead
		report.Usages = append(report.Usages, local)
	}
	return report
}

// ListLargestCounts returns this chain's bytes by the name of a quota, for the mirror. It does not block.
func (e *Enforcer) ListLargestCounts() map[string]uint64 {
	usages := slices.DeleteFunc(e.Report().Usages, func(local protocol.QuotaUsage) bool { return local.Bytes == 0 })
	if len(usages) == 0 {
		return nil
	}
	slices.SortStableFunc(usages, func(a, b protocol.QuotaUsage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	counts := map[string]uint64{}
	for _, local := range usages[:min(len(usages), maxMirroredCounts/len(e.ClusterMap().Chains))] {
		counts[local.Name] = local.Bytes
	}
	return counts
}

// ListStatuses returns nothing unless the server is a head, because only that knows the other chains' usage.
func (e *Enforcer) ListStatuses() (statuses []protocol.QuotaStatus) {
	if _, isHead := e.FindRole(); !isHead {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.accounts {
		statuses = append(statuses, protocol.QuotaStatus{Quota: a.limits, UsedBytes: a.sumUsedBytes(), SizeRefusalCount: a.sizeRefusalCount, RateRefusalCount: a.rateRefusalCount})
	}
	return statuses
}
