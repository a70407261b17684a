//go:build long

package rules

// In these epochs with marks, a confirmation does not tell a member what the tail has returned.

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// runScriptWithTwoMembers runs steps in an epoch with marks whose head is a, and whose tail is c.
func runScriptWithTwoMembers(t *testing.T, steps func(s *script)) {
	runScriptWithMarks(t, func(s *script) {
		s.b.kill()
		expectEqual(s, "the epoch has marks", s.waitForMembers(s.a, s.c).HasMarks(), true)
		steps(s)
	})
}

// returnOnlyAtTail lets c commit and return a blob and an object, and loses its watermark frames. It returns the blob's position.
func (s *script) returnOnlyAtTail(first protocol.Receipt) protocol.Receipt {
	s.sendWrite(s.newAppend("second"))
	s.sendObjectWrite("run/object", "content").expectPending()
	s.expectLog(s.c, first.File, "firstsecond", 1)
	return locateNext(first, "second")
}

// expectNoAnswer checks that m refuses each kind of request whose answer depends on blob or on the object of returnOnlyAtTail.
func (s *script) expectNoAnswer(m *machine, blob protocol.Receipt, expected error) {
	s.Helper()
	for _, pending := range []*call{
		s.sendReadTo(m, s.readLatestProjection().ID(), blob), s.sendObjectReadTo(m, "run/object"), s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryFiles}),
		s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects}), s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects, Delimited: true}),
		s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryChunks, Name: blob.File, Range: rangeset.Range{End: record.MaxOffset}}),
	} {
		pending.expectError(expected)
	}
}

func TestR7NoAnswerGoesBackwardBetweenTwoMembers(t *testing.T) {
	t.Parallel()
	runScriptWithTwoMembers(t, func(s *script) {
		first := s.appendBlob("first")
		s.suspendEpochChanges()
		s.c.limitWatermarks(0)
		s.expectNoAnswer(s.a, s.returnOnlyAtTail(first), protocol.Unavailable)
	})
}

func TestR7HeadOfTwoMembersAnswersOnceItKnowsTheCommit(t *testing.T) {
	t.Parallel()
	runScriptWithTwoMembers(t, func(s *script) {
		s.appendBlob("first")
		s.c.isSyncBlocked = true
		s.sendObjectWrite("object", "content").expectPending()
		read := s.sendObjectReadTo(s.a, "object").expectPending()
		s.c.isSyncBlocked = false
		read.expectData("content")
	})
}

func TestR7HeadOfTwoMembersNeedsAProofUpToItsReceivedOffset(t *testing.T) {
	t.Parallel()
	runScriptWithTwoMembers(t, func(s *script) {
		s.appendBlob("first")
		s.suspendEpochChanges()
		s.a.isSyncBlocked, s.c.isSyncBlocked = true, true
		s.sendObjectWrite("object", "content").expectPending()
		s.sendObjectReadTo(s.a, "absent").expectError(protocol.Unavailable)
		s.a.isSyncBlocked = false
		s.sleep(settleDuration)
		s.sendObjectReadTo(s.a, "absent").expectError(protocol.NotFound)
		s.sendObjectReadTo(s.a, "object").expectError(protocol.Unavailable)
	})
}

// The tail has passed its watermark only to the head, whose next process does not know it.
func TestR7MiddleDoesNotDenyWhatARestartedHeadHasForgotten(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		first := s.appendBlob("first")
		s.c.limitWatermarks(0)
		s.c.dropFrames(protocol.TypeConfirm, s.b)
		second := s.returnOnlyAtTail(first)
		s.isolate(s.c)
		s.a.kill()
		s.a.start()
		s.a.isRegistryUnreachable = true
		s.b.dropFrames(protocol.TypeSeal)
		s.sleep(settleDuration)
		s.sendReadTo(s.b, s.readLatestProjection().ID(), first).expectData("first")
		// The requests wait for the commit until b seals the epoch.
		s.expectNoAnswer(s.b, second, protocol.WrongEpoch)
	})
}
