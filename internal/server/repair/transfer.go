package repair

import (
	"cmp"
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
	// hardDiskChunkBytes take a hard disk about as long to write as the sync that follows. One
	// without the live log gets idleHardDiskWriteBytes per sync, which no append waits behind.
	hardDiskChunkBytes     = 4 << 20
	idleHardDiskWriteBytes = fetchDepth * hardDiskChunkBytes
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
	// undecoded starts at a batch boundary. unrequested is a suffix of it.
	undecoded   protocol.LogRange
	unrequested rangeset.Range
	fetches     []pendingChunk
	// partial is nil, or holds the first partialBytes of the first undecoded batch.
	partial      *buffer.Buffer
	partialBytes int
	// verified holds the batches before undecoded that are not written yet, and storage their bytes.
	verified []*batch.Batch
	storage  []*buffer.Buffer
	// uncountedBytes have arrived, and are neither stored nor discarded.
	uncountedBytes int
	// The minimums are set once writes have shown that the disk is a hard disk.
	minimumChunkBytes uint64
	minimumWriteBytes int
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
		t := &transfer{Repairer: r, source: source, mode: mode, undecoded: target, unrequested: target.Range}
		if err := t.run(); err != nil {
			return err
		}
		target = t.undecoded
	}
}

// run copies until the end of the range, or until a batch that is stored already.
func (t *transfer) run() error {
	defer t.abandonFetches()
	t.firstTransferTime.CompareAndSwap(nil, new(t.Runtime.Now()))
	for t.startFetches(); len(t.fetches) > 0; {
		chunk, err := t.receiveChunk()
		if err != nil {
			return cmp.Or(t.writeVerified(), fmt.Errorf("%w: fetch range %v of log %v: %w", errSourceFailed, t.undecoded.Range, t.undecoded.Log, err))
		}
		if corruption := t.decodeChunk(chunk); corruption != nil {
			if err := t.writeVerified(); err != nil {
				return err
			}
			return t.reportCorruption(corruption)
		}
		// The fetches for the whole next write are in flight during a long one.
		if t.minimumWriteBytes > 0 {
			t.startFetches()
		}
		if t.uncountedBytes >= t.minimumWriteBytes {
			if err := t.writeVerified(); err != nil {
				return err
			}
			t.adaptToDisk()
		}
		t.startFetches()
	}
	return t.writeVerified()
}

// adaptToDisk follows a write.
func (t *transfer) adaptToDisk() {
	if t.mode.readsPacks || t.Runtime.Now().Sub(*t.firstTransferTime.Load()).Abs() <= calibrationDuration {
		return
	}
	queue := t.Inventory.DescribeDiskAt(t.undecoded.Log, t.undecoded.Range.Start-1)
	t.minimumChunkBytes, t.minimumWriteBytes = 0, 0
	if queue.IsSeekLimited {
		t.minimumChunkBytes = hardDiskChunkBytes
	}
	if queue.IsSeekLimited && !queue.HasLiveWrites && t.mode.class != diskqueue.Live {
		t.minimumWriteBytes = idleHardDiskWriteBytes
	}
}

func (t *transfer) startFetches() {
	gaps := t.Inventory.State(t.undecoded.Log).Indexed.Gaps(t.unrequested)
	if len(gaps) == 0 || gaps[0].Start != t.unrequested.Start {
		return
	}
	for len(t.fetches) < fetchDepth && t.unrequested.Start < gaps[0].End {
		chunk := rangeset.Range{Start: t.unrequested.Start, End: min(t.unrequested.Start+max(t.mode.selectChunkBytes(), t.minimumChunkBytes), gaps[0].End)}
		request := t.mode.newFetchRequest(t.undecoded.Log, chunk)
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
	t.repairedBytes.Add(uint64(t.uncountedBytes))
	t.partial.Release()
}

func (t *transfer) writeBatches(batches []*batch.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	if t.mode.isForReceipt {
		return t.Writer.WriteForReceipt(batches)
	}
	if t.mode.class == diskqueue.Live {
		return t.Writer.WriteIntoMargin(batches)
	}
	return t.Writer.WriteInBackground(batches)
}

// writeVerified stores the verified batches. The bytes of partial are counted when they are stored or discarded.
func (t *transfer) writeVerified() error {
	err := t.writeBatches(t.verified)
	for _, data := range t.storage {
		data.Release()
	}
	t.verified, t.storage = nil, nil
	t.repairedBytes.Add(uint64(t.uncountedBytes - t.partialBytes))
	t.uncountedBytes = t.partialBytes
	return err
}

// decodeChunk takes over chunk, and adds to verified the batches that end in it, up to a damaged one.
func (t *transfer) decodeChunk(chunk *buffer.Buffer) (corruption error) {
	data := chunk.Bytes
	t.storage = append(t.storage, chunk)
	t.uncountedBytes += len(data)
	t.speed.recordBytes(uint64(len(data)))
	decodeBatch := func(encoded []byte) {
		var decoded *batch.Batch
		if decoded, corruption = batch.Decode(encoded, t.undecoded.Log, t.undecoded.Range.Start); corruption == nil {
			t.verified = append(t.verified, decoded)
			t.undecoded.Range.Start = decoded.Range().End
		}
	}
	if joined := t.partial; joined != nil {
		count := copy(joined.Bytes[t.partialBytes:], data)
		data = data[count:]
		t.partialBytes += count
		if t.partialBytes == len(joined.Bytes) {
			t.partial, t.partialBytes = nil, 0
			t.storage = append(t.storage, joined)
			decodeBatch(joined.Bytes)
		}
	}
	for len(data) > 0 && corruption == nil {
		var length int
		length, corruption = batch.PeekLength(data, t.undecoded.Log, t.undecoded.Range.Start)
		switch {
		case corruption != nil:
		case uint64(length) > t.undecoded.Range.Length():
			corruption = fmt.Errorf("batch of %d bytes exceeds the range %v", length, t.undecoded.Range)
		case length > len(data):
			t.partial = buffer.Get(length)
			t.partialBytes = copy(t.partial.Bytes, data)
			data = nil
		default:
			decodeBatch(data[:length])
			data = data[length:]
		}
	}
	return corruption
}

// reportCorruption makes the source check the first undecoded batch, which it stops offering once it has seen the damage itself.
func (t *transfer) reportCorruption(corruption error) error {
	suspect := protocol.LogRange{Log: t.undecoded.Log, Range: rangeset.Range{Start: t.undecoded.Range.Start, End: t.undecoded.Range.Start + batch.Alignment}}
	body, _ := t.source.StartLogFetch(protocol.FetchRequest{LogRange: suspect, Mode: protocol.FetchCheck}).Wait(fetchTimeout)
	body.Release()
	return fmt.Errorf("%w: %w", errSourceFailed, corruption)
}
