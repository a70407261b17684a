//go:build long

package rules

import (
	"strings"
	"testing"
	"time"
)

// startBurst sends 20 appends, of which each takes 1.5 s on a slow link. The client sends one per second, so the batches stay small.
func (s *script) startBurst() {
	s.control.Go(func() {
		for range 20 {
			s.sendWrite(s.newAppend(strings.Repeat("L", slowLinkBytesPerSecond*3/2)))
			s.sleep(time.Second)
		}
	})
}

func TestP5HeadThatDelaysABurstOfSmallerBatchesIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.host.EgressBytesPerSecond = slowLinkBytesPerSecond
		s.startBurst()
		s.expectRemoval(s.a)
	})
}

func TestP5MiddleMemberThatDelaysABurstOfSmallerBatchesIsRemoved(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		limitLinks(s.b)
		s.startBurst()
		s.expectRemoval(s.b)
	})
}

func TestBurstOnEquallySlowLinksRemovesNoMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.host.EgressBytesPerSecond = slowLinkBytesPerSecond
		limitLinks(s.b, s.c)
		s.startBurst()
		s.sleep(2 * observationDuration)
		expectEqual(s, "a test has failed", strings.Contains(s.serverLog.String(), "has_failed=true"), true)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
	})
}
