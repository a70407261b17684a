package statuspage

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

// clusterView is the data of the overview.
type clusterView struct {
	client.Status
	Time         time.Time
	RateInterval time.Duration
	Problems     []problem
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
	client.ChainStatus
	// Servers holds the members in chain order, and then the absent servers.
	Servers []serverView
	// State is the most severe condition, or healthyState.
	State state
	traffic
	MissingBytes uint64
	UsedFraction float64
}

type serverView struct {
	Name string
	// Role is a member's role, or roleAbsent.
	Role         string
	MissingBytes *uint64
	// Report is nil if the server did not respond.
	Report *client.ServerStatus
}

const (
	roleRepairing = "repairing"
	roleAbsent    = "absent"
)

func newClusterView(previous, current sample) *clusterView {
	view := &clusterView{Status: current.Status, Time: current.time, RateInterval: current.time.Sub(previous.time)}
	previousReports, reports := indexReports(previous.Servers), indexReports(current.Servers)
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
	view.Problems = slices.Concat(findChainProblems(view.Chains), findClusterProblems(current))
	slices.SortStableFunc(view.Problems, func(a, b problem) int { return cmp.Compare(b.Severity, a.Severity) })
	return view
}

func indexReports(reports []client.ServerStatus) map[string]*client.ServerStatus {
	byName := make(map[string]*client.ServerStatus, len(reports))
	for index := range reports {
		byName[reports[index].Name] = &reports[index]
	}
	return byName
}

func newChainView(status client.ChainStatus, reports map[string]*client.ServerStatus) *chainView {
	chain := &chainView{ChainStatus: status}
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
		chain.UsedFraction = max(chain.UsedFraction, server.computeUsedFraction())
	}
	chain.State = classifyChain(chain)
	return chain
}

func (v *clusterView) addChain(chain *chainView) {
	v.Chains = append(v.Chains, chain)
	if chain.State == healthyState {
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
func (v *clusterView) Severity() severity {
	if len(v.Problems) == 0 {
		return severityHealthy
	}
	return v.Problems[0].Severity
}

// ServerCount includes the spares and the servers that did not respond.
func (v *clusterView) ServerCount() int { return len(v.Servers) + len(v.Unreachable) }

func (s serverView) disks() []protocol.DiskStatus {
	if s.Report == nil {
		return nil
	}
	return s.Report.Disks
}

func (s serverView) computeUsedFraction() float64 {
	var totalBytes, availableBytes uint64
	for _, disk := range s.disks() {
		totalBytes, availableBytes = totalBytes+disk.TotalBytes, availableBytes+disk.AvailableBytes
	}
	return computeUsedFraction(totalBytes, availableBytes)
}

func computeUsedFraction(totalBytes, availableBytes uint64) float64 {
	if totalBytes == 0 {
		return 0
	}
	return 1 - float64(availableBytes)/float64(totalBytes)
}
