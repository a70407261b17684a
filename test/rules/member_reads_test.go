//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR7EarlierMembersReturnVisibleBytesWhileTheTailIsSilent(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		epoch := s.readLatestProjection().ID()
		s.isolate(s.c)
		s.sendReadTo(s.a, epoch, receipt).expectData("first")
		s.sendReadTo(s.b, epoch, receipt).expectData("first")
	})
}

func TestR7EarlierMemberDoesNotReturnUncommittedBytes(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		s.c.isSyncBlocked = true
		s.sendWrite(s.newAppend("uncommitted")).expectPending()
		// Only confirmations with watermarks show that the tail has not returned the blob.
		expected := protocol.Unavailable
		if s.hasMarks {
			expected = protocol.Unwritten
		}
		for _, m := range []*machine{s.a, s.b} {
			expectEqual(s, m.name+" holds the blob", m.holdsPayload("uncommitted"), true)
			s.sendReadTo(m, s.readLatestProjection().ID(), locateNext(receipt, "uncommitted")).expectError(expected)
		}
	})
}

// A member whose watermark is behind would deny bytes that the tail has already returned.
func TestR7MemberDoesNotDenyWhatTheTailMayHaveReturned(t *testing.T) {
	t.Parallel()
	t.Run("before the commit", func(t *testing.T) {
		checkMembersBehindTheWatermark(t, runScriptWithoutMarks, 0, func(read *call) { read.expectError(protocol.Unavailable) })
	})
	t.Run("before the commit record", func(t *testing.T) {
		checkMembersBehindTheWatermark(t, runScriptWithoutMarks, 1, func(read *call) { read.expectData("second") })
	})
	t.Run("with marks", func(t *testing.T) {
		checkMembersBehindTheWatermark(t, runScriptWithMarks, 0, func(read *call) { read.expectData("second") })
	})
}

// limitWatermarks loses the watermarks that m sends after its next watermarkCount distinct ones.
func (m *machine) limitWatermarks(watermarkCount int) {
	passed := map[string]bool{}
	m.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
		if frameType == protocol.TypeWatermark && len(passed) < watermarkCount {
			passed[string(body)] = true
		}
		return frameType != protocol.TypeWatermark || passed[string(body)]
	}
}

func checkMembersBehindTheWatermark(t *testing.T, run func(*testing.T, func(*script)), watermarkCount int, checkTailRead func(read *call)) {
	run(t, func(s *script) {
		receipt := s.appendBlob("first")
		epoch := s.readLatestProjection().ID()
		s.c.limitWatermarks(watermarkCount)
		s.sendWrite(s.newAppend("second")).expectPending()
		second := locateNext(receipt, "second")
		checkTailRead(s.sendRead(second))
		check := protocol.ReadRequest{Epoch: epoch, Mode: protocol.ReadCheck, Name: second.File, Offset: second.Offset, Length: second.Length}
		for _, m := range []*machine{s.a, s.b} {
			if s.hasMarks {
				s.sendReadTo(m, epoch, second).expectData("second")
				s.send(m, protocol.TypeRead, check.Append(nil)).expectReply()
				continue
			}
			for _, pending := range []*call{s.sendReadTo(m, epoch, second), s.send(m, protocol.TypeRead, check.Append(nil))} {
				pending.expectError(protocol.Unavailable)
			}
		}
	})
}

// A repairing member commits before the tail, which would then deny bytes that were already returned.
func TestR7MemberBehindTheTailServesNoRead(t *testing.T) {
	t.Parallel()
	// With one watermark the tail knows the commit, and only the repairing member knows its record.
	for watermarkCount, expected := range []error{protocol.Unwritten, protocol.Unavailable} {
		run := runScript
		if watermarkCount > 0 {
			run = runScriptWithoutMarks
		}
		run(t, func(s *script) {
			s.runWithoutC(func() { s.appendBlob("missed") })
			receipt := s.appendBlob("first")
			expectEqual(s, "tail", s.findTail(), s.b)
			s.c.limitWatermarks(watermarkCount)
			s.sendWrite(s.newAppend("second")).expectPending()
			second := locateNext(receipt, "second")
			s.sendReadTo(s.c, s.readLatestProjection().ID(), second).expectError(protocol.WrongEpoch)
			s.sendObjectReadTo(s.c, "absent").expectError(protocol.WrongEpoch)
			s.sendListingTo(s.c, s.readLatestProjection().ID(), 1).expectError(protocol.WrongEpoch)
			s.sendRead(second).expectError(expected)
		})
	}
}

func TestR7EarlierMemberServesNoReadAfterANewerEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		receipt := s.appendBlob("first")
		epoch := s.readLatestProjection().ID()
		s.isolate(s.b)
		s.waitForMembers(s.a, s.c)
		expectEqual(s, "epoch of b", s.b.getStatus().Projection.ID(), epoch)
		s.sendReadTo(s.b, epoch, receipt).expectError(protocol.WrongEpoch)
		s.sendListingTo(s.b, epoch, 1).expectError(protocol.WrongEpoch)
	})
}
