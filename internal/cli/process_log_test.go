//go:build linux

package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestNodeOutlivesABlockedOrClosedStderr(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		env := &environment{stderr: writer}
		// A call that waited for the reader would be reported as a deadlock.
		(&nodeFlags{Name: "a"}).installLogger(env).Info("epoch adopted")
		env.flushStderr()
		if err := reader.Close(); err != nil {
			t.Error(err)
		}
	})
	if !signal.Ignored(syscall.SIGPIPE) {
		t.Error("SIGPIPE is not ignored, so a closed stderr would end the node")
	}
}
