//go:build long

package rules

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

// A fleet that starts at once overloads the registry, which recovers only if servers
// that cannot form an epoch pause between their calls.
func TestServersBackOffFromOverloadedRegistry(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const overloadDuration = 2 * time.Minute
		s.suspendEpochChanges()
		s.registry.latency = 1500 * time.Millisecond
		for _, m := range s.machines {
			m.kill()
			m.start()
		}
		s.registry.busyDuration = 0
		s.sleep(overloadDuration)
		if actual := s.registry.busyDuration.Seconds() / overloadDuration.Seconds() / float64(len(s.machines)); actual > 0.9 {
			s.Fatalf("mean calls in flight per server = %.2f, expected at most 0.9", actual)
		}
		s.registry.latency = 0
		for _, m := range s.machines {
			m.isRegistryUnreachable = false
		}
		s.waitForMembers(s.a, s.b, s.c)
	})
}

// After a restart of the whole fleet, the registry's work per chain decides whether appends resume in time.
func TestRestartedChainCallsRegistryFromOneServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.registry.latency = 200 * time.Millisecond
		for _, m := range s.machines {
			m.kill()
			m.start()
		}
		var actual [3]uint64
		s.registry.beforeAppend = func(registry.Entry) {
			for index, m := range s.machines {
				actual[index] = m.getStatus().Counters.RegistryRequests
			}
		}
		s.waitForMembers(s.a, s.b, s.c)
		// The proposer reads the map's version and the latest epoch, and commits the next.
		expectEqual(s, "registry calls of a, b and c until the commit", actual, [3]uint64{3, 0, 0})
	})
}

// failAdmissionsOfB leaves a as the only member and c stopped. b passes its test writes, but cannot store the seal's extension.
func (s *script) failAdmissionsOfB() {
	s.appendToHeadOnly(s.appendBlob("first"), "only on the head")
	s.killAll()
	s.a.start()
	s.waitForMembers(s.a)
	s.b.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
		if operation == memoryfilesystem.OperationSync && isLogPath(path) {
			return syscall.EIO
		}
		return nil
	}
	s.b.start()
	s.sleep(observationDuration)
}

func (s *script) countFailedProposals() int {
	return strings.Count(s.serverLog.String(), "proposal abandoned")
}

func TestFailedAdmissionsToAOneMemberEpochBackOff(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.failAdmissionsOfB()
		initialCount := s.countFailedProposals()
		s.sleep(observationDuration)
		// a and b each propose once in 2 s.
		if actual := s.countFailedProposals() - initialCount; actual < 10 || actual > 22 {
			s.Fatalf("%d proposals failed in %v, expected 10 to 22", actual, observationDuration)
		}
		s.b.injectDiskError = nil
		// b may be admitted before it has reread its disks or copied the log.
		s.expectRecoveryWithReasons([]string{"b is accounted for in the seal of epoch 1", "b finished repair"}, s.a, s.b)
	})
}

func TestP5BackoffDoesNotDelayTheAdmissionOfAnotherServer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.failAdmissionsOfB()
		s.c.start()
		s.sleep(time.Second)
		expectEqual(s, "c is a member", s.readLatestProjection().FindMember("c") >= 0, true)
	})
}
