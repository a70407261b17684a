// Package streamwriter turns frames of any size into numbered parts, keeps a window of those in flight,
// and acknowledges the frames in order. See journal/streams.md.
//
// A large frame has several parts. A small one is sent at once while few parts are in flight, and otherwise
// shares a part with its neighbors. With a spool, a part goes from memory to the spool, and is read back to be sent.
package streamwriter

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MinWindowBytes is the smallest Config.WindowBytes.
	MinWindowBytes = 64 << 10
	// With eagerPartCount parts in flight, small frames wait for a receipt or a full part.
	eagerPartCount = 8
	// maxPartsInFlight bounds the tasks of a writer.
	maxPartsInFlight = 1024
)

// ErrClosed is the error of a writer that was closed after every frame had been acknowledged.
var ErrClosed = protocol.Errorf(protocol.InvalidArgument, "the stream is closed")

// Config holds the settings and dependencies of a Writer.
type Config struct {
	Runtime platform.Runtime
	Prefix  string
	// Writer is an ID that no writer has had.
	Writer record.Digest
	// WindowBytes bounds the memory for parts.
	WindowBytes int
	// Spool is nil without one.
	Spool *SpoolConfig
	// Send stores a part, and retries until it has a receipt, cannot succeed or ctx ends. It may be called
	// concurrently. If isResent, an earlier process may have sent it.
	Send func(ctx context.Context, write record.Record, payload *buffer.Buffer, isResent bool) (protocol.Receipt, error)
	// Acknowledge gets the next frames, which are valid until it returns. An error fails the stream.
	Acknowledge func([]Acknowledgment) error
	// Warn is told when a write starts to wait for a full spool, and of damaged frames. It must not block.
	Warn func(error)
	// DescribeStop returns the stream's error after its context has ended with cause.
	DescribeStop func(cause error) error
}

// Writer is one stream writer. One task at a time may call its methods, except Done and Err.
type Writer struct {
	config Config
	layout layout
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}
	// The caller, runAcknowledgments, runSpool and runLoader each wait for one of these.
	callerSignal, receiptSignal, spoolSignal, loaderSignal platform.Signal

	mutex sync.Mutex
	// next follows the last numbered part. Its NextFrame also counts the frames in packer.
	next   spool.Position
	packer packer
	ledger ledger
	// collector belongs to runAcknowledgments, except while sendBytes is zero.
	collector frameCollector
	// inputBytes counts the buffers of parts that are not in the ledger yet, and sendBytes the memory of those that are.
	inputBytes, sendBytes int
	inFlightCount         int
	acknowledgedCount     uint64
	// spooling is nil without a spool.
	spooling *spooling
	// err ends the stream. isFinished is true once its tasks have ended too.
	err        error
	isFinished bool
}

// Open starts a writer, which runs until Close, a failure or the end of ctx.
func Open(ctx context.Context, config Config) (*Writer, error) {
	runtime := config.Runtime
	w := &Writer{
		config: config, layout: selectLayout(config.WindowBytes), done: make(chan struct{}),
		callerSignal: runtime.NewSignal(), receiptSignal: runtime.NewSignal(), spoolSignal: runtime.NewSignal(), loaderSignal: runtime.NewSignal(),
		next: spool.Position{Next: record.RequestID{Writer: config.Writer, Sequence: 1}},
	}
	var reader *spool.Reader
	if config.Spool != nil {
		var err error
		if reader, err = w.openSpool(); err != nil {
			return nil, err
		}
	}
	w.ctx, w.cancel = context.WithCancel(ctx)
	if w.spooling != nil {
		runtime.Go(w.runSpool)
		runtime.Go(func() { w.runLoader(reader) })
	}
	runtime.Go(w.runAcknowledgments)
	return w, nil
}

// NextFrame returns the number of the next frame that is written.
func (w *Writer) NextFrame() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.next.NextFrame
}

// WriteFrame copies frame into the window, once that has room.
func (w *Writer) WriteFrame(frame []byte) error {
	if len(frame) > w.layout.packedFrameBytes {
		return w.writeLargeFrame(int64(len(frame)), func(piece *part) error {
			piece.copyPayload(w.config.Runtime, frame)
			frame = frame[len(piece.payload.Bytes):]
			return nil
		})
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil && w.packer.addFrame(frame) {
		w.next.NextFrame++
		return nil
	}
	w.closePacker()
	capacityBytes := w.layout.packedPartBytes
	if w.isEager() {
		capacityBytes = max(len(frame), 1)
	}
	if err := w.reserveSpace(capacityBytes); err != nil {
		return err
	}
	w.packer.storage = buffer.Get(capacityBytes)
	w.packer.addFrame(frame)
	w.next.NextFrame++
	if w.isEager() {
		w.closePacker()
	}
	w.spoolSignal.Notify()
	return nil
}

// CopyFrame reads the next frame, of lengthBytes, from r. If r fails, the earlier frames are
// acknowledged, and the stream then fails with that error.
func (w *Writer) CopyFrame(r io.Reader, lengthBytes int64) error {
	fill := func(piece []byte) error {
		_, err := io.ReadFull(r, piece)
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	if lengthBytes > int64(w.layout.packedFrameBytes) {
		return w.writeLargeFrame(lengthBytes, func(piece *part) error { return fill(piece.payload.Bytes) })
	}
	frame := buffer.Get(int(lengthBytes))
	defer frame.Release()
	if err := fill(frame.Bytes); err != nil {
		return w.finish(err)
	}
	return w.WriteFrame(frame.Bytes)
}

// writeLargeFrame calls fill for each piece of a frame, in order.
func (w *Writer) writeLargeFrame(lengthBytes int64, fill func(piece *part) error) error {
	if err := w.checkSpoolLimit(lengthBytes); err != nil {
		return err
	}
	for remainingBytes := lengthBytes; remainingBytes > 0; {
		pieceBytes := w.layout.selectPieceBytes(remainingBytes)
		if err := w.reservePiece(pieceBytes); err != nil {
			return err
		}
		piece := &part{payload: buffer.Get(pieceBytes)}
		if err := fill(piece); err != nil {
			piece.payload.Release()
			return w.finish(err)
		}
		piece.StartsFrame = remainingBytes == lengthBytes
		remainingBytes -= int64(pieceBytes)
		piece.Continues = remainingBytes > 0
		w.mutex.Lock()
		w.next.NextFrame += piece.CountFrames()
		w.submitPart(piece)
		w.mutex.Unlock()
	}
	return nil
}

func (w *Writer) reservePiece(pieceBytes int) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closePacker()
	return w.reserveSpace(pieceBytes)
}

// Flush returns once every frame that was written is acknowledged.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closePacker()
	return w.waitUntil(func() bool { return w.acknowledgedCount == w.next.NextFrame })
}

// Close is Flush, after which the stream ends.
func (w *Writer) Close() error {
	if err := w.finish(ErrClosed); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// finish flushes the stream and ends it with cause. It returns the stream's error.
func (w *Writer) finish(cause error) error {
	if err := w.Flush(); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.fail(cause)
	return w.waitUntil(func() bool { return false })
}

// Done is closed once the stream has ended, and acknowledges nothing more.
func (w *Writer) Done() <-chan struct{} { return w.done }

// Err returns why the stream has ended, or nil before Done is closed.
func (w *Writer) Err() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished {
		return nil
	}
	return w.err
}

// runAcknowledgments passes the complete frames to Config.Acknowledge, and finishes the stream.
func (w *Writer) runAcknowledgments() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The frames that were complete before a failure are acknowledged before the caller learns of it.
	for w.err == nil || w.ledger.receiptCount > 0 {
		complete := w.ledger.takeComplete()
		if complete == nil {
			w.waitForEvent(w.receiptSignal)
			continue
		}
		if err := w.acknowledgePart(complete); err != nil {
			w.fail(err)
			break
		}
		w.sendBytes -= complete.measureOverhead()
		w.callerSignal.Notify()
		w.loaderSignal.Notify()
	}
	for w.inFlightCount > 0 || w.spooling != nil && w.spooling.taskCount > 0 {
		w.runUnlocked(func() { w.receiptSignal.Wait(context.Background(), platform.NoTimeout) })
	}
	if w.spooling != nil {
		w.closeSpool()
	}
	w.isFinished = true
	close(w.done)
	w.callerSignal.Notify()
}

// acknowledgePart passes on the frames that end in complete. The caller holds w.mutex.
func (w *Writer) acknowledgePart(complete *part) (err error) {
	if w.isDraining() {
		return nil
	}
	if frames := w.collector.collect(complete); len(frames) > 0 {
		w.recordStoredFrames(complete)
		w.runUnlocked(func() { err = w.config.Acknowledge(frames) })
	}
	if err == nil {
		w.acknowledgedCount = w.collector.nextFrame
		w.releaseSpoolSpace(complete)
	}
	return err
}

// sendPart runs as a task of its own.
func (w *Writer) sendPart(p *part) {
	p.completeChecksum()
	p.computeFrameChecksums()
	write := record.Record{
		Kind: record.KindAppend, Name: w.config.Prefix, Length: p.Length, Checksum: p.Checksum, Request: p.Request,
		Acknowledged: p.ReceiptCount, Attributes: p.Append(nil, p.Request.Sequence),
	}
	receipt, err := w.config.Send(w.ctx, write, p.payload, p.isResent)
	p.payload.Release()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	p.payload = nil
	w.inFlightCount--
	w.sendBytes -= int(p.Length)
	if err != nil {
		w.fail(err)
	}
	if w.err == nil {
		w.ledger.recordReceipt(p, receipt)
	}
	if w.spooling != nil && w.spooling.isDiskFull {
		w.spooling.progressTime = w.config.Runtime.Now()
	}
	if w.isEager() {
		w.closePacker()
	}
	w.sendParts()
	w.loaderSignal.Notify()
	w.receiptSignal.Notify()
	w.callerSignal.Notify()
}

// The caller of each method below holds w.mutex.

func (w *Writer) runUnlocked(task func()) {
	w.mutex.Unlock()
	// The simulation unwinds the tasks of a killed process, whose deferred Unlock needs a locked mutex.
	defer w.mutex.Lock()
	task()
}

// waitForEvent waits for signal, and fails the stream if its context ends.
func (w *Writer) waitForEvent(signal platform.Signal) {
	w.waitForEventUntil(signal, platform.NoTimeout)
}

func (w *Writer) waitForEventUntil(signal platform.Signal, timeout time.Duration) {
	w.runUnlocked(func() { signal.Wait(w.ctx, timeout) })
	if cause := w.ctx.Err(); cause != nil {
		w.fail(w.config.DescribeStop(cause))
	}
}

// waitUntil blocks the caller until condition holds. It returns a failure only once nothing more is acknowledged.
func (w *Writer) waitUntil(condition func() bool) error {
	for w.err != nil || w.isDraining() || !condition() {
		if w.isFinished {
			return w.err
		}
		w.runUnlocked(func() { w.callerSignal.Wait(context.Background(), platform.NoTimeout) })
	}
	return nil
}

// fail ends the stream with err, unless it has ended.
func (w *Writer) fail(err error) {
	w.err = cmp.Or(w.err, err)
	w.cancel()
	w.receiptSignal.Notify()
	w.spoolSignal.Notify()
	w.loaderSignal.Notify()
}

// isEager reports whether a small frame should be sent without waiting for others. With a spool, it waits for the next sync.
func (w *Writer) isEager() bool { return w.spooling == nil && w.inFlightCount < eagerPartCount }

// reserveSpace waits until the window and the spool have room for a part of sizeBytes.
func (w *Writer) reserveSpace(sizeBytes int) error {
	if err := w.reserveSpoolSpace(sizeBytes); err != nil {
		return err
	}
	err := w.waitUntil(func() bool {
		if w.spooling != nil {
			return w.inputBytes+sizeBytes <= min(w.config.WindowBytes/2, w.config.WindowBytes-min(w.sendBytes, w.computeSendLimit()))
		}
		return w.inputBytes+w.sendBytes+sizeBytes <= w.config.WindowBytes
	})
	w.inputBytes += sizeBytes
	return err
}

// closePacker submits the frames that wait in the packer.
func (w *Writer) closePacker() {
	if !w.packer.isOpen() {
		return
	}
	reservedBytes := len(w.packer.storage.Bytes)
	packed := w.packer.takePart()
	w.inputBytes -= reservedBytes - len(packed.payload.Bytes)
	if w.spooling != nil {
		w.spooling.usedBytes -= measureSpoolBytes(uint64(reservedBytes)) - measureSpoolBytes(uint64(len(packed.payload.Bytes)))
	}
	w.submitPart(packed)
}

// submitPart gives p the next number. Its content never changes from then on.
func (w *Writer) submitPart(p *part) {
	p.Length = uint64(len(p.payload.Bytes))
	p.Request = w.next.Next
	w.next.Next.Sequence++
	if p.Request.Sequence == 1 {
		p.Predecessor = w.next.Predecessor
	}
	if w.spooling != nil {
		w.spooling.queue = append(w.spooling.queue, p)
		w.spoolSignal.Notify()
		return
	}
	w.inputBytes -= int(p.Length)
	w.sendBytes += int(p.Length) + p.measureOverhead()
	w.ledger.parts = append(w.ledger.parts, p)
	w.sendParts()
}

// sendParts starts the next parts of the ledger.
func (w *Writer) sendParts() {
	for p := w.ledger.peekUnsent(); p != nil && w.err == nil && w.inFlightCount < maxPartsInFlight; p = w.ledger.peekUnsent() {
		w.ledger.markSent()
		w.inFlightCount++
		w.config.Runtime.Go(func() { w.sendPart(p) })
	}
}
