package replication

// One TCP connection often gets only a part of a link: it has one congestion window and takes one
// path and one queue. So on a link with a long round trip, a member sends the bytes of its larger
// batches over several stripe streams. The stream along the chain announces each such batch, which
// keeps the order. See journal/striped-links.md.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	stripeCount = 8
	// A link with a shorter round trip is not striped, because each piece wakes the receiver.
	minStripedRoundTrip = 500 * time.Microsecond
	// A stripe has in flight at most minStripeWindowBytes, or what stripeBytesPerSecond needs. Without
	// a limit the stripes overflowed the link's queue, and retransmissions tripled the p99.
	minStripeWindowBytes = 192 << 10
	stripeBytesPerSecond = 50e6
	// These divide Sizes.PieceBytes into the largest piece on a stripe, and the largest batch that is not striped.
	stripeDivisor    = 4
	unstripedDivisor = 16
)

// stripeSender holds the stripe streams of one stream to the successor. Replica.mutex guards it.
type stripeSender struct {
	chain   *transport.Conn
	stripes []*stripe
}

// stripe is the sending end of a stripe stream.
type stripe struct {
	openedStream
	id uint64
	// queuedBytes are not written to the socket yet.
	queuedBytes atomic.Int64
}

// stripeStream is the receiving end of a stripe stream.
type stripeStream struct {
	conn   *transport.Conn
	closed platform.Signal
}

// openStripes stripes the stream chain to the successor at address, unless a request shows a
// short round trip. chain stays usable if that fails.
func (r *Replica) openStripes(chain *transport.Conn, address string) {
	sender, roundTrip := &stripeSender{chain: chain}, handshakeTimeout
	for range stripeCount {
		id := r.lastStripeID.Add(1)
		stream, err := r.openStream(address, protocol.ReplicateRequest{Epoch: r.log, Kind: protocol.StreamStripe, ID: id})
		if err != nil {
			sender.close()
			return
		}
		sender.stripes = append(sender.stripes, &stripe{openedStream: stream, id: id})
		if roundTrip = min(roundTrip, stream.roundTrip); roundTrip < minStripedRoundTrip {
			sender.close()
			return
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.downstream != chain {
		sender.close()
		return
	}
	r.stripes = sender
	r.Logger.Debug("replication stream striped", "epoch", r.log.Number)
	for _, stripe := range sender.stripes {
		platform.LimitBacklog(stripe.socket, max(minStripeWindowBytes, int(roundTrip.Seconds()*stripeBytesPerSecond)))
		r.Runtime.Go(func() {
			_, _ = stripe.ReadHeader() // The successor sends nothing, so this is the end of the stream.
			chain.Close()
		})
	}
}

func (s *stripeSender) close() {
	for _, stripe := range s.stripes {
		stripe.Close()
	}
}

// replaceDownstream also closes the stripe streams. The caller holds mutex.
func (r *Replica) replaceDownstream(conn *transport.Conn) {
	replaceConn(&r.downstream, conn)
	if r.stripes != nil {
		r.stripes.close()
		r.stripes = nil
	}
}

// sendBytes sends the bytes [start, end) of the batch in body, in pieces of at most stripeBytes.
func (s *stripeSender) sendBytes(body *buffer.Buffer, start, end, stripeBytes int) {
	for pieceCount := (end - start + stripeBytes - 1) / stripeBytes; pieceCount > 0; pieceCount-- {
		pieceBytes, stripe := (end-start)/pieceCount, s.selectStripe()
		announcement := protocol.PieceAnnouncement{BatchBytes: uint64(len(body.Bytes)), StreamID: stripe.id}
		s.chain.Send(transport.Frame{Type: protocol.TypeAnnouncePiece, Prefix: announcement.Append(nil)})
		stripe.queuedBytes.Add(int64(pieceBytes))
		stripe.Send(transport.Frame{Type: protocol.TypePiece, Payload: body.Slice(start, start+pieceBytes), Sent: func() { stripe.queuedBytes.Add(-int64(pieceBytes)) }})
		start += pieceBytes
	}
}

// selectStripe returns the stripe with the fewest bytes in flight, so a faster path gets more pieces.
func (s *stripeSender) selectStripe() (selected *stripe) {
	leastBytes := math.MaxInt
	for _, stripe := range s.stripes {
		if sizeBytes := int(stripe.queuedBytes.Load()) + platform.MeasureBacklog(stripe.socket); sizeBytes < leastBytes {
			selected, leastBytes = stripe, sizeBytes
		}
	}
	return selected
}

// ServeStripe offers conn to the reader of the predecessor's stream, and closes it when that
// stream ends. The caller has checked the epoch.
func (r *Replica) ServeStripe(conn *transport.Conn, id uint64) {
	defer conn.Close()
	stream := stripeStream{conn, r.Runtime.NewSignal()}
	r.mutex.Lock()
	_, isDuplicate := r.stripeStreams[id]
	if r.upstream == nil || isDuplicate {
		r.mutex.Unlock()
		return
	}
	r.stripeStreams[id] = stream
	sendOffset(conn, protocol.TypeReply, 0)
	r.mutex.Unlock()
	stream.closed.Wait(context.Background(), platform.NoTimeout)
}

// closeUpstream also closes the stripe streams. The caller holds mutex.
func (r *Replica) closeUpstream() {
	replaceConn(&r.upstream, nil)
	for _, id := range slices.Sorted(maps.Keys(r.stripeStreams)) { // The simulation needs a fixed order.
		r.stripeStreams[id].closed.Notify()
	}
	clear(r.stripeStreams)
}

// stripedBatch is the part of a batch that has arrived on stripe streams. body is nil between batches.
type stripedBatch struct {
	body          *buffer.Buffer
	receivedBytes int
}

// receivePiece reads an announcement from conn into frameBody, and its piece into partial.
// It accepts a complete batch, which must be at *offset, and advances that.
func (r *Replica) receivePiece(conn *transport.Conn, frameBody []byte, partial *stripedBatch, offset *uint64) error {
	if err := conn.ReadBody(frameBody); err != nil {
		return err
	}
	var announcement protocol.PieceAnnouncement
	if err := announcement.Decode(frameBody); err != nil {
		return err
	}
	if announcement.BatchBytes > transport.MaxBodyBytes {
		return fmt.Errorf("striped batch has %d bytes, the limit is %d", announcement.BatchBytes, transport.MaxBodyBytes)
	}
	if partial.body == nil {
		partial.body = buffer.GetContiguous(int(announcement.BatchBytes))
	}
	body := partial.body
	pieceBytes, err := r.readPiece(announcement.StreamID, body.Bytes[partial.receivedBytes:])
	if err != nil {
		return err
	}
	if partial.receivedBytes += pieceBytes; partial.receivedBytes < len(body.Bytes) {
		r.relayBytes(conn, body, partial.receivedBytes)
		return nil
	}
	*partial = stripedBatch{}
	defer body.Release()
	err = r.acceptReceivedBatch(conn, body, *offset)
	*offset += uint64(len(body.Bytes))
	return err
}

// readPiece reads the next piece on the stripe stream with id into a prefix of destination.
func (r *Replica) readPiece(id uint64, destination []byte) (sizeBytes int, err error) {
	r.mutex.Lock()
	stream, exists := r.stripeStreams[id]
	r.mutex.Unlock()
	if !exists {
		return 0, errors.New("the stripe stream is closed")
	}
	header, err := stream.conn.ReadHeader()
	if err != nil {
		return 0, err
	}
	if header.Type != protocol.TypePiece || header.BodyBytes == 0 || header.BodyBytes > len(destination) {
		return 0, fmt.Errorf("frame has type %d and %d bytes, expected a piece of 1 to %d bytes", header.Type, header.BodyBytes, len(destination))
	}
	return header.BodyBytes, stream.conn.ReadBody(destination[:header.BodyBytes])
}
