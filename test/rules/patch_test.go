//go:build long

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

func TestRepeatedKeyRestoresATruncatedBlockOnFullDisks(t *testing.T) {
	t.Parallel()
	for _, zeroCount := range []int{0, 5000} {
		runScript(t, func(s *script) {
			content := "keyed content" + strings.Repeat(".", 5000)
			w := s.newKeyedAppend("key", content+strings.Repeat("\x00", zeroCount))
			expected := s.sendWrite(w).expectReceipt()
			s.sleep(settleDuration)
			s.restartAll()
			s.leaveOnlyMargin(s.machines...)
			for _, m := range s.machines {
				path, offset := m.findPayload(content)
				m.disks.Truncate(path, offset+int64(len(content))-1)
			}
			s.sendRead(expected).expectError(protocol.DataLost)
			expectEqual(s, "receipt", s.sendWrite(w).expectReceipt(), expected)
			s.restartAll()
			s.sendRead(expected).expectData(w.payload)
			for _, m := range s.machines {
				expectEqual(s, m.name+" holds the blob", m.holdsPayload(w.payload), true)
			}
		})
	}
}
