//go:build long

package rules

import (
	"bytes"
	"context"
	"errors"
	"slices"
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
	runScriptWithoutMarks(t, func(s *script) {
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

// expectLog checks that each kind of answer of m shows a file of expectedContent, and expectedObjectCount objects.
func (s *script) expectLog(m *machine, file, expectedContent string, expectedObjectCount int) {
	s.Helper()
	expectEqual(s, "size at "+m.name, s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryFiles}).expectEntries()[0].Length, uint64(len(expectedContent)))
	chunks := s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryChunks, Name: file, Range: rangeset.Range{End: record.MaxOffset}}).expectEntries()
	expectEqual(s, "end of the chunks at "+m.name, chunks[len(chunks)-1].Range().End, uint64(len(expectedContent)))
	for _, isDelimited := range []bool{false, true} {
		expectEqual(s, "object count at "+m.name, len(s.sendQueryTo(m, protocol.Query{Kind: protocol.QueryObjects, Delimited: isDelimited}).expectEntries()), expectedObjectCount)
	}
	if read := s.sendObjectReadTo(m, "run/object"); expectedObjectCount > 0 {
		read.expectData("content")
	} else {
		read.expectError(protocol.NotFound)
	}
}

// As above, but the tail's confirmation brings its watermark to one member. Then the tail stalls.
func TestR7MembersTogetherKnowWhatTheTailHasReturned(t *testing.T) {
	t.Parallel()
	for uninformedIndex := range 2 {
		runScriptWithMarks(t, func(s *script) {
			first, uninformed := s.appendBlob("first"), s.machines[uninformedIndex]
			s.c.limitWatermarks(0)
			s.c.dropFrames(protocol.TypeConfirm, uninformed)
			s.sendWrite(s.newAppend("second"))
			s.sendObjectWrite("run/object", "content").expectPending()
			s.expectLog(s.c, first.File, "firstsecond", 1)
			s.isolate(s.c)
			for _, m := range []*machine{uninformed, s.a, s.b} {
				s.expectLog(m, first.File, "firstsecond", 1)
			}
			expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
		})
	}
}

// passOneFrame loses the frames of passedType that m sends after the next one.
func (m *machine) passOneFrame(passedType protocol.Type) {
	count := 0
	m.filterFrame = func(frameType protocol.Type, _ string, _ []byte) bool {
		if frameType == passedType {
			count++
		}
		return frameType != passedType || count == 1
	}
}

// The head has sent receipts whose watermark the middle lacks.
func TestR7MiddleLearnsOfReceiptsFromTheHead(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		s.bypassChain()
		s.sleep(settleDuration)
		// The tail sends each watermark to the head first. The head's next batch would repeat it.
		s.c.passOneFrame(protocol.TypeWatermark)
		s.a.passOneFrame(protocol.TypeBatch)
		receipt := s.appendBlob("latest")
		s.isolate(s.c)
		s.sendReadTo(s.b, s.readLatestProjection().ID(), receipt).expectData("latest")
	})
}

func TestR7TailReturnsNothingThatItCommitsDuringItsConfirmation(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		first := s.appendBlob("first")
		s.c.limitWatermarks(0)
		// The confirmation waits 50 ms for the head.
		s.c.dropFrames(protocol.TypeConfirm, s.a)
		listing := s.sendQueryTo(s.c, protocol.Query{Kind: protocol.QueryFiles})
		s.sleep(10 * time.Millisecond)
		s.sendWrite(s.newAppend("second"))
		expectEqual(s, "size at the tail", listing.expectEntries()[0].Length, first.Length)
		s.sendRead(locateNext(first, "second")).expectData("second")
	})
}

func TestR7MembersDoNotWaitForAMatchThatAStalledTailHasNotReturned(t *testing.T) {
	t.Parallel()
	runScriptWithMarks(t, func(s *script) {
		first := s.appendBlob("first")
		s.isolate(s.c)
		s.sendWrite(s.newAppend("second"))
		s.sendObjectWrite("run/object", "content").expectPending()
		for _, m := range []*machine{s.a, s.b} {
			s.expectLog(m, first.File, "first", 0)
		}
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, 1)
	})
}

func TestR7MemberAnswersOnceItKnowsTheCommit(t *testing.T) {
	t.Parallel()
	runScriptWithoutMarks(t, func(s *script) {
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
	runScriptWithoutMarks(t, func(s *script) {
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

// measureLargeReads reads a new blob readCount times after impair. It returns the duration of each read, and the bytes that all members have served.
func (s *script) measureLargeReads(readCount int, impair func()) (durations []time.Duration, servedBytes uint64) {
	c, ctx := s.newClient(), context.Background()
	blob := bytes.Repeat([]byte("L"), largeReadBytes)
	receipt, err := c.Append(ctx, "prefix", blob)
	s.requireNoError(err)
	s.sleep(settleDuration)
	impair()
	for range readCount {
		start := s.scheduler.Now()
		data, err := c.ReadReceipt(ctx, receipt)
		s.requireNoError(err)
		expectEqual(s, "the data is right", bytes.Equal(data, blob), true)
		durations = append(durations, s.scheduler.Now()-start)
	}
	for _, m := range s.machines {
		servedBytes += m.getStatus().Counters.ReadBytes
	}
	return durations, servedBytes
}

const largeReadBytes = 1 << 20

func TestR7LargeReadLeavesATailThatHoldsIt(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		durations, _ := s.measureLargeReads(2, func() {
			s.c.dropFrames(protocol.TypeConfirm)
			s.c.isRegistryUnreachable = true
			s.c.registryDelay = observationDuration
		})
		if durations[0] > 700*time.Millisecond || durations[1] > 200*time.Millisecond {
			s.Fatalf("the reads took %v, expected at most 0.7 s and then 0.2 s", durations)
		}
	})
}

func TestR7LargeReadsLeaveASlowLinkOfTheTailWithoutASecondTransfer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		durations, servedBytes := s.measureLargeReads(3, func() { s.c.host.BytesPerSecond = largeReadBytes / 2 })
		expectEqual(s, "served bytes", servedBytes, 3*largeReadBytes)
		if slices.Max(durations[1:]) > 200*time.Millisecond {
			s.Fatalf("the reads took %v, expected at most 0.2 s after the first", durations)
		}
	})
}

func TestR7LargeReadsOnSlowLinksAreTransferredOnce(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		_, servedBytes := s.measureLargeReads(5, func() { limitLinks(s.machines...) })
		expectEqual(s, "served bytes", servedBytes, 5*largeReadBytes)
	})
}

func TestR7LargeReadLeavesATailThatAnotherMemberHasOvertaken(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		c, ctx := s.newClient(), context.Background()
		receipt, err := c.Append(ctx, "prefix", make([]byte, largeReadBytes))
		s.requireNoError(err)
		limitLinks(s.c)
		start, firstDuration := s.scheduler.Now(), time.Duration(0)
		s.control.Go(func() {
			if _, err := c.ReadReceipt(ctx, receipt); err == nil {
				firstDuration = s.scheduler.Now() - start
			}
		})
		s.sleep(600 * time.Millisecond)
		_, err = c.ReadReceipt(ctx, receipt)
		s.requireNoError(err)
		s.waitUntil("the first read has succeeded", func() bool { return firstDuration > 0 })
		if firstDuration > time.Second {
			s.Fatalf("the first read took %v, expected at most 1 s", firstDuration)
		}
	})
}
