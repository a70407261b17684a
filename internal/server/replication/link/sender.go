package link

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Sender holds the stream to the successor, if there is one. No method blocks. It is not safe for concurrent use.
type Sender struct {
	// PieceBytes is the largest piece on a lane.
	PieceBytes int

	conn *transport.Conn
	// lanes is nil, or belongs to conn.
	lanes *Lanes
	// relayed has the log ranges that were sent on lanes, of batches for which SendBatch was not called yet.
	relayed rangeset.Set
}

// ReplaceStream closes the current stream and its lanes. conn may be nil.
func (s *Sender) ReplaceStream(conn *transport.Conn) {
	ReplaceConn(&s.conn, conn)
	s.lanes.close()
	s.lanes = nil
	s.relayed = nil
}

// AdoptLanes uses opened from now on. It closes them and returns false if their stream was replaced.
func (s *Sender) AdoptLanes(opened *Lanes) bool {
	if s.conn != opened.chain {
		opened.close()
		return false
	}
	s.lanes = opened
	opened.start()
	return true
}

// AbandonRelayedPieces drops the stream if that has carried a piece of a batch that is not accepted.
func (s *Sender) AbandonRelayedPieces() {
	if len(s.relayed) > 0 {
		s.ReplaceStream(nil)
	}
}

// SendDurable sends a durable offset, which can pass the batches on the lanes.
func (s *Sender) SendDurable(offset uint64) { SendOffset(s.conn, protocol.TypeDurable, offset) }

// RelayPiece sends piece ahead of its batch, if there are lanes. It must precede SendBatch for that batch.
func (s *Sender) RelayPiece(piece Piece) {
	if s.lanes == nil {
		return
	}
	s.relayed = s.relayed.Add(rangeset.Range{Start: piece.BatchOffset + uint64(piece.Start), End: piece.BatchOffset + uint64(piece.End)})
	s.lanes.sendPieces(piece, s.PieceBytes)
}

// SendBatch sends the successor what it lacks of accepted, which must have its Storage.
func (s *Sender) SendBatch(accepted *batch.Batch) {
	whole := Piece{accepted.Offset, accepted.Storage, 0, len(accepted.Bytes), accepted.CountPaddingBytes()}
	logRange := accepted.Range()
	missing := s.relayed.Gaps(logRange)
	s.relayed = s.relayed.Subtract(rangeset.Set{logRange})
	switch {
	case s.conn == nil:
	case s.lanes == nil || whole.End <= s.PieceBytes/noLaneDivisor && missing.Contains(logRange):
		frame := whole.newFrame(protocol.TypeBatch, s.conn.Version())
		frame.IsImmediate = true
		s.conn.Send(frame)
	default:
		for _, part := range missing {
			s.lanes.sendPieces(whole.narrow(int(part.Start-logRange.Start), int(part.End-logRange.Start)), s.PieceBytes)
		}
	}
}
