package simulation

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
)

var networkFaults = []*fault{
	{name: "partition", probability: 0.35, areas: areaMembership, inject: func(s *simulation, target *machine) { s.partitionHosts(target, true, true) }},
	{name: "one-way partition", probability: 0.2, inject: func(s *simulation, target *machine) {
		isOutgoing := s.DrawBool(0.5)
		s.partitionHosts(target, isOutgoing, !isOutgoing)
	}},
	{name: "broken link", probability: 0.25, inject: (*simulation).breakLink},
	{name: "connection resets", probability: 0.25, inject: func(s *simulation, _ *machine) {
		s.network.ResetProbability = pick(s.Scheduler, 0.005, 0.05, 0.2)
		s.holdNetworkFault()
		s.network.ResetProbability = 0
	}},
	{name: "slow network", probability: 0.15, inject: func(s *simulation, target *machine) {
		target.host.ExtraLatency = s.DrawDuration(20*time.Millisecond, pick(s.Scheduler, 200*time.Millisecond, 2*time.Second))
		s.holdNetworkFault()
		target.host.ExtraLatency = 0
	}},
	{name: "request burst", probability: 0.1, inject: func(s *simulation, _ *machine) { s.startBurst(40) }},
	{name: "registry outage", probability: 0.15, inject: func(s *simulation, _ *machine) {
		s.registry.outageCount++
		s.hold()
		s.registry.outageCount--
	}},
	{name: "late and lost registry replies", probability: 0.2, areas: areaMembership, inject: func(s *simulation, _ *machine) {
		s.registry.lossProbability = pick(s.Scheduler, 0.1, 0.4)
		s.hold()
		s.registry.lossProbability = 0
	}},
	{
		name: "registry rollback", probability: 1, isAllowed: func(p *profile) bool { return p.hasRollback },
		inject: func(s *simulation, target *machine) {
			if chain := s.findChain(target); chain != nil {
				s.registry.rollBack(chain.ID, pick(s.Scheduler, 1, 1, 2, 5))
			}
			s.hold()
		},
	},
}

func (s *simulation) holdNetworkFault() { s.recordPeriod(&s.injection.networkFaults, s.hold) }

// partitionHosts separates target, perhaps with a peer, some clients and the
// registry, from every other host.
func (s *simulation) partitionHosts(target *machine, blocksOutgoing, blocksIncoming bool) {
	var inside, outside []*network.Host
	assign := func(host *network.Host, isInside bool) {
		if isInside {
			inside = append(inside, host)
		} else {
			outside = append(outside, host)
		}
	}
	group := s.pickGroup(target, pick(s.Scheduler, 1, 1, 2))
	for _, m := range s.machines {
		assign(m.host, slices.Contains(group, m))
	}
	assign(s.registry.host, s.DrawBool(0.4))
	// Clients that reach both sides are the ones that can observe a stale server.
	if s.DrawBool(0.6) {
		for _, c := range s.clients {
			assign(c.host, s.DrawBool(0.5))
		}
	}
	s.blockLinks(inside, outside, blocksOutgoing, blocksIncoming)
}

// breakLink cuts target off from one peer or from the registry.
func (s *simulation) breakLink(target *machine) {
	other := s.registry.host
	if group := s.pickGroup(target, 2); len(group) == 2 && s.DrawBool(0.8) {
		other = group[1].host
	}
	s.blockLinks([]*network.Host{target.host}, []*network.Host{other}, true, s.DrawBool(0.6))
}

func (s *simulation) blockLinks(inside, outside []*network.Host, blocksOutgoing, blocksIncoming bool) {
	s.tracef("blocking %v from %v: outgoing=%t incoming=%t", inside, outside, blocksOutgoing, blocksIncoming)
	var unblocks []func()
	for _, insideHost := range inside {
		for _, outsideHost := range outside {
			if blocksOutgoing {
				unblocks = append(unblocks, s.network.Block(insideHost, outsideHost))
			}
			if blocksIncoming {
				unblocks = append(unblocks, s.network.Block(outsideHost, insideHost))
			}
		}
	}
	s.holdNetworkFault()
	for _, unblock := range unblocks {
		unblock()
	}
}
