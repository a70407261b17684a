package admin

import (
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// minimumCopies is the number of members that a chain needs to accept writes.
const minimumCopies = 2

// selectServers returns the names of the chain servers that have one of names or run on a host
// that has. It returns a host's retiring servers separately, since their state cannot change.
func selectServers(m *cluster.Map, names []string) (selected, retiring []string, err error) {
	for _, name := range names {
		isKnown := false
		for _, server := range listUsableServers(m) {
			if server.Name != name && server.Host != name {
				continue
			}
			isKnown = true
			switch {
			case server.Name == name && server.State == cluster.ServerRetiring:
				return nil, nil, refusef("server %s is being replaced, and leaves its chain by itself", name)
			case findSpare(m, server.Name) >= 0 || slices.Contains(selected, server.Name) || slices.Contains(retiring, server.Name):
			case server.State == cluster.ServerRetiring:
				retiring = append(retiring, server.Name)
			default:
				selected = append(selected, server.Name)
			}
		}
		if !isKnown {
			return nil, nil, invalidf("cluster map version %d has no server or host called %q that is not lost", m.Version, name)
		}
	}
	return selected, retiring, nil
}

// planState sets the state of the servers and hosts called names, and returns the result of selectServers.
func planState(s Snapshot, names []string, state cluster.ServerState) (plan *Plan, selected, retiring []string, err error) {
	if selected, retiring, err = selectServers(s.Map, names); err != nil {
		return nil, nil, nil, err
	}
	plan = &Plan{Next: s.Map.Next()}
	for _, name := range selected {
		plan.Next.FindChain(name).FindServer(name).State = state
	}
	for _, name := range slices.Concat(selected, retiring) {
		plan.watchedChains = append(plan.watchedChains, s.Map.FindChain(name).ID)
	}
	if len(plan.watchedChains) == 0 {
		plan.addEffect("%q has no server in a chain; no chain's copies change", names)
	}
	return plan, selected, retiring, nil
}

// PlanDrain takes the servers and hosts called names out of their chains. It refuses unless
// two complete copies stay in each chain without them, and without any retiring server: the map does not
// record that its host was drained, so it may be about to stop.
func PlanDrain(s Snapshot, names []string) (*Plan, error) {
	plan, selected, retiring, err := planState(s, names, cluster.ServerDrained)
	if err != nil {
		return nil, err
	}
	isRetiring := func(name string) bool { return slices.Contains(retiring, name) }
	for _, name := range slices.Concat(selected, retiring) {
		chain := plan.Next.FindChain(name)
		before := s.listCompleteCopies(chain)
		after := slices.DeleteFunc(s.listCompleteCopies(chain, cluster.ServerDrained), func(holder string) bool {
			return chain.FindServer(holder).State == cluster.ServerRetiring
		})
		switch {
		case len(after) < minimumCopies:
			return nil, refusef("draining %s would leave chain %d with %s, and it needs %d to accept appends; see `chainstore status`",
				name, chain.ID, formatCopies(after), minimumCopies)
		case isRetiring(name):
			plan.addEffect("%s is being replaced, and leaves chain %d when it stops; the chain then goes from %d to %s", name, chain.ID, len(before), formatCopies(after))
		default:
			plan.addEffect("%s leaves chain %d, which goes from %d to %s; it keeps its data", name, chain.ID, len(before), formatCopies(after))
		}
	}
	plan.describePending = func(s Snapshot) string {
		for _, name := range selected {
			chain := s.Map.FindChain(name)
			if chain == nil {
				continue
			}
			if s.findLatestProjection(chain).FindMember(name) >= 0 {
				return fmt.Sprintf("%s is still a member of chain %d", name, chain.ID)
			}
			if pending := s.describeUnadopted(chain); pending != "" {
				return pending
			}
		}
		return ""
	}
	return plan.finish(s.Map)
}

// PlanUndrain lets the servers and hosts called names rejoin their chains.
func PlanUndrain(s Snapshot, names []string) (*Plan, error) {
	plan, selected, retiring, err := planState(s, names, cluster.ServerActive)
	if err != nil {
		return nil, err
	}
	for _, name := range selected {
		chain := plan.Next.FindChain(name)
		plan.addEffect("%s rejoins chain %d, which has %s, and copies what it missed", name, chain.ID, formatCopies(s.listCompleteCopies(chain)))
	}
	for _, name := range retiring {
		plan.addEffect("%s is being replaced, and is a member of chain %d while it runs", name, s.Map.FindChain(name).ID)
	}
	plan.describePending = func(s Snapshot) string {
		// A retiring server may have left the map, or be down permanently.
		running := slices.DeleteFunc(slices.Clone(retiring), func(name string) bool { return s.Statuses[name] == nil })
		return s.describePendingServers(slices.Concat(selected, running))
	}
	return plan.finish(s.Map)
}

// PlanReplace assigns a spare to the chain of the server called name. If
// spareName is empty, it selects a running spare in another failure domain. The
// old server stays in the map until the others hold all that it holds.
func PlanReplace(s Snapshot, name, spareName string) (*Plan, error) {
	chain, server, err := findServer(s.Map, name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Next: s.Map.Next(), watchedChains: []uint32{chain.ID}}
	remaining := slices.DeleteFunc(chain.UsableServers(), func(other cluster.Server) bool {
		return other.Name == name || other.State == cluster.ServerRetiring
	})
	if len(remaining) >= cluster.ReplicaCount && (server.State == cluster.ServerLost || server.State == cluster.ServerRetiring) {
		if names := listNames(remaining); spareName != "" && !slices.Contains(names, spareName) {
			return nil, refusef("%s already has a replacement, and chain %d keeps the servers %q; to replace one of those, run `chainstore admin replace SERVER --with %s`",
				name, chain.ID, names, spareName)
		}
		plan.addEffect("%s already has a replacement in chain %d", name, chain.ID)
	} else {
		spare, err := s.selectSpare(chain, name, spareName)
		if err != nil {
			return nil, err
		}
		if err := plan.Next.ReplaceServer(name, spare); err != nil {
			return nil, err
		}
		remaining = append(remaining, spare)
		plan.addEffect("%s joins chain %d, which has %s, and copies all of its data", spare.Name, chain.ID, formatCopies(s.listCompleteCopies(chain)))
		if domain := deployment.DescribeSharedDomain(remaining); domain != "" {
			plan.addEffect("warning: %s holds more than one copy of chain %d", domain, chain.ID)
		}
	}
	if server.State != cluster.ServerLost {
		plan.addEffect("%s leaves the cluster map once the other servers hold everything; keep its disks until then", name)
	}
	plan.describePending = func(s Snapshot) string {
		if pending := s.describePendingServers(listNames(remaining)); pending != "" {
			return pending
		}
		if _, server, err := findServer(s.Map, name); err == nil && server.State != cluster.ServerLost {
			return name + " is still in the cluster map"
		}
		return ""
	}
	return plan.finish(s.Map)
}

func (s Snapshot) selectSpare(chain *cluster.Chain, name, spareName string) (cluster.Server, error) {
	if spareName != "" {
		index := findSpare(s.Map, spareName)
		if index < 0 {
			return cluster.Server{}, invalidf("%q is not one of the spares %q: run `chainstore admin add-spare` first", spareName, listNames(s.Map.Spares))
		}
		return s.Map.Spares[index], s.checkReplacement(chain, s.Map.Spares[index])
	}
	for _, spare := range s.Map.SelectSpares(chain, name) {
		if s.checkReplacement(chain, spare) == nil {
			return spare, nil
		}
	}
	if len(s.Map.Spares) == 0 {
		return cluster.Server{}, refusef("the cluster has no spare: run `chainstore admin add-spare`")
	}
	return cluster.Server{}, refusef("none of the spares %q is running on a host outside chain %d, with working disks and space for its data: run `chainstore admin add-spare`, or choose one with --with",
		listNames(s.Map.Spares), chain.ID)
}

// checkReplacement is checkUnused for a spare that must copy the data of chain.
func (s Snapshot) checkReplacement(chain *cluster.Chain, spare cluster.Server) error {
	if err := s.checkUnused(spare); err != nil {
		return err
	}
	var dataBytes uint64
	for _, server := range chain.UsableServers() {
		if status := s.Statuses[server.Name]; status != nil {
			dataBytes = max(dataBytes, min(status.StoredBytes, protocol.SumUsedBytes(status.Disks)))
		}
	}
	if err := s.Statuses[spare.Name].CheckSpace(dataBytes); err != nil {
		return refusef("%w", err)
	}
	return nil
}
