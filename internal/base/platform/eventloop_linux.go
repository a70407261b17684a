package platform

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// eventsPerRound bounds how long a posted task waits for the sockets.
	eventsPerRound = 16
	// After blockingMilliseconds without an event, a loop gives up its thread.
	blockingMilliseconds = 1
	// edgeTriggered is unix.EPOLLET, which is negative on some systems.
	edgeTriggered = 1 << 31
)

// EventLoop is one task that reads a share of a Poller's sockets, and runs the tasks that are posted to it.
//
// A busy loop waits in epoll_wait, and so keeps its thread, its core and their caches. Any other waits in the runtime's poller,
// which watches gate. That holds epoll, and is disarmed while the loop is busy, since each event would also wake the runtime.
type EventLoop struct {
	poller *Poller
	// epoll has the sockets, and wakeDescriptor.
	epoll, gate, wakeDescriptor int
	// busyTime is the time.Duration since the Poller's last sample.
	busyTime atomic.Int64

	// wakeMutex keeps wakeDescriptor open while another task writes to it. It precedes mutex.
	wakeMutex sync.RWMutex
	mutex     sync.Mutex
	posted    []func()
	// isSleeping means that the next Post must write to wakeDescriptor.
	isSleeping, isStopped bool

	// The loop's task owns these fields.
	running     []func()
	events      [eventsPerRound]unix.EpollEvent
	isGateArmed bool
	sizingTime  time.Time
}

func startEventLoop(poller *Poller) (*EventLoop, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	l := &EventLoop{poller: poller, epoll: epoll, gate: gate, wakeDescriptor: wakeDescriptor, isGateArmed: true}
	err := errors.Join(epollErr, gateErr, wakeErr)
	if err == nil {
		err = errors.Join(
			l.addDescriptor(wakeDescriptor, unix.EPOLLIN),
			unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{Events: unix.EPOLLIN}),
			unix.SetNonblock(gate, true),
		)
	}
	gateFile := os.NewFile(uintptr(gate), "epoll")
	if err == nil {
		err = gateFile.SetReadDeadline(time.Time{}) // Fails unless the runtime's poller has taken gate.
	}
	closeAll := func() {
		l.wakeMutex.Lock()
		defer l.wakeMutex.Unlock()
		_, _, _ = gateFile.Close(), unix.Close(epoll), unix.Close(wakeDescriptor) // None holds data.
	}
	if err != nil {
		closeAll()
		return nil, err
	}
	go func() {
		defer closeAll()
		raw, _ := gateFile.SyscallConn()                             // Fails only for a nil file.
		_ = raw.Read(func(uintptr) bool { return l.runUntilIdle() }) // gateFile is open and has no deadline.
	}()
	return l, nil
}

func (l *EventLoop) addDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | edgeTriggered, Fd: int32(descriptor)})
}

// Post has the loop run task, which must not block. Post itself never blocks.
func (l *EventLoop) Post(task func()) {
	if !l.update(func() { l.posted = append(l.posted, task) }) {
		go task()
	}
}

func (l *EventLoop) stop() { l.update(func() { l.isStopped = true }) }

// update calls change with mutex held and wakes the loop, unless that is stopped.
func (l *EventLoop) update(change func()) (isRunning bool) {
	l.wakeMutex.RLock()
	defer l.wakeMutex.RUnlock()
	l.mutex.Lock()
	isRunning = !l.isStopped
	mustWake := isRunning && l.isSleeping
	if isRunning {
		change()
		l.isSleeping = false
	}
	l.mutex.Unlock()
	if mustWake {
		l.wake()
	}
	return isRunning
}

// wake causes an event. Each write is an edge, so nobody reads the counter, which cannot overflow.
func (l *EventLoop) wake() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(l.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// runUntilIdle returns when the loop should wait in the runtime's poller, or has ended.
func (l *EventLoop) runUntilIdle() (isStopped bool) {
	for eventCount := l.pollEvents(); ; {
		start := time.Now()
		for _, event := range l.events[:eventCount] {
			if event.Fd != int32(l.wakeDescriptor) {
				l.dispatchEvent(event)
			}
		}
		isStopped = l.runPosted()
		l.recordBusyTime(start)
		if isStopped {
			return true
		}
		if !l.poller.mayBlock.Load() {
			// The runtime polls its other sockets only once a task waits, so the loop does that even if it has work left.
			l.prepareToPark(eventCount == eventsPerRound)
			return false
		}
		if l.isGateArmed {
			l.armGate(false)
		}
		if eventCount = l.pollEvents(); eventCount > 0 {
			continue
		}
		l.prepareToSleep(false)
		if eventCount, _ = unix.EpollWait(l.epoll, l.events[:], blockingMilliseconds); eventCount <= 0 {
			l.prepareToPark(false)
			return false
		}
	}
}

// prepareToPark precedes a wait in the runtime's poller. That sees only the events that occur while gate is armed,
// since a change of gate reports none if its ready list has a stale entry.
func (l *EventLoop) prepareToPark(hasPendingEvents bool) {
	if !l.isGateArmed {
		l.armGate(true)
		hasPendingEvents = true
	}
	l.prepareToSleep(hasPendingEvents)
}

// pollEvents fills events without waiting.
func (l *EventLoop) pollEvents() (count int) {
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events[0])), eventsPerRound, 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // The arguments are valid, and no signal interrupts a call that does not wait.
	}
	return int(result)
}

// dispatchEvent also moves the socket if the number of loops has changed.
func (l *EventLoop) dispatchEvent(event unix.EpollEvent) {
	socket := l.poller.findSocket(event.Fd)
	if socket == nil {
		return
	}
	socket.handleEvents(event.Events)
	if target := l.poller.selectLoop(socket); target != l && socket.Loop() == l {
		_ = socket.moveToLoop(target) // The socket then stays here.
	}
}

// runPosted reports whether the loop is stopped. No task is posted after that.
func (l *EventLoop) runPosted() (isStopped bool) {
	l.mutex.Lock()
	l.running, l.posted = l.posted, l.running[:0]
	l.isSleeping = false
	isStopped = l.isStopped
	l.mutex.Unlock()
	for _, task := range l.running {
		task()
	}
	clear(l.running)
	return isStopped
}

// prepareToSleep makes a posted task or a stop cause an event, also one that precedes the call. With needsEvent, there is one at once.
func (l *EventLoop) prepareToSleep(needsEvent bool) {
	l.mutex.Lock()
	needsEvent = needsEvent || len(l.posted) > 0 || l.isStopped
	l.isSleeping = !needsEvent
	l.mutex.Unlock()
	if needsEvent {
		l.wake()
	}
}

// armGate sets whether events wake the runtime's poller.
func (l *EventLoop) armGate(isArmed bool) {
	var event unix.EpollEvent
	if isArmed {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(l.gate, unix.EPOLL_CTL_MOD, l.epoll, &event) // A change of a registered descriptor allocates nothing.
	l.isGateArmed = isArmed
}

func (l *EventLoop) recordBusyTime(start time.Time) {
	now := time.Now()
	l.busyTime.Add(int64(now.Sub(start)))
	if now.Sub(l.sizingTime) >= sizingInterval {
		l.sizingTime = now
		l.poller.resize(now)
	}
}
