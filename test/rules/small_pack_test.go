//go:build long

package rules

import (
	"testing"
	"time"
)

// The only block of the pack also has its runs and its summary, which name its rows in the catalog.
func TestPackOfOneBlockIsCompletedFromSegments(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.a)
		epoch := s.readLatestProjection().Epoch
		before := s.appendBlob("before")
		s.appendBlob("lost blob")
		after := s.appendBlob("after")
		s.archiveEverything()
		s.sleep(time.Second)
		expectEqual(s, "packs of a", len(s.a.listLogFiles(epoch, ".pack")), 1)
		for _, m := range s.machines {
			m.overwritePayload("lost blob", 0, "!!!!")
		}
		s.declareCommonLosses(epoch, false)
		expectEqual(s, "packs of a after the declaration", len(s.a.listLogFiles(epoch, ".pack")), 0)
		s.sendReadTo(s.a, s.readLatestProjection().ID(), before).expectData("before")
		s.sendReadTo(s.a, s.readLatestProjection().ID(), after).expectData("after")
		s.expectNoFurtherRepair()
	})
}
