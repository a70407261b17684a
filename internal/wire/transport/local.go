package transport

// This file passes a request to the server of this process, without a connection (journal/gateway-speed.md).

import (
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// LocalServer is implemented by the platform.Network of a client that runs in the process of a server.
type LocalServer interface {
	// ServerName returns the server's name in projections.
	ServerName() string
	// HasHardDisks reports whether a long read may be limited by one of the server's disks.
	HasHardDisks() bool
	// StartLocalRead is Client.StartTagged for protocol.TypeRead.
	StartLocalRead(tag admission.Tag, body []byte, done platform.Signal) *LocalCall
}

// LocalCall is a request in flight whose response is handed over instead of copied. The caller must end with Finish.
type LocalCall struct {
	request Request
	done    platform.Signal

	mutex              sync.Mutex
	isDone, isFinished bool
	payload            *buffer.Buffer
	err                error
}

// StartLocal calls handle, which is like Session.Handle and may only reply or fail. The request uses the same
// pools as one from a connection, but only until its reply. It notifies done when the call ends.
func (s *Server) StartLocal(tag admission.Tag, requestType protocol.Type, done platform.Signal, handle func(*Request)) *LocalCall {
	call := &LocalCall{done: done}
	call.request = Request{Header: Header{Type: requestType}, conn: &serverConn{server: s}, local: call, clientID: admission.ClientID(max(tag, 1))}
	handle(&call.request)
	return call
}

// complete takes over payload. A reply's prefix, which has the checksum of the transfer, is dropped.
func (call *LocalCall) complete(responseType protocol.Type, prefix []byte, payload *buffer.Buffer) {
	call.request.responseMemory.Release()
	var err error
	if responseType != protocol.TypeReply {
		err = DecodeResponse(Header{Type: responseType, BodyBytes: len(prefix)}, buffer.Copy(prefix))
	}
	call.mutex.Lock()
	call.isDone, call.payload, call.err = true, payload, err
	isAbandoned := call.isFinished
	call.mutex.Unlock()
	if isAbandoned {
		payload.Release()
	} else {
		call.done.Notify()
	}
}

// IsDone reports whether the call has a result.
func (call *LocalCall) IsDone() bool {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	return call.isDone
}

// Finish returns the payload of the reply, which the caller releases, or the refusal. It cancels a
// call that has no result, and returns ErrTimeout. Call it once.
func (call *LocalCall) Finish() (*buffer.Buffer, error) {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.isFinished = true
	if !call.isDone {
		call.request.cancellation.Cancel()
		return nil, ErrTimeout
	}
	return call.payload, call.err
}
