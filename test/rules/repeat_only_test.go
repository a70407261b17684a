//go:build long

package rules

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRepeatOnlyWriteStoresNothingNew(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.waitForMembers(s.machines...)
		sendRepeatOnly := func() *call {
			w := s.newKeyedAppend("key", "blob")
			w.IsRepeatOnly = true
			return s.sendWrite(w)
		}
		sendRepeatOnly().expectError(protocol.Overloaded)
		receipt := s.sendWrite(s.newKeyedAppend("key", "blob")).expectReceipt()
		expectEqual(s, "offset of the first stored blob", receipt.Offset, 0)
		expectEqual(s, "receipt of the repeat", sendRepeatOnly().expectReceipt(), receipt)
	})
}
