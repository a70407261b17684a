//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawDisasterProfile has no fault that needs an operator, so that the disaster is the only loss.
func drawDisasterProfile(s *scheduler.Scheduler) profile {
	p := drawMirrorProfile(s)
	// Most profiles that are not lossy have only faults of the mirror.
	for p.isLossy || p.hasSpare || p.chainCount > 2 || p.isBenign && s.DrawBool(0.5) {
		p = drawMirrorProfile(s)
	}
	p.faults = slices.DeleteFunc(slices.Clone(p.faults), func(f *fault) bool { return slices.Contains(mapFaults, f) })
	if !p.isBenign && s.DrawBool(0.4) {
		p.addHandovers(2)
		p.operationInterval, p.maxBlobBytes = 60*time.Millisecond, 2<<10
	}
	p.disasterCount, p.instrumentCount = pick(s, 1, 1, 2), pick(s, 0, 1)
	return p
}

func TestRestoreSeeds(t *testing.T) {
	runSeeds(t, drawDisasterProfile, *seedCount/5, []string{
		"restore: chain", "restore: site", "restore: failed or killed", "restore: interrupted by another disaster", "restore: lost range waived",
		"restore: object lost", "restore: receipt lost", "restore: receipt read", "restore: receipt unavailable during the copy", "restore: stream checked",
	})
}

func TestMirrorEventSeeds(t *testing.T) {
	drawEventProfile := func(s *scheduler.Scheduler) profile {
		p := drawDisasterProfile(s)
		p.addMirrorEvents()
		return p
	}
	runSeeds(t, drawEventProfile, *seedCount/10, []string{
		"fault: key rotation", "fault: new generation", "mirror store: object unreadable", "restore: abandoned", "restore: chain", "restore: site", "restore: receipt read",
	})
}
