package transport

import (
	"bytes"
	"testing"

	"golang.org/x/time/rate"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// busyRuntime has no idle processor until idle is closed.
type busyRuntime struct {
	platform.System
	idle chan struct{}
}

func (r busyRuntime) WaitForPoll() (processorCount int) {
	<-r.idle
	return 1
}

func TestBusyServerDefersReadsAndListingsButNoWriteOrHeartbeat(t *testing.T) {
	const sizeBytes, requestCount = 100, 50
	expected := append([]byte("prefix"), content[:sizeBytes]...)
	runtime := busyRuntime{idle: make(chan struct{})}
	s := startContentServer(t, func(s *Server) { s.Admission.Reads = admission.NewReadPacer(runtime) })

	var readers []*Conn
	for _, requestType := range []protocol.Type{protocol.TypeRead, protocol.TypeIndex, protocol.TypeList, protocol.TypeOccupancy} {
		reader := s.dial(t)
		requestContent(reader, requestType, sizeBytes, requestCount)
		header, body, err := reader.ReadFrame()
		testutil.RequireNoError(t, err)
		body.Release()
		if header.CallID != 0 {
			t.Fatalf("the first response to type %d is %+v, expected a notice", requestType, header)
		}
		readers = append(readers, reader)
	}
	peer, writer, blob := s.dial(t), s.dial(t), bytes.Repeat([]byte{7}, sizeBytes)
	requestContent(peer, protocol.TypeHeartbeat, sizeBytes, requestCount)
	expectReplies(t, peer, expected, requestCount)
	writer.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: blob})
	expectReplies(t, writer, blob, 1)

	close(runtime.idle)
	for _, reader := range readers {
		expectReplies(t, reader, expected, requestCount)
	}
}

func TestBusyServerDefersSmallWritesButNoHeartbeat(t *testing.T) {
	const sizeBytes = 100
	runtime := busyRuntime{idle: make(chan struct{})}
	s := startContentServer(t, func(s *Server) {
		s.Admission.Writes, s.unpacedWriteTurns = admission.NewReadPacer(runtime), rate.NewLimiter(0, 1)
	})
	peer, first, writer, blob := s.dial(t), s.dial(t), s.dial(t), bytes.Repeat([]byte{7}, sizeBytes)
	// This turn is within the rate that needs no round.
	first.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: blob})
	expectReplies(t, first, blob, 1)
	writer.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: blob})
	header, body, err := writer.ReadFrame()
	testutil.RequireNoError(t, err)
	body.Release()
	if header.CallID != 0 {
		t.Fatalf("the first response is %+v, expected a notice", header)
	}
	requestContent(peer, protocol.TypeHeartbeat, sizeBytes, 1)
	expectReplies(t, peer, append([]byte("prefix"), content[:sizeBytes]...), 1)

	close(runtime.idle)
	expectReplies(t, writer, blob, 1)
}
