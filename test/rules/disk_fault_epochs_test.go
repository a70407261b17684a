//go:build long

package rules

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestP5WriteOfAnEarlierEpochRemovesNoMember(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.a.kill()
		s.waitForMembers(s.b, s.c)
		s.c.isSyncBlocked = true
		s.c.injectDiskError = s.c.waitWhileSyncIsBlocked
		s.sendWrite(s.newAppend("blob"))
		s.sleep(8 * time.Second)
		loneEpoch := s.waitForMembers(s.b).Epoch

		s.c.isSyncBlocked = false
		s.sleep(observationDuration)
		history := s.readHistory()
		for epoch := loneEpoch + 1; epoch <= history.Length(); epoch++ {
			expectEqual(s, "member count after the reason "+history.Find(epoch).Reason, len(history.Find(epoch).Members), 2)
		}
		s.appendBlob("next")
	})
}

// waitWhileSyncIsBlocked extends isSyncBlocked to every file, as on a frozen filesystem.
func (m *machine) waitWhileSyncIsBlocked(operation memoryfilesystem.Operation, _ string) error {
	for operation == memoryfilesystem.OperationSync && m.isSyncBlocked {
		m.script.sleep(pollInterval)
	}
	return nil
}

func TestP5ChainWithoutAWritableLogDiskKeepsItsEpoch(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		first := s.appendBlob("first")
		for _, m := range s.machines {
			m.injectDiskError = failLogDiskWrites
		}
		s.restartAll()
		s.sleep(observationDuration)
		expected := s.waitForMembers(s.machines...).Epoch

		for range 10 {
			s.sendWrite(s.newAppend("third")).expectError(protocol.Unavailable)
			s.sendRead(first).expectData("first")
			s.sleep(time.Second)
		}
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, expected)

		// No failed write removes c, since the head refuses each one.
		s.a.injectDiskError, s.b.injectDiskError = nil, nil
		s.sleep(recoveryLimit)
		s.sendRead(s.appendBlob("fourth")).expectData("fourth")
		s.c.injectDiskError = nil
		s.sleep(observationDuration)
		s.waitForMembers(s.machines...)
		s.sendRead(s.appendBlob("fifth")).expectData("fifth")
	})
}
