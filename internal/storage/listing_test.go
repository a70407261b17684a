package storage_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	objectBatchCount = 120
	// Batch n has the objects of the times from n*timesPerBatch on, apart from those of a wrong clock.
	timesPerBatch = 10
)

// useObjectLog replaces the log of m with one of objects in random directories, whose last 3 batches are invisible.
func (m *archiveMachine) useObjectLog(seed uint64) {
	m.expected = newModel(seed)
	m.log = &modelLog{id: cluster.EpochID{Number: 1, Checksum: seed}}
	m.expected.logs = []*modelLog{m.log}
	random := m.expected.random
	for number := range objectBatchCount {
		items := make([]batch.Item, 1+random.IntN(6))
		for position := range items {
			summary := manifest.Summary{Size: random.Uint64N(1000), UnixNanos: int64(number*timesPerBatch + position), SHA256: [32]byte{1}}
			if random.IntN(150) == 0 {
				summary.UnixNanos = random.Int64N(objectBatchCount * timesPerBatch)
			}
			item := batch.Item{Payload: make([]byte, 1+random.IntN(900))}
			item.Record = record.Record{
				Kind: record.KindObject, Name: fmt.Sprintf("%s/%d-%d", m.expected.drawName(), number, position), Length: uint64(len(item.Payload)),
				Request: record.RequestID{Sequence: uint64(number*timesPerBatch + position + 1)}, Attributes: summary.Append(nil),
			}
			item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
			items[position] = item
		}
		b, _ := batch.Build(batch.Header{Log: m.log.id, Offset: m.log.length(), Watermark: m.log.visibleLength}, items)
		m.log.batches, m.log.data = append(m.log.batches, b), append(m.log.data, b.Bytes...)
		if number < objectBatchCount-3 {
			m.log.visibleLength = m.log.length()
		}
	}
}

// formatObjects describes the entries that query selects, and counts the others.
func formatObjects(entries []record.Entry, query protocol.Query) (objects []string, otherCount int) {
	for _, entry := range entries {
		summary, _ := manifest.DecodeSummary(entry.Attributes)
		isInTimes := query.Times.IsZero() || query.Times.First <= summary.UnixNanos && summary.UnixNanos <= query.Times.Last
		if isInTimes && strings.HasPrefix(entry.Name, query.Name) {
			objects = append(objects, fmt.Sprintf("%s %d %x", entry.Name, entry.Length, entry.Attributes))
		} else {
			otherCount++
		}
	}
	return objects, otherCount
}

// listBriefly returns all pages of query.
func (m *archiveMachine) listBriefly(query protocol.Query) (entries []record.Entry) {
	m.t.Helper()
	query.Kind, query.IsBrief = protocol.QueryObjects, true
	for {
		page, err := m.Lookup(diskqueue.Requester{}, query, m.expected.visibleLength)
		m.check(err)
		entries = append(entries, page...)
		if len(page) < query.Limit {
			return entries
		}
		query.After = page[len(page)-1].Name
	}
}

// checkListings compares random listings with the log. If isDescribed, they must read no file and have no entry outside their times.
func (m *archiveMachine) checkListings(state string, isDescribed bool) {
	m.t.Helper()
	var visible []record.Entry
	for _, b := range m.log.batches {
		if b.Range().End <= m.log.visibleLength {
			visible = append(visible, b.Entries...)
		}
	}
	slices.SortFunc(visible, func(a, b record.Entry) int { return strings.Compare(a.Name, b.Name) })
	var readCount atomic.Int64
	m.setFault(func(operation memoryfilesystem.Operation, _ string) error {
		if operation == memoryfilesystem.OperationRead {
			readCount.Add(1)
		}
		return nil
	})
	defer m.clearFault()
	random := m.expected.random
	for number := range 40 {
		query := protocol.Query{Name: m.expected.drawName()[:random.IntN(2)], Limit: 1 + random.IntN(50)}
		if number > 0 {
			query.Times.First = random.Int64N(objectBatchCount * timesPerBatch)
			query.Times.Last = query.Times.First + random.Int64N(1<<random.IntN(11))
		}
		actual, otherCount := formatObjects(m.listBriefly(query), query)
		if expected, _ := formatObjects(visible, query); !slices.Equal(actual, expected) {
			m.t.Fatalf("%s: listing of %+v = %q, expected %q", state, query, actual, expected)
		}
		if isDescribed && (otherCount > 0 || readCount.Load() > 0) {
			m.t.Fatalf("%s: listing of %+v has %d other entries after %d reads, expected neither", state, query, otherCount, readCount.Load())
		}
	}
	if !isDescribed && readCount.Load() == 0 {
		m.t.Errorf("%s: no listing has read a file, expected objects without descriptions", state)
	}
}

func TestListingsNeedOnlyTheCatalog(t *testing.T) {
	for seed := range uint64(5) {
		runArchiveMachine(t, 2, func(m *archiveMachine) {
			t.Logf("seed=%d", seed)
			m.useObjectLog(seed)
			m.start()
			m.writeLog(m.log)
			waitForBackgroundTasks()
			m.checkListings("with an open segment", true)
			m.CloseSegments(m.log.id)
			waitForBackgroundTasks()
			m.restart()
			m.checkListings("in segments", true)
			m.sealLog()
			m.StartArchiver()
			time.Sleep(time.Second) // The background task would start later.
			synctest.Wait()         // A task that is due at the same instant must not count as a read of a listing.
			m.log.acknowledged = rangeset.Set{{End: m.log.visibleLength}}
			m.checkListings("in new packs", true)
			m.checkArchived()

			m.kill()
			for _, path := range m.findFiles(`/catalog-`) {
				m.disks.FlipBit(path, 0)
			}
			m.start()
			m.checkListings("after a rebuild", false)
			waitForBackgroundTasks()
			m.checkListings("after the background task", true)
			waitForBackgroundTasks()
			m.restart()
			m.checkListings("after a restart", true)
		})
	}
}

// untimedCatalog stores the rows of extents as earlier releases did. None may have damage.
type untimedCatalog struct{ catalog.Catalog }

func (c untimedCatalog) Insert(rows iter.Seq2[[]byte, []byte]) error {
	const flagsOffset, describedFlag, timesBytes = 17, 1 << 6, 16
	return c.Catalog.Insert(func(yield func(key, value []byte) bool) {
		rows(func(key, value []byte) bool {
			if key[0] == index.FirstUnusedTable && value != nil && value[flagsOffset]&describedFlag != 0 {
				value = slices.Clone(value[:len(value)-timesBytes])
				value[flagsOffset] &^= describedFlag
			}
			return yield(key, value)
		})
	})
}

func TestListingByTimeCoversTheExtentsOfAnEarlierCatalog(t *testing.T) {
	runArchiveMachine(t, 0, func(m *archiveMachine) {
		m.useObjectLog(1)
		openCatalog := m.config.OpenCatalog
		m.config.OpenCatalog = func(directory string, queue *diskqueue.Queue, onFailure func(error)) (catalog.Catalog, error) {
			opened, err := openCatalog(directory, queue, onFailure)
			return untimedCatalog{opened}, err
		}
		m.writeUnarchived()
		m.config.OpenCatalog = openCatalog
		m.restart()
		m.checkListings("before the background task", true)
		waitForBackgroundTasks()
		m.checkListings("after the background task", true)
	})
}

func TestListingReadsTheIndexOfABatchThatIsKnownToBeDamaged(t *testing.T) {
	runArchiveMachine(t, 1, func(m *archiveMachine) {
		m.useObjectLog(1)
		m.writeArchived()
		first := m.log.batches[0].Entries[0]
		for _, path := range m.findFiles(`\.pack$`) {
			if position := strings.Index(string(m.disks.Content(path)), first.Name); position >= 0 {
				m.disks.FlipBit(path, int64(position))
			}
		}
		m.verifyLog(m.log)
		if entries := m.listBriefly(protocol.Query{Name: first.Name, Limit: 2}); len(entries) != 1 || !entries[0].IsUnreadable() {
			t.Errorf("entries = %+v, expected an unreadable one", entries)
		}
	})
}
