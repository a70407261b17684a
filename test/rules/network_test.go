//go:build long

package rules

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP5MemberThatAcceptsNoConnectionIsRemoved(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, member *machine) {
		s.sleep(2 * time.Second)
		member.isAcceptBlocked = true
		s.expectRecovery(s.listOthers(member)...)
		member.isAcceptBlocked = false
		s.waitForMembers(s.a, s.b, s.c)
	})
}

func TestP5NoEpochFollowsWhileTwoMembersAcceptNoConnection(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.sleep(2 * time.Second)
		s.b.isAcceptBlocked, s.c.isAcceptBlocked = true, true
		s.sleep(observationDuration)
		expectEqual(s, "latest epoch", s.readLatestProjection().Epoch, 1)
		s.appendBlob("on the old streams")
	})
}

func (m *machine) startRegistryDelay() {
	if delay := m.registryDelay; delay > 0 {
		m.registryDelay, m.isRegistryUnreachable = 0, true
		m.process.Go(func() {
			m.script.sleep(delay)
			m.isRegistryUnreachable = false
		})
	}
}

func TestP5HungRegistryNodeIsSkippedDuringTheDetectionOfAFault(t *testing.T) {
	t.Parallel()
	// A periodic poll of the registry may also find the hung node, so the fault starts at several times.
	for faultTime := time.Second; faultTime <= 10*time.Second; faultTime += time.Second {
		runScript(t, func(s *script) {
			const expectedLimit = 6500 * time.Millisecond
			s.sleep(faultTime)
			s.b.registryDelay, s.c.registryDelay = 2800*time.Millisecond, 2800*time.Millisecond
			start := s.scheduler.Elapsed()
			s.isolate(s.a)
			s.waitForMembers(s.b, s.c)
			if elapsed := s.scheduler.Elapsed() - start; elapsed > expectedLimit {
				s.Fatalf("the epoch change took %v, expected at most %v", elapsed, expectedLimit)
			}
		})
	}
}

func TestP5RetryWaitsForTheOnlySlowSourceOfItsBatch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		original := s.newAppend("first")
		s.runWithoutC(func() { s.sendWrite(original).expectReceipt() })
		s.b.kill()
		s.waitForMembers(s.a, s.c)
		// Background repair gets no bytes, and an urgent fetch takes 4 s.
		s.c.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			var fetch protocol.FetchRequest
			if frameType != protocol.TypeFetch {
				return true
			}
			s.requireNoError(json.Unmarshal(body, &fetch))
			if fetch.IsUrgent {
				s.sleep(4 * time.Second)
			}
			return fetch.IsUrgent
		}
		s.sendWrite(original.asRetry()).expectReceipt()
	})
}

func TestComparisonsBeyondTheMemoryPoolAreRefused(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const blobBytes, requestCount = 64 << 10, 400
		receipt := s.appendBlob(strings.Repeat("A", blobBytes))
		compare := protocol.CompareRequest{
			Epoch: s.readLatestProjection().ID(), Target: protocol.CompareReadability, Name: receipt.File, Offset: receipt.Offset, Length: receipt.Length,
		}
		s.send(s.a, protocol.TypeCompare, compare.Append(nil)).expectReply()
		readEnd := s.scheduler.Elapsed() + 3*time.Second
		s.a.injectDiskError = func(operation memoryfilesystem.Operation, _ string) error {
			if operation == memoryfilesystem.OperationRead {
				s.sleep(max(readEnd-s.scheduler.Elapsed(), 0))
			}
			return nil
		}
		var calls []*call
		for range requestCount {
			calls = append(calls, s.send(s.a, protocol.TypeCompare, compare.Append(nil)))
		}
		refusalCount := 0
		for _, c := range calls {
			if _, err := c.waitForResponse(); errors.Is(err, protocol.Overloaded) {
				refusalCount++
			} else {
				s.requireNoError(err)
			}
		}
		if refusalCount == 0 || refusalCount == requestCount {
			s.Fatalf("%d of %d comparisons were refused, expected only those beyond the pool", refusalCount, requestCount)
		}
	})
}
