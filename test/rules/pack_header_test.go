//go:build long

package rules

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestR17IntactBatchesOfAPackWithoutAHeaderStayHeld(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const blobCount, lostNumber = 3, 1
		s.addArchiveDisks(testPackBytes, s.machines...)
		epoch := s.readLatestProjection().Epoch
		var receipts []protocol.Receipt
		for number := range blobCount {
			receipts = append(receipts, s.appendBlob(formatMarker(number)))
		}
		s.archiveEverything()
		s.killAll()
		// The pack has one block, so damage to a payload also invalidates its header and its summary.
		for _, m := range s.machines {
			for _, path := range slices.Concat(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".idx")) {
				m.disks.Delete(path)
			}
			expectEqual(s, "size of the pack", len(m.disks.Content(m.listLogFiles(epoch, ".pack")[0])), pack.BlockBytes)
			m.corruptPayload(formatMarker(lostNumber))
			m.deleteCatalog()
		}
		// The rebuild adopts the pack's batches by a scan, and each start checks their file.
		s.startMembers(s.machines...)
		s.sleep(5 * time.Second)
		s.restartAll()
		s.sleep(5 * time.Second)
		for _, m := range s.machines {
			expectEqual(s, "missing_bytes of "+m.name, *m.getStatus().MissingBytes, batch.Alignment)
			// Repair copies a batch to a segment if it is Damaged even for a moment. In a declared range, a pack could end there.
			for _, path := range m.listLogFiles(epoch, ".log") {
				expectEqual(s, path+" has an intact batch", bytes.Contains(m.disks.Content(path), []byte(formatMarker(0))), false)
			}
		}
		for number, receipt := range receipts {
			if number != lostNumber {
				s.sendRead(receipt).expectData(formatMarker(number))
			}
		}
	})
}
