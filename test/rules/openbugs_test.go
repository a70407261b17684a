//go:build long

package rules

import (
	"flag"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var runsOpenBugs = flag.Bool("open-bugs", false, "also run the scripts that test/knownbugs expects to fail")

func runOpenBugScript(t *testing.T, steps func(s *script)) {
	t.Helper()
	if !*runsOpenBugs {
		t.Skip("the bug is open, so this test is expected to fail: pass -open-bugs")
	}
	runScript(t, steps)
}

// reportOpenBug fails with the prefix by which test/knownbugs distinguishes the bug from a failed setup.
func (s *script) reportOpenBug(format string, arguments ...any) {
	s.Helper()
	s.Fatalf("open bug: "+format, arguments...)
}

func TestChainServesIfTheRegistryFailsDuringAnOptionalChange(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		s.c.kill()
		s.waitForMembers(s.a, s.b)
		for _, m := range s.machines {
			m.filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
				s.registry.isFull = s.registry.isFull || frameType == protocol.TypeSeal
				return true
			}
		}
		s.c.start()
		s.waitUntil("the admission of c has sealed a member", func() bool { return s.registry.isFull })
		s.sleep(time.Minute)
		if _, err := s.sendWrite(s.newAppend("blob")).waitForResponse(); err != nil {
			s.reportOpenBug("error = %v, expected a receipt", err)
		}
	})
}
