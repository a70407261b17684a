//go:build long

package rules

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) sendWatch(m *machine, after protocol.LogCursor) *call {
	return s.sendJSON(m, protocol.TypeWatch, protocol.WatchRequest{Epoch: s.readLatestProjection().ID(), Name: "run/", IsForObjects: true, After: after})
}

func (c *call) expectRecords() (response protocol.WatchResponse) {
	c.script.Helper()
	c.script.requireNoError(response.Decode(c.expectReply()))
	return response
}

// holdWatch returns a request that waits at m for the next object.
func (s *script) holdWatch(m *machine) *call {
	s.Helper()
	end := s.sendWatch(m, protocol.LogCursor{}).expectRecords().EndOffset
	return s.sendWatch(m, protocol.LogCursor{Log: s.readLatestProjection().ID(), Offset: end}).expectPending()
}

func TestR33MemberPushesOnlyVisibleRecords(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		held := s.holdWatch(member)
		s.sendObjectWrite("other/object", "content").expectReceipt()
		s.c.isSyncBlocked = true
		pending := s.sendObjectWrite("run/1/marker", "content")
		held.expectPending()
		s.c.isSyncBlocked = false
		pending.expectReceipt()
		entries := held.expectRecords().Entries
		expectEqual(s, "the response has only the marker", len(entries) == 1 && entries[0].Name == "run/1/marker", true)
	})
}

func TestR33MemberConfirmsItsEpochAfterTheRecordIsVisible(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.suspendEpochChanges()
		held := s.holdWatch(s.c)
		s.c.dropFrames(protocol.TypeConfirm)
		s.sendObjectWrite("run/marker", "content").expectReceipt()
		held.expectError(protocol.WrongEpoch)
	})
}

func TestR33MemberPushesNoRecordBeforeItsCommitRecord(t *testing.T) {
	t.Parallel()
	runScriptWithoutMarks(t, func(s *script) {
		s.suspendEpochChanges()
		held := s.holdWatch(s.b)
		s.c.limitWatermarks(1)
		s.sendObjectWrite("run/marker", "content")
		held.expectError(protocol.Unavailable)
	})
}

func TestR33MemberBehindTheTailHoldsNoSubscription(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.runWithoutC(func() { s.appendBlob("missed") })
		s.sendWatch(s.c, protocol.LogCursor{}).expectError(protocol.WrongEpoch)
	})
}

func TestR33CursorOfAnotherEpochNeedsTheIndex(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		old, held := s.readLatestProjection().ID(), s.holdWatch(s.c)
		s.reorderMembers(s.b, s.a, s.c)
		held.expectError(protocol.WrongEpoch)
		expectEqual(s, "needs_listing", s.sendWatch(s.c, protocol.LogCursor{Log: old}).expectRecords().NeedsListing, true)
		s.sendWatch(s.c, protocol.LogCursor{Log: cluster.EpochID{Number: 99}}).expectError(protocol.InvalidArgument)
		old.Checksum++
		s.sendWatch(s.c, protocol.LogCursor{Log: old}).expectError(protocol.InvalidArgument)
	})
}

// startSubscriber returns a function that waits for every object up to objectCount, and requires each once.
func (s *script) startSubscriber(config client.WatchConfig) (expectObjects func(objectCount int)) {
	c, isReturned := s.newClient(), map[string]bool{}
	s.control.Go(func() {
		for event, err := range c.WatchObjects(context.Background(), "run/", config) {
			s.requireNoError(err)
			expectEqual(s, event.Name+" is repeated", isReturned[event.Name], false)
			isReturned[event.Name] = true
		}
	})
	return func(objectCount int) {
		s.Helper()
		for len(isReturned) < objectCount {
			expectedCount := len(isReturned) + 1
			_, err := c.PutObject(context.Background(), fmt.Sprint("run/", expectedCount), strings.NewReader("content"))
			s.requireNoError(err)
			s.sleep(time.Second)
			expectEqual(s, "count of returned objects", len(isReturned), expectedCount)
		}
	}
}

func TestR33SubscriberFollowsAnAddedChain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		follower, blobCount := s.newClient(), 0
		s.control.Go(func() {
			for _, err := range follower.Cat(context.Background(), "followed", client.Follow()) {
				s.requireNoError(err)
				blobCount++
			}
		})
		s.sleep(settleDuration)
		added := describeServers(s.addMachine("d"), s.addMachine("e"), s.addMachine("f"))
		s.changeMap(func(next *cluster.Map) { next.AddChain(added) })
		s.sleep(observationDuration)
		for expectedCount, isOnAddedChain := 1, false; !isOnAddedChain; expectedCount++ {
			receipt, err := s.newClient().Append(context.Background(), "followed", []byte("blob"))
			s.requireNoError(err)
			s.sleep(time.Second)
			expectEqual(s, "count of returned blobs", blobCount, expectedCount)
			isOnAddedChain = strings.HasPrefix(receipt.File, "followed/0001.")
		}
	})
}

func TestR33FrameWaitsForNoOtherChainAfterAnEpochChange(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("first")
		others := []*machine{s.addMachine("d"), s.addMachine("e"), s.addMachine("f")}
		s.changeMap(func(next *cluster.Map) { next.AddChain(describeServers(others...)) })
		s.sleep(observationDuration)
		stream, err := s.newClient().OpenStream(context.Background(), "followed", client.StreamConfig{})
		s.requireNoError(err)
		follower, frameCount := s.newClient(), 0
		s.control.Go(func() {
			for _, err := range follower.Cat(context.Background(), "followed", client.Follow()) {
				s.requireNoError(err)
				frameCount++
			}
		})
		s.requireNoError(errors.Join(stream.WriteFrame([]byte("frame")), stream.Flush()))
		s.sleep(settleDuration)
		for _, m := range others {
			m.kill()
		}
		// The first change starts a scan that waits for the failed chain. The follower misses the push of a frame during the second.
		s.reorderMembers(s.b, s.a, s.c)
		s.control.Go(func() {
			for ; err == nil; s.sleep(10 * time.Millisecond) {
				err = errors.Join(stream.WriteFrame([]byte("frame")), stream.Flush())
			}
		})
		s.reorderMembers(s.a, s.b, s.c)
		expectedCount := int(stream.NextFrame())
		s.sleep(2 * time.Second)
		expectEqual(s, "the follower has the earlier frames", frameCount >= expectedCount, true)
	})
}

func TestR33SubscriberOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		hasWarning := false
		expectObjects := s.startSubscriber(client.WatchConfig{OnOutage: func(error) { hasWarning = true }})
		expectObjects(2)
		expectEqual(s, "a warning precedes the outage", hasWarning, false)
		s.killAll()
		s.sleep(2 * client.DefaultTimeout)
		expectEqual(s, "the outage has a warning", hasWarning, true)
		for _, m := range s.machines {
			m.start()
		}
		s.sleep(observationDuration)
		expectObjects(4)
	})
}
