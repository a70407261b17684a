// Package iouring runs file operations through Linux's io_uring. The calling goroutine waits in
// the runtime's poller, so it occupies no processor, and the monitor thread stays asleep.
// See journal/run-to-completion.md.
package iouring
