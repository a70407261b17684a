package transport

import "github.com/rivenmoor/chainstore/internal/base/admission"

// ReplyGroup lets a task that answers several requests without blocking write their responses itself, with one
// system call for consecutive ones of a connection. That saves starting a task and waking a thread. The zero value is ready for use.
type ReplyGroup struct {
	// writer, unless nil, belongs to this group as to a flushing task.
	writer *responseWriter
}

// Add precedes the reply to request. Flush must follow before the task blocks or ends.
func (g *ReplyGroup) Add(request *Request) {
	w := &request.conn.writer
	if w == g.writer {
		return
	}
	g.Flush()
	if request.local != nil || w.nonblocking == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFlushing {
		w.isFlushing, g.writer = true, w
	}
}

// Flush writes what the stream accepts, and leaves the rest to a new task. It does not block.
func (g *ReplyGroup) Flush() {
	w := g.writer
	g.writer = nil
	if w == nil || !w.takeResponses(true) {
		return
	}
	w.clearWriteDeadline()
	count, needsFlush := w.nonblocking.TryWrite(w.gatherBuffers(responseStepBytes))
	clear(w.flushBuffers)
	if needsFlush {
		w.runtime.Go(func() {
			w.pace = admission.Pace{}
			err := w.writeBlocking(nil)
			w.advanceFrames(count)
			if err != nil {
				w.Close()
				w.removeFrames(len(w.flushQueue))
			}
			w.flushResponses()
		})
		return
	}
	w.advanceFrames(count)
	if w.takeResponses(true) {
		w.runtime.Go(w.flush)
	}
}
