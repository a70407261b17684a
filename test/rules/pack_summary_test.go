//go:build long

package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR2PackWithADamagedSummaryOutlastsTheOtherCopies(t *testing.T) {
	t.Parallel()
	for _, losesCatalog := range []bool{false, true} {
		t.Run(fmt.Sprint("loses_catalog=", losesCatalog), func(t *testing.T) {
			runScript(t, func(s *script) {
				s.addArchiveDisks(16*testPackBytes, s.machines...)
				receipts := make([]protocol.Receipt, 150) // The summary of these files exceeds one block.
				for number := range receipts {
					w := s.newAppend(formatMarker(number))
					w.Name = fmt.Sprint("prefix-", number)
					receipts[number] = s.sendWrite(w).expectReceipt()
				}
				s.archiveEverything()
				s.killAll()
				for _, m := range s.machines {
					for _, path := range slices.Concat(m.listFiles(dataDirectory, ".log"), m.listFiles(dataDirectory, ".idx")) {
						m.disks.Delete(path)
					}
					path, _ := m.findPayload(formatMarker(0))
					if m == s.a {
						expectEqual(s, "packs", fmt.Sprint(m.listFiles(dataDirectory, ".pack")), fmt.Sprint([]string{path}))
						m.disks.FlipBit(path, int64(len(m.disks.Content(path))-1))
					} else {
						m.disks.Delete(path)
						expectEqual(s, "has another copy", m.holdsPayload(formatMarker(0)), false)
					}
					if m != s.a || losesCatalog {
						m.deleteCatalog()
					}
				}
				s.startMembers(s.machines...)
				s.a.verifyReplica()
				s.sleep(10 * time.Second) // The end of a member's repair changes the epoch.
				for _, m := range s.machines {
					s.waitUntilComplete(m)
					expectEqual(s, "damaged_bytes of "+m.name, m.verifyReplica().DamagedBytes, 0)
				}
				for number, receipt := range receipts {
					s.sendRead(receipt).expectData(formatMarker(number))
				}
			})
		})
	}
}
