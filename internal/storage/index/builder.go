package index

import (
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Builder is the index of consecutive batches in RAM. It is safe for concurrent use.
type Builder struct {
	queue batchQueue

	mutex   sync.RWMutex
	summary Summary
	// runs are in the order of their first records.
	runs   []*memoryRun
	tables [namedTableCount]nameTable
	// keys and writers find runs by request ID.
	keys    map[record.Digest][]*memoryRun
	writers map[record.Digest]*writerRequests
	scratch []byte
	// runRecordLimit is the number of appends at which a run is full.
	runRecordLimit int
	// nameBytes is the total length of the names of runs.
	nameBytes int
	// These are the fields of Size.
	recordCount, memoryBytes atomic.Int64
}

type memoryRun struct {
	Run
	// recordCount is at least the builder's runRecordLimit if the run cannot grow.
	recordCount int
	// number is the run's index in Builder.runs.
	number int
}

// nameTable holds each name's runs, sorted by the end of their range.
type nameTable struct {
	runs map[string][]*memoryRun
	// Only listings need the order, so they sort newNames into sortedNames.
	sortedNames []sortedName
	newNames    []string
}

// writerRequests holds the requests that a writer may still retry.
type writerRequests struct {
	acknowledged uint64
	requests     []request
	// firstRequests saves most writers an allocation.
	firstRequests [4]request
}

type request struct {
	sequence uint64
	run      *memoryRun
}

func (w *writerRequests) hasUnacknowledged() bool {
	return slices.ContainsFunc(w.requests, func(r request) bool { return r.sequence > w.acknowledged })
}

func (w *writerRequests) dropAcknowledged() {
	w.requests = slices.DeleteFunc(w.requests, func(r request) bool { return r.sequence <= w.acknowledged })
}

// NewBuilder returns an empty index that starts at offset start of log.
func NewBuilder(log cluster.EpochID, start uint64) *Builder {
	b := &Builder{
		summary: Summary{Log: log, Range: rangeset.Range{Start: start, End: start}},
		keys:    map[record.Digest][]*memoryRun{}, writers: map[record.Digest]*writerRequests{},
		runRecordLimit: maxRunRecords,
	}
	for table := range b.tables {
		b.tables[table].runs = map[string][]*memoryRun{}
	}
	return b
}

// Add indexes the batch that follows the previous one.
func (b *Builder) Add(next *batch.Batch) { b.add(next, func(*record.Entry, *memoryRun) {}) }

// add calls beforeAppend for each entry of next, with the run that the entry is about to join.
func (b *Builder) add(next *batch.Batch, beforeAppend func(*record.Entry, *memoryRun)) {
	b.IndexQueued()
	b.addMaxSize(next.Entries)
	b.indexRecords(selectRecords(next), beforeAppend)
}

func (b *Builder) indexRecords(next batchRecords, beforeAppend func(*record.Entry, *memoryRun)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if next.Log != b.summary.Log || next.Offset != b.summary.Range.End {
		panic(fmt.Sprintf("index: batch at log %v offset %d does not follow log %v range %v", next.Log, next.Offset, b.summary.Log, b.summary.Range))
	}
	b.summary.Range.End, b.summary.Watermark = next.logRange.End, max(b.summary.Watermark, next.Watermark)
	// Size has counted a run and a writer for each record.
	overestimatedBytes := (len(b.writers) + len(next.entries)) * writerCostBytes
	for position := range next.entries {
		entry := &next.entries[position]
		run := b.selectRun(entry)
		if run.LastBatchEnd != 0 {
			overestimatedBytes += estimateRunBytes(entry)
		}
		beforeAppend(entry, run)
		b.scratch = appendRecordBody(b.scratch[:0], entry, run.ExtentStart)
		run.data = append(codec.AppendVarint(codec.AppendVarint(run.data, entry.Length), uint64(len(b.scratch))), b.scratch...)
		run.Range.End = entry.Range().End
		run.LastBatchEnd = entry.Location.Batch.End
		run.recordCount++
		b.addRequest(entry, run)
	}
	overestimatedBytes -= len(b.writers) * writerCostBytes
	b.memoryBytes.Add(-int64(overestimatedBytes))
}

// selectRun returns the run that entry extends, or a new one.
func (b *Builder) selectRun(entry *record.Entry) *memoryRun {
	var siblings []*memoryRun
	table, isNamed := selectTable(entry.Kind)
	if isNamed {
		siblings = b.tables[table].runs[entry.Name]
	}
	if entry.Kind == record.KindAppend && len(siblings) > 0 {
		if last := siblings[len(siblings)-1]; last.Range.End == entry.Offset && last.recordCount < b.runRecordLimit {
			return last
		}
	}
	const typicalRecordBytes = 64
	run := &memoryRun{number: len(b.runs), Run: Run{
		Log: b.summary.Log, ExtentStart: b.summary.Range.Start, Range: entry.Range(), FirstBatchEnd: entry.Location.Batch.End,
		data: appendRunHeader(make([]byte, 0, len(entry.Name)+typicalRecordBytes), entry),
	}}
	if entry.Kind != record.KindAppend {
		run.recordCount = b.runRecordLimit
	}
	b.runs = append(b.runs, run)
	b.nameBytes += len(entry.Name)
	if isNamed {
		names := &b.tables[table]
		if len(siblings) == 0 || table == tableObjects {
			names.newNames = append(names.newNames, entry.Name)
		}
		names.runs[entry.Name] = slices.Insert(siblings, searchEndAfter(siblings, run.Range.End), run)
	}
	return run
}

func searchEndAfter(runs []*memoryRun, offset uint64) int {
	return sort.Search(len(runs), func(position int) bool { return runs[position].Range.End > offset })
}

func (b *Builder) addRequest(entry *record.Entry, run *memoryRun) {
	if entry.Key != (record.Digest{}) {
		b.keys[entry.Key] = append(b.keys[entry.Key], run)
	}
	writer := b.writers[entry.Request.Writer]
	if writer == nil {
		writer = &writerRequests{}
		writer.requests = writer.firstRequests[:0]
		b.writers[entry.Request.Writer] = writer
	}
	writer.acknowledged = max(writer.acknowledged, entry.Acknowledged)
	if len(writer.requests) == cap(writer.requests) {
		writer.dropAcknowledged()
		writer.requests = slices.Grow(writer.requests, len(writer.requests))
	}
	writer.requests = append(writer.requests, request{entry.Request.Sequence, run})
}

// lock takes the mutex for one query and returns the function that releases it.
func (b *Builder) lock(query *protocol.Query) (unlock func()) {
	b.IndexQueued()
	if query.Kind == protocol.QueryFiles || query.Kind == protocol.QueryObjects {
		b.mutex.Lock()
		return b.mutex.Unlock
	}
	b.mutex.RLock()
	return b.mutex.RUnlock
}

func (b *Builder) visitRuns(table table, name string, offset uint64, visit func(Run) bool) {
	runs := b.tables[table].runs[name]
	for _, run := range runs[searchEndAfter(runs, offset):] {
		if !visit(run.Run) {
			return
		}
	}
}

func (b *Builder) visitChunkRunsBackward(name string, visit func(Run) bool) {
	for _, run := range slices.Backward(b.tables[tableChunks].runs[name]) {
		if !visit(run.Run) {
			return
		}
	}
}

func (b *Builder) visitRequestRuns(query *protocol.Query, visit func(Run) bool) {
	runs := b.keys[query.Key]
	if writer := b.writers[query.Request.Writer]; writer != nil && query.Key == (record.Digest{}) {
		for _, request := range writer.requests {
			if request.sequence == query.Request.Sequence {
				runs = append(runs, request.run)
			}
		}
	}
	// A run is listed once for each of its records that matches.
	isVisited := map[*memoryRun]bool{}
	for _, run := range runs {
		if !isVisited[run] && !visit(run.Run) {
			return
		}
		isVisited[run] = true
	}
}
