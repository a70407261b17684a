package admin

import (
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/server/membership"
)

// checkUnused requires that server is running and has never been in a chain.
func (s Snapshot) checkUnused(server cluster.Server) error {
	if chain := s.Map.FindChain(server.Name); chain != nil {
		if chain.FindServer(server.Name).State == cluster.ServerLost {
			return refusef("server %s was declared lost, and its name is never reused: give the new machine a new name", server.Name)
		}
		return refusef("server %s already belongs to chain %d", server.Name, chain.ID)
	}
	status := s.Statuses[server.Name]
	if status == nil {
		return refusef("server %s of cluster %s does not answer at %s: format its disks and start it", server.Name, s.Map.ClusterID, server.Address)
	}
	if err := status.CheckUnused(s.Map); err != nil {
		return refusef("%w", err)
	}
	return nil
}

// PlanAddSpares adds running, unused servers as spares.
func PlanAddSpares(s Snapshot, servers []cluster.Server) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	for _, server := range servers {
		if err := s.checkUnused(server); err != nil {
			return nil, err
		}
		if findSpare(plan.Next, server.Name) < 0 {
			plan.Next.Spares = append(plan.Next.Spares, server)
		}
		plan.addEffect("%s is a spare; no chain's copies change", server.Name)
	}
	return plan.finish(s.Map)
}

// PlanAddChains forms new chains from spares or other running, unused servers.
// Those that do not fit become spares. No data moves.
func PlanAddChains(s Snapshot, servers []cluster.Server) (*Plan, error) {
	if len(servers) < cluster.ReplicaCount {
		return nil, invalidf("a chain needs %d servers, but only %q were named", cluster.ReplicaCount, listNames(servers))
	}
	if plan := planRepeatedAddition(s, servers); plan != nil {
		return plan, nil
	}
	for _, server := range servers {
		if err := s.checkUnused(server); err != nil {
			return nil, err
		}
	}
	if err := s.checkNoUnlistedChain(); err != nil {
		return nil, err
	}
	plan := &Plan{Next: s.Map.Next()}
	chains, spares := deployment.PlaceChains(servers, 0)
	var memberNames []string
	for _, members := range chains {
		chain := plan.Next.AddChain(members)
		plan.addEffect("chain %d is new, with %d copies on %s; no data moves", chain.ID, len(members), strings.Join(listNames(members), ", "))
		if domain := deployment.DescribeSharedDomain(members); domain != "" {
			plan.addEffect("warning: %s holds more than one copy of chain %d", domain, chain.ID)
		}
		plan.watchedChains = append(plan.watchedChains, chain.ID)
		memberNames = append(memberNames, listNames(members)...)
	}
	for _, spare := range spares {
		if findSpare(plan.Next, spare.Name) < 0 {
			plan.Next.Spares = append(plan.Next.Spares, spare)
		}
		plan.addEffect("%s is a spare, because it does not complete a chain on separate hosts", spare.Name)
	}
	plan.describePending = func(s Snapshot) string { return s.describePendingServers(memberNames) }
	return plan.finish(s.Map)
}

// checkNoUnlistedChain refuses if a chain that s.Map omits may have receipts, as after a rollback
// of the registry. A new chain would get the same ID, which file names contain.
//
// An added chain starts only after every older one has committed an epoch with its map version. That epoch
// may be stored on only one server, so every server of one chain must answer.
func (s Snapshot) checkNoUnlistedChain() error {
	if servers := s.listServersWithLaterChains(); len(servers) > 0 {
		return refusef("server %s knows a chain of cluster map version %d, which the current map lacks: repeat this command once the servers have restored that chain",
			servers[0].Name, s.Statuses[servers[0].Name].Projection.MapVersion)
	}
	var silentNames []string
	for _, chain := range s.Map.Chains {
		silent := slices.DeleteFunc(chain.UsableServers(), func(server cluster.Server) bool { return s.Statuses[server.Name] != nil })
		if len(silent) == 0 && s.findLatestProjection(&chain) != nil {
			return nil
		}
		silentNames = append(silentNames, listNames(silent)...)
	}
	return refusef("no chain confirms that cluster map version %d lists every chain: that needs one with an epoch and no silent server (silent: %q)", s.Map.Version, silentNames)
}

// listServersWithLaterChains returns the servers whose epoch knows a chain that was added after the last one of s.Map.
func (s Snapshot) listServersWithLaterChains() []cluster.Server {
	return slices.DeleteFunc(listUsableServers(s.Map), func(server cluster.Server) bool {
		status := s.Statuses[server.Name]
		return status == nil || status.Projection == nil || status.Projection.MapVersion <= s.Map.ChainsVersion
	})
}

// planRepeatedAddition returns a plan without a change if servers are as PlanAddChains
// leaves them: in chains, except for fewer spares than a chain needs. Otherwise it returns nil.
func planRepeatedAddition(s Snapshot, servers []cluster.Server) *Plan {
	plan := &Plan{}
	var memberNames []string
	for _, server := range servers {
		if chain := s.Map.FindChain(server.Name); chain != nil && !chain.IsLost(server.Name) {
			plan.addEffect("%s is already in chain %d", server.Name, chain.ID)
			plan.watchedChains = append(plan.watchedChains, chain.ID)
			memberNames = append(memberNames, server.Name)
		} else if findSpare(s.Map, server.Name) < 0 {
			return nil
		}
	}
	if len(memberNames) < cluster.ReplicaCount || len(servers)-len(memberNames) >= cluster.ReplicaCount {
		return nil
	}
	plan.describePending = func(s Snapshot) string { return s.describePendingServers(memberNames) }
	return plan
}

// PlanSpareDelay sets how long a server is away before a spare replaces it. Zero
// disables automatic replacement.
func PlanSpareDelay(s Snapshot, delay time.Duration) (*Plan, error) {
	if delay < 0 || delay%time.Second != 0 {
		return nil, invalidf("spare delay is %s, expected 0 or a positive whole number of seconds", delay)
	}
	plan := &Plan{Next: s.Map.Next()}
	plan.Next.SpareDelaySeconds = uint64(delay / time.Second)
	if delay == 0 {
		plan.addEffect("spares replace no server automatically")
	} else {
		plan.addEffect("a spare replaces a server that has been away for %s (spares: %d)", delay, len(s.Map.Spares))
	}
	return plan.finish(s.Map)
}

// PlanFailureTimeout sets how long a member may be silent before its chain removes it.
func PlanFailureTimeout(s Snapshot, timeout time.Duration) (*Plan, error) {
	plan := &Plan{Next: s.Map.Next()}
	if err := plan.Next.SetFailureTimeout(timeout); err != nil {
		return nil, invalidf("%v", err)
	}
	plan.addEffect("a member is removed once it has been silent for %s", timeout)
	if timeout < cluster.DefaultFailureTimeout {
		plan.addEffect("a chain with %d epochs in the last %.0f minutes uses %s", membership.EpochBudget, membership.EpochBudgetPeriod.Minutes(), cluster.DefaultFailureTimeout)
	}
	return plan.finish(s.Map)
}

// PlanWeight sets the factor for a chain's share of new data.
func PlanWeight(s Snapshot, chainID uint32, weight float64) (*Plan, error) {
	const minWeight, maxWeight = 0.001, 1000
	if int(chainID) >= len(s.Map.Chains) {
		return nil, invalidf("chain is %d, expected 0 to %d", chainID, len(s.Map.Chains)-1)
	}
	isInRange := weight >= minWeight && weight <= maxWeight
	if weight != 0 && !isInRange {
		return nil, invalidf("weight is %g, expected 0, or %g to %d", weight, minWeight, maxWeight)
	}
	plan := &Plan{Next: s.Map.Next()}
	chains := plan.Next.Chains
	chains[chainID].Weight = max(weight, cluster.ZeroWeight)
	if !slices.ContainsFunc(chains, func(chain cluster.Chain) bool { return !chain.IsClosed() }) {
		return nil, refusef("chain %d is the last one with a weight above 0", chainID)
	}
	plan.addEffect("chain %d has weight %g, and gets %.0f%% of new data once clients have the map, within 75 s", chainID, weight, 100*cluster.ComputeShares(chains)[chainID])
	return plan.finish(s.Map)
}
