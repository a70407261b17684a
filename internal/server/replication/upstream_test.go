package replication

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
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

// successorNetwork plays the tail. It passes the far end of each stream along the chain to the test, and
// the frames of all streams and lanes to frames.
type successorNetwork struct {
	platform.Network
	accepted     chan *transport.Conn
	frames       chan receivedFrame
	refusesLanes bool
	// version is the answer to each hello.
	version protocol.Version
}

type receivedFrame struct {
	frameType protocol.Type
	body      []byte
	// omittedBytes is the padding that follows body.
	omittedBytes int
}

func (n successorNetwork) Dial(string, time.Duration) (platform.Conn, error) {
	near, far := net.Pipe()
	go func() {
		conn := transport.NewConn(platform.System{}, pipeConn{far})
		if hello, _, err := conn.ReadFrame(); err == nil {
			response := protocol.HelloResponse{Version: n.version}
			conn.Send(transport.Frame{Type: protocol.TypeReply, CallID: hello.CallID, Prefix: transport.EncodeJSON(response)})
		}
		var request protocol.ReplicateRequest
		_, body, err := conn.ReadFrame()
		switch {
		case err != nil || request.Decode(body.Bytes) != nil:
			conn.Close()
		case request.Kind == protocol.StreamChain:
			n.accepted <- conn
		case request.Kind == protocol.StreamLane && !n.refusesLanes:
			link.SendOffset(conn, protocol.TypeReply, 0)
			n.forwardFrames(conn)
		default:
			conn.Close()
		}
	}()
	return pipeConn{near}, nil
}

// forwardFrames returns when conn ends.
func (n successorNetwork) forwardFrames(conn *transport.Conn) {
	for {
		header, body, err := conn.ReadFrame()
		if err != nil {
			return
		}
		n.frames <- receivedFrame{header.Type, body.Bytes, int(header.CallID)}
	}
}

// middleTest plays the head and the tail around a real middle member.
type middleTest struct {
	*testing.T
	replica *Replica
	network successorNetwork
	// log has the first two batches, of batchBytes each.
	log        []byte
	batchBytes int
	// tailLog has the bytes at tailRanges that the tail's current stream has received.
	tailLog    []byte
	tailRanges rangeset.Set
	// tailDurable is the last durable offset that the tail's current stream has received.
	tailDurable uint64
	// paddingBytes end each batch. The frames to the tail have omitted omittedBytes in all.
	paddingBytes, omittedBytes int
}

// runMiddleTest runs test in a bubble, so that synctest.Wait returns once the member has handled all input.
func runMiddleTest(t *testing.T, refusesLanes bool, test func(m *middleTest)) {
	runMiddleTestWithTail(t, successorNetwork{refusesLanes: refusesLanes, version: protocol.LatestVersion}, test)
}

func runMiddleTestWithTail(t *testing.T, network successorNetwork, test func(m *middleTest)) {
	synctest.Test(t, func(t *testing.T) {
		projection := &cluster.Projection{}
		projection.Members = []cluster.Member{{Name: "head"}, {Name: "middle"}, {Name: "tail"}}
		network.accepted, network.frames = make(chan *transport.Conn, 16), make(chan receivedFrame, 1024)
		m := &middleTest{T: t, network: network}
		m.replica = Start(Config{
			Projection: projection, Index: 1, Runtime: platform.System{}, Network: m.network, Logger: slog.New(slog.DiscardHandler),
			Sizes: Sizes{PieceBytes: testPieceBytes}, WriteBatches: func([]*batch.Batch) error { return nil }, OnDisconnect: func() {},
		})
		for range 2 {
			item := batch.Item{Payload: make([]byte, 10*testPieceBytes)}
			_, _ = rand.Read(item.Payload)
			item.Record = record.Record{Kind: record.KindAppend, Name: "prefix/file", Length: uint64(len(item.Payload))}
			item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
			built, _ := batch.Build(batch.Header{Log: projection.ID(), Offset: uint64(len(m.log))}, []batch.Item{item})
			m.log, m.batchBytes = append(m.log, built.Bytes...), len(built.Bytes)
			m.paddingBytes = len(built.Bytes) - len(built.Metadata()) - len(item.Payload)
		}
		defer time.Sleep(time.Minute) // The member's retries end.
		defer m.replica.Seal()
		test(m)
	})
}

// acceptTail answers the middle member's next stream. isClosed becomes true when that ends.
func (m *middleTest) acceptTail() (tail *transport.Conn, isClosed *atomic.Bool) {
	tail, isClosed = <-m.network.accepted, new(atomic.Bool)
	m.collectFrames()
	m.tailLog, m.tailRanges, m.tailDurable = make([]byte, len(m.log)), nil, 0
	link.SendOffset(tail, protocol.TypeReply, 0)
	go func() {
		m.network.forwardFrames(tail)
		isClosed.Store(true)
	}()
	synctest.Wait()
	return tail, isClosed
}

// connectHead returns the head's end of a stream that serve reads.
func (m *middleTest) connectHead(serve func(*transport.Conn)) *transport.Conn {
	near, far := net.Pipe()
	go serve(transport.NewConn(platform.System{}, pipeConn{far}))
	go func() { _, _ = io.Copy(io.Discard, near) }()
	synctest.Wait()
	return transport.NewConn(platform.System{}, pipeConn{near})
}

// newPiece returns a frame with the bytes [start, end) of log.
func (m *middleTest) newPiece(log []byte, start, end int) transport.Frame {
	position := protocol.PiecePosition{BatchOffset: uint64(start - start%m.batchBytes), BatchBytes: uint32(m.batchBytes), Start: uint32(start % m.batchBytes)}
	return transport.Frame{Type: protocol.TypePiece, Prefix: position.Append(nil), Payload: buffer.Copy(log[start:end])}
}

// omitPadding removes the last paddingBytes from the payload of frame.
func omitPadding(frame transport.Frame, paddingBytes int) transport.Frame {
	frame.CallID, frame.Payload.Bytes = uint64(paddingBytes), frame.Payload.Bytes[:len(frame.Payload.Bytes)-paddingBytes]
	return frame
}

// sendPiece returns once the member has handled the piece.
func (m *middleTest) sendPiece(lane *transport.Conn, log []byte, start, end int) {
	lane.Send(m.newPiece(log, start, end))
	synctest.Wait()
}

// collectFrames adds the frames that have reached the tail to tailLog. No byte may arrive twice.
func (m *middleTest) collectFrames() {
	m.Helper()
	for synctest.Wait(); len(m.network.frames) > 0; {
		frame := <-m.network.frames
		if frame.frameType == protocol.TypeDurable {
			m.tailDurable = binary.LittleEndian.Uint64(frame.body)
			continue
		}
		start, data := batch.PeekOffset(frame.body), frame.body
		if frame.frameType == protocol.TypePiece {
			position := protocol.DecodePiecePosition([protocol.PiecePositionBytes]byte(data))
			start, data = position.BatchOffset+uint64(position.Start), data[protocol.PiecePositionBytes:]
		} else if frame.frameType != protocol.TypeBatch {
			continue
		}
		data = append(data, make([]byte, frame.omittedBytes)...)
		m.omittedBytes += frame.omittedBytes
		added := rangeset.Set{{Start: start, End: start + uint64(len(data))}}
		if len(m.tailRanges.Intersect(added)) > 0 {
			m.Fatalf("the tail received %v again", added)
		}
		m.tailRanges = m.tailRanges.Union(added)
		copy(m.tailLog[start:], data)
	}
}

// expectAtTail checks that the tail's stream has received exactly the bytes [start, end) of the log.
func (m *middleTest) expectAtTail(start, end int) {
	m.Helper()
	m.collectFrames()
	expected := rangeset.Set(nil).Add(rangeset.Range{Start: uint64(start), End: uint64(end)})
	if !slices.Equal(m.tailRanges, expected) || !bytes.Equal(m.tailLog[start:end], m.log[start:end]) {
		m.Fatalf("the tail has received %v, expected the log's bytes at %v", m.tailRanges, expected)
	}
}

func TestUnfinishedBatchIsResentOnANewStream(t *testing.T) {
	const sentBytes = 3 * testPieceBytes
	for name, interrupt := range map[string]func(m *middleTest, head, lane *transport.Conn){
		"closed":      func(_ *middleTest, head, _ *transport.Conn) { head.Close() },
		"lane closed": func(_ *middleTest, _, lane *transport.Conn) { lane.Close() },
		"replaced":    func(m *middleTest, _, _ *transport.Conn) { m.connectHead(m.replica.ServeUpstream) },
		"corrupt": func(m *middleTest, _, lane *transport.Conn) {
			corrupt := bytes.Clone(m.log)
			corrupt[sentBytes] ^= 1
			m.sendPiece(lane, corrupt, sentBytes, m.batchBytes)
		},
		"repeated": func(m *middleTest, _, lane *transport.Conn) { m.sendPiece(lane, m.log, 0, m.batchBytes) },
		"padding outside": func(m *middleTest, _, lane *transport.Conn) {
			frame := m.newPiece(m.log, m.batchBytes-1, m.batchBytes)
			frame.CallID = 1
			lane.Send(frame)
		},
		"huge padding": func(m *middleTest, head, _ *transport.Conn) {
			head.Send(transport.Frame{Type: protocol.TypeBatch, CallID: 1 << 62, Payload: buffer.Copy(m.log[:m.batchBytes])})
		},
		"payload as padding": func(m *middleTest, _, lane *transport.Conn) {
			lane.Send(omitPadding(m.newPiece(m.log, sentBytes, m.batchBytes), m.paddingBytes+16))
		},
		"outside": func(m *middleTest, _, lane *transport.Conn) { m.sendPiece(lane, m.log, m.batchBytes-1, m.batchBytes+1) },
	} {
		t.Run(name, func(t *testing.T) {
			runMiddleTest(t, false, func(m *middleTest) {
				_, isClosed := m.acceptTail()
				head, lane := m.connectHead(m.replica.ServeUpstream), m.connectHead(m.replica.ServeLane)
				m.sendPiece(lane, m.log, 0, sentBytes)
				m.expectAtTail(0, sentBytes)
				interrupt(m, head, lane)
				m.expectAtTail(0, sentBytes)
				if !isClosed.Load() {
					m.Fatal("the tail's stream is open, expected its end")
				}
				m.acceptTail()
				m.connectHead(m.replica.ServeUpstream).Send(transport.Frame{Type: protocol.TypeBatch, Payload: buffer.Copy(m.log[:m.batchBytes])})
				m.expectAtTail(0, m.batchBytes)
			})
		})
	}
}

// The two pieces have as many bytes as their batch, and the first has the whole payload.
func TestOverlappingPieceEndsTheStream(t *testing.T) {
	runMiddleTest(t, false, func(m *middleTest) {
		_, isClosed := m.acceptTail()
		m.connectHead(m.replica.ServeUpstream)
		lane := m.connectHead(m.replica.ServeLane)
		m.sendPiece(lane, m.log, 0, m.batchBytes-1)
		corrupt := bytes.Clone(m.log)
		corrupt[testPieceBytes] ^= 1
		m.sendPiece(lane, corrupt, testPieceBytes, testPieceBytes+1)
		m.expectAtTail(0, m.batchBytes-1)
		if durable := m.replica.Progress().Durable; durable != 0 || !isClosed.Load() {
			m.Errorf("durable=%d is_closed=%t, expected 0 and the end of the tail's stream", durable, isClosed.Load())
		}
	})
}

func TestSuccessorThatReconnectsInMidBatchGetsAllOfIt(t *testing.T) {
	runMiddleTest(t, false, func(m *middleTest) {
		tail, _ := m.acceptTail()
		head, lane := m.connectHead(m.replica.ServeUpstream), m.connectHead(m.replica.ServeLane)
		expectDurable := func(expected int) {
			if m.tailDurable != uint64(expected) {
				m.Errorf("durable offset at the tail = %d, expected %d", m.tailDurable, expected)
			}
		}
		m.sendPiece(lane, m.log, 0, 2*testPieceBytes)
		link.SendOffset(head, protocol.TypeDurable, uint64(m.batchBytes))
		m.expectAtTail(0, 2*testPieceBytes)
		expectDurable(0)
		tail.Close()
		m.acceptTail()
		m.sendPiece(lane, m.log, 2*testPieceBytes, m.batchBytes)
		m.expectAtTail(0, m.batchBytes)
		expectDurable(m.batchBytes)
	})
}

func TestBatchThatPassesAnEarlierOneWaitsForIt(t *testing.T) {
	runMiddleTest(t, false, func(m *middleTest) {
		m.acceptTail()
		head, lane := m.connectHead(m.replica.ServeUpstream), m.connectHead(m.replica.ServeLane)
		head.Send(transport.Frame{Type: protocol.TypeBatch, Payload: buffer.Copy(m.log[m.batchBytes:])})
		m.sendPiece(lane, m.log, testPieceBytes, m.batchBytes)
		m.expectAtTail(testPieceBytes, m.batchBytes)
		if durable, arrived := m.replica.Progress().Durable, m.replica.MeasureArrivedBytes(); durable != 0 || arrived != uint64(len(m.log)-testPieceBytes) {
			m.Errorf("durable=%d arrived=%d, expected 0 and %d", durable, arrived, len(m.log)-testPieceBytes)
		}
		m.sendPiece(lane, m.log, 0, testPieceBytes)
		m.expectAtTail(0, len(m.log))
	})
}

func TestUnusedLaneEndsNoStream(t *testing.T) {
	runMiddleTest(t, false, func(m *middleTest) {
		m.acceptTail()
		head := m.connectHead(m.replica.ServeUpstream)
		m.connectHead(m.replica.ServeLane).Close()
		synctest.Wait()
		head.Send(transport.Frame{Type: protocol.TypeBatch, Payload: buffer.Copy(m.log[:m.batchBytes])})
		m.expectAtTail(0, m.batchBytes)
	})
}

func TestSuccessorWithoutLanesGetsOnlyAcceptedBatches(t *testing.T) {
	runMiddleTest(t, true, func(m *middleTest) {
		m.acceptTail()
		m.connectHead(m.replica.ServeUpstream)
		lane := m.connectHead(m.replica.ServeLane)
		m.sendPiece(lane, m.log, 0, testPieceBytes)
		m.expectAtTail(0, 0)
		m.sendPiece(lane, m.log, testPieceBytes, m.batchBytes)
		m.expectAtTail(0, m.batchBytes)
	})
}

// Pieces of random sizes arrive in random order on concurrent lanes.
func TestRandomPiecesReachTheTailOnce(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runMiddleTest(t, false, func(m *middleTest) {
				random := mathrand.New(mathrand.NewPCG(seed, 0))
				m.acceptTail()
				m.connectHead(m.replica.ServeUpstream)
				lanes := []*transport.Conn{m.connectHead(m.replica.ServeLane), m.connectHead(m.replica.ServeLane), m.connectHead(m.replica.ServeLane)}
				var frames []transport.Frame
				for start, end := 0, 0; start < len(m.log); start = end {
					end = start + min(1+random.IntN(2*testPieceBytes), m.batchBytes-start%m.batchBytes)
					paddingBytes := min(end-start-1, (end-1)%m.batchBytes+1-(m.batchBytes-m.paddingBytes))
					frames = append(frames, omitPadding(m.newPiece(m.log, start, end), random.IntN(1+max(0, paddingBytes))))
				}
				for _, index := range random.Perm(len(frames)) {
					lanes[random.IntN(len(lanes))].Send(frames[index])
				}
				m.expectAtTail(0, len(m.log))
			})
		})
	}
}

func TestOnlyATailOfAnEarlierVersionGetsThePadding(t *testing.T) {
	for _, version := range []protocol.Version{protocol.NegotiationVersion, protocol.UnpaddedVersion} {
		for _, refusesLanes := range []bool{false, true} {
			t.Run(fmt.Sprintf("version=%d/refuses_lanes=%t", version, refusesLanes), func(t *testing.T) {
				runMiddleTestWithTail(t, successorNetwork{refusesLanes: refusesLanes, version: version}, func(m *middleTest) {
					m.acceptTail()
					head, lane := m.connectHead(m.replica.ServeUpstream), m.connectHead(m.replica.ServeLane)
					head.Send(transport.Frame{Type: protocol.TypeBatch, Payload: buffer.Copy(m.log[:m.batchBytes])})
					// The piece with the padding is relayed, since it does not complete its batch.
					lane.Send(omitPadding(m.newPiece(m.log, len(m.log)-2*testPieceBytes, len(m.log)), m.paddingBytes))
					m.sendPiece(lane, m.log, m.batchBytes, len(m.log)-2*testPieceBytes)
					m.expectAtTail(0, len(m.log))
					expected := 0
					if version == protocol.UnpaddedVersion {
						expected = 2 * m.paddingBytes
					}
					if arrived := m.replica.MeasureArrivedBytes(); m.omittedBytes != expected || arrived != uint64(len(m.log)) {
						t.Errorf("omitted=%d arrived=%d, expected %d and %d", m.omittedBytes, arrived, expected, len(m.log))
					}
				})
			})
		}
	}
}
