//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/membership"
)

func (s *script) setFailureTimeout(timeout time.Duration) {
	s.Helper()
	s.changeMap(func(next *cluster.Map) {
		if err := next.SetFailureTimeout(timeout); err != nil {
			s.Fatal(err)
		}
	})
	for _, m := range s.machines {
		s.waitUntil("each server has the map", func() bool { return m.server.ClusterMap().FailureTimeout() == timeout })
	}
	s.sleep(time.Second)
}

// countEpochsOfPause pauses machines for duration, and returns the number of epochs until all servers are members again.
func (s *script) countEpochsOfPause(duration time.Duration, machines ...*machine) uint64 {
	s.Helper()
	before := s.readLatestProjection().Epoch
	for _, m := range machines {
		m.process.SetPaused(true)
	}
	s.sleep(duration)
	for _, m := range machines {
		m.process.SetPaused(false)
	}
	// Probation takes up to a minute.
	for s.sleep(time.Second); len(s.readLatestProjection().Members) < len(s.machines); {
		s.sleep(time.Second)
	}
	s.sleep(2 * time.Second)
	return s.readLatestProjection().Epoch - before
}

func TestP5SilentMemberIsRemovedAfterTheFailureTimeoutAndNoSooner(t *testing.T) {
	t.Parallel()
	for timeout, toleratedPause := range map[time.Duration]time.Duration{
		cluster.MinFailureTimeout: 200 * time.Millisecond, cluster.DefaultFailureTimeout: 2500 * time.Millisecond, cluster.MaxFailureTimeout: 4500 * time.Millisecond,
	} {
		t.Run(timeout.String(), func(t *testing.T) {
			runScriptPerMember(t, func(s *script, member *machine) {
				s.setFailureTimeout(timeout)
				s.countEpochsOfPause(toleratedPause, member)
				// No server counts its own pause against the others.
				s.countEpochsOfPause(timeout*3/2, s.machines...)
				expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)

				member.process.SetPaused(true)
				s.sleep(timeout + 400*time.Millisecond)
				if latest := s.readLatestProjection(); latest.FindMember(member.name) >= 0 || !latest.IsWritable() {
					s.Fatalf("epoch %d has the members %v, expected the two others", latest.Epoch, latest.Members)
				}
				s.appendBlob("without the paused member")
			})
		})
	}
}

func TestP5ShortFailureTimeoutLeavesDisksTheirTimeout(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.setFailureTimeout(cluster.MinFailureTimeout)
		s.b.isSyncBlocked = true
		pending := s.sendWrite(s.newAppend("during the stall"))
		s.sleep(4 * time.Second)
		s.b.isSyncBlocked = false
		s.waitForReceipts(pending)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
	})
}

func TestP5FlappingServerSpendsABoundedNumberOfEpochs(t *testing.T) {
	t.Parallel()
	runScriptWithSeeds(t, 0, 1, func(s *script) {
		s.setFailureTimeout(cluster.MinFailureTimeout)
		for pauseCount := 0; s.countEpochsOfPause(2*time.Second, s.machines[pauseCount%3]) > 0; pauseCount++ {
			if pauseCount > membership.EpochBudget {
				s.Fatalf("%d pauses have each caused an epoch", pauseCount)
			}
		}
		if actual := s.readLatestProjection().Epoch; actual < membership.EpochBudget || actual > membership.EpochBudget+3 {
			s.Fatalf("the default timeout returned in epoch %d, expected %d to %d", actual, membership.EpochBudget, membership.EpochBudget+3)
		}
		// A restart does not renew the budget, and an hour does.
		s.restartAll()
		s.waitForMembers(s.a, s.b, s.c)
		s.sleep(time.Minute)
		expectEqual(s, "epochs of a pause after a restart", s.countEpochsOfPause(2*time.Second, s.b), 0)
		s.sleep(membership.EpochBudgetPeriod)
		if s.countEpochsOfPause(2*time.Second, s.b) == 0 {
			s.Fatalf("a pause caused no epoch after %v", membership.EpochBudgetPeriod)
		}
	})
}
