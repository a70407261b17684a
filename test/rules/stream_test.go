//go:build long

package rules

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// newPart returns a part whose writer has the receipts of all earlier ones.
func (s *script) newPart(payload string) write {
	w := s.newAppend(payload)
	w.Acknowledged = w.Request.Sequence - 1
	w.Attributes = (&record.Part{ReceiptCount: w.Acknowledged, Continues: true}).Append(nil, w.Request.Sequence)
	return w
}

func (s *script) sendChunkListing(file string, acceptsStreamParts bool) *call {
	query := protocol.Query{Kind: protocol.QueryChunks, Name: file, Range: rangeset.Range{End: record.MaxOffset}, Limit: protocol.MaxQueryLimit}
	return s.sendJSON(s.findTail(), protocol.TypeList, protocol.ListRequest{Epoch: s.readLatestProjection().ID(), AcceptsStreamParts: acceptsStreamParts, Query: query})
}

func TestR31OnlyAReaderOfStreamsGetsAPartWithItsReceiptCount(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		file := s.appendBlob("blob").File
		s.sendChunkListing(file, false).expectReply()
		part := s.newPart("part")
		s.sendWrite(part).expectReceipt()
		for range 2 {
			s.sendChunkListing(file, false).expectError(protocol.InvalidArgument)
			var page protocol.ListResponse
			s.requireNoError(page.Decode(s.sendChunkListing(file, true).expectReply()))
			layout, err := record.DecodePart(&page.Entries[1].Record)
			s.requireNoError(err)
			expectEqual(s, "difference of the listed part", cmp.Diff(record.Part{ReceiptCount: 1, Continues: true}, layout), "")
			// The second listing comes from an index file.
			s.restartAll()
		}
	})
}

func TestR31HeadTakesNoPartBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	runScriptBeforeUpgrade(t, func(s *script) {
		s.sendWrite(s.newPart("early")).expectError(protocol.Unavailable)
		s.changeMap(func(next *cluster.Map) { next.MinimumFormat = cluster.StreamFormat })
		s.waitUntil("the head takes a part", func() bool {
			_, err := s.sendWrite(s.newPart("part")).waitForResponse()
			return err == nil
		})
	})
}

func TestR32HeadStoresTheLateRetryOfAPart(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		// Another chain has stored the first attempts of these two.
		blob, part := s.newAppend("blob"), s.newPart("part")
		s.sendWrite(s.newPart("later")).expectReceipt()
		s.sendWrite(blob.asRetry()).expectError(protocol.Unavailable)
		s.sendRead(s.sendWrite(part.asRetry()).expectReceipt()).expectData("part")
	})
}

func TestR29HeadStoresTheRetryOfALostPartAgain(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		blob, part := s.newAppend(strings.Repeat("blob", 100)), s.newPart(strings.Repeat("part", 100))
		part.Acknowledged = 0
		s.sendWrite(blob).expectReceipt()
		lost := s.sendWrite(part).expectReceipt()
		s.sleep(settleDuration)
		for _, m := range s.machines {
			m.overwritePayload(strings.Repeat("blob", 100), 0, strings.Repeat("x", 400))
			m.overwritePayload(strings.Repeat("part", 100), 0, strings.Repeat("x", 400))
		}
		s.restartAll()
		s.sendWrite(blob.asRetry()).expectError(protocol.DataLost)
		s.sendRead(s.sendWrite(part.asRetry()).expectReceipt()).expectData(strings.Repeat("part", 100))
		s.sendRead(lost).expectError(protocol.DataLost)
	})
}
