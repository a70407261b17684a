package link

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
	// These divide Sender.PieceBytes into the largest piece on a stripe, and the largest batch that is not striped.
	stripeDivisor    = 4
	unstripedDivisor = 16
)

// Stripes are the stripe streams of one stream to the successor.
type Stripes struct {
	chain   *transport.Conn
	stripes []*stripe
	// roundTrip is the shortest of their requests.
	roundTrip time.Duration
}

// stripe is the sending end of a stripe stream.
type stripe struct {
	Stream
	id uint64
	// queuedBytes are not written to the socket yet.
	queuedBytes atomic.Int64
}

// stripeStream is the receiving end of a stripe stream.
type stripeStream struct {
	conn   *transport.Conn
	closed platform.Signal
}

// IsWorthStriping reports whether the stream's request had a long round trip.
func (s Stream) IsWorthStriping() bool { return s.roundTrip >= minStripedRoundTrip }

// OpenStripes returns stripes for the stream chain to the successor at address, or nil
// if a request fails or shows a short round trip.
func (d *Dialer) OpenStripes(chain Stream, address string) *Stripes {
	opened := &Stripes{chain: chain.Conn, roundTrip: handshakeTimeout}
	for range stripeCount {
		id := d.lastStripeID.Add(1)
		stream, err := d.OpenStream(address, protocol.StreamStripe, id)
		if err == nil {
			opened.stripes = append(opened.stripes, &stripe{Stream: stream, id: id})
			opened.roundTrip = min(opened.roundTrip, stream.roundTrip)
		}
		if err != nil || !stream.IsWorthStriping() {
			opened.close()
			return nil
		}
	}
	return opened
}

// AdoptStripes uses opened from the next batch on. It closes them and returns false if their stream was replaced.
func (s *Sender) AdoptStripes(runtime platform.Runtime, opened *Stripes) bool {
	if s.conn != opened.chain {
		opened.close()
		return false
	}
	s.stripes = opened
	for _, stripe := range opened.stripes {
		platform.LimitBacklog(stripe.socket, max(minStripeWindowBytes, int(opened.roundTrip.Seconds()*stripeBytesPerSecond)))
		runtime.Go(func() {
			_, _ = stripe.ReadHeader() // The successor sends nothing, so this is the end of the stream.
			opened.chain.Close()
		})
	}
	return true
}

// close does nothing if s is nil.
func (s *Stripes) close() {
	if s == nil {
		return
	}
	for _, stripe := range s.stripes {
		stripe.Close()
	}
}

// sendBytes sends the bytes [start, end) of the batch in body, in pieces of at most stripeBytes.
func (s *Stripes) sendBytes(body *buffer.Buffer, start, end, stripeBytes int) {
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
func (s *Stripes) selectStripe() (selected *stripe) {
	leastBytes := math.MaxInt
	for _, stripe := range s.stripes {
		if sizeBytes := int(stripe.queuedBytes.Load()) + platform.MeasureBacklog(stripe.socket); sizeBytes < leastBytes {
			selected, leastBytes = stripe, sizeBytes
		}
	}
	return selected
}

// ServeStripe lets Run read pieces from conn, and returns when the receiver is closed. The caller then closes conn.
func (r *Receiver) ServeStripe(runtime platform.Runtime, conn *transport.Conn, id uint64) {
	stream := stripeStream{conn, runtime.NewSignal()}
	r.mutex.Lock()
	_, isDuplicate := r.stripes[id]
	if r.isClosed || isDuplicate {
		r.mutex.Unlock()
		return
	}
	if r.stripes == nil {
		r.stripes = map[uint64]stripeStream{}
	}
	r.stripes[id] = stream
	SendOffset(conn, protocol.TypeReply, 0)
	r.mutex.Unlock()
	stream.closed.Wait(context.Background(), platform.NoTimeout)
}

// Close ends the stream and its stripes. It does not block.
func (r *Receiver) Close() {
	r.Conn.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	for _, id := range slices.Sorted(maps.Keys(r.stripes)) { // The simulation needs a fixed order.
		r.stripes[id].closed.Notify()
	}
	clear(r.stripes)
}

// stripedBatch is the part of a batch that has arrived on stripe streams. body is nil between batches.
type stripedBatch struct {
	body          *buffer.Buffer
	receivedBytes int
}

// receivePiece reads an announcement into frameBody, and its piece into partial.
// It accepts a complete batch, which must be at *offset, and advances that.
func (r *Receiver) receivePiece(frameBody []byte, partial *stripedBatch, offset *uint64) error {
	if err := r.Conn.ReadBody(frameBody); err != nil {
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
		r.Handler.RelayBytes(r, body, partial.receivedBytes)
		return nil
	}
	*partial = stripedBatch{}
	defer body.Release()
	err = r.finishBatch(body, *offset)
	*offset += uint64(len(body.Bytes))
	return err
}

// readPiece reads the next piece on the stripe stream with id into a prefix of destination.
func (r *Receiver) readPiece(id uint64, destination []byte) (sizeBytes int, err error) {
	r.mutex.Lock()
	stream, exists := r.stripes[id]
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
