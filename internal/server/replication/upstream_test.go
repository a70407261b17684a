package replication

import (
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/replication/link"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const testPieceBytes = 4096

type pipeConn struct{ net.Conn }

func (c pipeConn) WriteBuffers(buffers [][]byte) error {
	_, err := c.Write(bytes.Join(buffers, nil))
	return err
}

// successorNetwork passes the far end of each stream along the chain to the test, and closes other streams.
type successorNetwork struct {
	platform.Network
	accepted chan *transport.Conn
}

func (n successorNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	near, far := net.Pipe()
	_ = far.SetDeadline(time.Now().Add(time.Minute))
	go func() {
		conn := transport.NewConn(platform.System{}, pipeConn{far})
		if hello, _, err := conn.ReadFrame(); err == nil {
			conn.Send(transport.Frame{Type: protocol.TypeReply, CallID: hello.CallID})
		}
		var request protocol.ReplicateRequest
		if _, body, err := conn.ReadFrame(); err != nil || request.Decode(body.Bytes) != nil || request.Kind != protocol.StreamChain {
			conn.Close()
			return
		}
		n.accepted <- conn
	}()
	return pipeConn{near}, nil
}

// middleTest plays the head and the tail around a real middle member.
type middleTest struct {
	*testing.T
	replica *Replica
	network successorNetwork
	// body is the first batch of the log, with 10 pieces or more.
	body *buffer.Buffer
}

func startMiddleTest(t *testing.T) *middleTest {
	projection := &cluster.Projection{}
	projection.Members = []cluster.Member{{Name: "head"}, {Name: "middle"}, {Name: "tail"}}
	m := &middleTest{T: t, network: successorNetwork{accepted: make(chan *transport.Conn, 16)}}
	m.replica = Start(Config{
		Projection: projection, Index: 1, Runtime: platform.System{}, Network: m.network, Logger: slog.New(slog.DiscardHandler),
		Sizes: Sizes{PieceBytes: testPieceBytes}, WriteBatches: func([]*batch.Batch) error { return nil }, OnDisconnect: func() {},
	})
	t.Cleanup(m.replica.Seal)
	item := batch.Item{Payload: make([]byte, 10*testPieceBytes)}
	_, _ = rand.Read(item.Payload)
	item.Record = record.Record{Kind: record.KindAppend, Name: "prefix/file", Length: uint64(len(item.Payload))}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	_, m.body = batch.Build(batch.Header{Log: projection.ID()}, []batch.Item{item})
	return m
}

// acceptTail answers the middle member's next stream, and waits until that is attached.
func (m *middleTest) acceptTail() *transport.Conn {
	tail := <-m.network.accepted
	link.SendOffset(tail, protocol.TypeReply, 0)
	// A pipe's write returns once it was read, and watermarks are read only when attached.
	isRead := make(chan struct{})
	for range 2 {
		tail.Send(transport.Frame{Type: protocol.TypeWatermark, Prefix: make([]byte, 8), Sent: func() { isRead <- struct{}{} }})
		<-isRead
	}
	return tail
}

func (m *middleTest) connectHead() *transport.Conn {
	near, far := net.Pipe()
	go m.replica.ServeUpstream(transport.NewConn(platform.System{}, pipeConn{far}))
	go func() { _, _ = io.Copy(io.Discard, near) }()
	return transport.NewConn(platform.System{}, pipeConn{near})
}

// expectBatchStart reads the header of the batch's frame and its first sizeBytes.
func (m *middleTest) expectBatchStart(tail *transport.Conn, sizeBytes int) {
	m.Helper()
	header, err := tail.ReadHeader()
	actual := make([]byte, sizeBytes)
	if err == nil {
		err = tail.ReadBody(actual)
	}
	if err != nil || header.Type != protocol.TypeBatch || header.BodyBytes != len(m.body.Bytes) || !bytes.Equal(actual, m.body.Bytes[:sizeBytes]) {
		m.Fatalf("header = %+v, error = %v; expected the first %d bytes of the batch", header, err, sizeBytes)
	}
}

func TestUnfinishedBatchIsResentOnANewStream(t *testing.T) {
	const sentBytes = 3 * testPieceBytes
	for name, interrupt := range map[string]func(m *middleTest, head *transport.Conn){
		"closed":   func(_ *middleTest, head *transport.Conn) { head.Close() },
		"replaced": func(m *middleTest, _ *transport.Conn) { m.connectHead() },
		"corrupt": func(m *middleTest, head *transport.Conn) {
			corrupt := buffer.Copy(m.body.Bytes)
			corrupt.Bytes[sentBytes] ^= 1
			head.SendPiece(protocol.TypeBatch, corrupt, sentBytes, len(corrupt.Bytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMiddleTest(t)
			tail, head := m.acceptTail(), m.connectHead()
			head.SendPiece(protocol.TypeBatch, m.body, 0, sentBytes)
			m.expectBatchStart(tail, sentBytes)
			interrupt(m, head)
			if err := tail.ReadBody(make([]byte, len(m.body.Bytes)-sentBytes)); err == nil {
				t.Fatal("the tail received a whole batch, expected the end of its stream")
			}
			tail = m.acceptTail()
			m.connectHead().Send(transport.Frame{Type: protocol.TypeBatch, Payload: m.body.Retain()})
			m.expectBatchStart(tail, len(m.body.Bytes))
		})
	}
}

func TestSuccessorThatReconnectsInMidBatchGetsAllOfIt(t *testing.T) {
	m := startMiddleTest(t)
	tail, head := m.acceptTail(), m.connectHead()
	head.SendPiece(protocol.TypeBatch, m.body, 0, 2*testPieceBytes)
	link.SendOffset(head, protocol.TypeDurable, uint64(len(m.body.Bytes))) // It waits for the last piece.
	m.expectBatchStart(tail, 2*testPieceBytes)
	tail.Close()
	tail = m.acceptTail()
	head.SendPiece(protocol.TypeBatch, m.body, 2*testPieceBytes, len(m.body.Bytes))
	m.expectBatchStart(tail, len(m.body.Bytes))
	if actual, err := link.ReadOffset(tail, protocol.TypeDurable); err != nil || actual != uint64(len(m.body.Bytes)) {
		t.Errorf("durable offset = %d, %v; expected %d", actual, err, len(m.body.Bytes))
	}
}
