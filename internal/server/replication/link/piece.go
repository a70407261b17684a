package link

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// Piece is the bytes [Start, End) of the batch in Body, whose log offset is BatchOffset.
type Piece struct {
	BatchOffset uint64
	Body        *buffer.Buffer
	Start, End  int
	// PaddingBytes before End are zeros, which need not be sent.
	PaddingBytes int
}

// narrow returns the bytes [start, end) of the batch, which lie within p.
func (p Piece) narrow(start, end int) Piece {
	return Piece{p.BatchOffset, p.Body, start, end, max(0, end-max(start, p.End-p.PaddingBytes))}
}

// newFrame returns a frame with the bytes of p, at least one, for a connection of version.
func (p Piece) newFrame(frameType protocol.Type, version protocol.Version) transport.Frame {
	omittedBytes := 0
	if version >= protocol.UnpaddedVersion {
		omittedBytes = min(p.PaddingBytes, p.End-p.Start-1)
	}
	return transport.Frame{Type: frameType, CallID: uint64(omittedBytes), Payload: p.Body.Slice(p.Start, p.End-omittedBytes)}
}
