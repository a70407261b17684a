package statuspage

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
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
	HealthyCount              int
	StoredBytes, MissingBytes uint64
	// UsedFraction is the disk usage of the fullest server.
	UsedFraction float64
	// PeakBytesPerSecond is the append rate of the busiest chain.
	PeakBytesPerSecond float64
}

type chainView struct {
	health.Chain
	// Servers holds the members in chain order, and then the absent servers.
	Servers []serverView
	traffic
	MissingBytes uint64
}

type serverView struct {
	Name string
	// Role is a member's role, or roleAbsent.
	Role         string
	MissingBytes *uint64
	// Report is nil if the server did not respond.
	Report *client.ServerStatus
}

const roleAbsent = "absent"

func newClusterView(previous, current sample) *clusterView {
	view := &clusterView{Status: current.Status, Time: current.time, RateInterval: current.time.Sub(previous.time)}
	previousReports := health.IndexReports(previous.Status)
	reports := health.IndexReports(current.Status)
	for _, status := range current.Chains {
		chain := newChainView(status, reports)
		for _, server := range chain.Servers {
			if server.Report != nil {
				chain.addServer(previousReports[server.Name], server.Report, view.RateInterval)
				view.addServer(previousReports[server.Name], server.Report, view.RateInterval)
			}
		}
		view.addChain(chain)
	}
	clusterProblems := health.FindClusterProblems(current.Status)
	if current.err != nil {
		clusterProblems = []health.Problem{{Condition: health.Condition{Label: "no status", Severity: health.SeverityCritical}, Text: current.err.Error()}}
	}
	view.Problems = groupProblems(view.Chains, clusterProblems)
	return view
}

func newChainView(status client.ChainStatus, reports map[string]*client.ServerStatus) *chainView {
	chain := &chainView{Chain: health.AssessChain(status, reports)}
	for _, member := range status.Members {
		chain.Servers = append(chain.Servers, serverView{member.Name, member.Role, member.MissingBytes, reports[member.Name]})
	}
	for _, name := range status.Absent {
		chain.Servers = append(chain.Servers, serverView{Name: name, Role: roleAbsent, Report: reports[name]})
	}
	for _, server := range chain.Servers {
		if server.MissingBytes != nil {
			chain.MissingBytes += *server.MissingBytes
		}
	}
	return chain
}

func (v *clusterView) addChain(chain *chainView) {
	v.Chains = append(v.Chains, chain)
	if chain.State.Label == health.StateHealthy {
		v.HealthyCount++
	}
	v.StoredBytes += chain.StoredBytes
	v.MissingBytes += chain.MissingBytes
	v.UsedFraction = max(v.UsedFraction, chain.UsedFraction)
	v.PeakBytesPerSecond = max(v.PeakBytesPerSecond, chain.Appends.BytesPerSecond)
}

// ChainsBySeverity returns the chains with the most severe state first.
func (v *clusterView) ChainsBySeverity() []*chainView {
	return slices.SortedStableFunc(slices.Values(v.Chains), func(a, b *chainView) int {
		return cmp.Compare(b.State.Severity, a.State.Severity)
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
