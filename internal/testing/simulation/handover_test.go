//go:build long

package simulation

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

// TestHandoverSeeds concentrates on handovers, for long runs and for mutants.
func TestHandoverSeeds(t *testing.T) {
	createProfile := func(s *scheduler.Scheduler) profile {
		p := drawProfile(s)
		for p.isBenign {
			p = drawProfile(s)
		}
		p.addHandovers(pick(s, 2, 2, 3))
		p.operationInterval = 60 * time.Millisecond
		p.maxBlobBytes = 2 << 10
		p.faultDuration = 20 * time.Second
		return p
	}
	runSeeds(t, createProfile, *seedCount/40, []string{"handover: number 2 of a slot", "protocol: referral to another chain"})
}
