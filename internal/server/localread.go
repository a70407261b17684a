package server

import (
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// StartLocalRead answers a read of this process's gateway, which has checked its caller's token.
// The checks of the epoch and of the stored bytes are those of a read from a connection.
func (s *Server) StartLocalRead(tag admission.Tag, body []byte, done platform.Signal) *transport.LocalCall {
	return s.transport.StartLocal(tag, protocol.TypeRead, done, func(request *transport.Request) {
		read := &protocol.ReadRequest{}
		if err := read.Decode(body); err != nil {
			request.Fail(err)
			return
		}
		s.tail.Read(request, read, true)
	})
}

// HasSlowLogDisk reports whether a log disk was as slow as a hard disk at the server's start.
func (s *Server) HasSlowLogDisk() bool { return s.store.HasSlowLogDisk() }
