//go:build long

package rules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// piecedPayload takes 4 pieces on a long link, and one on a short link.
var piecedPayload = strings.Repeat("in lanes", 30_000)

// startEpochWithLatency starts an epoch whose links all have at least that one-way latency, and at most ten times as much.
func (s *script) startEpochWithLatency(latency time.Duration) {
	s.Helper()
	s.network.MaxLatency = 10 * latency
	s.reorderMembers(s.a, s.b, s.c)
	s.sleep(time.Second)
}

func (s *script) expectStored(payload string) {
	s.Helper()
	epoch := s.readLatestProjection().Epoch
	s.sendRead(s.appendBlob(payload)).expectData(payload)
	expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
}

func TestPiecesDependOnTheBatchAndTheLink(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		latency  time.Duration
		payload  string
		expected int
	}{
		"small on a long link":   {300 * time.Microsecond, "small", 0},
		"small on a short link":  {20 * time.Microsecond, "small", 0},
		"medium on a long link":  {300 * time.Microsecond, piecedPayload, 5},
		"medium on a short link": {20 * time.Microsecond, piecedPayload, 1},
		"large on a short link":  {20 * time.Microsecond, strings.Repeat(piecedPayload, 5), 3},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.startEpochWithLatency(testCase.latency)
				headPieces, middlePieces := s.a.countFrames(protocol.TypePiece), s.b.countFrames(protocol.TypePiece)
				s.expectStored(testCase.payload)
				expectEqual(s, "pieces from the head", *headPieces, testCase.expected)
				expectEqual(s, "pieces from the middle", *middlePieces, testCase.expected)
			})
		})
	}
}

func TestR1DamagedPieceIsRefusedAndTheStreamResumes(t *testing.T) {
	t.Parallel()
	for senderIndex, role := range []string{"head", "middle"} {
		t.Run(role, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.startEpochWithLatency(300 * time.Microsecond)
				sender := s.machines[senderIndex]
				sender.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
					if frameType == protocol.TypePiece {
						body[len(body)/2] ^= 1
						sender.filterFrame = nil
					}
					return true
				}
				s.expectStored(piecedPayload)
				expectEqual(s, "a piece was damaged", sender.filterFrame == nil, true)
				isLacking := func(m *machine) bool { return !m.holdsPayload(piecedPayload) }
				expectEqual(s, "a member lacks the blob", slices.ContainsFunc(s.machines, isLacking), false)
			})
		})
	}
}

func TestP5SuccessorWithoutLanesGetsWholeBatches(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.filterFrame = func(frameType protocol.Type, _ string, body []byte) bool {
			if frameType == protocol.TypeReplicate && len(body) > streamKindIndex {
				body[streamKindIndex] = unknownStreamKind
			}
			return true
		}
		s.startEpochWithLatency(300 * time.Microsecond)
		headPieces := s.a.countFrames(protocol.TypePiece)
		s.expectStored(piecedPayload)
		expectEqual(s, "pieces from the head", *headPieces, 0)
	})
}
