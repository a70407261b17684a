package rules

import (
	"encoding/json"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/filesystem/memory"
	"github.com/rivenmoor/chainstore/internal/protocol"
)

func (c *call) expectVerification(s *script) (response protocol.VerifyResponse) {
	s.requireNoError(json.Unmarshal(c.expectReply(), &response))
	return response
}

func TestR14LostBatchDoesNotBlockTheRepairOfLaterSegments(t *testing.T) {
	runScript(t, func(s *script) {
		s.appendBlob("lost everywhere")
		s.c.injectDiskError = func(operation memory.Operation, path string) error {
			if operation != memory.OperationWrite || !isLogPath(path) {
				return nil
			}
			s.c.injectDiskError = nil
			return syscall.EIO // The log continues in a second segment (R5).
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
