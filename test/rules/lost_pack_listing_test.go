//go:build long

package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func newChunkQuery(file string) protocol.Query {
	return protocol.Query{Kind: protocol.QueryChunks, Name: file, Range: rangeset.Range{End: 1 << 30}}
}

func TestR8IncompleteListingOmitsAPackThatWasDeclaredLost(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		var receipts []protocol.Receipt
		for number := range 20 {
			receipts = append(receipts, s.appendBlob(newNumberedPayload(number)))
		}
		epoch, query := s.readLatestProjection().Epoch, newChunkQuery(receipts[0].File)
		s.archiveEverything()
		s.sleep(3 * time.Minute) // The deletion of the archived segments becomes durable.
		s.killAll()
		for _, m := range s.machines {
			path, _ := m.findPayload(formatMarker(10))
			m.disks.Delete(path)
		}
		var expectedOffsets []uint64
		for number, receipt := range receipts {
			if s.a.holdsPayload(formatMarker(number)) {
				expectedOffsets = append(expectedOffsets, receipt.Offset)
			}
		}
		for _, m := range s.machines {
			m.start()
		}
		s.waitForMembers(s.machines...)
		s.waitForFinalSeals()
		if _, err := s.sendQuery(query, true).waitForResponse(); err == nil {
			s.Fatal("the listing succeeded before the declaration, expected an error")
		}

		s.declareCommonLosses(epoch, true)
		s.verifyAndWaitForSalvage()
		s.sendQuery(query, false).expectError(protocol.DataLost)
		var page protocol.ListResponse
		s.requireNoError(page.Decode(s.sendQuery(query, true).expectReply()))
		expectEqual(s, "has_unidentified_loss", page.HasUnidentifiedLoss, true)
		expectEqual(s, "listed chunks", len(page.Entries), len(expectedOffsets))
		for index, entry := range page.Entries {
			expectEqual(s, "offset of a listed chunk", entry.Offset, expectedOffsets[index])
		}
	})
}

func TestR8IncompleteListingOmitsNoReadableRun(t *testing.T) {
	t.Parallel()
	for _, losesSummary := range []bool{false, true} {
		runScript(t, func(s *script) {
			shared := s.archiveAndDestroy(func(m *machine) {
				path, _ := m.findPayload(formatMarker(damagedNumber))
				m.overwritePayload(formatMarker(damagedNumber), -32, strings.Repeat("!", 32))
				if losesSummary {
					// No batch can be reproduced, so the whole pack is declared lost.
					content := m.disks.Content(path)
					m.disks.Overwrite(path, int64(len(content)-pack.BlockBytes), make([]byte, pack.BlockBytes))
				}
			})
			intact := shared.receipts[damagedNumber]
			intact.Offset, intact.Length = intact.Offset+pack.BlockBytes, 1
			s.sendRead(intact).expectData(".")
			s.sendQuery(newChunkQuery(intact.File), true).expectError(protocol.DataLost)
		})
	}
}
