package client

// This file fetches the bytes that Cat returns.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// catBatchBlobs bounds the records of a batch, whose bytes are bounded by maxPieceBytes.
	catBatchBlobs = 4096
	// Up to catDepth batches of the largest size are in flight, or about twice as many of those that were
	// built for a smaller window. Each has up to catBatchConcurrency requests.
	catDepth            = 8
	catBatchConcurrency = 16
	// A split frame of up to maxHeldFrameBytes is fetched completely before its first piece is emitted.
	maxHeldFrameBytes = 256 << 20
)

// fetchedRecord is a blob, or a part of a stream, on its way to the caller of Cat.
type fetchedRecord struct {
	ordering.Record
	// Either id or group is nil. remainingBytes of the frame follow a part.
	id             *BlobID
	group          *assembly.Group
	remainingBytes uint64
	data           []byte
	// loss replaces data if no copy is readable.
	loss error
	// isProbe is true if the part is read only to find a loss before its frame's first piece is emitted.
	isProbe bool
}

// fetchedBatch has verified records, whose data is in buffers.
type fetchedBatch struct {
	records []fetchedRecord
	buffers []*buffer.Buffer
}

// catOutput emits the selected blobs and frames in the order in which they are added, and fetches
// them ahead in batches. The owner stops at the first error and must end with close.
type catOutput struct {
	client   *Client
	settings *catOptions
	emit     func(Blob) error
	batches  *pipeline[fetchedBatch]
	// pendingSizes has the share of the window of each batch in flight.
	pendingSizes []int
	// batch has sizeBytes, and is submitted before it exceeds limitBytes.
	batch                 []fetchedRecord
	sizeBytes, limitBytes uint64
	// isSpread is true for a backlog of several batches, which all members serve. New blobs are visible at the tail first.
	isSpread bool
	// isLive is true once a follower is current.
	isLive bool
	// held has fetched records that wait for the rest of a frame.
	held heldFrame
	// frame has the earlier parts of a frame that is returned whole.
	frame []byte
	// frameStart is the copy that was read of the latest frame's first part.
	frameStart ordering.Record
	// isInsideFrame is true if the caller has some pieces of a split frame.
	isInsideFrame bool
	// deferred has the groups that depend on one of lostParts, in any order.
	lostParts []lostPart
	deferred  []*assembly.Group
	// If deferredPartCount has grown too large, isLossFinal: such groups are dropped, and the read ends with a loss.
	deferredPartCount int
	isLossFinal       bool
	// maySkipPart is nil without AllowIncomplete. skipped has the groups that it has let go, until their last part is passed.
	maySkipPart func(record.RequestID) bool
	skipped     map[*assembly.Group]error
	// omitted holds what the next emitted group adds to a Position for the skipped ones.
	omitted assembly.Group
}

func (c *Client) newCatOutput(ctx context.Context, settings *catOptions, emit func(Blob) error) *catOutput {
	o := &catOutput{client: c, settings: settings, emit: emit, skipped: map[*assembly.Group]error{}}
	o.batches = newPipeline(ctx, c.runtime, 2*settings.depth-1, o.emitBatch)
	o.limitBytes = o.selectLimit()
	return o
}

func (o *catOutput) selectLimit() uint64 {
	return uint64(o.client.downloads.selectPieceBytes(o.settings.depth, minPieceBytes, maxPieceBytes))
}

func (o *catOutput) isSelected(r *ordering.Record) bool {
	return o.settings.times.Contains(time.Unix(0, r.UnixNanos))
}

// addBlob moves copies to the ID of r, if that is selected.
func (o *catOutput) addBlob(r ordering.Record, copies *[]copyPair) error {
	if !o.isSelected(&r) {
		return o.client.checkDelivery(o.batches.ctx)
	}
	id := &BlobID{copies: *copies}
	*copies = nil
	if r.IsPlainBlob() {
		id.identity = r.Identity()
	}
	return o.addRecord(fetchedRecord{Record: r, id: id})
}

// addGroup selects frames by the time of their first part.
func (o *catOutput) addGroup(group *assembly.Group) error {
	if !o.isSelected(&group.Parts[0]) {
		return o.client.checkDelivery(o.batches.ctx)
	}
	if o.findLoss(group) != nil {
		o.deferGroup(group)
		return o.client.checkDelivery(o.batches.ctx)
	}
	if o.maySkipPart != nil && o.settings.splitsFrames && !o.isHeld(group) {
		for _, part := range group.Parts[1:] {
			if err := o.addRecord(fetchedRecord{Record: part, group: group, isProbe: true}); err != nil {
				return err
			}
		}
	}
	remainingBytes := group.SizeBytes
	for _, part := range group.Parts {
		remainingBytes -= part.Length
		if err := o.addRecord(fetchedRecord{Record: part, group: group, remainingBytes: remainingBytes}); err != nil {
			return err
		}
	}
	return nil
}

func (o *catOutput) addRecord(r fetchedRecord) (err error) {
	if len(o.batch) == catBatchBlobs || len(o.batch) > 0 && o.sizeBytes+r.Length > o.limitBytes {
		o.isSpread = true
		err = o.submitBatch()
	}
	o.batch = append(o.batch, r)
	o.sizeBytes += r.Length
	return err
}

// flush returns once everything that was added has been emitted.
func (o *catOutput) flush() error {
	if err := o.emitFetched(); err != nil {
		return err
	}
	return o.batches.drain()
}

// emitFetched starts to fetch everything that was added, and emits what has arrived.
func (o *catOutput) emitFetched() error {
	if len(o.batch) > 0 {
		if err := o.submitBatch(); err != nil {
			return err
		}
	}
	o.isSpread = false
	for batches := o.batches; len(batches.pending) > 0 && batches.pending[0].isDone.Load(); {
		if err := batches.consumeUntil(len(batches.pending) - 1); err != nil {
			return err
		}
	}
	return nil
}

func (o *catOutput) close() {
	o.batches.close()
	o.held.file.Close()
}

func (o *catOutput) submitBatch() error {
	c := o.client
	records, batchBytes, isSpread, isLive := o.batch, int(o.sizeBytes), o.isSpread, o.isLive
	o.batch = nil
	o.sizeBytes = 0
	o.pendingSizes = append(o.pendingSizes, max(batchBytes, int(o.limitBytes)))
	o.limitBytes = o.selectLimit()
	err := o.batches.submit(func(ctx context.Context) (batch fetchedBatch, err error) {
		if isLive {
			ctx = placement.WithLiveReads(ctx)
		}
		read := func() (err error) {
			batch, err = c.readBatch(ctx, records, isSpread)
			if errors.Is(err, ErrDataLost) {
				batch, err = c.readBatchWithLoss(ctx, records)
			}
			return err
		}
		err = o.settings.runRequests(ctx, c, func() error { return c.downloads.measure(batchBytes, read) })
		return batch, err
	})
	for err == nil && o.isWindowFull() {
		err = o.batches.consumeUntil(len(o.batches.pending) - 1)
	}
	return err
}

func (o *catOutput) isWindowFull() bool {
	pendingBytes := 0
	for _, sizeBytes := range o.pendingSizes {
		pendingBytes += sizeBytes
	}
	depth := o.settings.depth
	return len(o.pendingSizes) >= min(minTransferDepth, depth) && pendingBytes >= min(o.client.downloads.getWindowBytes(), depth*maxPieceBytes)
}

func (o *catOutput) emitBatch(batch fetchedBatch) error {
	o.pendingSizes = o.pendingSizes[1:]
	o.recordLostParts(batch.records)
	// Only the first and the last frame of a batch can be incomplete.
	readyCount := len(batch.records)
	if last := &batch.records[readyCount-1]; last.remainingBytes > 0 && o.isHeld(last.group) {
		readyCount = slices.IndexFunc(batch.records, func(r fetchedRecord) bool { return r.group == last.group })
	}
	if readyCount > 0 {
		if err := o.emitHeldRecords(); err != nil {
			return err
		}
	}
	for index := range readyCount {
		if err := o.emitRecord(&batch.records[index]); err != nil {
			return err
		}
	}
	if readyCount < len(batch.records) {
		return o.holdRecords(batch.records[readyCount:], batch.buffers)
	}
	o.releaseBuffers(batch.buffers)
	return nil
}

// isHeld reports whether a failed read must not leave the caller with some pieces of the frame of group.
func (o *catOutput) isHeld(group *assembly.Group) bool {
	return o.settings.splitsFrames && group.SizeBytes <= o.settings.heldFrameBytes
}

// releaseBuffers does nothing if the caller keeps the blobs, which share those buffers.
func (o *catOutput) releaseBuffers(buffers []*buffer.Buffer) {
	if o.settings.reusesData {
		for _, piece := range buffers {
			piece.Release()
		}
	}
}

func newBlob(r *ordering.Record, data []byte) Blob {
	return Blob{File: r.File, Offset: int64(r.Offset), Time: time.Unix(0, r.UnixNanos).UTC(), Data: data}
}

func (o *catOutput) emitRecord(r *fetchedRecord) error {
	if r.isProbe {
		return nil
	}
	if r.group == nil && r.loss != nil {
		return r.loss
	}
	if r.group == nil {
		blob := newBlob(&r.Record, r.data)
		blob.ID = r.id
		return o.emit(blob)
	}
	if loss := o.skipped[r.group]; loss != nil {
		return o.skipRecord(r, loss)
	}
	if loss := o.findLoss(r.group); loss != nil {
		return o.deferRecord(r, loss)
	}
	if r.Request == r.group.Parts[0].Request {
		o.frameStart = r.Record
		r.group.Omitted = append(r.group.Omitted, o.omitted.Omitted...)
		r.group.Copies = append(r.group.Copies, o.omitted.Copies...)
		o.omitted = assembly.Group{}
	}
	blob := newBlob(&o.frameStart, r.data)
	blob.Frame = &FrameID{group: r.group}
	switch {
	case len(r.group.Layout.Frames) > 0:
		return o.emitPackedFrames(blob)
	case len(r.group.Parts) == 1 || o.settings.splitsFrames:
		blob.Remaining = int64(r.remainingBytes)
		o.isInsideFrame = r.remainingBytes > 0
		return o.emit(blob)
	}
	o.frame = append(slices.Grow(o.frame, int(r.Length+r.remainingBytes)), r.data...)
	if r.remainingBytes > 0 {
		return nil
	}
	blob.Data = slices.Clip(o.frame)
	o.frame = o.frame[:0]
	if !o.settings.reusesData {
		o.frame = nil
	}
	return o.emit(blob)
}

// emitPackedFrames emits the frames of part that no earlier reader has processed.
func (o *catOutput) emitPackedFrames(part Blob) error {
	group := part.Frame.group
	isNew := func(index uint64) bool {
		return len(group.Processed) == 0 || !group.Processed.Contains(rangeset.Range{Start: index, End: index + 1})
	}
	frameCount := group.Layout.CountFrames()
	ids := make([]FrameID, frameCount)
	for index, frame := range group.Layout.LocateFrames() {
		if !isNew(index) {
			continue
		}
		blob := part
		blob.Offset += int64(frame.Start)
		blob.Data = part.Data[frame.Start:frame.End:frame.End]
		ids[index] = FrameID{group, index}
		blob.Frame = &ids[index]
		blob.HasReadySuccessor = index+1 < frameCount && isNew(index+1)
		if err := o.emit(blob); err != nil {
			return err
		}
	}
	return nil
}

// readBatch gives records their verified data, with one request per contiguous run.
func (c *Client) readBatch(ctx context.Context, records []fetchedRecord, isSpread bool) (fetchedBatch, error) {
	runs := groupContiguous(records)
	batch := fetchedBatch{records, make([]*buffer.Buffer, len(runs))}
	return batch, runParallel(ctx, c.runtime, len(runs), catBatchConcurrency, func(ctx context.Context, runIndex int) error {
		run := runs[runIndex]
		first := &records[run[0]]
		last := &records[run[len(run)-1]]
		whole, err := parseFileRange(first.File, int64(first.Offset), int64(last.Offset+last.Length-first.Offset))
		if err != nil {
			return err
		}
		var piece *buffer.Buffer
		if isSpread {
			// A file's runs in packs are shorter than a stripe, and on different disks already.
			piece, err = c.readStripe(ctx, whole, 0)
		} else {
			piece, err = c.readPiece(ctx, whole)
		}
		if err != nil {
			return err
		}
		batch.buffers[runIndex] = piece
		for _, index := range run {
			r := &records[index]
			r.data = slices.Clip(piece.Bytes[r.Offset-first.Offset:][:r.Length])
			if err := verifyBlob(r.File, r.Offset, r.data, r.Checksum); err != nil {
				return err
			}
		}
		return nil
	})
}

// groupContiguous partitions the indexes of records into runs without a gap in one file.
func groupContiguous(records []fetchedRecord) (runs [][]int) {
	indexes := make([]int, len(records))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return ordering.CompareLocations(records[a].Record, records[b].Record) })
	start := 0
	for end := 1; end <= len(indexes); end++ {
		previous := &records[indexes[end-1]]
		if end == len(indexes) || records[indexes[end]].File != previous.File || records[indexes[end]].Offset != previous.Offset+previous.Length {
			runs = append(runs, indexes[start:end])
			start = end
		}
	}
	return runs
}
