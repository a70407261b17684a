// Package link carries batches and offsets between the members of an epoch. It decides nothing about commits.
//
// A member opens a stream to its successor for small batches and offsets, lanes beside it for the other batches,
// and may open a stream to the tail for offsets alone.
package link

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const handshakeTimeout = 2 * time.Second

// Dialer opens the streams of one member in one epoch. It is safe for concurrent use.
type Dialer struct {
	Runtime platform.Runtime
	Network platform.Network
	Epoch   cluster.EpochID
}

// Stream is a stream whose request was answered.
type Stream struct {
	*transport.Conn
	// ReplyOffset is the end of the log that the successor has received.
	ReplyOffset uint64
	socket      platform.Conn
	roundTrip   time.Duration
}

// OpenStream returns a new stream, which the caller closes.
func (d *Dialer) OpenStream(address string, kind protocol.StreamKind, id uint64) (Stream, error) {
	socket, err := d.Network.Dial(address, handshakeTimeout)
	if err != nil {
		return Stream{}, err
	}
	conn := transport.NewBulkConn(d.Runtime, socket)
	start := d.Runtime.Now()
	request := protocol.ReplicateRequest{Epoch: d.Epoch, Kind: kind, ID: id}
	conn.SendHello("")
	conn.Send(transport.Frame{Type: protocol.TypeReplicate, CallID: 1, Prefix: request.Append(nil), IsImmediate: true})
	_ = socket.SetReadDeadline(start.Add(handshakeTimeout)) // Fails only if the read does.
	var offset uint64
	if err = conn.ReadHelloResponse(); err == nil {
		offset, err = ReadOffset(conn, protocol.TypeReply)
	}
	if err != nil {
		conn.Close()
		return Stream{}, err
	}
	_ = socket.SetReadDeadline(time.Time{})
	// The request's own round trip includes the end of a TLS handshake, and any wait for a processor.
	return Stream{conn, offset, socket, cmp.Or(platform.MeasureMinRoundTrip(socket), d.Runtime.Now().Sub(start))}, nil
}

// SendOffset does not block, and does nothing if conn is nil.
func SendOffset(conn *transport.Conn, frameType protocol.Type, offset uint64) {
	if conn != nil {
		var field [8]byte
		conn.Send(transport.Frame{Type: frameType, Prefix: codec.AppendUint64(field[:0], offset), IsImmediate: true})
	}
}

// ReadOffset reads the next frame, which must have the type expected.
func ReadOffset(conn *transport.Conn, expected protocol.Type) (uint64, error) {
	header, body, err := conn.ReadFrame()
	if err != nil {
		return 0, err
	}
	if header.Type != expected {
		return 0, errors.Join(fmt.Errorf("frame has type %d, expected %d", header.Type, expected), transport.DecodeResponse(header, body))
	}
	defer body.Release()
	return protocol.DecodeOffset(body.Bytes)
}

// ReplaceConn closes *current, unless that is nil, and stores next there.
func ReplaceConn(current **transport.Conn, next *transport.Conn) {
	if *current != nil {
		(*current).Close()
	}
	*current = next
}
