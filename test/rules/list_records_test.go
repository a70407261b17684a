//go:build long

package rules

import (
	"encoding/json"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestOneListingCoversSeveralBatchesOfAPack(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.addArchiveDisks(testPackBytes, s.machines...)
		request := protocol.LogRange{Log: s.readLatestProjection().ID(), Range: rangeset.Range{End: testPackBytes}}
		shared := s.appendSharedBatch()
		var list protocol.RecordList
		s.requireNoError(json.Unmarshal(s.sendJSON(s.a, protocol.TypeListRecords, request).expectReply(), &list))
		countsByName := map[string]int{}
		for _, entry := range list.Entries {
			countsByName[entry.Name]++
		}
		for _, receipt := range shared.receipts {
			expectEqual(s, "records of "+receipt.File, countsByName[receipt.File], 1)
		}
		expectEqual(s, "is_known", list.IsKnown, true)
	})
}
