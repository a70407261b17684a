package agent

import (
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestCoverageNamesTheLostRangesThatTheMirrorLacks(t *testing.T) {
	whole, lost := rangeset.Range{End: 3 * batchBytes}, rangeset.Range{Start: batchBytes, End: 2 * batchBytes}
	omission := protocol.MirrorOmission{TotalBytes: batchBytes, FirstEpoch: 1, FirstRange: lost}
	for _, testCase := range []struct {
		name                 string
		isMirroredBeforeLoss bool
		// Unless recordKind is empty, the store and the server have a pack of the whole log.
		recordKind      layout.Kind
		affectedBatches rangeset.Set
		// The server lists the records of the lost range if hasRecords, and has salvaged that unless isUnsalvaged.
		hasRecords, isUnsalvaged bool
		expected                 protocol.MirrorOmission
		expectsSalvagedRange     bool
	}{
		{name: "segment", hasRecords: true, expectsSalvagedRange: true},
		{name: "segment that no server has salvaged", hasRecords: true, isUnsalvaged: true},
		{name: "segment without records"},
		{name: "earlier chunk", isMirroredBeforeLoss: true, hasRecords: true},
		{name: "intact pack", recordKind: layout.KindVerified, hasRecords: true},
		{name: "pack with a lost block", recordKind: layout.KindIncomplete, affectedBatches: rangeset.Set{lost}, hasRecords: true, expectsSalvagedRange: true},
		{name: "pack with a lost index", recordKind: layout.KindIncomplete, affectedBatches: rangeset.Set{lost}, expected: omission},
		{name: "pack with a lost end", recordKind: layout.KindIncomplete, affectedBatches: rangeset.Set{whole}, expected: omission},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f, ctx := openFixture(t, cluster.Mirror{Generation: 1}), t.Context()
			log := f.projections[0].ID()
			f.addEpoch(cluster.Seal{Epoch: 1, Length: whole.End})
			if testCase.isMirroredBeforeLoss {
				f.mirrorLatestEpoch()
			}
			answers := map[protocol.Type]any{protocol.TypeListRecords: protocol.RecordList{End: lost.End}}
			if testCase.recordKind != "" {
				key := layout.Key{Kind: layout.KindPack, Log: log, Range: whole}
				record, err := f.repository.WritePack(ctx, key, strings.NewReader("pack"), 4)
				testutil.RequireNoError(t, err)
				record.AffectedBatches = testCase.affectedBatches
				testutil.RequireNoError(t, f.repository.WriteJSON(ctx, key.LocateRecord(testCase.recordKind, record.EncryptedBytes), record))
				answers[protocol.TypeListPacks] = protocol.PackListResponse{Packs: []protocol.FileLocation{{Range: whole}}}
			}
			if testCase.hasRecords {
				decoded, err := batch.Decode(buildLog(log)[lost.Start:], log, lost.Start)
				testutil.RequireNoError(t, err)
				answers[protocol.TypeListRecords] = protocol.RecordList{Entries: decoded.Entries, End: lost.End, IsKnown: true}
			}
			if !testCase.isUnsalvaged {
				answers[protocol.TypeReportDamage] = protocol.DamageReport{Salvaged: rangeset.Set{lost}}
			}
			f.setAnswers(answers)
			f.withMutex(func() { f.clusterMap.Chains[0].LostRanges = []cluster.LostRange{{Epoch: 1, Range: lost}} })
			// The second listing finds the objects of the first pass.
			for pass := range 2 {
				err := f.loadChain(ctx, f.chains[0])
				testutil.RequireNoError(t, err)
				f.mirrorLatestEpoch()
				if coverage := f.mirrorLatestEpoch(); coverage.Omission != testCase.expected || (coverage.FindLog(1).PrefixBytes < whole.End) != testCase.isUnsalvaged {
					t.Errorf("pass %d: coverage = %+v, expected is_complete=%t and the omission %+v", pass, coverage, !testCase.isUnsalvaged, testCase.expected)
				}
			}
			salvaged := slices.DeleteFunc(slices.Clone(f.uploads), func(upload string) bool { return !strings.HasPrefix(upload, string(layout.KindSalvaged)) })
			if len(salvaged) > 1 || (len(salvaged) == 1) != testCase.expectsSalvagedRange {
				t.Errorf("uploads = %q, expected has_one_salvaged_range=%t", f.uploads, testCase.expectsSalvagedRange)
			}
		})
	}
}
