// Package diskqueue schedules the operations of one disk, so that reads and background
// work cannot delay the live log for long, and share the remaining time fairly.
//
// Operations of class Live start at once. The others start only while the estimated
// work in the device fits a window, which follows the measured service time: about one
// operation on a hard disk, and hundreds on an SSD. See journal/disk-scheduler.md.
package diskqueue

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// Class is the purpose of an operation. Among classes that are equally far below their
// share, the lower value goes first.
type Class uint8

const (
	// Live is the live log, epoch changes, and whatever an append waits for.
	Live Class = iota
	// SmallRead is a client's read that costs about one seek.
	SmallRead
	// Scan is a client's larger read.
	Scan
	// Archive is the archiver's reading and writing.
	Archive
	// Repair is either side of a transfer between servers.
	Repair
	// Scrub is the scrubber and the verify command.
	Scrub
	// ClassCount is the number of classes.
	ClassCount
)

func (c Class) String() string {
	return [...]string{"live", "small_read", "scan", "archive", "repair", "scrub"}[c]
}

// Requester says for whom an operation runs. The zero value is the live log.
type Requester struct {
	Class Class
	// Caller is zero for the server's own work, which is never refused. But see MarkArchive.
	Caller admission.Caller
}

func (r Requester) isRefusable() bool { return r.Caller != admission.Caller{} }

// maxSmallReadBytes take a hard disk far less time than the seek before them.
const maxSmallReadBytes = 256 << 10

// NewReader returns the requester of a client's read of sizeBytes.
func NewReader(caller admission.Caller, sizeBytes uint64) Requester {
	if sizeBytes > maxSmallReadBytes {
		return Requester{Scan, caller}
	}
	return Requester{SmallRead, caller}
}

var (
	// ErrOverloaded refuses a client that already waits in a long queue.
	ErrOverloaded = errors.New("the disk's queue is full")
	// ErrCanceled drops a request that was canceled, or whose connection has closed.
	ErrCanceled = errors.New("the read was canceled")
	// ErrStalled refuses a client while the disk is hung, or far slower than any healthy one.
	ErrStalled = errors.New("the disk makes no progress")
)

// IsRefusal reports whether err comes from a Queue. Such an error says nothing about the data.
func IsRefusal(err error) bool {
	return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrCanceled) || errors.Is(err, ErrStalled)
}

const (
	// A disk has stalled if it has operations other than Live and completes none in stallTimeout.
	stallTimeout = 2 * time.Second
	// pollInterval is how often a waiting request's cancellation and the disk's progress are checked.
	pollInterval = 250 * time.Millisecond
	// activityTimeout is how long after an operation the next one of its class is expected.
	activityTimeout = time.Second
	// maxPause bounds the time for which the device is left to the live log after a slow operation.
	maxPause = 100 * time.Millisecond
	// A client that already waits is refused if its class has maxBacklog of work. Any client
	// is refused if maxWaitingCount operations wait.
	maxBacklog      = 4 * time.Second
	maxWaitingCount = 8192
)

// operation is one turn at the device.
type operation struct {
	Requester
	// cost is the estimated work, and measuredCost the part of it that tells the device's speed.
	cost, measuredCost cost
	// isContinuation exempts the later parts of a request from the limits on the queue's length.
	isContinuation bool
	// load is nil if the requester executes the operation itself.
	load *load

	// signal is nil unless the requester had to wait.
	signal platform.Signal
	// startTime is zero while the operation is queued.
	startTime time.Time
	// isReady ends the requester's wait.
	isReady bool
	// isWithdrawn is true if the requester got a refusal instead.
	isWithdrawn bool
}

// Queue is the scheduler of one disk. It is safe for concurrent use.
type Queue struct {
	runtime                  platform.Runtime
	isArchive, detachesCalls atomic.Bool

	mutex   sync.Mutex
	waiting fairQueue
	device  deviceModel
	calls   callTable
	// liveCount operations of class Live are in the device, and activeCount others that cost activeCost.
	liveCount, activeCount int
	activeCost             cost
	// accountedTime is the time up to which the device's busy time has been charged.
	accountedTime time.Time
	// progressTime is when activeCount last fell, or rose from zero.
	progressTime time.Time
	// endTimes has the time at which an operation of each class last ended.
	endTimes [ClassCount]time.Time
	// While pauseCount is positive, no operation starts beside one of class Live.
	pauseCount int
	// liveWriteTime is when a transfer of class Live last ended. lastSyncTurn is the latest that AwaitSyncTurn has granted.
	liveWriteTime, lastSyncTurn time.Time
	syncInterval                time.Duration
	// latestLoad is nil once it has ended.
	latestLoad *sharedLoad
	// lastRead is where the latest read ended.
	lastRead  filePosition
	busyTimes [ClassCount]time.Duration
}

// New returns the queue of an idle disk, which counts as a hard disk until it proves faster.
func New(runtime platform.Runtime) *Queue {
	return &Queue{runtime: runtime, device: newDeviceModel()}
}

// Status is a snapshot of a Queue.
type Status struct {
	// IsHung is true if no operation other than Live has completed for a long time.
	IsHung bool
	// IsSeekLimited is true if the disk currently serves at most a few hundred operations a second.
	IsSeekLimited bool
	// HasLiveLog is true if a log disk has, or has just had, an operation of class Live.
	HasLiveLog bool
	// HasLiveWrites is true if such an operation has just transferred data, which a test write does not.
	HasLiveWrites bool
	// HasRepair is true if the disk has just had an operation of class Repair.
	HasRepair    bool
	WaitingCount int
	// BusyTimes is the disk time that each class has used.
	BusyTimes [ClassCount]time.Duration
}

// Status does no I/O.
func (q *Queue) Status() Status {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.runtime.Now()
	return Status{
		IsHung: q.isHung(now), IsSeekLimited: q.device.isSeekLimited(), HasLiveLog: q.hasLiveLog(now), HasRepair: q.wasRecentlyUsed(Repair, now),
		HasLiveWrites: q.hasLiveWrites(now), WaitingCount: q.waiting.count, BusyTimes: q.busyTimes,
	}
}

// SetArchiveUrgent gives the class Archive most of the disk's time, or returns it to its normal share.
// To get more than half, the archiver must have two operations outstanding.
func (q *Queue) SetArchiveUrgent(isUrgent bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting.isArchiveUrgent = isUrgent
}

// Run calls execute, which transfers sizeBytes, on the caller's task when it is the
// requester's turn. Unless the class is Live, execute must not use the queue.
func (q *Queue) Run(requester Requester, sizeBytes int, execute func() error) error {
	o := &operation{Requester: requester, cost: seekCost + cost(sizeBytes)}
	// Metadata and small writes may end in a cache. The live log's writes include a sync.
	if sizeBytes >= minMeasuredBytes || requester.Class == Live && sizeBytes > 0 {
		o.measuredCost = o.cost
	}
	return q.run(o, execute)
}

func (q *Queue) run(o *operation, execute func() error) error {
	if err := q.submit(o); err != nil {
		return err
	}
	defer q.complete(o)
	return execute()
}

// submit returns when the requester may execute o, or when o's load has ended.
func (q *Queue) submit(o *operation) error {
	if isReady, err := q.enqueue(o); isReady || err != nil {
		return err
	}
	return q.waitUntilReady(o)
}

func (q *Queue) waitUntilReady(o *operation) (err error) {
	timeout := pollInterval
	if !o.isRefusable() {
		timeout = platform.NoTimeout
	}
	for isReady := false; !isReady && err == nil; {
		o.signal.Wait(context.Background(), timeout)
		isReady, err = q.poll(o)
	}
	return err
}

func (q *Queue) enqueue(o *operation) (isReady bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.runtime.Now()
	if o.Class == Live {
		q.start(o, now)
		return true, nil
	}
	if err := q.checkAdmission(o, now); err != nil {
		return false, err
	}
	if o.load == nil && q.waiting.count == 0 && q.hasCapacityFor(o, now) {
		q.start(o, now)
		return true, nil
	}
	o.signal = q.runtime.NewSignal()
	q.waiting.add(o)
	q.dispatch(now)
	return o.isReady, nil
}

// checkAdmission needs the mutex, like every method below that does not lock it.
func (q *Queue) checkAdmission(o *operation, now time.Time) error {
	switch {
	case !o.isRefusable():
		return nil
	case o.Caller.IsCanceled():
		return ErrCanceled
	case q.isStalled(now):
		return ErrStalled
	case o.isContinuation || o.Caller == lookupCaller:
		return nil
	case q.waiting.count >= maxWaitingCount:
		return ErrOverloaded
	case q.waiting.hasFlow(o) && q.device.estimateTime(q.waiting.classes[o.Class].cost) > maxBacklog:
		return ErrOverloaded
	}
	return nil
}

// poll reports whether the wait for o is over, and withdraws o if it returns an error.
func (q *Queue) poll(o *operation) (isReady bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if o.isReady || !o.isRefusable() {
		return o.isReady, nil
	}
	now, isQueued := q.runtime.Now(), o.startTime.IsZero()
	switch {
	case o.Caller.IsCanceled():
		err = ErrCanceled
	case isQueued && q.isStalled(now), !isQueued && now.Sub(o.startTime) > stallTimeout:
		err = ErrStalled
	default:
		return false, nil
	}
	o.isWithdrawn = true
	if isQueued {
		q.waiting.remove(o)
		q.dispatch(now)
	}
	return false, err
}

// isStalled depends on completions and not on the queue's length, so a busy disk has not
// stalled. A slow disk takes one operation at a time, which shows when it has recovered.
// After a pause of the process or a jump of the clock, the next completion corrects the answer.
func (q *Queue) isStalled(now time.Time) bool {
	return q.isHung(now) || q.activeCount > 0 && q.device.isDegraded()
}

func (q *Queue) isHung(now time.Time) bool {
	return q.activeCount > 0 && now.Sub(q.progressTime).Abs() > stallTimeout
}

// hasLiveLog is false for an archive disk, whose operations of class Live are rare writes of metadata.
func (q *Queue) hasLiveLog(now time.Time) bool {
	return !q.isArchive.Load() && (q.liveCount > 0 || q.wasRecentlyUsed(Live, now))
}

func (q *Queue) hasLiveWrites(now time.Time) bool {
	return now.Sub(q.liveWriteTime).Abs() < activityTimeout
}

func (q *Queue) wasRecentlyUsed(class Class, now time.Time) bool {
	return now.Sub(q.endTimes[class]).Abs() < activityTimeout
}

func (q *Queue) hasCapacityFor(o *operation, now time.Time) bool {
	if q.pauseCount > 0 && q.liveCount > 0 {
		return false
	}
	return q.activeCount == 0 || q.activeCost+o.cost <= q.device.computeWindow(q.hasLiveLog(now))
}

// dispatch starts waiting operations while the next one fits.
func (q *Queue) dispatch(now time.Time) {
	for q.waiting.count > 0 {
		o := q.waiting.peek()
		if o.Caller.IsCanceled() {
			q.waiting.remove(o)
			o.startTime = now
			o.signal.Notify()
			continue
		}
		if q.latestLoad.contains(o.load) {
			q.waiting.remove(o)
			o.startTime = now
			q.latestLoad.members = append(q.latestLoad.members, o)
			continue
		}
		if !q.hasCapacityFor(o, now) && !q.continuesLatestLoad(o, now) {
			return
		}
		q.waiting.take(o)
		if o.load != nil {
			q.startLoad(o, now)
			continue
		}
		q.start(o, now)
		o.markReady()
	}
}

func (o *operation) markReady() {
	o.isReady = true
	o.signal.Notify()
}

func (q *Queue) start(o *operation, now time.Time) {
	o.startTime = now
	if q.liveCount+q.activeCount == 0 {
		q.accountedTime = now
	}
	if o.Class == Live {
		q.liveCount++
		return
	}
	if q.activeCount == 0 {
		q.progressTime = now
	}
	q.activeCount++
	q.activeCost += o.cost
	q.waiting.recordStart(o.Class)
}

// complete charges o with the time since the previous completion, so the charges of
// concurrent operations add up to the device's busy time.
func (q *Queue) complete(o *operation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.runtime.Now()
	busyTime := min(max(now.Sub(q.accountedTime), 0), stallTimeout)
	q.accountedTime = now
	q.busyTimes[o.Class] += busyTime
	q.device.recordWork(busyTime, o.measuredCost)
	q.endTimes[o.Class] = now
	if o.Class == Live {
		q.liveCount--
		if o.measuredCost > 0 {
			q.liveWriteTime = now
		}
	} else {
		q.activeCount--
		q.activeCost -= o.cost
		q.progressTime = now
		q.waiting.charge(o.Class, busyTime)
		q.pauseForLiveLog(now.Sub(o.startTime))
	}
	q.dispatch(now)
}

// pauseForLiveLog leaves a seek-limited device to the live log for as long as the last
// operation took. A sync is several device requests in sequence, and without the pause
// each of them would wait for another operation.
func (q *Queue) pauseForLiveLog(serviceTime time.Duration) {
	if q.liveCount == 0 || serviceTime < seekLimitedTime || !q.device.isSeekLimited() {
		return
	}
	q.pauseCount++
	q.runtime.Go(func() {
		platform.Sleep(q.runtime, min(serviceTime, maxPause))
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.pauseCount--
		q.dispatch(q.runtime.Now())
	})
}
