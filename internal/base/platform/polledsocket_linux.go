package platform

import (
	"cmp"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hangupEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// closedFlag is set in PolledSocket.useCount.
	closedFlag = 1 << 30
)

// The states of a PolledSocket's reading half.
const (
	// readerBusy means that a task or a loop owns it, and readerNotified that an event has arrived meanwhile.
	readerBusy = iota
	readerNotified
	// readerIdle means that its task waits in ServeInline. Whoever changes that state owns it.
	readerIdle
)

// PolledSocket is a socket of a Poller. It has one reader and one writer, and each sets only its own deadline.
type PolledSocket struct {
	// useCount counts the calls that use descriptor, and one more until Close. The last closes it.
	useCount    atomic.Int32
	readerState atomic.Int32
	descriptor  int
	loop        atomic.Pointer[EventLoop]
	// hasHangup is true once a read may end with an error or the end of the stream, although no further event comes.
	hasHangup, isWriterWaiting atomic.Bool
	// mustResume makes the next owner of the reading half return it to the task.
	mustResume atomic.Bool

	// The owner of the reading half has these fields. serve is set during ServeInline.
	serve func() bool
	// isDrained is true if the socket has been empty since the last event.
	isDrained bool
	conn      *tcpConn

	sequenceNumber   int
	poller           *Poller
	reading, writing socketHalf
	// resumed ends the wait of ServeInline.
	resumed                     channelSignal
	closed                      chan struct{}
	localAddress, remoteAddress net.Addr
}

type socketHalf struct {
	deadline time.Time
	ready    channelSignal
}

func (h *socketHalf) isExpired() bool { return !h.deadline.IsZero() && time.Until(h.deadline) <= 0 }

func newPolledSocket(poller *Poller, conn *tcpConn, sequenceNumber int) (*PolledSocket, error) {
	s := &PolledSocket{
		conn: conn, poller: poller, sequenceNumber: sequenceNumber, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr(),
		reading: socketHalf{ready: make(channelSignal, 1)}, writing: socketHalf{ready: make(channelSignal, 1)},
		resumed: make(channelSignal, 1), closed: make(chan struct{}),
	}
	s.useCount.Store(1)
	// Only closing its descriptor removes a socket from the runtime's poller.
	var duplicateErr error
	err := conn.raw.Control(func(descriptor uintptr) {
		s.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return s, cmp.Or(err, duplicateErr)
}

// Loop returns the loop that reads s at present, or nil if s is nil.
func (s *PolledSocket) Loop() *EventLoop {
	if s == nil {
		return nil
	}
	return s.loop.Load()
}

// moveToLoop loses no event, because target reports what is pending.
func (s *PolledSocket) moveToLoop(target *EventLoop) error {
	if !s.acquire() {
		return net.ErrClosed
	}
	defer s.release()
	if err := target.addDescriptor(s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		return err
	}
	if source := s.loop.Load(); source != nil {
		_ = unix.EpollCtl(source.epoll, unix.EPOLL_CTL_DEL, s.descriptor, nil) // It is registered.
	}
	s.loop.Store(target)
	return nil
}

// ServeInline calls serve now, and on the socket's loop whenever bytes arrive. It returns once serve returns false or changes
// the read deadline, that deadline passes, or the socket is closed. Calls of serve do not overlap, and must not block.
// Their reads return os.ErrDeadlineExceeded instead of waiting, and serve may return true only after such a read.
func (s *PolledSocket) ServeInline(serve func() (isDrained bool)) {
	s.serve = serve
	s.mustResume.Store(false)
	deadline := s.reading.deadline
	if s.serveUntilIdle() && s.wait(s.resumed, deadline) != nil {
		s.mustResume.Store(true)
		if s.readerState.Swap(readerNotified) != readerIdle {
			<-s.resumed
		}
	}
	s.serve = nil
}

// serveUntilIdle gives up the reading half, or else returns false. The caller owns that.
func (s *PolledSocket) serveUntilIdle() (isIdle bool) {
	for deadline := s.reading.deadline; !isIdle; isIdle = s.readerState.CompareAndSwap(readerBusy, readerIdle) {
		s.readerState.Store(readerBusy)
		s.isDrained = false
		if s.mustResume.Load() || !s.serve() || !s.reading.deadline.Equal(deadline) {
			return false
		}
	}
	return true
}

// handleEvents may get events that are stale, or that were meant for an earlier socket with this descriptor.
func (s *PolledSocket) handleEvents(events uint32) {
	if events&hangupEvents != 0 {
		s.hasHangup.Store(true)
	}
	if events&(unix.EPOLLOUT|hangupEvents) != 0 && s.isWriterWaiting.Load() {
		s.writing.ready.Notify()
	}
	switch {
	case events&(unix.EPOLLIN|hangupEvents) == 0:
	case s.readerState.Swap(readerNotified) != readerIdle:
		s.reading.ready.Notify()
	case !s.serveUntilIdle():
		s.resumed.Notify()
	}
}

// wait consumes a notification of signal, unless it returns an error.
func (s *PolledSocket) wait(signal channelSignal, deadline time.Time) error {
	var expiry <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		expiry = timer.C
	}
	select {
	case <-signal:
		return nil
	case <-expiry:
		return os.ErrDeadlineExceeded
	case <-s.closed:
		return net.ErrClosed
	}
}

func (s *PolledSocket) acquire() (isOpen bool) {
	for {
		count := s.useCount.Load()
		if count&closedFlag != 0 {
			return false
		}
		if s.useCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (s *PolledSocket) release() {
	if s.useCount.Add(-1) == closedFlag {
		s.poller.removeSocket(s.descriptor)
		s.closeDescriptor()
	}
}

func (s *PolledSocket) closeDescriptor() { _ = unix.Close(s.descriptor) } // A socket has nothing to report.

// attempt calls operation, unless half has expired or s is closed.
func (s *PolledSocket) attempt(half *socketHalf, operation func(descriptor uintptr) bool) (isDone bool, err error) {
	if !s.acquire() {
		return false, net.ErrClosed
	}
	defer s.release()
	if half.isExpired() {
		return false, os.ErrDeadlineExceeded
	}
	return operation(uintptr(s.descriptor)), nil
}

// repeat calls operation after each event of half, until that returns true.
func (s *PolledSocket) repeat(half *socketHalf, operation func(descriptor uintptr) bool) error {
	for {
		if isDone, err := s.attempt(half, operation); isDone || err != nil {
			return err
		}
		if err := s.wait(half.ready, half.deadline); err != nil {
			return err
		}
	}
}

// readInline saves the call that would find the socket empty: a short read has emptied it, and later bytes cause an event.
func (s *PolledSocket) readInline(read func(descriptor uintptr) bool) error {
	if s.isDrained {
		return os.ErrDeadlineExceeded
	}
	isDone, err := s.attempt(&s.reading, read)
	if !isDone {
		return cmp.Or(err, os.ErrDeadlineExceeded)
	}
	s.isDrained = s.conn.readCount < len(s.conn.readBuffer) && !s.hasHangup.Load()
	return nil
}

// Close implements net.Conn. It interrupts the reader and the writer.
func (s *PolledSocket) Close() error {
	if s.useCount.Or(closedFlag)&closedFlag != 0 {
		return net.ErrClosed
	}
	close(s.closed)
	s.release()
	return nil
}

// Read implements net.Conn.
func (s *PolledSocket) Read(buffer []byte) (int, error) { return s.conn.Read(buffer) }

// Write implements net.Conn.
func (s *PolledSocket) Write(data []byte) (int, error) { return s.conn.Write(data) }

// LocalAddr implements net.Conn.
func (s *PolledSocket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *PolledSocket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn, for a caller that is both the reader and the writer.
func (s *PolledSocket) SetDeadline(deadline time.Time) error {
	s.reading.deadline, s.writing.deadline = deadline, deadline
	return nil
}

// SetReadDeadline implements net.Conn. Only the reader calls it.
func (s *PolledSocket) SetReadDeadline(deadline time.Time) error {
	s.reading.deadline = deadline
	return nil
}

// SetWriteDeadline implements net.Conn. Only the writer calls it.
func (s *PolledSocket) SetWriteDeadline(deadline time.Time) error {
	s.writing.deadline = deadline
	return nil
}

// SyscallConn implements syscall.Conn.
func (s *PolledSocket) SyscallConn() (syscall.RawConn, error) { return rawPolledSocket{s}, nil }

// rawPolledSocket implements syscall.RawConn.
type rawPolledSocket struct{ *PolledSocket }

func (s rawPolledSocket) Control(control func(descriptor uintptr)) error {
	if !s.acquire() {
		return net.ErrClosed
	}
	defer s.release()
	control(uintptr(s.descriptor))
	return nil
}

func (s rawPolledSocket) Read(read func(descriptor uintptr) bool) error {
	if s.serve != nil {
		return s.readInline(read)
	}
	return s.repeat(&s.reading, read)
}

func (s rawPolledSocket) Write(write func(descriptor uintptr) bool) error {
	if isDone, err := s.attempt(&s.writing, write); isDone || err != nil {
		return err
	}
	s.isWriterWaiting.Store(true)
	defer s.isWriterWaiting.Store(false)
	return s.repeat(&s.writing, write)
}
