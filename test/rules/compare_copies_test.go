//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR2ComparisonClaimsOnlyCopiesThatItHasChecked(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const payload = "original"
		receipt := s.appendBlob(payload)
		s.sleep(settleDuration)
		s.b.corruptPayload(payload)
		countCopies := func(target protocol.CompareTarget, sentPayload string) int {
			request := protocol.CompareRequest{Epoch: s.readLatestProjection().ID(), Target: target, Name: receipt.File, Offset: receipt.Offset, Length: receipt.Length}
			return s.send(s.a, protocol.TypeCompare, append(request.Append(nil), sentPayload...)).expectReceipt().Copies
		}
		expectEqual(s, "copies after a check of readability", countCopies(protocol.CompareReadability, ""), 0)
		expectEqual(s, "copies after a comparison", countCopies(protocol.CompareBlob, payload), 3)
		expectEqual(s, "b holds the record", s.b.holdsPayload(payload), true)
	})
}
