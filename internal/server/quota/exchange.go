package quota

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// A head pauses between two rounds for minRoundInterval, or for intervalPerChain times the number of chains.
	minRoundInterval = 500 * time.Millisecond
	intervalPerChain = 50 * time.Millisecond
	fetchConcurrency = 16
	// Another member starts a round at only each standbyIntervalCount-th interval, so that it knows the other chains once it is the head.
	standbyIntervalCount = 10
)

// RunExchange fetches the other chains' reports while there are quotas, until Runtime is stopped.
func (e *Enforcer) RunExchange() {
	// headIndexes holds the index of each chain's last known head among its usable servers.
	var headIndexes []int
	var standbyDelay time.Duration
	for !e.Runtime.IsStopped() {
		ownChain, isHead := e.FindRole()
		if ownChain == cluster.MaxChainCount || !isHead && standbyDelay > 0 || !e.hasQuotas.Load() {
			standbyDelay -= minRoundInterval
			e.Runtime.Sleep(minRoundInterval)
			continue
		}
		chains := e.ClusterMap().Chains
		headIndexes = append(headIndexes, make([]int, max(len(chains)-len(headIndexes), 0))...)
		platform.RunParallel(e.Runtime, len(chains), fetchConcurrency, func(index int) {
			if chains[index].ID != ownChain {
				headIndexes[index] = e.pollChain(&chains[index], headIndexes[index])
			}
		})
		interval := max(minRoundInterval, time.Duration(len(chains))*intervalPerChain)
		standbyDelay = (standbyIntervalCount - 1) * interval
		e.Runtime.Sleep(interval)
	}
}

// pollChain asks the servers of chain from firstIndex on, until its head answers. It returns the index of that one.
func (e *Enforcer) pollChain(chain *cluster.Chain, firstIndex int) (headIndex int) {
	servers := chain.UsableServers()
	for offset := range servers {
		index := (firstIndex + offset) % len(servers)
		report, err := e.FetchReport(servers[index])
		if err != nil || report.Chain != chain.ID {
			continue
		}
		e.recordReport(report)
		if report.IsHead {
			return index
		}
	}
	e.clearDemand(chain.ID)
	return firstIndex
}

func (e *Enforcer) recordReport(report protocol.QuotaReport) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, remote := range report.Usages {
		if a := e.accountsByKey[selectQuotaKey(remote.Name)]; a != nil {
			a.recordRemote(report.Chain, remote)
		}
	}
}

// clearDemand gives the rate of a chain without a head to the others. Its bytes still count.
func (e *Enforcer) clearDemand(chain uint32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.accounts {
		a.recordRemote(chain, protocol.QuotaUsage{IsLowerBound: true})
	}
}
