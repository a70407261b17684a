package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// blockedOutput takes no write until resumed is closed.
type blockedOutput struct {
	bytes.Buffer
	resumed chan struct{}
}

func (o *blockedOutput) Write(data []byte) (int, error) {
	<-o.resumed
	return o.Buffer.Write(data)
}

func newTextHandler(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) }

func TestBlockedOutputDelaysOneLineAndLossesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockedOutput{resumed: make(chan struct{})}
		logger, writer := NewLogger(output, newTextHandler)
		const lineCount = 2 * maxQueuedBytes / 1000
		start := time.Now()
		for range lineCount {
			logger.Info("event", "detail", strings.Repeat("x", 1000))
		}
		if actual := time.Since(start); actual != writeTimeout {
			t.Errorf("logging took %v, expected %v", actual, writeTimeout)
		}
		close(output.resumed)
		writer.Flush(time.Second)
		droppedCount := lineCount - strings.Count(output.String(), "msg=event")
		if expected := fmt.Sprintf("blocked\" count=%d\n", droppedCount); droppedCount == 0 || !strings.HasSuffix(output.String(), expected) {
			t.Errorf("the output ends with %q, expected %q", output.String()[output.Len()-100:], expected)
		}
		logger.Info("resumed")
		if !strings.HasSuffix(output.String(), "msg=resumed\n") {
			t.Error("a line was not written before Info returned, although the output works")
		}
	})
}

func TestDirectHandlerWaitsForTheOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockedOutput{resumed: make(chan struct{})}
		logger, _ := NewLogger(output, newTextHandler)
		time.AfterFunc(time.Minute, func() { close(output.resumed) })
		slog.New(SelectDirectHandler(logger.With("node", "a"))).Info("audit")
		if actual := output.String(); !strings.HasSuffix(actual, "msg=audit node=a\n") {
			t.Errorf("output = %q, expected the record with its node", actual)
		}
	})
}
