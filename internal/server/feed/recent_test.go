package feed

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	testLog     = cluster.EpochID{Number: 1}
	entryNames  = []string{"a", "a/x", "a/b/x", "a/bc", "ab/x", record.SystemDirectory + "x"}
	testQueries = []protocol.WatchRequest{{Name: "a/"}, {Name: "a/b/"}, {Name: "idle/"}, {IsForObjects: true}, {Name: "a", IsForObjects: true}, {Name: "a/b", IsForObjects: true}}
)

// subscriber sends its next request after a random number of batches.
type subscriber struct {
	query  protocol.WatchRequest
	offset uint64
	// request is nil between two requests.
	request   *watch
	isWaiting bool
}

// listSelected returns the offsets of the entries for w in the batches after start up to end. Batch i ends at i+1.
func listSelected(log [][]record.Entry, w *watch, start, end uint64) (offsets []uint64) {
	for _, entries := range log[start:end] {
		for index := range entries {
			if w.matches(&entries[index]) {
				offsets = append(offsets, entries[index].Offset)
			}
		}
	}
	return offsets
}

func TestEachResponseHasEveryRecordOfItsIntervalOrNeedsAListing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	recent := recentLog{byDirectory: map[string][]*watch{}}
	var log [][]record.Entry
	var subscribers []*subscriber
	for _, query := range slices.Repeat(testQueries, 2) {
		subscribers = append(subscribers, &subscriber{query: query})
	}
	listingCount := 0
	for range 600 {
		entries := make([]record.Entry, []int{0, 1, 1, 2, 5, 300, 3000, 12 * protocol.MaxQueryLimit * random.IntN(20) / 19}[random.IntN(8)])
		for index := range entries {
			kind := []record.Kind{record.KindAppend, record.KindObject, record.KindReserve}[random.IntN(3)]
			entries[index].Record = record.Record{Kind: kind, Name: entryNames[random.IntN(len(entryNames))], Offset: random.Uint64()}
		}
		log = append(log, entries)
		due := recent.addBatch(entries, uint64(len(log)))
		if recent.sizeBytes > maxRecentBytes {
			t.Fatalf("%d bytes are kept, expected at most %d", recent.sizeBytes, maxRecentBytes)
		}
		for index, s := range subscribers {
			if s.request == nil && random.IntN(1+index*index) == 0 {
				s.query.Epoch, s.query.After = testLog, protocol.LogCursor{Log: testLog, Offset: s.offset}
				s.request = &watch{WatchRequest: s.query, start: s.offset}
				s.isWaiting = recent.addWatch(s.request)
			}
			if s.isWaiting = s.isWaiting && !slices.Contains(due, s.request); s.isWaiting && len(listSelected(log, s.request, recent.end-1, recent.end)) > 0 {
				t.Fatalf("%+v still waits after batch %d", s.query, recent.end)
			}
			if s.request == nil || s.isWaiting {
				continue
			}
			response := recent.buildResponse(s.request)
			var actual []uint64
			for _, entry := range response.Entries {
				actual = append(actual, entry.Offset)
			}
			if response.NeedsListing {
				listingCount++
			} else if expected := listSelected(log, s.request, s.offset, response.EndOffset); len(actual) == 0 || len(actual) > protocol.MaxQueryLimit || !slices.Equal(actual, expected) {
				t.Fatalf("%+v got %d entries up to %d, expected %d", s.query, len(actual), response.EndOffset, len(expected))
			}
			s.offset, s.request = response.EndOffset, nil
		}
	}
	if listingCount == 0 {
		t.Error("no subscriber was sent to the index")
	}
	// An idle subscriber costs no listing, however much else was written.
	for _, w := range recent.takeAll(func(w *watch) bool { return w.Name == "idle/" }) {
		if response := recent.buildResponse(w); response.NeedsListing || response.EndOffset != recent.end {
			t.Errorf("idle response = %+v, expected only the offset %d", response, recent.end)
		}
	}
}

func TestRecentLogOfLongNamesStaysWithinItsMemory(t *testing.T) {
	recent, initialBytes := recentLog{}, testutil.MeasureHeapBytes()
	for end := range uint64(1 << 15) {
		recent.addBatch([]record.Entry{{Record: record.Record{Name: strings.Repeat("x", record.MaxNameBytes), Attributes: make([]byte, 2048)}}}, end+1)
	}
	if actual, limit := testutil.MeasureHeapBytes()-initialBytes, maxRecentBytes*5/4; actual > limit {
		t.Errorf("heap bytes = %d, expected at most %d", actual, limit)
	}
	runtime.KeepAlive(recent)
}
