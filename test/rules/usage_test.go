//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestUsageIsRefusedByAMemberThatLacksTheWatermark(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.bypassChain()
		s.c.dropFrames(protocol.TypeWatermark)
		// b cannot tell whether the head has the watermark.
		s.sendWrite(s.newAppend("committed"))
		s.sleep(settleDuration)
		s.sendJSON(s.b, protocol.TypeUsage, protocol.UsageRequest{}).expectError(protocol.Unavailable)
		s.sendJSON(s.c, protocol.TypeUsage, protocol.UsageRequest{}).expectReply()
	})
}
