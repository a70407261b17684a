//go:build long

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawLossProfile returns one chain with short process faults, which leave several logs and uncommitted batches.
func drawLossProfile(s *scheduler.Scheduler) profile {
	p := drawProfile(s)
	p.chainCount = 1
	p.disableSpecialModes()
	p.hasRollback = false
	p.isLossy = true
	p.losesABlock = true
	p.faultDuration = 5 * time.Second
	p.faults = slices.Clone(processFaults)
	return p
}

func TestSeedsWithABlockLostInEveryCopy(t *testing.T) {
	runSeeds(t, drawLossProfile, *seedCount/10, []string{
		"loss: block destroyed in every pack", "loss: block destroyed in every segment", "loss: range declared lost",
		"loss: disk replaced after a declaration", "loss: server replaced after a declaration", "log: salvaged a log range",
	})
}
