package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// countingStream discards its bytes. Each buffer is one of frames.
type countingStream struct {
	memoryStream
	writeCount atomic.Int64
	frames     sync.WaitGroup
}

func (s *countingStream) WriteBuffers(buffers [][]byte) error {
	s.writeCount.Add(1)
	s.frames.Add(-len(buffers))
	return nil
}

func TestFramesOfRunnableTasksShareAWrite(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const frameCount = 100
	stream := &countingStream{}
	stream.frames.Add(frameCount)
	conn := NewConn(platform.System{}, stream)
	conn.isCoalescing = true
	for range frameCount {
		go conn.Send(Frame{Type: protocol.TypeWrite})
	}
	stream.frames.Wait()
	// The runtime resumes a task that has yielded within 61 others. The race detector shuffles their order.
	if actual := stream.writeCount.Load(); actual > frameCount/5 {
		t.Errorf("write_count = %d for %d frames, expected at most %d", actual, frameCount, frameCount/5)
	}
}
