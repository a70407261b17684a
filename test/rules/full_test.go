package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/protocol"
)

// leaveOnlyMargin fills the disks of machines, apart from the space that ordinary writes leave.
func (s *script) leaveOnlyMargin(machines ...*machine) {
	for _, m := range machines {
		for _, directory := range diskDirectories {
			m.disks.SetCapacity(directory, m.disks.UsedBytes(directory)+reserveBytes/2)
		}
	}
	s.sleep(3 * time.Second) // The servers measure their free space.
}

func TestVerifyLeavesTheMarginOfAFullDisk(t *testing.T) {
	runScript(t, func(s *script) {
		resumeRepair := s.runWithoutC(func() { s.appendBlob("missed") })
		s.leaveOnlyMargin(s.c)
		resumeRepair()
		s.sendJSON(s.c, protocol.TypeVerify, protocol.VerifyRequest{}).expectError(protocol.Unavailable)
		expectEqual(s, "c holds the blob", s.c.holdsPayload("missed"), false)
	})
}

func TestR11FullMembersTakeTheExtensionOfASeal(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.leaveOnlyMargin(s.b, s.c)
		manifest := s.newWrite(protocol.KindObject, "name", 0, "only on the head")
		s.sendWrite(manifest).expectError(protocol.WrongEpoch)

		s.sleep(observationDuration)
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
		s.expectUnheard(1)
		s.sendWrite(s.newAppend("second")).expectError(protocol.NoSpace)
	})
}
