package transport

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	connectionRequestLimit = 4096
	// A connection's window bounds the bytes of its pending responses, plus one response. It
	// grows by what the client has read quickly, and starts again once the client is slow.
	initialWindowBytes = 1 << 20
	maxWindowBytes     = 40 << 20
	// urgentWindowBytes is the window for urgent requests, which thus pass a full one.
	urgentWindowBytes = maxWindowBytes + MaxBodyBytes
)

// outstandingRequests holds the requests of a connection until their responses are written.
// It is safe for concurrent use.
type outstandingRequests struct {
	runtime platform.Runtime

	mutex   sync.Mutex
	removed platform.Condition
	// unanswered is unordered. Each request knows its index.
	unanswered                []*Request
	count                     int
	pendingBytes, windowBytes int
}

// add waits for room. It returns false if the connection ends first.
func (o *outstandingRequests) add(request *Request, isUrgent bool, observe admission.WaitObserver) bool {
	hasCapacity := func() bool { return o.hasCapacityLocked(isUrgent) }
	o.mutex.Lock()
	for !hasCapacity() {
		o.mutex.Unlock()
		interval := observe()
		if request.cancellation.IsCanceled() {
			return false
		}
		o.waitUntil(interval, hasCapacity)
		o.mutex.Lock()
	}
	defer o.mutex.Unlock()
	o.insertLocked(request)
	return true
}

func (o *outstandingRequests) hasOnlyOne() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.count == 1
}

// hasCapacity reports whether a request that is not urgent may be inserted.
func (o *outstandingRequests) hasCapacity() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasCapacityLocked(false)
}

func (o *outstandingRequests) hasCapacityLocked(isUrgent bool) bool {
	return o.count < connectionRequestLimit && (o.pendingBytes < o.windowBytes || isUrgent && o.pendingBytes < urgentWindowBytes)
}

// insert is add for a caller that has checked hasCapacity.
func (o *outstandingRequests) insert(request *Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.insertLocked(request)
}

func (o *outstandingRequests) insertLocked(request *Request) {
	request.unansweredIndex = len(o.unanswered)
	o.unanswered = append(o.unanswered, request)
	o.count++
}

func (o *outstandingRequests) waitUntil(timeout time.Duration, predicate func() bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.removed.WaitUntil(o.runtime, &o.mutex, timeout, predicate)
}

func (o *outstandingRequests) waitUntilEmpty() {
	o.waitUntil(platform.NoTimeout, func() bool { return o.count == 0 })
}

// cancel ignores a call that is unknown or answered.
func (o *outstandingRequests) cancel(callID uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, request := range o.unanswered {
		if request.CallID == callID {
			request.cancellation.Cancel()
		}
	}
}

// charge sets the part of the window that request occupies.
func (o *outstandingRequests) charge(request *Request, sizeBytes int) {
	if sizeBytes == request.windowBytes {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.chargeLocked(request, sizeBytes)
}

func (o *outstandingRequests) chargeLocked(request *Request, sizeBytes int) {
	o.pendingBytes += sizeBytes - request.windowBytes
	request.windowBytes = sizeBytes
}

// markAnswered records a response of sizeBytes, and reports whether no other is to come.
func (o *outstandingRequests) markAnswered(request *Request, sizeBytes int) (isLast bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.chargeLocked(request, sizeBytes)
	lastIndex := len(o.unanswered) - 1
	moved := o.unanswered[lastIndex]
	moved.unansweredIndex = request.unansweredIndex
	o.unanswered[moved.unansweredIndex] = moved
	o.unanswered[lastIndex] = nil
	o.unanswered = o.unanswered[:lastIndex]
	return lastIndex == 0
}

func (o *outstandingRequests) remove(request *Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !request.isSlow {
		o.windowBytes = min(o.windowBytes+request.windowBytes, maxWindowBytes)
	}
	o.chargeLocked(request, 0)
	o.count--
	o.removed.Broadcast()
}

func (o *outstandingRequests) resetWindow() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.windowBytes = initialWindowBytes
}
