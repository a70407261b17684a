// Package platform abstracts the scheduler, clock, random source and network,
// so that the same code runs on the operating system and in the deterministic
// simulation.
//
// The simulation runs one task at a time and switches only inside Signal.Wait,
// network calls and filesystem calls. Code that runs in it must therefore:
//
//   - start tasks with Runtime.Go and block only through this package, never on
//     a channel, a timer or a sync.WaitGroup;
//   - never hold a sync.Mutex across a blocking call (use Lock for that);
//   - never let map iteration order affect its behavior.
package platform

import (
	"context"
	"io"
	"time"
)

// NoTimeout makes a wait unbounded.
const NoTimeout time.Duration = 1<<63 - 1

// Runtime provides tasks, time and randomness. It is safe for concurrent use.
type Runtime interface {
	// Now returns the current time. Only liveness may depend on it.
	Now() time.Time
	// Go runs task concurrently.
	Go(task func())
	// NewSignal returns a signal with no pending notification.
	NewSignal() Signal
	// Uint64 returns uniformly random bits.
	Uint64() uint64
}

// Signal wakes one task. It stores at most one pending notification.
type Signal interface {
	// Notify never blocks and may be called from any task.
	Notify()
	// Wait consumes a notification. It returns false if timeout elapses or ctx
	// ends first. At most one task waits at a time. The simulation observes ctx
	// only when the wait starts.
	Wait(ctx context.Context, timeout time.Duration) bool
}

// Network creates byte streams.
type Network interface {
	Listen(address string) (Listener, error)
	// Dial returns an error that wraps syscall.ECONNREFUSED if the host is
	// reachable and no process listens on address. timeout excludes the first lookup of a host name.
	Dial(address string, timeout time.Duration) (Conn, error)
}

// Listener accepts connections on one address.
type Listener interface {
	Accept() (Conn, error)
	Close() error
}

// NonblockingWriter is a Conn that can write without waiting.
type NonblockingWriter interface {
	// TryWrite writes the prefix of buffers that the connection accepts at once, and
	// returns its length. If needsFlush is true, some of that prefix is sent only by
	// the next WriteBuffers, which also reports any error.
	TryWrite(buffers [][]byte) (count int, needsFlush bool)
}

// InputWaiter is a Conn whose reader needs no buffer while it waits.
type InputWaiter interface {
	// WaitForInput waits like Read, but returns no bytes. The next Read then usually has some at once.
	WaitForInput() error
}

// Conn is an ordered byte stream with one reader and one writer. Close may be
// called from any task, does not block, and interrupts both. An expired
// deadline gives an error that wraps os.ErrDeadlineExceeded; the zero time
// removes a deadline.
type Conn interface {
	io.ReadCloser
	// WriteBuffers writes buffers in order and may modify the slice headers.
	WriteBuffers(buffers [][]byte) error
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}
