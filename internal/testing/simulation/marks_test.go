//go:build long

package simulation

import (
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

func TestMarkSeeds(t *testing.T) {
	runSeeds(t, drawMarkProfile, *seedCount/10, []string{
		"loss: stale mark", "loss: zeroed slot of a mark", "loss: bit flip in each record of a mark", "trigger: " + string(eventMark), "mark: lost batch reads data_lost",
	})
}
