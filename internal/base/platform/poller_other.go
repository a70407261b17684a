//go:build !linux

package platform

// Poller adopts no socket, because only clients run on these systems.
type Poller struct{}

// Adopt returns nil.
func (*Poller) Adopt(Conn) *PolledSocket { return nil }

// Close does nothing.
func (*Poller) Close() {}

// PolledSocket has no instances.
type PolledSocket struct{}

// Loop returns nil.
func (*PolledSocket) Loop() *EventLoop { return nil }

// ServeInline leaves every read to the caller.
func (*PolledSocket) ServeInline(func() bool) {}

// EventLoop has no instances.
type EventLoop struct{}

// Post runs task concurrently.
func (*EventLoop) Post(task func()) { go task() }
