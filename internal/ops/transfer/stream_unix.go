//go:build unix

package transfer

import (
	"os"
	"os/signal"
	"syscall"
)

// flushPendingSignals returns once a thread has taken each SIGINT and SIGTERM that was sent before
// the call. The kernel hands out the pending signal with the lowest number first, and SIGWINCH is harmless.
func flushPendingSignals() {
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, syscall.SIGWINCH)
	defer signal.Stop(barrier)
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		<-barrier
	}
}
