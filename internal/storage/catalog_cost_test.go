package storage_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// countRequests returns for how many of the first writerCount writers of w a lookup finds the request of this ordinal.
func (m *machine) countRequests(w *workload, writerCount int, ordinal uint64) (foundCount int) {
	for writer := range writerCount {
		request := record.RequestID{Writer: record.Digest{byte(writer), byte(writer >> 8)}, Sequence: w.log.Number<<20 + ordinal + 1}
		entries, err := m.Lookup(diskqueue.Requester{Class: diskqueue.SmallRead}, protocol.Query{Kind: protocol.QueryRequest, Request: request}, showAll)
		m.check(err)
		foundCount += len(entries)
	}
	return foundCount
}

func TestCatalogOmitsOnlyTheRequestsThatALaterSegmentAcknowledges(t *testing.T) {
	const writerCount, continuingCount = 1024, 1000
	runMachine(t, 1, func(m *machine) {
		m.config.SegmentBytes = 1 << 20
		m.start()
		w := newWorkload(1, writerCount, tinyBlobBytes)
		w.write(t, m.Store, writerCount, writerCount)
		m.CloseSegments(w.log)
		time.Sleep(100 * time.Millisecond)
		w.write(t, m.Store, continuingCount, continuingCount)
		for _, step := range []func(){waitForBackgroundTasks, m.restart} {
			step()
			acknowledgedCount, firstCount, secondCount := m.countRequests(w, continuingCount, 0), m.countRequests(w, writerCount, 0), m.countRequests(w, writerCount, 1)
			if acknowledgedCount != 0 || firstCount != writerCount-continuingCount || secondCount != continuingCount {
				t.Errorf("found %d first requests, %d of them acknowledged, and %d second ones; expected %d, 0 and %d",
					firstCount, acknowledgedCount, secondCount, writerCount-continuingCount, continuingCount)
			}
		}
	})
}

// countingCatalog counts its syncs.
type countingCatalog struct {
	catalog.Catalog
	syncCount *atomic.Int64
}

func (c countingCatalog) Sync() error {
	c.syncCount.Add(1)
	return c.Catalog.Sync()
}

func TestSegmentsThatCloseTogetherShareASyncOfTheCatalog(t *testing.T) {
	runMachine(t, 1, func(m *machine) {
		var syncCount atomic.Int64
		openCatalog := m.config.OpenCatalog
		m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
			opened, err := openCatalog(directory, queue, onFailure)
			return countingCatalog{opened, &syncCount}, err
		}
		m.start()
		syncCount.Store(0)
		log := newModel(1).addLog(10, 0)
		for _, b := range log.batches {
			m.check(m.Write([]*batch.Batch{b}))
			m.CloseSegments(log.id)
			synctest.Wait()
		}
		immediateCount := syncCount.Load()
		waitForBackgroundTasks()
		if totalCount := syncCount.Load(); immediateCount != 1 || totalCount != 2 {
			t.Errorf("the catalog was synced %d times at once and %d times in all, expected 1 and 2", immediateCount, totalCount)
		}
	})
}
