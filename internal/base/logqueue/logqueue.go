// Package logqueue keeps a blocked log output, such as a pipe that nobody reads, from stopping a process.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// writeTimeout is how long a caller waits for its line. It is far below the timeout of a heartbeat.
	writeTimeout = 100 * time.Millisecond
	// maxQueuedBytes bounds the lines that wait for a blocked output.
	maxQueuedBytes = 1 << 20
)

// Writer writes each line before it returns, unless the output is blocked. It then queues lines, and drops
// and counts those that exceed maxQueuedBytes. It is safe for concurrent use.
type Writer struct {
	output *lockedWriter
	// directHandler writes to output without the queue.
	directHandler slog.Handler

	mutex                     sync.Mutex
	lines                     [][]byte
	queuedBytes, droppedCount int
	// drained is nil while no task writes lines, and is closed when that task ends.
	drained chan struct{}
	// isBlocked is true from a caller's timeout until the queue is empty.
	isBlocked bool
}

type lockedWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(data)
}

// queuedHandler writes through a Writer.
type queuedHandler struct {
	slog.Handler
	direct slog.Handler
}

func (h queuedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queuedHandler{h.Handler.WithAttrs(attributes), h.direct.WithAttrs(attributes)}
}

func (h queuedHandler) WithGroup(name string) slog.Handler {
	return queuedHandler{h.Handler.WithGroup(name), h.direct.WithGroup(name)}
}

// NewLogger returns a logger that formats its records with newHandler, and the Writer between it and output.
func NewLogger(output io.Writer, newHandler func(io.Writer) slog.Handler) (*slog.Logger, *Writer) {
	w := &Writer{output: &lockedWriter{output: output}}
	w.directHandler = newHandler(w.output)
	return slog.New(queuedHandler{newHandler(w), w.directHandler}), w
}

// SelectDirectHandler returns a handler of logger that waits for the output and returns its errors,
// for a caller that has a queue of its own.
func SelectDirectHandler(logger *slog.Logger) slog.Handler {
	if queued, isQueued := logger.Handler().(queuedHandler); isQueued {
		return queued.direct
	}
	return logger.Handler()
}

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	drained, isBlocked := w.enqueueLine(line)
	if !isBlocked && !waitUntilClosed(drained, writeTimeout) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isBlocked = w.isBlocked || w.drained == drained
	}
	return len(line), nil
}

// Flush waits until no line is queued, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		waitUntilClosed(drained, timeout)
	}
}

func waitUntilClosed(channel <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-channel:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (w *Writer) enqueueLine(line []byte) (drained chan struct{}, isBlocked bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes < maxQueuedBytes {
		w.lines = append(w.lines, bytes.Clone(line))
		w.queuedBytes += len(line)
	} else {
		w.droppedCount++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return w.drained, w.isBlocked
}

func (w *Writer) drainQueue() {
	for {
		lines, droppedCount := w.takeLines()
		if len(lines) == 0 {
			return
		}
		for _, line := range lines {
			_, _ = w.output.Write(line) // The log is where a failure would be reported.
		}
		if droppedCount > 0 {
			slog.New(w.directHandler).Warn("log lines dropped while the output was blocked", "count", droppedCount)
		}
	}
}

// takeLines empties the queue. If that was empty already, it marks the writing task as ended.
func (w *Writer) takeLines() (lines [][]byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines, droppedCount = w.lines, w.droppedCount
	w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained, w.isBlocked = nil, false
	}
	return lines, droppedCount
}
