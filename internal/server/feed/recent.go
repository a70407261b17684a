package feed

// This file holds the last committed records of one log, and the requests that wait for later ones. It does no I/O.

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/resources"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// maxRecentBytes last for a third of a second at 200,000 appends/s. A server with little memory keeps as few as minRecentBytes.
	maxRecentBytes = 20 << 20
	minRecentBytes = 4 << 20
	// entryBytes is the memory of a batch, or of an entry without its name, checksums and attributes.
	entryBytes = 250
)

type recentBatch struct {
	entries []record.Entry
	end     uint64
}

func estimateBatchBytes(entries []record.Entry) int {
	sizeBytes := entryBytes * (len(entries) + 1)
	for index := range entries {
		entry := &entries[index]
		sizeBytes += len(entry.Name) + 8*len(entry.Location.BlockChecksums) + len(entry.Attributes)
	}
	return sizeBytes
}

// watch is one request.
type watch struct {
	protocol.WatchRequest
	request *transport.Request
	// authorize checks the caller's token again.
	authorize      func() error
	includesSystem bool
	arrivalTime    time.Time
	// start is After.Offset, or a later offset up to which the log has no matching record.
	start uint64
}

func (w *watch) matches(entry *record.Entry) bool {
	return w.Matches(entry) && (w.includesSystem || !strings.HasPrefix(entry.Name, record.SystemDirectory))
}

// cutDirectory returns name up to its last "/".
func cutDirectory(name string) string { return name[:strings.LastIndexByte(name, '/')+1] }

// recentLog is not safe for concurrent use.
//
// Invariant: batches are the log from start to end. No batch from the start of a waiting watch on has a record for it.
type recentLog struct {
	start, end uint64
	batches    []recentBatch
	sizeBytes  int
	// byDirectory has the waiting watches, by the directory of their name.
	byDirectory map[string][]*watch
}

// addBatch returns the watches that the batch completes.
func (l *recentLog) addBatch(entries []record.Entry, end uint64) (due []*watch) {
	for index := range entries {
		entry := &entries[index]
		// An object may be in any directory below that of a watch.
		for directory := cutDirectory(entry.Name); ; directory = cutDirectory(directory[:len(directory)-1]) {
			if watches := l.byDirectory[directory]; len(watches) > 0 {
				due = l.takeWatches(due, directory, func(w *watch) bool { return w.start < end && w.matches(entry) })
			}
			if entry.Kind != record.KindObject || directory == "" {
				break
			}
		}
	}
	l.batches = append(l.batches, recentBatch{entries, end})
	l.end = end
	l.sizeBytes += estimateBatchBytes(entries)
	for l.sizeBytes > resources.ReadLimits().ScaleServerBytes(maxRecentBytes, minRecentBytes) {
		l.start = l.batches[0].end
		l.sizeBytes -= estimateBatchBytes(l.batches[0].entries)
		l.batches[0] = recentBatch{}
		l.batches = l.batches[1:]
	}
	return due
}

// takeWatches moves the selected watches of directory to due.
func (l *recentLog) takeWatches(due []*watch, directory string, isSelected func(*watch) bool) []*watch {
	remaining := slices.DeleteFunc(l.byDirectory[directory], func(w *watch) bool {
		if !isSelected(w) {
			return false
		}
		w.start = max(w.start, l.end)
		due = append(due, w)
		return true
	})
	if l.byDirectory[directory] = remaining; len(remaining) == 0 {
		delete(l.byDirectory, directory)
	}
	return due
}

// takeAll removes the selected watches, in the order of their directories.
func (l *recentLog) takeAll(isSelected func(*watch) bool) (due []*watch) {
	for _, directory := range slices.Sorted(maps.Keys(l.byDirectory)) {
		due = l.takeWatches(due, directory, isSelected)
	}
	return due
}

func (l *recentLog) listBatchesAfter(offset uint64) []recentBatch {
	return l.batches[sort.Search(len(l.batches), func(index int) bool { return l.batches[index].end > offset }):]
}

// addWatch makes w wait, unless it has an answer now.
func (l *recentLog) addWatch(w *watch) (isWaiting bool) {
	if response := l.buildResponse(w); response.NeedsListing || len(response.Entries) > 0 {
		return false
	}
	directory := cutDirectory(w.Name)
	l.byDirectory[directory] = append(l.byDirectory[directory], w)
	return true
}

// buildResponse returns up to a page of the records for w, in whole batches.
func (l *recentLog) buildResponse(w *watch) protocol.WatchResponse {
	if w.After.Log != w.Epoch || w.start < l.start {
		return protocol.WatchResponse{EndOffset: l.end, NeedsListing: true}
	}
	response := protocol.WatchResponse{EndOffset: w.start}
	for _, b := range l.listBatchesAfter(w.start) {
		earlierCount := len(response.Entries)
		for index := range b.entries {
			if w.matches(&b.entries[index]) {
				response.Entries = append(response.Entries, b.entries[index])
			}
		}
		switch {
		case len(response.Entries) <= protocol.MaxQueryLimit:
			response.EndOffset = b.end
		case earlierCount == 0:
			return protocol.WatchResponse{EndOffset: l.end, NeedsListing: true}
		default:
			response.Entries = response.Entries[:earlierCount]
			return response
		}
	}
	return response
}
