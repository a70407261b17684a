//go:build long

package rules

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) sendQueryTo(m *machine, query protocol.Query) *call {
	query.Limit = protocol.MaxQueryLimit
	return s.sendJSON(m, protocol.TypeList, protocol.ListRequest{Epoch: s.readLatestProjection().ID(), MapVersion: s.readMap().Version, Query: query})
}

func (c *call) expectEntries() []record.Entry {
	c.script.Helper()
	var page protocol.ListResponse
	c.script.requireNoError(page.Decode(c.expectReply()))
	return page.Entries
}

// The tail has committed a blob and an object, and the other members do not know that.
func TestR7NoAnswerGoesBackwardBetweenMembers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.suspendEpochChanges()
		s.c.limitWatermarks(0)
		s.sendWrite(s.newAppend("second"))
		s.sendObjectWrite("run/object", "content").expectPending()
		files := protocol.Query{Kind: protocol.QueryFiles}
		expectEqual(s, "size at the tail", s.sendQueryTo(s.c, files).expectEntries()[0].Length, uint64(len("firstsecond")))
		var calls []*call
		for _, m := range []*machine{s.a, s.b} {
			calls = append(calls, s.sendObjectReadTo(m, "run/object"), s.sendQueryTo(m, files),
				s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects}), s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects, Delimited: true}),
				s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryChunks, Name: first.File, Range: rangeset.Range{End: record.MaxOffset}}))
		}
		for _, pending := range calls {
			pending.expectError(protocol.Unavailable)
		}
	})
}

func TestR7MemberAnswersOnceItKnowsTheCommit(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.c.isSyncBlocked = true
		s.sendObjectWrite("object", "content").expectPending()
		read := s.sendObjectReadTo(s.b, "object").expectPending()
		listing := s.sendQueryTo(s.a, protocol.Query{Kind: protocol.QueryObjects}).expectPending()
		s.c.isSyncBlocked = false
		read.expectData("content")
		expectEqual(s, "entry count", len(listing.expectEntries()), 1)
	})
}

func TestR7MemberReportsAbsenceWhileTheTailIsStalled(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		first := s.appendBlob("first")
		s.sendObjectWrite("stored/object", "content").expectReceipt()
		s.sleep(settleDuration)
		s.isolate(s.c)
		s.sendObjectWrite("pending/object", "content").expectPending()
		for _, m := range []*machine{s.a, s.b} {
			s.sendObjectReadTo(m, "absent").expectError(protocol.NotFound)
			s.sendReadTo(m, s.readLatestProjection().ID(), locateNext(first, "second")).expectError(protocol.Unwritten)
			expectEqual(s, "size", s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryFiles}).expectEntries()[0].Length, first.Length)
			expectEqual(s, "entry count", len(s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects, Name: "stored/"}).expectEntries()), 1)
		}
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
	})
}

// A member has indexed only what it has synced. A peer's index can supply the rest.
func TestR7MemberNeedsAProofUpToItsReceivedOffset(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		s.suspendEpochChanges()
		for _, m := range s.machines {
			m.isSyncBlocked = true
		}
		s.sendObjectWrite("object", "content").expectPending()
		s.sendObjectReadTo(s.b, "absent").expectError(protocol.Unavailable)
		s.a.isSyncBlocked = false
		s.sleep(settleDuration)
		s.sendObjectReadTo(s.b, "absent").expectError(protocol.NotFound)
		s.sendObjectReadTo(s.b, "object").expectError(protocol.Unavailable)
	})
}

// The tail answers probes and heartbeats, but no read.
func TestR7ClientReadsWhileTheTailIsSlow(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		c, ctx := s.newClient(), context.Background()
		receipt, err := c.Append(ctx, "prefix", []byte("blob"))
		s.requireNoError(err)
		s.sendObjectWrite("object", "content").expectReceipt()
		s.sleep(settleDuration)
		// The tail's confirmations get no answer, so it holds each read for a second.
		s.c.dropFrames(protocol.TypeConfirm)
		s.c.isRegistryUnreachable = true
		s.c.registryDelay = observationDuration
		for _, request := range []func(){
			func() { expectEqual(s, "object count", len(s.listAllObjects(c)), 1) },
			func() {
				data, err := c.ReadReceipt(ctx, receipt)
				s.requireNoError(err)
				expectEqual(s, "data", string(data), "blob")
			},
			func() {
				_, err := c.StatObject(ctx, "absent")
				expectEqual(s, "the object is absent", errors.Is(err, client.ErrNotFound), true)
			},
		} {
			start := s.scheduler.Now()
			request()
			expectEqual(s, "the request took under 0.7 s", s.scheduler.Now()-start < 700*time.Millisecond, true)
		}
	})
}
