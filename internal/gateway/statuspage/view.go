package statuspage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
)

// clusterView is the data of the overview.
type clusterView struct {
	client.Status
	Time         time.Time
	RateInterval time.Duration
	Problems     []problemGroup
	// Chains are indexed by ID.
	Chains []*chainView
	traffic
	sizes
	HealthyCount int
	// clusterProblems concern no single chain.
	clusterProblems []health.Problem
	// UsedFraction is the disk usage of the fullest server.
	UsedFraction float64
	// PeakBytesPerSecond is the append rate of the busiest chain.
	PeakBytesPerSecond float64
}

type chainView struct {
	health.Chain
	traffic
	sizes
}

// sizes are those of a chain, or their sums.
type sizes struct{ Stored, Free, Missing byteTotal }

// byteTotal is a sum, or its lower bound, and the number of chains whose value is unknown.
type byteTotal struct {
	Bytes        uint64
	UnknownCount int
}

func newByteTotal(sizeBytes *uint64) byteTotal {
	if sizeBytes == nil {
		return byteTotal{UnknownCount: 1}
	}
	return byteTotal{Bytes: *sizeBytes}
}

func (t *byteTotal) add(other byteTotal) {
	t.Bytes += other.Bytes
	t.UnknownCount += other.UnknownCount
}

func newClusterView(previous, current sample) *clusterView {
	view := &clusterView{Status: current.Status, Time: current.time, RateInterval: current.time.Sub(previous.time)}
	previousReports := health.IndexReports(previous.Status)
	for _, assessed := range health.AssessChains(current.Status) {
		chain := newChainView(assessed)
		for _, server := range chain.Servers {
			if server.Report != nil {
				chain.addServer(previousReports[server.Name], server.Report, view.RateInterval)
				view.addServer(previousReports[server.Name], server.Report, view.RateInterval)
			}
		}
		view.addChain(chain)
	}
	view.clusterProblems = health.FindClusterProblems(current.Status)
	if current.err != nil {
		view.clusterProblems = []health.Problem{{Condition: health.Condition{Label: "no status", Severity: health.SeverityCritical}, Text: current.err.Error()}}
	}
	view.Problems = groupProblems(view.Chains, view.clusterProblems)
	return view
}

func newChainView(assessed health.Chain) *chainView {
	chain := &chainView{Chain: assessed}
	chain.Stored = newByteTotal(chain.FindStoredBytes())
	chain.Stored.Bytes = chain.StoredBytes
	chain.Free = newByteTotal(chain.FreeBytes)
	if chain.IsFreeLowerBound {
		chain.Free.UnknownCount = 1
	}
	for _, member := range chain.Members {
		chain.Missing.add(newByteTotal(member.MissingBytes))
	}
	// A server outside the epoch lacks an unknown number of bytes.
	if len(chain.Members) < cluster.ReplicaCount || chain.Missing.UnknownCount > 0 {
		chain.Missing.UnknownCount = 1
	}
	return chain
}

func (v *clusterView) addChain(chain *chainView) {
	v.Chains = append(v.Chains, chain)
	if chain.State.Label == health.StateHealthy {
		v.HealthyCount++
	}
	v.Stored.add(chain.Stored)
	// The total is the space for new data.
	switch {
	case chain.Weight == 0 || chain.State.Label == health.StateReadOnly:
	case chain.State.Label == health.StateUnavailable:
		v.Free.UnknownCount++
	default:
		v.Free.add(chain.Free)
	}
	v.Missing.add(chain.Missing)
	v.UsedFraction = max(v.UsedFraction, chain.UsedFraction)
	v.PeakBytesPerSecond = max(v.PeakBytesPerSecond, chain.Appends.BytesPerSecond)
}

// listProblemsBeside returns what the page of chain shows of the rest of the cluster.
func (v *clusterView) listProblemsBeside(chain *chainView) []health.Problem {
	others := health.Problem{Condition: health.Condition{Label: "other chains"}}
	otherCount := 0
	for _, other := range v.Chains {
		if other != chain && len(other.Problems) > 0 {
			others.Severity = max(others.Severity, other.Problems[0].Severity)
			otherCount++
		}
	}
	if otherCount == 0 {
		return v.clusterProblems
	}
	others.Text = fmt.Sprintf("problems on %d of the other chains; the status page lists them", otherCount)
	return append(slices.Clip(v.clusterProblems), others)
}

// ChainsBySeverity returns the chains with the most severe state first.
func (v *clusterView) ChainsBySeverity() []*chainView {
	return slices.SortedStableFunc(slices.Values(v.Chains), func(a, b *chainView) int {
		return cmp.Or(cmp.Compare(b.State.Severity, a.State.Severity), cmp.Compare(min(len(b.Problems), 1), min(len(a.Problems), 1)))
	})
}

// Severity returns that of the worst problem.
func (v *clusterView) Severity() health.Severity {
	if len(v.Problems) == 0 {
		return health.SeverityHealthy
	}
	return v.Problems[0].Severity
}

// ServerCount includes the spares and the servers that did not respond.
func (v *clusterView) ServerCount() int { return len(v.Servers) + len(v.Unreachable) }
