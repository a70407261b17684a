package client

import (
	"container/heap"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/indexedheap"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
)

const (
	// A client has in flight to a chain what that chain acknowledges in windowDelay, plus
	// minWindowBytes. The sum makes the clients of a saturated chain converge to equal rates,
	// and each client lengthens that chain's queue by minWindowBytes. See journal/flow-control.md.
	windowDelay        = 500 * time.Millisecond
	minWindowBytes     = 4 << 10
	initialWindowBytes = 12 << 10
	// A write in flight cannot move, and a saturated head serves it at the client's fair share.
	// So a window is at most maxWindowGrowth times what the client has had in flight, and small
	// writes queue at a head for at most maxSmallWindowDelay.
	maxWindowGrowth     = 4
	maxSmallWindowDelay = time.Second
	// At equal rates, the longest of many random backlogs would last several times as long as the mean one. So one that cannot
	// move gets 1/fixedBacklogDivisor of its size instead of minWindowBytes. Any other waits in several windows, and
	// gets minWindowBytes in each for every shareAgeStep of its age. See journal/keyed-backlog.md.
	fixedBacklogDivisor       = 3
	maxFixedShareBytes        = 24 << 10
	shareAgeStep, maxShareAge = 2 * time.Second, 8 * time.Second
	// minLargeWindowBytes keeps several blobs of a slow upload at the head, so that it misses no turn.
	minLargeWindowBytes = 4 << 20
	// A queue below minBacklogBytes does not justify a connection to another chain. Thousands of
	// clients with a few queued appends each would spend more on connecting than on those.
	minBacklogBytes = 20 << 10
	// latencyLifetime is how long after the last progress the latency of a receipt predicts the next.
	latencyLifetime = 5 * time.Second
	// writeOverheadBytes is charged for the bookkeeping of each write.
	writeOverheadBytes = 512
)

// sendWindow bounds the writes of one size class that are in flight to one chain. The rest
// wait in the client, oldest operation first, where they can move to another chain or
// expire without a copy. It is safe for concurrent use.
type sendWindow struct {
	mutex         sync.Mutex
	estimate      throughput.Window
	minBytes      int
	inFlightBytes int
	// movableWaiters has the appends that may also wait at other chains, and waiters has the rest. Only the
	// first of movableWaiters looks for such chains, so the others sleep. See journal/client-cost.md.
	waiters, movableWaiters indexedheap.Heap[*windowWaiter]
	// slotCounts has the number of held or queued slots of each caller of a gateway. A caller's
	// first write does not wait, so no other caller's backlog delays it.
	slotCounts map[admission.Tag]int
	// lastAdvance is the time of the last receipt, or of other progress of a write in flight.
	lastAdvance time.Time
	// busyStart is when a write last found none in flight.
	busyStart time.Time
	// activeTime is the time until lastAdvance in which a write was in flight that made progress or got a receipt.
	activeTime time.Duration
	// meanLatency rises faster than it falls.
	meanLatency time.Duration
	// lastLatency is that of the last receipt.
	lastLatency time.Duration
}

// windowSlot is a write's share of a sendWindow, or its position in the queue. The zero
// value is neither.
type windowSlot struct {
	sizeBytes int
	tag       admission.Tag
	isHeld    bool
	isMovable bool
	mark      throughput.Mark
	waiter    *windowWaiter
}

// windowWaiter is a write in the queue. sendWindow.mutex guards it.
type windowWaiter struct {
	// operation is read only where it never changes.
	operation *operation
	// startTime is the operation's. The write has waited in this queue since queueTime.
	startTime, queueTime time.Time
	// isBalancing is true while the write looks for further queues without being notified.
	isBalancing bool
	// isFixed is false for a movable append and for its standbys.
	isFixed bool
	// sizeBytes becomes zero if the waiter is granted without bytes.
	sizeBytes int
	// index is the position in the heap, or -1 once the bytes are granted.
	index int
	// initialActiveTime is the window's activeTime when the write joined the queue.
	initialActiveTime time.Duration
}

func newSmallWindow() sendWindow {
	estimate := throughput.Window{SizeBytes: initialWindowBytes, TargetDelay: windowDelay, MaxDelay: maxSmallWindowDelay, MaxGrowth: maxWindowGrowth}
	return sendWindow{minBytes: minWindowBytes, estimate: estimate}
}

func newLargeWindow() sendWindow {
	return sendWindow{minBytes: minLargeWindowBytes, estimate: throughput.Window{TargetDelay: windowDelay, MaxGrowth: maxWindowGrowth}}
}

// hasCapacity reports whether a write may start. It may overshoot the window.
func (w *sendWindow) hasCapacity() bool {
	return w.inFlightBytes < w.estimate.SizeBytes+max(w.minBytes, w.computeBacklogShare())
}

// computeBacklogShare returns the bytes that replace minWindowBytes for the present backlog.
func (w *sendWindow) computeBacklogShare() (sizeBytes int) {
	if w.countWaiters() == 0 {
		return 0
	}
	oldest := (*w.selectOldestQueue())[0]
	if oldest.isFixed {
		return min(len(w.waiters)*oldest.sizeBytes/fixedBacklogDivisor, maxFixedShareBytes)
	}
	return int(minWindowBytes * min(w.lastAdvance.Sub(oldest.startTime), maxShareAge) / shareAgeStep)
}

// shrinkIfQuiet discards the estimate of a small window that has not advanced for long after start. Only a late receipt lowers
// it otherwise, so in a pause all clients would fill windows of better times with writes that cannot move.
func (w *sendWindow) shrinkIfQuiet(start, now time.Time) {
	if w.minBytes == minWindowBytes && now.Sub(laterTime(start, w.lastAdvance)) > max(windowDelay, 2*w.meanLatency) {
		w.estimate.SizeBytes = min(w.estimate.SizeBytes, initialWindowBytes)
	}
}

// acquire reports whether slot is held. Otherwise it queues slot, and notifies o when
// another call will succeed. The caller must end with release.
func (w *sendWindow) acquire(slot *windowSlot, o *operation, payloadBytes int, now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slot.sizeBytes = payloadBytes + writeOverheadBytes
	isCallersFirst := false
	if w.inFlightBytes == 0 {
		w.busyStart = now
	}
	if slot.waiter == nil {
		w.shrinkIfQuiet(w.busyStart, now)
		slot.tag = admission.ExtractTag(o.ctx)
		isCallersFirst = w.addSlotCount(slot.tag, 1) == 1
	}
	switch {
	case slot.waiter == nil && (isCallersFirst || w.countWaiters() == 0 && w.hasCapacity()):
		w.inFlightBytes += slot.sizeBytes
	case slot.waiter == nil:
		hadBacklog := w.hasBacklogLocked()
		w.addWaiter(slot, o, now)
		slot.waiter.isFixed = !slot.isMovable
		if !hadBacklog {
			w.notifyBalancer()
		}
		return false
	case slot.waiter.index >= 0:
		return false
	default:
		w.inFlightBytes += slot.sizeBytes - slot.waiter.sizeBytes
	}
	slot.waiter = nil
	slot.isHeld = true
	slot.mark = w.estimate.Start(now)
	return true
}

// enqueue queues the zero slot even if there is room, and notifies o once isGranted is true.
// The caller must end with release.
func (w *sendWindow) enqueue(slot *windowSlot, o *operation, payloadBytes int, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.shrinkIfQuiet(time.Time{}, now)
	slot.sizeBytes = payloadBytes + writeOverheadBytes
	slot.tag = admission.ExtractTag(o.ctx)
	w.addSlotCount(slot.tag, 1)
	w.addWaiter(slot, o, time.Time{})
	w.grantWaiters()
}

func (w *sendWindow) addWaiter(slot *windowSlot, o *operation, now time.Time) {
	slot.waiter = &windowWaiter{operation: o, startTime: o.startTime, queueTime: now, sizeBytes: slot.sizeBytes, initialActiveTime: w.activeTime}
	heap.Push(w.selectQueue(slot), slot.waiter)
}

func (w *sendWindow) selectQueue(slot *windowSlot) *indexedheap.Heap[*windowWaiter] {
	if slot.isMovable {
		return &w.movableWaiters
	}
	return &w.waiters
}

func (w *sendWindow) countWaiters() int { return len(w.waiters) + len(w.movableWaiters) }

// selectOldestQueue returns the queue of the oldest waiter, which must exist.
func (w *sendWindow) selectOldestQueue() *indexedheap.Heap[*windowWaiter] {
	if len(w.waiters) == 0 || len(w.movableWaiters) > 0 && w.movableWaiters[0].Precedes(w.waiters[0]) {
		return &w.movableWaiters
	}
	return &w.waiters
}

// isGranted reports whether acquire will succeed for the queued slot.
func (w *sendWindow) isGranted(slot *windowSlot) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slot.waiter.index < 0
}

// release gives up slot's bytes or its position. latency is zero unless the write got a receipt at now.
func (w *sendWindow) release(slot *windowSlot, latency time.Duration, now time.Time) {
	if !slot.isHeld && slot.waiter == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case slot.waiter == nil:
		w.inFlightBytes -= slot.sizeBytes
	case slot.waiter.index >= 0:
		heap.Remove(w.selectQueue(slot), slot.waiter.index)
	default:
		w.inFlightBytes -= slot.waiter.sizeBytes
	}
	if latency > 0 {
		w.estimate.Finish(slot.mark, slot.sizeBytes, now)
		w.meanLatency += max((latency-w.meanLatency)/4, (latency-w.meanLatency)/16)
		w.lastLatency = latency
		w.advance(now.Add(-latency), now)
	}
	w.addSlotCount(slot.tag, -1)
	*slot = windowSlot{}
	w.grantWaiters()
}

// grantWaiters reserves no bytes for a write that will fail for its deadline. Under an overload
// most do, and the window would stay unused until each of them has woken in turn.
func (w *sendWindow) grantWaiters() {
	for w.countWaiters() > 0 && w.hasCapacity() {
		granted, _ := heap.Pop(w.selectOldestQueue()).(*windowWaiter)
		if granted.operation.isTooLateToSend(w.lastAdvance, w.meanLatency) {
			granted.sizeBytes = 0
		}
		w.inFlightBytes += granted.sizeBytes
		granted.operation.signal.Notify()
	}
	w.notifyBalancer()
}

// notifyBalancer wakes the first movable append once its first standby may be due soon.
func (w *sendWindow) notifyBalancer() {
	if len(w.movableWaiters) == 0 || !w.hasBacklogLocked() {
		return
	}
	first := w.movableWaiters[0]
	if !first.isBalancing && max(0, w.lastAdvance.Sub(first.queueTime))+w.meanLatency >= queueJoinDelays[0]/2 {
		first.isBalancing = true
		first.operation.signal.Notify()
	}
}

// addSlotCount returns the new count of tag, which is always zero for the zero tag.
func (w *sendWindow) addSlotCount(tag admission.Tag, delta int) int {
	if tag == 0 {
		return 0
	}
	if w.slotCounts == nil {
		w.slotCounts = map[admission.Tag]int{}
	}
	count := w.slotCounts[tag] + delta
	w.slotCounts[tag] = count
	if count == 0 {
		delete(w.slotCounts, tag)
	}
	return count
}

// hasBacklog reports whether about minBacklogBytes are queued.
func (w *sendWindow) hasBacklog() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasBacklogLocked()
}

func (w *sendWindow) hasBacklogLocked() bool { return w.estimateQueuedBytesLocked() >= minBacklogBytes }

func (w *sendWindow) estimateQueuedBytes() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.estimateQueuedBytesLocked()
}

func (w *sendWindow) estimateQueuedBytesLocked() int {
	if w.countWaiters() == 0 {
		return 0
	}
	return w.countWaiters() * (*w.selectOldestQueue())[0].sizeBytes
}

// recordProgress notes that a write in flight made progress from start to end. The time before start does not
// count, because each new attempt fills a socket buffer, whether or not the server runs.
func (w *sendWindow) recordProgress(start, end time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advance(start, laterTime(w.lastAdvance, end))
	w.notifyBalancer()
}

// advance adds the part of the time from start to end that follows lastAdvance. The caller holds mutex.
func (w *sendWindow) advance(start, end time.Time) {
	w.activeTime += max(0, end.Sub(laterTime(start, w.lastAdvance)))
	w.lastAdvance = end
}

// measureQueueProgress returns how long the queue has advanced since the queued slot joined it at queueTime.
func (w *sendWindow) measureQueueProgress(slot *windowSlot, queueTime time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return max(0, min(w.lastAdvance.Sub(queueTime), w.activeTime-slot.waiter.initialActiveTime))
}

// estimateHeadDelay returns the mean latency while receipts keep arriving, and otherwise zero.
func (w *sendWindow) estimateHeadDelay(now time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.lastAdvance).Abs() > w.meanLatency {
		return 0
	}
	return w.meanLatency
}

// findRecentLatency returns the latency of the last receipt, or zero after latencyLifetime.
func (w *sendWindow) findRecentLatency(now time.Time) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.lastAdvance).Abs() > latencyLifetime {
		return 0
	}
	return w.lastLatency
}

func (w *sendWindow) getMeanLatency() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.meanLatency
}

// isAdvancing reports whether the window has advanced within maxDelay.
func (w *sendWindow) isAdvancing(maxDelay time.Duration, now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return now.Sub(w.lastAdvance).Abs() < maxDelay
}

// startBalancing reports whether the queued slot is the first movable one of a backlog. Otherwise its operation is notified once it is.
func (w *sendWindow) startBalancing(slot *windowSlot) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slot.waiter.isBalancing = slot.isMovable && slot.waiter.index == 0 && w.hasBacklogLocked()
	return slot.waiter.isBalancing
}

// watchAdvance reverts startBalancing until the queue advances.
func (w *sendWindow) watchAdvance(slot *windowSlot) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slot.waiter.isBalancing = false
}

// Precedes implements indexedheap.Element.
func (w *windowWaiter) Precedes(other *windowWaiter) bool {
	return w.startTime.Before(other.startTime)
}

// SetHeapIndex implements indexedheap.Element.
func (w *windowWaiter) SetHeapIndex(index int) { w.index = index }
