package rules

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRepeatedKeyRestoresALostBlockOnFullDisks(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		w := s.newKeyedAppend("key", "keyed content"+strings.Repeat(".", 10_000))
		expected := s.sendWrite(w).expectReceipt()
		s.sleep(settleDuration)
		s.restartAll()
		s.leaveOnlyMargin(s.machines...)
		for _, m := range s.machines {
			m.overwritePayload("keyed content", 100, "!")
		}
		s.sendRead(expected).expectError(protocol.DataLost)
		expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), expected)
		s.restartAll()
		s.sendRead(expected).expectData(w.payload)
		for _, m := range s.machines {
			expectEqual(s, "damaged bytes of "+m.name, m.verifyReplica().DamagedBytes, 0)
		}
	})
}
