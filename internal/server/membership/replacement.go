package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// PlanMapChange returns the next cluster map if a retiring server of this chain
// can leave it or must return to it, a spare is due to replace an absent one, or a handover
// needs its fallback epoch, and nil otherwise. It follows Decide on a serving member.
func (m *Monitor) PlanMapChange(current *cluster.Map, history *cluster.History) *cluster.Map {
	chain := &current.Chains[m.projection.Chain]
	if next := planRecall(current, chain, history); next != nil {
		return next
	}
	if next := current.ApplyFallbackEpochs(history); next != nil {
		return next
	}
	spareDelay := time.Duration(current.SpareDelaySeconds) * time.Second
	for index, server := range chain.Servers {
		if server.State == cluster.ServerRetiring && m.isReplaced(server.Name, chain, history) {
			next := current.Next()
			next.Chains[chain.ID].Servers = slices.Delete(next.Chains[chain.ID].Servers, index, index+1)
			return next
		}
	}
	serverCount := 0
	for _, server := range chain.Servers {
		if server.State == cluster.ServerActive || server.State == cluster.ServerDrained {
			serverCount++
		}
	}
	if spareDelay == 0 || len(current.Spares) == 0 || len(chain.UsableServers()) >= cluster.MaxChainServers {
		return nil
	}
	for _, server := range chain.Servers {
		o := m.findObservation(server.Name)
		isAway := server.State == cluster.ServerActive && m.projection.FindMember(server.Name) < 0 && m.now.Sub(o.lastMemberAt) >= spareDelay
		if !isAway && (server.State != cluster.ServerLost || serverCount >= cluster.ReplicaCount) {
			continue
		}
		if spares := current.SelectSpares(chain, server.Name); len(spares) > 0 {
			if next := current.Next(); next.ReplaceServer(server.Name, m.selectSpare(spares)) == nil {
				return next
			}
		}
	}
	return nil
}

// spareFailureLifetime is how long, per candidate, a spare that failed its check follows the others.
const spareFailureLifetime = time.Minute

// RecordSpareFailure makes PlanMapChange prefer the other spares to the one called name.
// isRepeated is true if it has also failed within the last spareFailureLifetime.
func (m *Monitor) RecordSpareFailure(name string) (isRepeated bool) {
	isRepeated = m.now.Sub(m.spareFailureTimes[name]).Abs() < spareFailureLifetime
	m.spareFailureTimes[name] = m.now
	return isRepeated
}

// selectSpare returns the first of spares that has not failed recently. Those that have are tried in turn.
func (m *Monitor) selectSpare(spares []cluster.Server) cluster.Server {
	lifetime := spareFailureLifetime * time.Duration(len(spares))
	measureAge := func(spare cluster.Server) time.Duration {
		return min(m.now.Sub(m.spareFailureTimes[spare.Name]).Abs(), lifetime)
	}
	return slices.MaxFunc(spares, func(a, b cluster.Server) int { return cmp.Compare(measureAge(a), measureAge(b)) })
}

// observeDrains keeps the time that a server is drained from counting toward the spare delay.
func (m *Monitor) observeDrains(chain *cluster.Chain) {
	for _, server := range chain.Servers {
		if server.State == cluster.ServerDrained {
			m.findObservation(server.Name).lastMemberAt = m.now
		}
	}
}

// RecordRegistryFailure restarts the spare delay of the members of plan, which only the registry keeps out of the chain.
func (m *Monitor) RecordRegistryFailure(plan *Plan) {
	for _, name := range plan.Members {
		m.findObservation(name).lastMemberAt = m.now
	}
}

// isReplaced reports whether the chain no longer needs the server called name: no provisional
// seal lists it, and the servers that stay are ReplicaCount or more complete copies. A drained
// server stays, so the removal waits for its return.
func (m *Monitor) isReplaced(name string, chain *cluster.Chain, history *cluster.History) bool {
	if slices.ContainsFunc(history.ProvisionalSeals(), func(seal cluster.Seal) bool { return slices.Contains(seal.PendingMembers, name) }) {
		return false
	}
	var reports []protocol.CopyReport
	for _, server := range chain.UsableServers() {
		if heartbeat, isAnswering := m.FindHeartbeat(server.Name); isAnswering {
			reports = append(reports, heartbeat.CopyReport())
		}
	}
	complete := protocol.ListCompleteCopies(m.projection, reports)
	staying := slices.DeleteFunc(chain.UsableServers(), func(server cluster.Server) bool { return server.State == cluster.ServerRetiring })
	isIncomplete := func(server cluster.Server) bool { return !slices.Contains(complete, server.Name) }
	return len(staying) >= cluster.ReplicaCount && !slices.ContainsFunc(staying, isIncomplete)
}

// planRecall puts a server back into the map, as retiring, if its removal raced with an
// epoch whose seal now waits for it. It can then report, or be declared lost.
func planRecall(current *cluster.Map, chain *cluster.Chain, history *cluster.History) *cluster.Map {
	for _, seal := range history.ProvisionalSeals() {
		if chain.Gap.FindLog(seal.Epoch) != nil {
			continue
		}
		sealed := history.Find(seal.Epoch)
		for _, member := range sealed.Members {
			if chain.FindServer(member.Name) != nil || chain.HasDeparted(member.Name, sealed) || !slices.Contains(seal.PendingMembers, member.Name) {
				continue
			}
			next := current.Next()
			next.Chains[chain.ID].Servers = append(next.Chains[chain.ID].Servers, cluster.Server{Name: member.Name, Address: member.Address, State: cluster.ServerRetiring})
			if next.Validate() == nil {
				return next
			}
		}
	}
	return nil
}
