package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxMachineCount bounds the CPU time of a run.
const maxMachineCount = 7

func allowsReplacement(p *profile) bool { return !p.hasRollback && !p.hasSpare }

var mapFaults = []*fault{
	{name: "new chain", probability: 0.1, inject: (*simulation).addChain},
	{name: "drained server", probability: 0.1, areas: areaMembership, isAllowed: allowsReplacement, inject: (*simulation).drainServer},
	{name: "replaced server", probability: 0.12, areas: areaMembership, isAllowed: allowsReplacement, inject: func(s *simulation, target *machine) { s.replaceServer(target, false) }},
	{name: "destroyed server", probability: 0.2, areas: areaMembership, isAllowed: isLossy, inject: func(s *simulation, target *machine) { s.replaceServer(target, true) }},
	{name: "disk declared lost", probability: 0.1, areas: areaStorage, isAllowed: isLossy, inject: func(s *simulation, target *machine) {
		s.loseDisk(target, pick(s.Scheduler, target.directories...))
	}},
}

// changeMap commits edit as an operator would: through a client, until the latest map satisfies isDone.
func (s *simulation) changeMap(edit func(next *cluster.Map), isDone func(current *cluster.Map) bool) {
	for !isDone(s.registry.clusterMap) && (s.mirror == nil || !s.mirror.isDisasterInProgress) {
		next := s.registry.clusterMap.Next()
		edit(next)
		if err := pick(s.Scheduler, s.clients...).client.ChangeClusterMap(context.Background(), next); err != nil {
			s.tracef("map version %d failed: %v", next.Version, err)
			s.Sleep(200 * time.Millisecond)
		}
	}
}

func (s *simulation) addChain(*machine) {
	if len(s.machines)+cluster.ReplicaCount > maxMachineCount {
		return
	}
	servers := s.addServers(cluster.ReplicaCount)
	chainCount := len(s.registry.clusterMap.Chains)
	s.changeMap(
		func(next *cluster.Map) { next.AddChain(servers) },
		func(current *cluster.Map) bool { return len(current.Chains) > chainCount })
}

// claimMapEntry runs change unless target is not an active server, or another change concerns it.
func (s *simulation) claimMapEntry(target *machine, change func()) {
	if s.findState(s.registry.clusterMap, target) == cluster.ServerActive && !slices.Contains(s.injection.changingServers, target) {
		s.injection.changingServers = append(s.injection.changingServers, target)
		change()
		s.injection.changingServers = slices.DeleteFunc(s.injection.changingServers, func(m *machine) bool { return m == target })
	}
}

// findState returns the state of m in clusterMap, or "" if it is in no chain.
func (s *simulation) findState(clusterMap *cluster.Map, m *machine) cluster.ServerState {
	if chain := clusterMap.FindChain(m.name); chain != nil {
		return chain.FindServer(m.name).State
	}
	return ""
}

func (s *simulation) drainServer(target *machine) {
	setState := func(state cluster.ServerState) {
		s.changeMap(
			func(next *cluster.Map) { next.FindChain(target.name).FindServer(target.name).State = state },
			func(current *cluster.Map) bool { return s.findState(current, target) == state })
	}
	s.claimMapEntry(target, func() {
		setState(cluster.ServerDrained)
		s.hold()
		setState(cluster.ServerActive)
	})
}

// loseDisk restarts target without a healthy disk that is not its only log disk, and declares that disk lost.
func (s *simulation) loseDisk(target *machine, directory string) {
	s.claimMapEntry(target, func() {
		s.claimServers([]*machine{target}, func([]*machine) {
			if target.server == nil || target.needsFormat {
				return
			}
			disks := target.server.Status().Disks
			index := slices.IndexFunc(disks, func(disk protocol.DiskStatus) bool { return disk.Path == directory })
			if index < 0 || slices.Equal(target.listLogDirectories(), []string{directory}) || hasMissingDisk(disks) || len(s.findChain(target).FindServer(target.name).LostDisks) > 0 {
				return
			}
			lost := disks[index]
			s.stopServer(target, true)
			if !s.admitDamage(target, isUnder([]string{lost.Path})) {
				return
			}
			s.recordLoss(target, "lost disk", lost.Path)
			target.disks.Delete(lost.Path)
			target.backup = nil
			s.startServer(target)
			s.hold()
			// An operator names the path. The remaining disk may know it under an earlier ID, if it missed a format.
			if target.server != nil {
				for _, disk := range target.server.Status().Disks {
					if disk.Path == lost.Path && disk.State == protocol.DiskMissing && disk.ID != "" {
						lost = disk
					}
				}
			}
			s.changeMap(
				func(next *cluster.Map) {
					next.FindChain(target.name).FindServer(target.name).LostDisks = []string{lost.ID}
				},
				func(current *cluster.Map) bool {
					return len(current.FindChain(target.name).FindServer(target.name).LostDisks) > 0
				})
			// Lost packs need an archive disk to return to, so the fault lasts until the server has one.
			if slices.Equal(target.archiveDirectories, []string{directory}) {
				s.stopServer(target, false)
				target.needsFormat = true
			}
		})
	})
}

// replaceServer adds a new machine in place of target, which either retires or is
// powered off and declared lost.
func (s *simulation) replaceServer(target *machine, isLost bool) {
	s.claimMapEntry(target, func() {
		if len(s.machines) >= maxMachineCount || len(s.findChain(target).UsableServers()) >= cluster.MaxChainServers-1 {
			return
		}
		if target.isClaimed || !s.admitLoss(target, nil) {
			return
		}
		target.isLeaving = true
		replacement := s.addServers(1)[0]
		if isLost {
			target.isDestroyed = true
			s.stopServer(target, true)
			s.hold()
		}
		s.changeMap(func(next *cluster.Map) {
			if isLost {
				next.FindChain(target.name).FindServer(target.name).State = cluster.ServerLost
			}
			if err := next.ReplaceServer(target.name, replacement); err != nil {
				s.failf("replace %s: %w", target.name, err)
			}
		}, func(current *cluster.Map) bool { return s.findState(current, target) != cluster.ServerActive })
	})
}
