//go:build long

package simulation

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

func drawMarkProfile(s *scheduler.Scheduler) profile {
	p := drawLossProfile(s)
	p.losesABlock, p.losesLastBatch = false, true
	p.hasOldMap, p.hasSeekLimitedLog = false, false
	// The lost batch must still be in a segment.
	p.packBytes = 16 << 20
	p.faultDuration = 10 * time.Second
	p.faults = slices.Concat(markFaults, markFaults, processFaults)
	return p
}

// markedLossFault cuts the power of a chain just after a mark, and damages its last batches. It stops at the first loss.
var markedLossFault = fault{name: "power loss and damage below a mark", inject: func(s *simulation, target *machine) {
	if len(s.markedLosses) > 0 {
		return
	}
	s.startBurst(4)
	target = cmp.Or(s.waitForEvent(eventMark, s.profile.maxHoldDuration), target)
	s.Sleep(s.DrawDuration(0, 2*s.profile.maxDiskLatency))
	s.claimServers(s.pickGroup(target, maxMachineCount), func(group []*machine) {
		for _, m := range group {
			s.stopServer(m, true)
		}
		for _, m := range slices.Concat(group, group) {
			s.damageLastBatches(m)
		}
		s.restartSeparately(group)
	})
}}

// At least a tenth of these seeds lose an unacknowledged batch, and 1 in 150 of the others.
func TestSeedsWithALostMarkedBatch(t *testing.T) {
	t.Run("blobs", func(t *testing.T) {
		runSeeds(t, addFault(drawProfile, &markedLossFault), *seedCount/5, []string{"mark: lost batch declared", "mark: read back after a loss"})
	})
	t.Run("streams", func(t *testing.T) {
		runSeeds(t, addFault(drawStreamProfile, &markedLossFault), *seedCount/5, []string{"mark: lost batch declared", "stream: read after a waiver"})
	})
}

// survivorLossFault stops all servers of a chain but one under load, and empties that one after its one-member epoch.
var survivorLossFault = fault{name: "loss of a lone survivor", inject: func(s *simulation, target *machine) {
	const survivalDuration = 8 * time.Second
	s.startBurst(4)
	target = cmp.Or(s.waitForEvent(eventMark, s.profile.maxHoldDuration), target)
	s.claimServers(s.pickGroup(target, maxMachineCount), func(group []*machine) {
		for _, m := range group[1:] {
			s.stopServer(m, true)
		}
		s.Sleep(survivalDuration)
		s.stopServer(group[0], true)
		s.emptyDisks(group[0])
		s.restartSeparately(group)
	})
}}

func TestSeedsWithALostLoneSurvivor(t *testing.T) {
	runSeeds(t, addFault(drawProfile, &survivorLossFault), *seedCount/5, []string{"mark: ignored"})
}

// addFault returns the profiles of drawBase that have marks and lasting damage, with frequent among their faults.
func addFault(drawBase func(*scheduler.Scheduler) profile, frequent *fault) func(*scheduler.Scheduler) profile {
	return func(s *scheduler.Scheduler) profile {
		p := drawBase(s)
		for !p.isLossy || p.isBenign || p.hasOldMap || p.hasSeekLimitedLog || p.hasUpgrade {
			p = drawBase(s)
		}
		p.faultDuration = 5 * time.Second
		p.faults = append(p.faults, slices.Repeat([]*fault{frequent}, len(p.faults))...)
		return p
	}
}

func TestMarkSeeds(t *testing.T) {
	runSeeds(t, drawMarkProfile, *seedCount/10, []string{
		"loss: stale mark", "loss: zeroed slot of a mark", "loss: bit flip in each record of a mark", "trigger: " + string(eventMark), "mark: lost batch reads data_lost",
	})
}
