//go:build long

package rules

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// sendWritesUntil sends a write to a every 5 ms until isDone.
func (s *script) sendWritesUntil(isDone func() bool) (calls []*call) {
	epoch := s.readLatestProjection().ID()
	for !isDone() {
		calls = append(calls, s.sendWriteTo(s.a, epoch, s.newAppend(formatMarker(len(calls)))))
		s.sleep(5 * time.Millisecond)
	}
	return calls
}

func TestAdmissionLeavesNoWriteWithAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.restartOnHardDisks(false)
		s.c.kill()
		epoch := s.waitForMembers(s.a, s.b).Epoch
		s.c.start()
		s.sleep(1500 * time.Millisecond)
		var refusalCount int
		for number, c := range s.sendWritesUntil(func() bool { return s.readLatestProjection().Epoch > epoch }) {
			if _, err := c.waitForResponse(); err != nil {
				refusalCount++
				expectEqual(s, fmt.Sprintf("is_unlogged of write %d (%v)", number, err), protocol.AsError(err).IsUnlogged, true)
			}
		}
		expectEqual(s, "some writes were refused", refusalCount > 0, true)
	})
}

func TestR4OnlyAWriteInNoBatchIsRefusedAsUnlogged(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		s.c.isSyncBlocked = true
		endTime := s.scheduler.Now() + settleDuration
		calls := s.sendWritesUntil(func() bool { return s.scheduler.Now() > endTime })
		s.sealServer(s.a)
		counts := map[bool]int{}
		for number, c := range calls {
			isUnlogged := c.expectError(protocol.WrongEpoch).IsUnlogged
			counts[isUnlogged]++
			expectEqual(s, fmt.Sprintf("is_unlogged of write %d", number), isUnlogged, !s.a.holdsPayload(formatMarker(number)))
		}
		expectEqual(s, "both outcomes occurred", len(counts), 2)
		s.c.isSyncBlocked = false
	})
}
