package agent

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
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
		// Unless recordKind is empty, the store has a pack of the whole log.
		recordKind      layout.Kind
		affectedBatches rangeset.Set
		expected        protocol.MirrorOmission
	}{
		{name: "segment", expected: omission},
		{name: "earlier chunk", isMirroredBeforeLoss: true},
		{name: "intact pack", recordKind: layout.KindVerified},
		{name: "pack with a lost index", recordKind: layout.KindIncomplete, affectedBatches: rangeset.Set{lost}, expected: omission},
		{name: "pack with a lost end", recordKind: layout.KindIncomplete, affectedBatches: rangeset.Set{whole}, expected: omission},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f, ctx := openFixture(t, cluster.Mirror{Generation: 1}), t.Context()
			f.addEpoch(cluster.Seal{Epoch: 1, Length: whole.End})
			if testCase.isMirroredBeforeLoss {
				f.mirrorLatestEpoch()
			}
			if testCase.recordKind != "" {
				key := layout.Key{Kind: layout.KindPack, Log: f.projections[0].ID(), Range: whole}
				record, err := f.repository.WritePack(ctx, key, strings.NewReader("pack"), 4)
				testutil.RequireNoError(t, err)
				record.AffectedBatches = testCase.affectedBatches
				testutil.RequireNoError(t, f.repository.WriteJSON(ctx, key.LocateRecord(testCase.recordKind, record.EncryptedBytes), record))
			}
			f.withMutex(func() { f.clusterMap.Chains[0].LostRanges = []cluster.LostRange{{Epoch: 1, Range: lost}} })
			// The second listing finds the chunks of the first pass.
			for pass := range 2 {
				_, err := f.loadChain(ctx, f.chains[0])
				testutil.RequireNoError(t, err)
				f.mirrorLatestEpoch()
				if coverage := f.mirrorLatestEpoch(); coverage.Omission != testCase.expected || coverage.FindLog(1).PrefixBytes < whole.End {
					t.Errorf("pass %d: coverage = %+v, expected all of the first log and the omission %+v", pass, coverage, testCase.expected)
				}
			}
		})
	}
}
