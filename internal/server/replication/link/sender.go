package link

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Sender holds the stream to the successor, if there is one. No method blocks. It is not safe for concurrent use.
type Sender struct {
	// PieceBytes is that of the Receiver.
	PieceBytes int

	conn *transport.Conn
	// stripes is nil, or belongs to conn.
	stripes *Stripes
	// sentBytes of the next batch were already sent on conn, or on stripes if isStriped.
	sentBytes int
	isStriped bool
}

// ReplaceStream closes the current stream and its stripes. conn may be nil.
func (s *Sender) ReplaceStream(conn *transport.Conn) {
	ReplaceConn(&s.conn, conn)
	s.stripes.close()
	s.stripes = nil
	s.sentBytes = 0
}

// AbandonBatch drops the stream if that is in the middle of a batch.
func (s *Sender) AbandonBatch() {
	if s.sentBytes > 0 {
		s.ReplaceStream(nil)
	}
}

// SendDurable sends a durable offset, which follows the batch that is being sent.
func (s *Sender) SendDurable(offset uint64) { SendOffset(s.conn, protocol.TypeDurable, offset) }

// SendBytes sends the successor what it lacks of the first end bytes of body, the next batch of its stream.
func (s *Sender) SendBytes(body *buffer.Buffer, end int) {
	if s.conn == nil {
		return
	}
	if s.sentBytes == 0 {
		s.isStriped = s.stripes != nil && len(body.Bytes) > s.PieceBytes/unstripedDivisor
	}
	if s.isStriped {
		s.stripes.sendBytes(body, s.sentBytes, end, s.PieceBytes/stripeDivisor)
	} else {
		s.conn.SendPiece(protocol.TypeBatch, body, s.sentBytes, end)
	}
	s.sentBytes = end % len(body.Bytes)
}
