package clustertest

import (
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// ReadResponse is conn.ReadFrame without the notices that a server sends while a request arrives or waits its turn.
func ReadResponse(conn *transport.Conn) (transport.Header, *buffer.Buffer, error) {
	for {
		header, body, err := conn.ReadFrame()
		if err != nil || header.Type != protocol.TypeReply || header.CallID != 0 {
			return header, body, err
		}
		body.Release()
	}
}
