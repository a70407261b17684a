package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/protocol"
)

func TestR11FullMembersTakeTheExtensionOfASeal(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendBlob("first")
		for _, m := range []*machine{s.b, s.c} {
			for _, directory := range diskDirectories {
				m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+reserveBytes/2)
			}
		}
		s.sleep(3 * time.Second) // The servers measure their free space.
		manifest := s.newWrite(protocol.KindObject, "name", 0, "only on the head")
		s.sendWrite(manifest).expectError(protocol.WrongEpoch)

		s.sleep(observationDuration)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
		s.expectUnheard(1)
		s.sendWrite(s.newAppend("second")).expectError(protocol.NoSpace)
	})
}
