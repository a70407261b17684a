package link

// One connection is encrypted by one task and decrypted by one, and it has one congestion window and one path.
// So a member sends all but its smallest batches over several lanes. See journal/lanes.md and journal/striped-links.md.

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/throughput"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// A link with a round trip of minLongRoundTrip needs more lanes, and smaller pieces to keep them all busy.
	// On a shorter one, that would only wake the receiver more often.
	minLongRoundTrip                      = 500 * time.Microsecond
	shortLinkLaneCount, longLinkLaneCount = 4, 8
	// Below minFastBytesPerSecond a short link uses one lane, which its two tasks can fill. The link may be the
	// limit, and batches that shared it would all arrive late.
	minFastBytesPerSecond = 300e6
	// A lane of a long link has in flight at most minLaneWindowBytes, or what laneBytesPerSecond needs. Without
	// a limit the lanes overflowed the link's queue, and retransmissions tripled the p99.
	minLaneWindowBytes = 192 << 10
	laneBytesPerSecond = 50e6
	// These divide Sender.PieceBytes into the largest piece on a long link, and the largest batch that takes no lane.
	// With its headers, that piece still fits the 64 KiB that the kernel passes to a network device at once.
	longLinkDivisor = 9
	noLaneDivisor   = 32
)

// Lanes are the lane streams that belong to one stream to the successor.
type Lanes struct {
	runtime platform.Runtime
	chain   *transport.Conn
	lanes   []*lane
	// roundTrip is the shortest of the lanes.
	roundTrip time.Duration
	// nextIndex is the lane after the one that was selected last.
	nextIndex int
	// meter has the bytes that the sockets have accepted.
	meter throughput.Meter
}

// lane is the sending end of a lane stream.
type lane struct {
	Stream
	// queuedBytes are not written to the socket yet.
	queuedBytes atomic.Int64
	// congestion may be nil.
	congestion *congestionSelector
	// backlogBytes were queued or unacknowledged at backlogTime, or were sent since.
	backlogBytes int
	backlogTime  time.Time
}

// estimateBacklog asks the kernel at most once per maxAge. That waits for the socket's lock, which a write holds for long.
func (l *lane) estimateBacklog(now time.Time, maxAge time.Duration) int {
	if now.Sub(l.backlogTime).Abs() >= maxAge {
		l.backlogBytes, l.backlogTime = int(l.queuedBytes.Load())+platform.MeasureBacklog(l.socket), now
	}
	return l.backlogBytes
}

// OpenLanes returns lanes for the stream chain to the successor at address, or nil if a request fails.
func (d *Dialer) OpenLanes(chain Stream, address string) *Lanes {
	opened := &Lanes{runtime: d.Runtime, chain: chain.Conn, roundTrip: chain.roundTrip}
	for index := 0; index < shortLinkLaneCount || opened.isLong() && index < longLinkLaneCount; index++ {
		stream, err := d.OpenStream(address, protocol.StreamLane, uint64(index))
		if err != nil {
			opened.close()
			return nil
		}
		opened.lanes = append(opened.lanes, &lane{Stream: stream})
		opened.roundTrip = min(opened.roundTrip, stream.roundTrip)
	}
	return opened
}

func (l *Lanes) isLong() bool { return l.roundTrip >= minLongRoundTrip }

// start makes the end of any lane end the stream along the chain, since the successor may then lack a piece.
func (l *Lanes) start() {
	for _, lane := range l.lanes {
		if l.isLong() {
			platform.LimitBacklog(lane.socket, max(minLaneWindowBytes, int(l.roundTrip.Seconds()*laneBytesPerSecond)))
		} else {
			lane.congestion = newCongestionSelector(lane.socket)
		}
		l.runtime.Go(func() {
			_, _ = lane.ReadHeader() // The successor sends nothing, so this is the end of the stream.
			l.chain.Close()
		})
	}
}

// close does nothing if l is nil.
func (l *Lanes) close() {
	if l == nil {
		return
	}
	for _, lane := range l.lanes {
		lane.Close()
	}
}

// sendPieces sends part in pieces of equal size.
func (l *Lanes) sendPieces(part Piece, maxPieceBytes int) {
	if l.isLong() {
		maxPieceBytes /= longLinkDivisor
	}
	start := part.Start
	for pieceCount := (part.End - start + maxPieceBytes - 1) / maxPieceBytes; pieceCount > 0; pieceCount-- {
		pieceBytes := (part.End - start) / pieceCount
		position := protocol.PiecePosition{BatchOffset: part.BatchOffset, BatchBytes: uint32(len(part.Body.Bytes)), Start: uint32(start)}
		var prefix [protocol.PiecePositionBytes]byte
		lane := l.selectLane()
		frame := part.narrow(start, start+pieceBytes).newFrame(protocol.TypePiece, lane.Version())
		frame.Prefix = position.Append(prefix[:0])
		frame.Sent = func() {
			lane.queuedBytes.Add(-int64(pieceBytes))
			l.meter.Add(pieceBytes)
			lane.congestion.recordWrite(pieceBytes)
		}
		lane.queuedBytes.Add(int64(pieceBytes))
		lane.backlogBytes += pieceBytes
		lane.Send(frame)
		start += pieceBytes
	}
}

// selectLane returns the lane with the fewest bytes in flight, so a faster path gets more pieces.
// Idle lanes take turns, because the successor may still be reading the last piece.
func (l *Lanes) selectLane() (selected *lane) {
	now := l.runtime.Now()
	if !l.isLong() && l.meter.MeasureRate(now) < minFastBytesPerSecond {
		return l.lanes[0]
	}
	firstIndex := l.nextIndex
	leastBytes := math.MaxInt
	for distance := 0; distance < len(l.lanes) && leastBytes > 0; distance++ {
		index := (firstIndex + distance) % len(l.lanes)
		lane := l.lanes[index]
		if sizeBytes := lane.estimateBacklog(now, l.roundTrip/2); sizeBytes < leastBytes {
			selected, leastBytes = lane, sizeBytes
			l.nextIndex = index + 1
		}
	}
	return selected
}
