package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// drawReuseProfile returns a chain that archives quickly, and loses power at the steps of reusing a file.
func drawReuseProfile(s *scheduler.Scheduler) profile {
	p := drawArchiveProfile(s)
	p.isLossy = s.DrawBool(0.3)
	p.favorsPowerLoss = true
	p.maxBlobBytes = pick[uint64](s, 2, 16) << 10
	p.maxHoldDuration = time.Second
	p.faults = append(slices.Repeat([]*fault{&reuseStepFault}, 4), &imitationFault)
	return p
}

func TestSeedsWithPowerLossAtEachStepOfReuse(t *testing.T) {
	expectedPaths := []string{"reuse: spare file checked", "log: a segment that imitates batches is not reused", "reuse: closed segment written"}
	for _, step := range reuseSteps {
		expectedPaths = append(expectedPaths, "fault at step: "+string(step)+": power loss of the chain")
	}
	runSeeds(t, drawReuseProfile, *seedCount/8, expectedPaths)
}
