package rules

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
)

func TestP1DestroyedPacksAreRestoredFromTheLeftoversOfTwoServers(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		s.appendNumbered(1, 2)
		// A crash can leave a segment beside its pack. Each of these two lacks one payload.
		leftovers := map[*machine]map[string]memoryfilesystem.Snapshot{}
		for _, m := range s.machines[:2] {
			leftovers[m] = map[string]memoryfilesystem.Snapshot{}
			for _, path := range m.listFiles(dataDirectory, ".log") {
				leftovers[m][path] = m.disks.Snapshot(path)
			}
		}
		s.archiveEverything()
		s.killAll()
		for index, m := range s.machines {
			for _, path := range m.listFiles(dataDirectory, ".pack") {
				m.disks.Truncate(path, 0)
			}
			for _, path := range m.listFiles(dataDirectory, ".log") {
				m.disks.Delete(path)
			}
			for path, content := range leftovers[m] {
				m.disks.Restore(path, content)
				if offset := bytes.Index(m.disks.Content(path), []byte(formatMarker(index+1))); offset >= 0 {
					m.disks.FlipBit(path, int64(offset))
				}
			}
		}
		s.restartAll()
		for _, m := range s.machines {
			m.verifyReplica()
		}
		for _, m := range s.machines {
			s.waitUntilComplete(m)
			s.expectIntact(m, 2)
		}
	})
}

func TestP1ReadMergesABlockThatIsDamagedInEveryPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		receipt := s.sendWrite(s.newAppend(newNumberedPayload(1))).expectReceipt()
		s.archiveEverything()
		for index, m := range s.machines {
			m.disks.FlipBit(m.listFiles(dataDirectory, ".pack")[0], int64(index+1)*numberedPayloadBytes/4)
		}
		s.sendRead(receipt).expectData(newNumberedPayload(1))
	})
}
