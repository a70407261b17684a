package transport

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

const (
	// responseStepBytes are offered to a stream at once. If it is full, the writer blocks
	// on a copy of the next blockingStepBytes.
	responseStepBytes = 512 << 10
	blockingStepBytes = 16 << 10
	// reloadBytes is the piece of an evicted payload that is in memory.
	reloadBytes = 64 << 10
	// frameOverheadBytes is charged for each response that waits for a slow client.
	frameOverheadBytes = 512
	// evictedPollInterval is how soon a new response of a client that is known to be slow is noticed.
	evictedPollInterval = 250 * time.Millisecond
)

// responseWriter writes the frames of an accepted connection. No blocked write refers to a
// payload, so the responses of a slow client can leave the pools that other clients wait
// for. The flushing task owns it, and Conn.flushQueue, which holds the frames that it has taken.
type responseWriter struct {
	*serverConn
	writtenBytes int
	pace         admission.Pace
}

// isEvicted reports whether the rest of the payload has to be reloaded.
func (f *queuedFrame) isEvicted() bool {
	return f.request != nil && f.request.reload != nil && f.payload == nil && f.start < f.end
}

func (w *responseWriter) flushResponses() {
	w.pace = admission.Pace{}
	for w.yieldToSenders(); w.takeResponses(true); {
		if w.writeStep() != nil {
			w.Close()
			w.removeFrames(len(w.flushQueue))
		}
	}
}

// takeResponses moves the queue to flushQueue, and reports whether that has a frame. If it
// has none and mayEnd is true, the flush ends.
func (w *responseWriter) takeResponses(mayEnd bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushQueue = append(w.flushQueue, w.queue...)
	clear(w.queue)
	w.queue = w.queue[:0]
	w.isFlushing = len(w.flushQueue) > 0 || !mayEnd
	return len(w.flushQueue) > 0
}

func (w *responseWriter) removeFrames(count int) {
	releaseFrames(w.flushQueue[:count])
	w.flushQueue = slices.Delete(w.flushQueue, 0, count)
}

// writeStep writes what the stream accepts, or else waits until it has accepted a little.
func (w *responseWriter) writeStep() error {
	if w.flushQueue[0].isEvicted() {
		if err := w.reloadPiece(); err != nil {
			return err
		}
	}
	defer func() { clear(w.flushBuffers) }()
	count, needsFlush, copyBytes := 0, false, responseStepBytes
	if w.nonblocking != nil {
		w.clearWriteDeadline()
		count, needsFlush = w.nonblocking.TryWrite(w.gatherBuffers(responseStepBytes))
		copyBytes = blockingStepBytes
	}
	var err error
	if needsFlush {
		err = w.writeBlocking(nil)
	} else if count == 0 {
		data := bytes.Join(w.gatherBuffers(copyBytes), nil)
		count = len(data)
		err = w.writeBlocking(data)
	}
	w.advanceFrames(count)
	return err
}

// gatherBuffers returns at most limitBytes of the next bytes that are in memory.
func (w *responseWriter) gatherBuffers(limitBytes int) [][]byte {
	clear(w.flushBuffers)
	w.flushBuffers = w.flushBuffers[:0]
	for _, frame := range w.flushQueue {
		if limitBytes < headerBytes || frame.isEvicted() {
			break
		}
		frame.end = min(frame.end, frame.start+limitBytes)
		limitBytes -= frame.end - frame.start
		w.flushBuffers = frame.appendUnwritten(w.flushBuffers)
	}
	return w.flushBuffers
}

func (w *responseWriter) advanceFrames(writtenBytes int) {
	w.writtenBytes += writtenBytes
	count := 0
	for ; count < len(w.flushQueue); count++ {
		frame := &w.flushQueue[count]
		stepBytes := min(writtenBytes, frame.end-frame.start)
		frame.start += stepBytes
		writtenBytes -= stepBytes
		if frame.start < frame.end {
			break
		}
	}
	w.removeFrames(count)
}

// writeBlocking writes data on another task, and meanwhile evicts the responses if the client is slow.
func (w *responseWriter) writeBlocking(data []byte) error {
	clear(w.flushBuffers)
	w.extendWriteDeadline()
	var writeErr error
	done := w.runtime.NewSignal()
	w.runtime.Go(func() {
		writeErr = w.stream.WriteBuffers([][]byte{data})
		done.Notify()
	})
	for isDone := false; !isDone; {
		isDone = done.Wait(context.Background(), w.evictIfSlow())
	}
	return writeErr
}

// evictIfSlow returns the time until the next check.
func (w *responseWriter) evictIfSlow() time.Duration {
	w.takeResponses(false)
	heldBytes, isContended := 0, false
	for _, frame := range w.flushQueue {
		if frame.isEvictable() {
			heldBytes += frame.request.windowBytes + frameOverheadBytes
			isContended = isContended || frame.request.responseMemory.IsContended()
		}
	}
	if heldBytes == 0 {
		return evictedPollInterval
	}
	if w.pace.IsSlow(w.runtime.Now(), w.writtenBytes, heldBytes, isContended) {
		w.outstanding.resetWindow()
		for index := range w.flushQueue {
			if frame := &w.flushQueue[index]; frame.isEvictable() && !w.evictFrame(frame) {
				w.Close()
				break
			}
		}
	}
	return admission.PaceInterval
}

// isEvictable is false for a peer's response, which occupies no memory that a client waits for.
func (f *queuedFrame) isEvictable() bool {
	return f.request != nil && !f.request.isSlow && !f.request.isFromPeer()
}

// evictFrame drops the payload if it can be reloaded, and charges what remains to the pool
// of slow transfers. It returns false if that is exhausted.
func (w *responseWriter) evictFrame(frame *queuedFrame) bool {
	request := frame.request
	heldBytes := frameOverheadBytes + request.windowBytes
	if request.reload != nil {
		frame.payload.Release()
		frame.payload = nil
		heldBytes = frameOverheadBytes
	}
	request.isSlow = true
	request.responseMemory.Release()
	var isReserved bool
	request.responseMemory, isReserved = w.server.Admission.Slow.TryAcquire(request.clientID, heldBytes, math.MaxInt)
	return isReserved || request.reload != nil
}

// reloadPiece puts the next piece of the first frame, which is evicted, before it.
func (w *responseWriter) reloadPiece() error {
	frame := &w.flushQueue[0]
	prefixBytes := len(frame.prefix.Bytes)
	offset := max(frame.start-prefixBytes, 0)
	sizeBytes := min(reloadBytes-offset%reloadBytes, frame.end-prefixBytes-offset)

	memory, err := w.server.Admission.Slow.Acquire(frame.request.Caller(), sizeBytes, nil)
	if err != nil {
		return err
	}
	piece := queuedFrame{
		prefix: frame.prefix.Retain(), payload: buffer.Get(sizeBytes), sent: memory.Release,
		start: min(frame.start, prefixBytes), end: prefixBytes + sizeBytes,
	}
	reload := frame.request.reload
	frame.start = prefixBytes + offset + sizeBytes
	w.flushQueue = slices.Insert(w.flushQueue, 0, piece)
	return reload(offset, piece.payload.Bytes)
}
