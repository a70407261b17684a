//go:build linux

package harddisk

import (
	"slices"
	"sync"
	"time"
)

type requestKind int

const (
	read requestKind = iota
	write
	flush
)

const (
	// seekTime is the cost of a request that does not continue the previous one, and of a flush.
	seekTime       = 8 * time.Millisecond
	bytesPerSecond = 200e6
	// maxOvertakeTime bounds how long sequential requests may pass an older one.
	maxOvertakeTime = 30 * time.Millisecond
	// reorderTime is the part of a seek in which the pieces of a request, which FUSE
	// delivers in any order, can still arrive.
	reorderTime = 2 * time.Millisecond
	// cacheTime is the idle time that the disk's cache hides between sequential requests.
	cacheTime = 5 * time.Millisecond
)

type request struct {
	kind           requestKind
	offset, length int64
	arrival        time.Time
	done           chan struct{}
}

// Counters are the totals of the requests that a disk served with timing enabled.
type Counters struct {
	ReadBytes    int64   `json:"read_bytes"`
	WrittenBytes int64   `json:"written_bytes"`
	SeekCount    int64   `json:"seek_count"`
	FlushCount   int64   `json:"flush_count"`
	BusySeconds  float64 `json:"busy_s"`
}

// actuator serves reads, writes and flushes one at a time.
type actuator struct {
	mutex    sync.Mutex
	hasWork  sync.Cond
	queue    []*request
	position int64
	isDirty  bool
	counters Counters
}

func startActuator() *actuator {
	a := &actuator{}
	a.hasWork.L = &a.mutex
	go a.run()
	return a
}

// submit queues a request. The result is closed when the modeled disk would have completed it.
func (a *actuator) submit(kind requestKind, offset, length int64) <-chan struct{} {
	pending := &request{kind, offset, length, time.Now(), make(chan struct{})}
	a.mutex.Lock()
	a.queue = append(a.queue, pending)
	a.mutex.Unlock()
	a.hasWork.Signal()
	return pending.done
}

func (a *actuator) run() {
	var busyUntil, lastOldestAt time.Time
	for {
		a.mutex.Lock()
		for len(a.queue) == 0 {
			a.hasWork.Wait()
		}
		mayOvertake := time.Since(lastOldestAt) < maxOvertakeTime
		index := a.selectRequest(mayOvertake)
		if a.computePositioningTime(a.queue[index]) > reorderTime {
			a.mutex.Unlock()
			time.Sleep(reorderTime)
			a.mutex.Lock()
			index = a.selectRequest(mayOvertake)
		}
		if index == 0 || !mayOvertake {
			lastOldestAt = time.Now()
		}
		next := a.queue[index]
		a.queue = slices.Delete(a.queue, index, index+1)
		positioningTime := a.computePositioningTime(next)
		serviceTime := positioningTime + computeTransferTime(next.length)
		a.recordRequest(next, positioningTime, serviceTime)
		a.mutex.Unlock()

		start := next.arrival
		if positioningTime == 0 {
			start = start.Add(-cacheTime)
		}
		if busyUntil.After(start) {
			start = busyUntil
		}
		busyUntil = start.Add(serviceTime)
		time.Sleep(time.Until(busyUntil))
		close(next.done)
	}
}

// selectRequest returns the index of the nearest or the oldest request, or of the
// first of the adjacent requests that precede it.
func (a *actuator) selectRequest(mayOvertake bool) (index int) {
	for candidate, pending := range a.queue {
		if mayOvertake && a.computePositioningTime(pending) < a.computePositioningTime(a.queue[index]) {
			index = candidate
		}
	}
	for {
		predecessor := slices.IndexFunc(a.queue, func(pending *request) bool {
			return pending.length > 0 && pending.offset+pending.length == a.queue[index].offset
		})
		if predecessor < 0 {
			return index
		}
		index = predecessor
	}
}

func computeTransferTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

// computePositioningTime charges a short forward skip as the transfer of the skipped bytes.
func (a *actuator) computePositioningTime(pending *request) time.Duration {
	switch {
	case pending.kind == flush && !a.isDirty:
		return 0
	case pending.kind == flush || pending.offset < a.position:
		return seekTime
	}
	return min(seekTime, computeTransferTime(pending.offset-a.position))
}

func (a *actuator) recordRequest(served *request, positioningTime, serviceTime time.Duration) {
	a.counters.BusySeconds += serviceTime.Seconds()
	switch served.kind {
	case flush:
		a.isDirty = false
		a.counters.FlushCount++
		return
	case write:
		a.isDirty = true
		a.counters.WrittenBytes += served.length
	case read:
		a.counters.ReadBytes += served.length
	}
	if positioningTime == seekTime {
		a.counters.SeekCount++
	}
	a.position = served.offset + served.length
}

func (a *actuator) copyCounters() Counters {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.counters
}

// Add returns c plus factor times other.
func (c Counters) Add(other Counters, factor int64) Counters {
	return Counters{
		ReadBytes:    c.ReadBytes + factor*other.ReadBytes,
		WrittenBytes: c.WrittenBytes + factor*other.WrittenBytes,
		SeekCount:    c.SeekCount + factor*other.SeekCount,
		FlushCount:   c.FlushCount + factor*other.FlushCount,
		BusySeconds:  c.BusySeconds + float64(factor)*other.BusySeconds,
	}
}
