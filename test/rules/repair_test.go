//go:build long

package rules

import (
	"encoding/json"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (c *call) expectVerification(s *script) (response protocol.VerifyResponse) {
	s.requireNoError(json.Unmarshal(c.expectReply(), &response))
	return response
}

func TestR14LostBatchDoesNotBlockTheRepairOfLaterSegments(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("lost everywhere")
		s.c.injectDiskError = func(operation memoryfilesystem.Operation, path string) error {
			if operation != memoryfilesystem.OperationWrite || !isLogPath(path) {
				return nil
			}
			s.c.injectDiskError = nil
			return syscall.EIO // The log continues in a second segment.
		}
		s.appendBlob("repairable")
		s.sleep(settleDuration)
		s.a.corruptPayload("lost everywhere")
		s.b.corruptPayload("lost everywhere")
		for _, payload := range []string{"lost everywhere", "repairable"} {
			path, _ := s.c.findPayload(payload)
			s.c.disks.Delete(path)
		}
		s.sendJSON(s.c, protocol.TypeVerify, protocol.VerifyRequest{}).expectVerification(s)
		expectEqual(s, "c holds the second blob", s.c.holdsPayload("repairable"), true)
	})
}

func TestVerifyRepairsOverALinkThatHasJustHealed(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("damaged")
		s.sleep(settleDuration)
		s.c.corruptPayload("damaged")
		restore := s.c.dropFrames(protocol.TypeFetch)
		verification := s.sendJSON(s.c, protocol.TypeVerify, protocol.VerifyRequest{})
		s.sleep(6500 * time.Millisecond) // The fetches from both peers have timed out.
		restore()
		expectEqual(s, "unrepaired_bytes", verification.expectVerification(s).UnrepairedBytes, 0)
	})
}

func TestVerifyIgnoresDamageBeyondTheSeal(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendToHeadOnly(s.appendBlob("committed"), "uncommitted")
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		s.a.start()
		s.waitForMembers(s.a, s.b, s.c)
		// Without their headers, the last visible batch and the one beyond the seal are one damaged range.
		path, _ := s.a.findPayload("uncommitted")
		s.a.disks.Truncate(path, int64(s.readHistory().FindSeal(1).Bytes-batch.Alignment))
		response := s.a.verifyReplica()
		expectEqual(s, "damaged_bytes", response.DamagedBytes, batch.Alignment)
		expectEqual(s, "unrepaired_bytes", response.UnrepairedBytes, 0)
	})
}

func TestRepairDoesNotUseConnectionsToAMachineThatRestarted(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.appendBlob("damaged")
		firstBatch := protocol.LogRange{Log: s.readLatestProjection().ID(), Range: rangeset.Range{End: batch.Alignment}}
		repairFirstBatch := func() {
			s.c.corruptPayload("damaged")
			s.sendJSON(s.c, protocol.TypeFetch, protocol.FetchRequest{LogRange: firstBatch, Mode: protocol.FetchCheck}).expectReply()
			s.sendJSON(s.c, protocol.TypeFill, protocol.FillRequest{LogRange: firstBatch}).expectReply()
		}
		s.b.kill()
		repairFirstBatch() // It leaves an idle connection to a.
		s.a.host.PowerOff()
		s.a.kill()
		s.a.start()
		s.waitForMembers(s.a, s.c)
		repairFirstBatch()
	})
}
