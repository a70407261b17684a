package simulation

import (
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

func isLossy(p *profile) bool { return p.isLossy }

var processFaults = []*fault{
	{name: "restart of one server", probability: 0.4, areas: areaStorage | areaMembership, inject: newOutage(1, nil)},
	{name: "restart of two servers", probability: 0.3, areas: areaMembership, inject: newOutage(2, nil)},
	{name: "restart of a chain", probability: 0.4, areas: areaStorage | areaMembership | areaDevice, inject: newOutage(3, nil)},
	{name: "restart with an empty disk", probability: 0.35, areas: areaStorage | areaMembership, isAllowed: isLossy, inject: newOutage(0, (*simulation).emptyDisks)},
	{name: "restart with an old disk", probability: 0.45, areas: areaStorage, isAllowed: isLossy, inject: newOutage(0, (*simulation).restoreBackup)},
	{name: "old disks behind an absent member", probability: 0.25, areas: areaStorage, isAllowed: isLossy, inject: (*simulation).rewindMajority},
	{name: "restart with damaged files", probability: 0.4, areas: areaStorage, isAllowed: isLossy, inject: newOutage(0, (*simulation).damageFiles)},
	{name: "restart without a directory", probability: 0.25, areas: areaStorage | areaDevice, isAllowed: isLossy, inject: func(s *simulation, target *machine) {
		s.unmountDirectory(target, pick(s.Scheduler, target.directories...))
	}},
	{name: "crash loop", probability: 0.1, areas: areaDevice, inject: (*simulation).loopCrashes},
	{name: "pause", probability: 0.35, areas: areaMembership, inject: func(s *simulation, target *machine) { s.pauseServer(target, s.hold) }},
	{name: "failure of a proposer", probability: 0.35, areas: areaMembership, inject: (*simulation).failProposer},
	{name: "clock jump", probability: 0.1, inject: (*simulation).jumpClock},
}

var shortPauseFault = fault{name: "pause of at most 2 s", inject: func(s *simulation, target *machine) {
	s.pauseServer(target, func() { s.holdFor(s.DrawDuration(time.Second, 2*time.Second)) })
	s.holdFor(3 * time.Second)
}}

// claimServers runs inject with those of machines that no other fault controls,
// then starts any of them that is down.
func (s *simulation) claimServers(machines []*machine, inject func(claimed []*machine)) {
	claimed := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.isClaimed || m.isDestroyed })
	for _, m := range claimed {
		m.isClaimed = true
	}
	if len(claimed) > 0 {
		inject(claimed)
	}
	for _, m := range claimed {
		m.isClaimed = false
		s.startServer(m)
	}
}

// stopServer kills the process or cuts the power.
func (s *simulation) stopServer(m *machine, isPowerLoss bool) {
	s.tracef("%s stops: power_loss=%t", m.name, isPowerLoss)
	s.recordInstant(&m.outages)
	if isPowerLoss {
		s.counters["process: power loss"]++
		s.cutPower(m)
	} else {
		s.counters["process: kill"]++
		s.killServer(m)
	}
}

// newOutage returns a fault that stops serverCount servers of a chain at once, or a
// random number if that is zero. Each returns after its own delay. modifyDisks,
// unless nil, is applied to the first and perhaps to the others.
func newOutage(serverCount int, modifyDisks func(*simulation, *machine)) func(*simulation, *machine) {
	return func(s *simulation, target *machine) {
		count := serverCount
		isPowerLoss := s.DrawBool(0.5)
		if count == 0 {
			count = 1 + s.Random.IntN(3)
		}
		s.claimServers(s.pickGroup(target, count), func(group []*machine) {
			for _, m := range group {
				s.stopServer(m, isPowerLoss)
			}
			s.runConcurrently(len(group), func(index int) {
				if modifyDisks != nil && (index == 0 || s.DrawBool(0.5)) {
					modifyDisks(s, group[index])
				}
				s.hold()
				s.startServer(group[index])
			})
		})
	}
}

// rewindMajority restarts a chain so that only the server that returns last has the latest receipts.
func (s *simulation) rewindMajority(target *machine) {
	group := s.pickGroup(target, cluster.ReplicaCount)
	for _, m := range group[1:] {
		s.takeBackup(m)
	}
	s.startBurst(6)
	s.hold()
	s.claimServers(group, func(claimed []*machine) {
		for _, m := range claimed {
			s.stopServer(m, true)
		}
		for _, m := range claimed[1:] {
			s.restoreBackup(m)
			s.startServer(m)
		}
		s.holdFor(s.DrawDuration(2*time.Second, 6*time.Second))
	})
}

func (s *simulation) loopCrashes(target *machine) {
	s.claimServers([]*machine{target}, func([]*machine) {
		for range 2 + s.Random.IntN(6) {
			s.stopServer(target, s.DrawBool(0.3))
			s.startServer(target)
			s.holdFor(s.DrawDuration(0, pick(s.Scheduler, 20*time.Millisecond, 3*time.Second)))
		}
	})
}

func (s *simulation) pauseServer(target *machine, wait func()) {
	if process := target.process; process != nil {
		process.SetPaused(true)
		s.recordPeriod(&target.pauses, wait)
		process.SetPaused(false)
	}
}

// failProposer provokes an epoch change, then stops, pauses or isolates a server in the middle of it.
func (s *simulation) failProposer(target *machine) {
	s.runConcurrently(2, func(index int) {
		if index == 0 {
			newOutage(pick(s.Scheduler, 1, 1, 3), nil)(s, target)
			return
		}
		switch proposer := s.waitForEvent(pick(s.Scheduler, changeEvents...), 8*time.Second); {
		case proposer == nil:
		case s.DrawBool(0.5):
			newOutage(1, nil)(s, proposer)
		case s.DrawBool(0.5):
			s.pauseServer(proposer, s.hold)
		default:
			s.partitionHosts(proposer, true, true)
		}
	})
}

// jumpClock sets a clock ahead permanently, or behind temporarily.
func (s *simulation) jumpClock(target *machine) {
	process := target.process
	jump := s.DrawDuration(0, pick(s.Scheduler, 10*time.Second, time.Hour))
	if process == nil {
		return
	}
	if s.DrawBool(0.3) {
		process.ClockOffset -= jump
		s.recordPeriod(&target.pauses, s.hold)
	}
	s.recordInstant(&target.pauses)
	process.ClockOffset += jump
}
