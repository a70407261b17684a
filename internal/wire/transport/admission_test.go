package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// testTimeout bounds a wait that should end soon.
const testTimeout = 25 * time.Second

var content = func() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// contentServer answers a request whose body is a length with that much of content, which
// is reloadable for protocol.TypeRead. It echoes a write, and passes on a protocol.TypeSpace.
type contentServer struct {
	*Server
	address     string
	reloadCount atomic.Int64
	held        chan *Request
}

func startContentServer(t *testing.T, options ...func(*Server)) *contentServer {
	listener, err := platform.TCP{}.Listen("127.0.0.1:0")
	testutil.RequireNoError(t, err)
	s := &contentServer{Server: NewServer(platform.System{}, slog.New(slog.DiscardHandler)), held: make(chan *Request, 8)}
	s.address = listener.(interface{ Addr() net.Addr }).Addr().String()
	for _, option := range options {
		option(s.Server)
	}
	go func() { _ = s.Serve(listener, nil, func(platform.Conn) Session { return s }) }()
	t.Cleanup(func() {
		listener.Close()
		s.Close()
		if total := s.Admission.SumStatus(); total.UsedBytes != 0 {
			t.Errorf("after Close the pools are %+v, expected them unused", s.Admission.Status())
		}
	})
	return s
}

func (*contentServer) Screen(Header) (isUrgent bool, err error) { return false, nil }

func (*contentServer) IsNonblocking(header Header) bool {
	return header.Type == protocol.TypeWrite || header.Type == protocol.TypeRead
}

func (s *contentServer) Handle(request *Request) {
	switch request.Type {
	case protocol.TypeWrite:
		request.Reply(nil, request.Body.Retain())
	case protocol.TypeSpace:
		s.held <- request
	default:
		sizeBytes := int(binary.LittleEndian.Uint32(request.Body.Bytes))
		request.ExpectResponse(sizeBytes)
		go s.sendContent(request, sizeBytes)
	}
}

func (s *contentServer) sendContent(request *Request, sizeBytes int) {
	if err := request.ReserveResponse(sizeBytes); err != nil {
		request.Fail(err)
		return
	}
	if request.Type == protocol.TypeRead {
		request.SetReloader(func(offset int, destination []byte) error {
			s.reloadCount.Add(1)
			copy(destination, content[offset:])
			return nil
		})
	}
	request.Reply([]byte("prefix"), buffer.Copy(content[:sizeBytes]))
}

func (s *contentServer) dial(t *testing.T) *Conn {
	stream, err := platform.TCP{}.Dial(s.address, testTimeout)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, stream.SetReadDeadline(time.Now().Add(4*testTimeout)))
	conn := NewConn(platform.System{}, stream)
	t.Cleanup(conn.Close)
	return conn
}

func (s *contentServer) waitForPools(t *testing.T, expected string, isReached func() bool) {
	t.Helper()
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), testTimeout, func() error {
		if !isReached() {
			return fmt.Errorf("pools are %+v, expected %s", s.Admission.Status(), expected)
		}
		return nil
	}))
}

func requestContent(conn *Conn, requestType protocol.Type, sizeBytes, count int) {
	for index := range count {
		conn.Send(Frame{Type: requestType, CallID: uint64(index + 1), Prefix: binary.LittleEndian.AppendUint32(nil, uint32(sizeBytes))})
	}
}

// expectReplies skips notices.
func expectReplies(t *testing.T, conn *Conn, expected []byte, count int) {
	t.Helper()
	for count > 0 {
		header, body, err := conn.ReadFrame()
		testutil.RequireNoError(t, err)
		if header.CallID != 0 {
			if header.Type != protocol.TypeReply || !bytes.Equal(body.Bytes, expected) {
				t.Fatalf("response %+v starts with %.80q, expected the %d bytes of the content", header, body.Bytes, len(expected))
			}
			count--
		}
		body.Release()
	}
}

func TestStalledReadersHoldLittleAndResume(t *testing.T) {
	const connCount = 12
	for _, testCase := range []struct {
		name             string
		requestType      protocol.Type
		sizeBytes, count int
		maxHeldBytes     int
	}{
		{"large reads", protocol.TypeRead, len(content) - 1, 3, 128 << 10},
		{"small reads", protocol.TypeRead, 50_001, 400, 256 << 10},
		{"listings", protocol.TypeList, 500_000, 40, 16 << 20},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			server := startContentServer(t)
			var conns []*Conn
			for range connCount {
				conn := server.dial(t)
				requestContent(conn, testCase.requestType, testCase.sizeBytes, testCase.count)
				conns = append(conns, conn)
			}
			server.waitForPools(t, "only a little memory of slow transfers in use", func() bool {
				slowBytes := server.Admission.Slow.Status().UsedBytes
				isEvicted := slowBytes >= connCount*frameOverheadBytes && server.Admission.SumStatus().UsedBytes == slowBytes
				return isEvicted && slowBytes <= connCount*testCase.maxHeldBytes
			})
			for _, conn := range conns {
				expectReplies(t, conn, append([]byte("prefix"), content[:testCase.sizeBytes]...), testCase.count)
			}
			if actual := server.reloadCount.Load(); (actual > 0) != (testCase.requestType == protocol.TypeRead) {
				t.Errorf("%d reloads, expected some only for reads", actual)
			}
		})
	}
}

func TestStalledWritersHoldTheirBytesAndResume(t *testing.T) {
	const connCount, sentBytes, stepBytes = 24, 100_000, 16 << 10
	server := startContentServer(t)
	var conns []*Conn
	for range connCount {
		conn := server.dial(t)
		header := Header{Type: protocol.TypeWrite, BodyBytes: len(content), CallID: 1}
		testutil.RequireNoError(t, conn.stream.WriteBuffers([][]byte{header.append(nil), content[:sentBytes]}))
		conns = append(conns, conn)
	}
	server.waitForPools(t, "about the sent bytes in use", func() bool {
		return server.Admission.Slow.Status().UsedBytes >= connCount*sentBytes && server.Admission.SumStatus().UsedBytes <= 2*connCount*sentBytes
	})
	for index, conn := range conns {
		// A stall must not span all earlier transfers, which can exceed bodyStallTimeout on busy processors.
		remainder := content[sentBytes+index*stepBytes:]
		for _, stalled := range conns[index+1:] {
			testutil.RequireNoError(t, stalled.stream.WriteBuffers([][]byte{remainder[:stepBytes]}))
		}
		testutil.RequireNoError(t, conn.stream.WriteBuffers([][]byte{remainder}))
		expectReplies(t, conn, content, 1)
	}
}

func TestPeersHaveTheirOwnMemory(t *testing.T) {
	server := startContentServer(t)
	for _, pool := range []*admission.Pool{server.Admission.Requests.Small, server.Admission.Responses.Large} {
		reservation, err := pool.Acquire(admission.Caller{}, pool.Status().LimitBytes, nil)
		testutil.RequireNoError(t, err)
		defer reservation.Release()
	}
	peer := server.dial(t)
	requestContent(peer, protocol.TypeFetch, 1<<20, 1)
	expectReplies(t, peer, append([]byte("prefix"), content[:1<<20]...), 1)

	client := server.dial(t)
	requestContent(client, protocol.TypeRead, 1, 1)
	noticeCount := 0
	header, body, err := client.ReadFrame()
	for ; err == nil && header.CallID == 0; header, body, err = client.ReadFrame() {
		noticeCount++
	}
	testutil.RequireNoError(t, err)
	if actual := DecodeResponse(header, body); protocol.AsError(actual).Code != protocol.Overloaded || noticeCount == 0 {
		t.Errorf("a client got %d notices and then %v, expected some and then %v", noticeCount, actual, protocol.Overloaded)
	}
}

func TestRequestIsCanceledByFrameOrByClose(t *testing.T) {
	server := startContentServer(t)
	conn := server.dial(t)
	requestContent(conn, protocol.TypeSpace, 0, 2)
	for _, callID := range []uint64{99, 2} {
		conn.Send(Frame{Type: protocol.TypeCancel, Prefix: binary.LittleEndian.AppendUint64(nil, callID)})
	}
	conn.Send(Frame{Type: protocol.TypeSpace, CallID: 3})
	var requests []*Request
	for range 3 {
		request := <-server.held
		defer request.Reply(nil, nil)
		requests = append(requests, request)
	}
	for _, request := range requests {
		if actual := request.Caller().IsCanceled(); actual != (request.CallID == 2) {
			t.Errorf("call %d: IsCanceled = %t, expected true only for call 2", request.CallID, actual)
		}
	}
	conn.Close()
	server.waitForPools(t, "the requests of a closed connection to be canceled", requests[0].Caller().IsCanceled)
}

func TestCanceledReadSendsNoPayload(t *testing.T) {
	server := startContentServer(t)
	conn := server.dial(t)
	requestContent(conn, protocol.TypeSpace, 0, 1)
	request := <-server.held
	request.SetReloader(func(int, []byte) error { return nil })
	request.Caller().Cancel()
	request.Reply(nil, buffer.Copy(content))
	header, body, err := conn.ReadFrame()
	testutil.RequireNoError(t, err)
	if actual := DecodeResponse(header, body); !errors.Is(actual, protocol.Overloaded) {
		t.Errorf("error = %v, expected %v", actual, protocol.Overloaded)
	}
}
