package repair

import (
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// fetchDepth is the number of chunks in flight, so that the source's reads, the
// network and the local writes overlap.
const fetchDepth = 4

// archivedChunkBytes of batches take a hard disk up to two seconds to reproduce from a pack that is not cached.
const archivedChunkBytes = 1 << 20

const (
	// hardDiskChunkBytes take a hard disk about as long to write as the sync that follows each chunk.
	hardDiskChunkBytes = 4 << 20
	// Any disk counts as a hard disk until its queue has measured it, which takes less than calibrationDuration.
	calibrationDuration = 500 * time.Millisecond
)

// errSourceFailed marks the failures after which another source is tried.
var errSourceFailed = errors.New("source failed")

// transfer copies a range of whole batches from one source. Chunks ignore batch
// boundaries, so they can be requested before the previous ones have arrived.
type transfer struct {
	*Repairer
	source Source
	mode   fillMode
	// unwritten starts at a batch boundary. unrequested is a suffix of it.
	unwritten   protocol.LogRange
	unrequested rangeset.Range
	fetches     []pendingChunk
	// partial is nil, or holds the first partialBytes of the first unwritten batch.
	partial      *buffer.Buffer
	partialBytes int
	// minimumChunkBytes is set once writes have shown that the disk is a hard disk.
	minimumChunkBytes uint64
}

type pendingChunk struct {
	PendingFetch
	length uint64
}

// copyRange skips the batches that another task stores in the meantime.
func (r *Repairer) copyRange(source Source, target protocol.LogRange, mode fillMode) error {
	for previous := (rangeset.Range{}); ; {
		target.Range.Start = r.Inventory.State(target.Log).Indexed.ContiguousEnd(target.Range.Start)
		if target.Range.IsEmpty() {
			return nil
		}
		if target.Range == previous {
			return fmt.Errorf("%w: the first batch in range %v of log %v overlaps a stored one", errSourceFailed, target.Range, target.Log)
		}
		previous = target.Range
		t := &transfer{Repairer: r, source: source, mode: mode, unwritten: target, unrequested: target.Range}
		if err := t.run(); err != nil {
			return err
		}
		target = t.unwritten
	}
}

// run copies until the end of the range, or until a batch that is stored already.
func (t *transfer) run() error {
	defer t.abandonFetches()
	startTime := t.Runtime.Now()
	for t.startFetches(); len(t.fetches) > 0; t.startFetches() {
		chunk, err := t.receiveChunk()
		if err != nil {
			return fmt.Errorf("%w: fetch range %v of log %v: %w", errSourceFailed, t.unwritten.Range, t.unwritten.Log, err)
		}
		sizeBytes, joinedBytes := len(chunk.Bytes), t.partialBytes
		err = t.writeChunk(chunk.Bytes)
		chunk.Release()
		// The bytes of partial are counted when they are stored or discarded.
		t.repairedBytes.Add(uint64(joinedBytes + sizeBytes - t.partialBytes))
		if err != nil {
			return err
		}
		if t.Runtime.Now().Sub(startTime) > calibrationDuration && !t.mode.readsPacks && t.Writer.HasSeekLimitedWriter(t.unwritten.Log) {
			t.minimumChunkBytes = hardDiskChunkBytes
		}
		t.speed.recordBytes(uint64(sizeBytes))
	}
	return nil
}

func (t *transfer) startFetches() {
	gaps := t.Inventory.State(t.unwritten.Log).Indexed.Gaps(t.unrequested)
	if len(gaps) == 0 || gaps[0].Start != t.unrequested.Start {
		return
	}
	for len(t.fetches) < fetchDepth && t.unrequested.Start < gaps[0].End {
		chunk := rangeset.Range{Start: t.unrequested.Start, End: min(t.unrequested.Start+max(t.mode.selectChunkBytes(), t.minimumChunkBytes), gaps[0].End)}
		request := t.mode.newFetchRequest(t.unwritten.Log, chunk)
		t.mode.pacer.waitForTurn(chunk.Length())
		t.fetches = append(t.fetches, pendingChunk{t.source.StartLogFetch(request), chunk.Length()})
		t.unrequested.Start = chunk.End
	}
}

func (t *transfer) receiveChunk() (*buffer.Buffer, error) {
	fetch := t.fetches[0]
	t.fetches = t.fetches[1:]
	if t.mode.class == diskqueue.Live {
		t.urgentFetchCount.Add(1)
		defer t.finishUrgentFetch()
	}
	chunk, err := fetch.Wait(t.mode.selectTimeout())
	if err == nil && uint64(len(chunk.Bytes)) != fetch.length {
		defer chunk.Release()
		return nil, fmt.Errorf("chunk has %d bytes, expected %d", len(chunk.Bytes), fetch.length)
	}
	return chunk, err
}

func (r *Repairer) finishUrgentFetch() {
	r.urgentFetchEnd.Store(new(r.Runtime.Now()))
	r.urgentFetchCount.Add(-1)
}

// IsFetching reports whether a fill is receiving a chunk, or has just done so. A source that stops sending ends that within seconds.
func (r *Repairer) IsFetching() bool {
	if r.urgentFetchCount.Load() > 0 {
		return true
	}
	end := r.urgentFetchEnd.Load()
	return end != nil && r.Runtime.Now().Sub(*end).Abs() < fetchTimeout
}

func (t *transfer) abandonFetches() {
	for _, fetch := range t.fetches {
		fetch.Abandon()
	}
	t.repairedBytes.Add(uint64(t.partialBytes))
	t.partial.Release()
}

func (t *transfer) writeBatches(batches []*batch.Batch) error {
	if t.mode.isForReceipt {
		return t.Writer.WriteForReceipt(batches)
	}
	if t.mode.class == diskqueue.Live {
		return t.Writer.WriteIntoMargin(batches)
	}
	return t.Writer.WriteInBackground(batches)
}

// writeChunk verifies and stores the batches that end in data, up to a damaged one.
func (t *transfer) writeChunk(data []byte) error {
	var batches []*batch.Batch
	var corruption error
	decodeBatch := func(encoded []byte) {
		var decoded *batch.Batch
		if decoded, corruption = batch.Decode(encoded, t.unwritten.Log, t.unwritten.Range.Start); corruption == nil {
			batches = append(batches, decoded)
			t.unwritten.Range.Start = decoded.Range().End
		}
	}
	if joined := t.partial; joined != nil {
		count := copy(joined.Bytes[t.partialBytes:], data)
		data = data[count:]
		t.partialBytes += count
		if t.partialBytes == len(joined.Bytes) {
			t.partial, t.partialBytes = nil, 0
			defer joined.Release()
			decodeBatch(joined.Bytes)
		}
	}
	for len(data) > 0 && corruption == nil {
		var length int
		length, corruption = batch.PeekLength(data, t.unwritten.Log, t.unwritten.Range.Start)
		switch {
		case corruption != nil:
		case uint64(length) > t.unwritten.Range.Length():
			corruption = fmt.Errorf("batch of %d bytes exceeds the range %v", length, t.unwritten.Range)
		case length > len(data):
			t.partial = buffer.Get(length)
			t.partialBytes = copy(t.partial.Bytes, data)
			data = nil
		default:
			decodeBatch(data[:length])
			data = data[length:]
		}
	}
	if err := t.writeBatches(batches); err != nil || corruption == nil {
		return err
	}
	// The source stops offering the batch once it has seen the damage itself.
	suspect := protocol.LogRange{Log: t.unwritten.Log, Range: rangeset.Range{Start: t.unwritten.Range.Start, End: t.unwritten.Range.Start + batch.Alignment}}
	body, _ := t.source.StartLogFetch(protocol.FetchRequest{LogRange: suspect, Mode: protocol.FetchCheck}).Wait(fetchTimeout)
	body.Release()
	return fmt.Errorf("%w: %w", errSourceFailed, corruption)
}
