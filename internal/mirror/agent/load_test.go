package agent

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const listedPackCount = 100_000

// packListStore lists listedPackCount packs of log and their records. It calls measure after the last pack.
type packListStore struct {
	objectstore.Store
	root    layout.Root
	log     cluster.EpochID
	measure func()
}

func (s packListStore) List(ctx context.Context, directory string, visit func(objectstore.Object)) error {
	isPacks := strings.HasSuffix(directory, layout.KindPack.ChainPrefix(0))
	if !isPacks && !strings.HasSuffix(directory, layout.KindVerified.ChainPrefix(0)) {
		return s.Store.List(ctx, directory, visit)
	}
	for index := range uint64(listedPackCount) {
		key := layout.Key{Kind: layout.KindPack, Log: s.log, Range: rangeset.Range{Start: index * batchBytes, End: (index + 1) * batchBytes}, Attempt: index}
		if !isPacks {
			key = key.LocateRecord(layout.KindVerified, 1)
		}
		visit(objectstore.Object{Key: s.root.Prefix() + key.String(), SizeBytes: 1})
	}
	if isPacks {
		s.measure()
	}
	return nil
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Four chains of 3.5 million packs are listed at once, beside the uploads, within 1 GiB.
func TestListingNeedsLittleMemoryPerPack(t *testing.T) {
	const maxBytesPerPack = 48
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, cluster.Mirror{Generation: 1})
		synctest.Wait()
		measureHeap()
		initialBytes, peakBytes := measureHeap(), int64(0)
		f.Store = packListStore{f.Store, f.repository.Root, f.projections[0].ID(), func() { peakBytes = measureHeap() }}
		testutil.RequireNoError(t, f.loadChain(t.Context(), f.chains[0]))
		if actual := (peakBytes - initialBytes) / listedPackCount; actual > maxBytesPerPack {
			t.Errorf("the listing holds %d bytes per pack, expected at most %d", actual, maxBytesPerPack)
		}
		if actual := f.chains[0].findLog(f.projections[0].ID()).covered; len(actual) != 1 || actual.Length() != listedPackCount*batchBytes {
			t.Errorf("covered = %v, expected every pack", actual)
		}
	})
}
