//go:build long

package rules

import (
	"strings"
	"testing"
)

func TestR4RetryAcrossEpochsCountsOnlyCopiesThatAreReadBack(t *testing.T) {
	t.Parallel()
	for name, destroyCopy := range map[string]func(m *machine){
		"flipped bit": func(m *machine) { m.corruptPayload("original") },
		"deleted segment": func(m *machine) {
			path, _ := m.findPayload("original")
			m.disks.Delete(path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				original := s.newKeyedAppend("key", "original")
				s.sendWrite(original).expectReceipt()
				s.restartAll()
				middle := s.findMachine(s.waitForMembers(s.a, s.b, s.c).Members[1])
				s.waitForFinalSeals()
				destroyCopy(middle)

				expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 3)
				expectEqual(s, middle.name+" holds the record", middle.holdsPayload("original"), true)
			})
		})
	}
}

func TestR4RetryInTheSameEpochCountsOnlyCopiesThatAreReadBack(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		original := s.newKeyedAppend("key", "original")
		s.sendWrite(original).expectReceipt()
		s.sleep(settleDuration)
		member.corruptPayload("original")

		expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 3)
		expectEqual(s, member.name+" holds the record", member.holdsPayload("original"), true)
		s.sendRead(s.appendBlob("later")).expectData("later")
	})
}

func TestR4RetryOmitsTheCopyOfAFullMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original := s.newKeyedAppend("key", strings.Repeat("x", 4*reserveBytes))
		resumeRepair := s.runWithoutC(func() { s.sendWrite(original).expectReceipt() })
		s.leaveOnlyMargin(s.a, s.b, s.c)
		resumeRepair()
		expectEqual(s, "member count", len(s.readLatestProjection().Members), 3)
		expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 2)
	})
}

func TestR4RetryLeavesTheMarginOfAFullMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original := s.newKeyedAppend("key", strings.Repeat("x", reserveBytes/4))
		resumeRepair := s.runWithoutC(func() { s.sendWrite(original).expectReceipt() })
		s.leaveOnlyMargin(s.a, s.b, s.c)
		resumeRepair()
		expectEqual(s, "copies", s.sendWrite(original.asRetry()).expectReceipt().Copies, 2)
		expectEqual(s, "c holds the blob", s.c.holdsPayload(original.payload), false)
	})
}
