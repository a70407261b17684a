// Package admin implements the operator's changes to a running cluster.
//
// Each Plan function is pure: it checks a Snapshot and returns the next cluster
// map with a description of its effect on the number of copies, or refuses. A
// Session takes snapshots, commits plans and waits for the servers to follow.
package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Snapshot is a cluster map and what the servers reported under it.
type Snapshot struct {
	Map *cluster.Map
	// Statuses is indexed by server name, and lacks the servers that did not answer.
	Statuses map[string]*protocol.ServerStatus

	// runningErrors holds, by server name, the failures of a status request that show that its process runs.
	runningErrors map[string]error
	// isRebuild is true if the registry is empty, and every server either answers or is being declared lost.
	isRebuild bool
}

// Plan is a checked change of the cluster map.
type Plan struct {
	// Next is nil if the map already has the requested content.
	Next *cluster.Map
	// Effects describe the change, one sentence each.
	Effects []string

	// destroyedChains have no server that takes part in a rebuild.
	destroyedChains []uint32
	// registryMap, unless nil, is in the registry although the servers of an earlier map may never have it.
	registryMap *cluster.Map
	// watchedChains are the chains whose servers describePending examines. If it
	// is empty, it examines every server.
	watchedChains []uint32
	// describePending returns what the servers have yet to do, or "". It is nil
	// if the change is complete once it is committed.
	describePending func(Snapshot) string
	// checkResult, unless nil, examines the snapshot in which nothing is pending.
	checkResult func(Snapshot) error
}

func (p *Plan) addEffect(format string, arguments ...any) {
	p.Effects = append(p.Effects, fmt.Sprintf(format, arguments...))
}

// finish drops Next if it changes nothing, and otherwise validates it.
func (p *Plan) finish(current *cluster.Map) (*Plan, error) {
	if slices.Equal(p.Next.Encode(), current.Next().Encode()) {
		p.Next = nil
		return p, nil
	}
	if err := current.ValidateSuccessor(p.Next); err != nil {
		return nil, invalidf("%v", err)
	}
	return p, nil
}

// checkReaderFormats refuses a map of a later format that a server cannot read. The servers check that
// too, but one of an earlier release that gets the change would commit it without the fields that it does not know.
func (s Snapshot) checkReaderFormats(next *cluster.Map) error {
	for _, server := range listUsableServers(next) {
		if status := s.Statuses[server.Name]; status != nil && next.SelectFormat() > s.Map.SelectFormat() {
			if err := next.CheckReaderFormat(server.Name, status.MapFormat); err != nil {
				return invalidf("%v", err)
			}
		}
	}
	return nil
}

func invalidf(format string, arguments ...any) error {
	return protocol.Errorf(protocol.InvalidArgument, format, arguments...)
}

// errRefused reports a change that is unsafe in the cluster's current state.
var errRefused = errors.New("refused")

func refusef(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", errRefused, fmt.Errorf(format, arguments...))
}

// findServer returns the chain server of m that is called name.
func findServer(m *cluster.Map, name string) (*cluster.Chain, *cluster.Server, error) {
	chain := m.FindChain(name)
	if chain == nil {
		return nil, nil, invalidf("server %q is in no chain of cluster map version %d: the name is wrong, or its replacement is complete", name, m.Version)
	}
	return chain, chain.FindServer(name), nil
}

func findSpare(m *cluster.Map, name string) int {
	return slices.IndexFunc(m.Spares, func(spare cluster.Server) bool { return spare.Name == name })
}

// listUsableServers returns the spares and the chain servers that are not lost.
func listUsableServers(m *cluster.Map) []cluster.Server {
	servers := slices.Clone(m.Spares)
	for _, chain := range m.Chains {
		servers = append(servers, chain.UsableServers()...)
	}
	return servers
}

// findLatestProjection returns the newest projection that a server of chain
// reported, or nil.
func (s Snapshot) findLatestProjection(chain *cluster.Chain) *cluster.Projection {
	var latest *cluster.Projection
	for _, server := range chain.Servers {
		if status := s.Statuses[server.Name]; status != nil && status.Projection.ID().Number > latest.ID().Number {
			latest = status.Projection
		}
	}
	return latest
}

// listCompleteCopies applies protocol.ListCompleteCopies to chain. Servers whose state is lost
// or one of excludedStates do not count.
func (s Snapshot) listCompleteCopies(chain *cluster.Chain, excludedStates ...cluster.ServerState) []string {
	latest := s.findLatestProjection(chain)
	var reports []protocol.CopyReport
	for _, server := range chain.UsableServers() {
		if status := s.Statuses[server.Name]; status != nil && status.CopyReport().IsFromMember(latest) {
			reports = append(reports, status.CopyReport())
		}
	}
	// No server can confirm through an empty registry. But a receipt of a newer epoch needs two
	// servers that know it, and a rebuild lacks at most one here.
	if s.isRebuild && len(reports) > 0 && len(reports) >= len(latest.Members)-1 {
		reports[0].IsEpochConfirmed = true
	}
	return slices.DeleteFunc(protocol.ListCompleteCopies(latest, reports), func(name string) bool {
		return slices.Contains(excludedStates, chain.FindServer(name).State)
	})
}

// findUnsettledChain returns a chain whose reports may omit a complete copy, as they do during an epoch change:
// its latest epoch is not proven current, or a member that answers has not stated what it lacks in that epoch.
func (s Snapshot) findUnsettledChain() *cluster.Chain {
	for index := range s.Map.Chains {
		chain := &s.Map.Chains[index]
		latest := s.findLatestProjection(chain)
		if latest == nil {
			continue
		}
		var reports []protocol.CopyReport
		for _, member := range latest.Members {
			if status := s.Statuses[member.Name]; status != nil {
				reports = append(reports, status.CopyReport())
			}
		}
		isUnknown := func(report protocol.CopyReport) bool {
			return !report.IsFromMember(latest) || report.MissingBytes == nil
		}
		if slices.ContainsFunc(reports, isUnknown) || len(reports) > 0 && !protocol.IsLatestEpoch(latest, reports) {
			return chain
		}
	}
	return nil
}

// describeIncomplete says why the server called name is not yet a serving, full
// member that lacks nothing. It returns "" if it is.
func (s Snapshot) describeIncomplete(chain *cluster.Chain, name string) string {
	status := s.Statuses[name]
	latest := s.findLatestProjection(chain)
	switch {
	case status == nil:
		return name + " does not answer"
	case !status.IsServing || status.Projection.ID() != latest.ID():
		return fmt.Sprintf("%s is not serving in chain %d", name, chain.ID)
	case latest.Members[latest.FindMember(name)].Repairing:
		return name + " is repairing"
	case !slices.Contains(s.listCompleteCopies(chain), name):
		return cmp.Or(s.describeUnadopted(chain), name+" is repairing")
	}
	return ""
}

// describePendingServers is describeIncomplete for the servers called names, which
// also waits until the other members of their chains have adopted the same epoch.
func (s Snapshot) describePendingServers(names []string) string {
	for _, name := range names {
		chain := s.Map.FindChain(name)
		if chain == nil {
			return name + " is in no chain"
		}
		if pending := s.describeIncomplete(chain, name); pending != "" {
			return pending
		}
		if pending := s.describeUnadopted(chain); pending != "" {
			return pending
		}
	}
	return ""
}

// describeUnadopted names a member that is not serving in the latest epoch of chain.
func (s Snapshot) describeUnadopted(chain *cluster.Chain) string {
	latest := s.findLatestProjection(chain)
	if latest == nil {
		return fmt.Sprintf("chain %d has no known epoch", chain.ID)
	}
	for _, member := range latest.Members {
		if status := s.Statuses[member.Name]; status == nil || !status.IsServing || status.Projection.ID() != latest.ID() {
			return fmt.Sprintf("%s is not serving in the latest epoch of chain %d", member.Name, chain.ID)
		}
	}
	return ""
}

// findAbsentDisk returns a disk that is neither present nor declared lost, or nil.
func findAbsentDisk(status *protocol.ServerStatus) *protocol.DiskStatus {
	if index := slices.IndexFunc(status.Disks, isDiskAbsent); index >= 0 {
		return &status.Disks[index]
	}
	return nil
}

func isDiskAbsent(disk protocol.DiskStatus) bool {
	return disk.State == protocol.DiskMissing || disk.State == protocol.DiskFailed
}

// checkHeard requires that server answers and has each of its disks.
func (s Snapshot) checkHeard(server cluster.Server) error {
	status := s.Statuses[server.Name]
	if status == nil {
		return refusef("server %s at %s does not answer: start it, or power it off and declare it lost", server.Name, server.Address)
	}
	if disk := findAbsentDisk(status); disk != nil {
		return refusef("disk %s (%q) of server %s is %s: restore it, or declare it lost", disk.ID, disk.Path, server.Name, disk.State)
	}
	return nil
}

func listNames(servers []cluster.Server) []string {
	var names []string
	for _, server := range servers {
		names = append(names, server.Name)
	}
	return names
}

// formatCopies returns, for example, "2 complete copies (a, b)".
func formatCopies(names []string) string {
	switch len(names) {
	case 0:
		return "no complete copy"
	case 1:
		return fmt.Sprintf("1 complete copy (%s)", names[0])
	}
	return fmt.Sprintf("%d complete copies (%s)", len(names), strings.Join(names, ", "))
}
