package transport

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const maxGroupedFrames = 32

// sendGrouper writes the receipts of many connections with one system call.
type sendGrouper struct {
	mutex sync.Mutex
	open  *sendGroup
}

type sendGroup struct {
	conns  []*Conn
	frames []queuedFrame
}

// send takes frame, which has no payload, unless c is busy.
func (g *sendGrouper) send(c *Conn, frame Frame) (isTaken bool) {
	c.mutex.Lock()
	isTaken = !c.isFlushing && !c.isClosed && platform.CanWriteMany(c.stream)
	c.isFlushing = c.isFlushing || isTaken
	c.mutex.Unlock()
	if !isTaken {
		return false
	}
	queued := newQueuedFrame(frame)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.open == nil || len(g.open.conns) == maxGroupedFrames {
		group := &sendGroup{make([]*Conn, 0, maxGroupedFrames), make([]queuedFrame, 0, maxGroupedFrames)}
		g.open = group
		c.runtime.Go(func() { g.flushGroup(group) })
	}
	g.open.conns, g.open.frames = append(g.open.conns, c), append(g.open.frames, queued)
	return true
}

func (g *sendGrouper) flushGroup(group *sendGroup) {
	platform.GrowStack()
	g.mutex.Lock()
	if g.open == group {
		g.open = nil
	}
	g.mutex.Unlock()
	streams, messages := make([]platform.Conn, len(group.conns)), make([][]byte, len(group.conns))
	for index, c := range group.conns {
		streams[index], messages[index] = c.stream, group.frames[index].prefix.Bytes
	}
	for index, count := range platform.TryWriteMany(streams, messages) {
		c, frame := group.conns[index], group.frames[index]
		frame.start = count
		c.mutex.Lock()
		if frame.start < frame.end {
			c.queue = append([]queuedFrame{frame}, c.queue...)
		}
		if c.isFlushing = len(c.queue) > 0; c.isFlushing {
			c.runtime.Go(c.flush)
		}
		c.mutex.Unlock()
		if frame.start == frame.end {
			frame.release()
		}
	}
}
