//go:build long

package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (s *script) sendRangeCheck(r protocol.Receipt) *call {
	request := protocol.ReadRequest{Epoch: s.readLatestProjection().ID(), Mode: protocol.ReadCheck, Name: r.File, Offset: r.Offset, Length: r.Length}
	return s.send(s.findTail(), protocol.TypeRead, request.Append(nil))
}

func (s *script) sendChunkQuery(r protocol.Receipt) *call {
	return s.sendQuery(protocol.Query{Kind: protocol.QueryChunks, Name: r.File, Range: rangeset.Range{Start: r.Offset, End: r.Offset + r.Length}}, false)
}

// A client checks a long range before it reads that.
func TestP1ReadableRangeOfARunWithALostIndexPassesTheCheck(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		shared := s.archiveAndDestroy(func(m *machine) { m.overwritePayload(formatMarker(damagedNumber), -32, strings.Repeat("!", 32)) })
		intact := shared.receipts[damagedNumber]
		intact.Offset, intact.Length = intact.Offset+pack.BlockBytes, 1
		s.sendRead(intact).expectData(".")
		s.sendRangeCheck(intact).expectReply()
		// The chunk's checksum and request ID were only in the lost block.
		s.sendChunkQuery(intact).expectError(protocol.DataLost)
		intact.Length = sharedBlobBytes
		s.sendRangeCheck(intact).expectError(protocol.Unwritten)
	})
}

func TestRecordsOutsideTheLostBlockOfAnIndexAreFound(t *testing.T) {
	t.Parallel()
	const blobCount = 200
	// The index has three blocks. The first has the name of the file, and the last also has payloads.
	for _, lostBlock := range []int64{0, 1} {
		runScriptWithSeeds(t, 0, 2, func(s *script) {
			s.addArchiveDisks(4*testPackBytes, s.machines...)
			epoch := s.readLatestProjection().Epoch
			var writes []write
			var calls []*call
			for number := range blobCount {
				writes = append(writes, s.newKeyedAppend(fmt.Sprint(number), formatMarker(number)))
				calls = append(calls, s.sendWrite(writes[number]))
			}
			var receipts []protocol.Receipt
			for _, c := range calls {
				receipts = append(receipts, c.expectReceipt())
			}
			s.archiveEverything()
			s.killAll()
			for _, m := range s.machines {
				for _, path := range slices.Concat(m.listLogFiles(epoch, ".log"), m.listLogFiles(epoch, ".idx")) {
					m.disks.Delete(path)
				}
				m.disks.Overwrite(m.listLogFiles(epoch, ".pack")[0], lostBlock*pack.BlockBytes, make([]byte, pack.BlockBytes))
			}
			s.startMembers(s.machines...)
			s.verifyAndWaitForSalvage()

			lostCount := 0
			for number, receipt := range receipts {
				s.sendRead(receipt).expectData(writes[number].payload)
				listing := s.sendChunkQuery(receipt)
				if _, err := listing.waitForResponse(); err != nil {
					expectEqual(s, "code", protocol.AsError(err).Code, protocol.DataLost)
					lostCount++
					continue
				}
				var page protocol.ListResponse
				s.requireNoError(page.Decode(s.sendChunkQuery(receipt).expectReply()))
				expectEqual(s, "entry count", len(page.Entries), 1)
				actual := page.Entries[0]
				expectEqual(s, "chunk", fmt.Sprint(actual.Offset, actual.Length, actual.Checksum, actual.Request),
					fmt.Sprint(receipt.Offset, receipt.Length, writes[number].Checksum, writes[number].Request))
			}
			if lostCount == 0 || lostCount > blobCount*2/5 {
				s.Fatalf("%d of %d records are lost, expected those of one block", lostCount, blobCount)
			}
			whole := protocol.Receipt{File: receipts[0].File, Length: record.MaxOffset}
			s.sendChunkQuery(whole).expectError(protocol.DataLost)
		})
	}
}

// The bug is repair-4.
func TestChunkWhoseRecordIsLostIsListed(t *testing.T) {
	t.Parallel()
	runOpenBugScript(t, func(s *script) {
		shared := s.archiveAndDestroy(func(m *machine) { m.overwritePayload(formatMarker(damagedNumber), -32, strings.Repeat("!", 32)) })
		intact := shared.receipts[damagedNumber]
		intact.Offset, intact.Length = intact.Offset+pack.BlockBytes, 1
		s.sendRead(intact).expectData(".")
		if _, err := s.sendChunkQuery(intact).waitForResponse(); err != nil {
			s.reportOpenBug("error = %v, expected a chunk", err)
		}
	})
}
