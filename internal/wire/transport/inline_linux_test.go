package transport

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// dialLoop returns a connection that has joined an event loop.
func (s *contentServer) dialLoop(t *testing.T) *Conn {
	conn := s.dial(t)
	conn.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: content[:1], IsImmediate: true})
	expectReplies(t, conn, content[:1], 1)
	conn.Send(Frame{Type: protocol.TypeSpace, CallID: 1, IsImmediate: true})
	request := <-s.held
	if request.Loop() == nil {
		t.Error("the connection has no event loop after a small write")
	}
	request.Reply(nil, nil)
	expectReplies(t, conn, nil, 1)
	return conn
}

func TestEventLoopAndTaskServeFramesInOrderWhereverTheyAreSplit(t *testing.T) {
	s := startContentServer(t)
	sizes := []int{0, 1, 4096, readBufferBytes - headerBytes, readBufferBytes - headerBytes + 1, readBufferBytes + 1, 32 << 10,
		burstBufferBytes - headerBytes, burstBufferBytes - headerBytes + 1, 300 << 10}
	var group sync.WaitGroup
	for seed := range uint64(8) {
		conn, random := s.dialLoop(t), rand.New(rand.NewPCG(seed, 0))
		var bodies [][]byte
		var stream []byte
		for index := range 300 {
			body := content[index:][:sizes[random.IntN(1+random.IntN(len(sizes)))]]
			bodies = append(bodies, body)
			stream = append(Header{protocol.TypeWrite, len(body), uint64(index + 1)}.append(stream), body...)
		}
		group.Go(func() {
			for len(stream) > 0 {
				count := min(len(stream), 1+random.IntN(1<<random.IntN(18)))
				if err := conn.stream.WriteBuffers([][]byte{stream[:count]}); err != nil {
					t.Errorf("seed=%d: %v", seed, err)
					return
				}
				stream = stream[count:]
				time.Sleep(time.Duration(random.IntN(100)) * time.Microsecond)
			}
		})
		group.Go(func() {
			for index, expected := range bodies {
				if body, err := conn.ReadResponse(uint64(index + 1)); err != nil || !bytes.Equal(body.Bytes, expected) {
					t.Errorf("seed=%d: response %d has error %v, expected its %d request bytes", seed, index, err, len(expected))
					conn.Close()
					return
				}
			}
		})
	}
	group.Wait()
}

func TestRequestThatWaitsForMemoryDoesNotStopItsEventLoop(t *testing.T) {
	s := startContentServer(t)
	waiting, other := s.dialLoop(t), s.dialLoop(t)
	pool := s.Admission.Requests.Small
	reservation, err := pool.Acquire(admission.Caller{}, pool.ComputeCeiling(1), nil)
	testutil.RequireNoError(t, err)
	defer reservation.Release()
	waiting.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Prefix: content[:100]})
	s.waitForPools(t, "a waiting request", func() bool { return pool.Status().WaitingBytes > 0 })

	// The loop wakes the task of this connection, whose request uses another pool.
	large := content[:admission.SmallBytes+1]
	other.Send(Frame{Type: protocol.TypeWrite, CallID: 1, Payload: buffer.Copy(large)})
	expectReplies(t, other, large, 1)
	reservation.Release()
	expectReplies(t, waiting, content[:100], 1)
}
