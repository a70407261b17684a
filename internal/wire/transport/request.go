package transport

import (
	"encoding/json"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// acknowledgmentDelay is how long Linux waits for a response that can carry the acknowledgment of a request. After a later
// response it would acknowledge the next request at once, in a packet of its own. See journal/connection-cost.md.
const acknowledgmentDelay = 40 * time.Millisecond

// Request is a received request. It belongs to one task at a time. Replies never block.
type Request struct {
	Header
	// Body is valid until the reply or ReleaseBody.
	Body *buffer.Buffer

	conn         *serverConn
	arrivalTime  time.Time
	clientID     admission.ClientID
	cancellation admission.Cancellation
	// requestMemory is held until the reply, and responseMemory until the response is written.
	requestMemory, responseMemory admission.Reservation
	// windowBytes is the request's part of its connection's window.
	windowBytes int
	// outstandingRequests.mutex guards unansweredIndex.
	unansweredIndex int
	reload          Reloader
	// local is set for a request of this process, whose conn has only its server.
	local *LocalCall
	// isSlow is true once the response holds only memory of admission.Controller.Slow.
	isSlow bool
}

// Reloader fills destination with the bytes at offset of a response's payload. It may block.
type Reloader func(offset int, destination []byte) error

// Caller returns the request's client. It is canceled by the client, or when the connection ends.
func (r *Request) Caller() admission.Caller {
	return admission.Caller{ID: r.clientID, Cancellation: &r.cancellation}
}

// FindPipelinedConnection returns the ID of the request's connection if that has another outstanding request, and otherwise zero.
func (r *Request) FindPipelinedConnection() admission.ClientID {
	if r.local != nil || r.conn.outstanding.hasOnlyOne() {
		return 0
	}
	return r.conn.id
}

// ExpectResponse declares a response of sizeBytes, and does not block. A call in
// Session.Handle keeps the connection's later requests unread while its window is full.
func (r *Request) ExpectResponse(sizeBytes int) {
	if r.local == nil {
		r.conn.outstanding.charge(r, sizeBytes)
	}
}

// ReserveResponse waits for the memory of a response of sizeBytes, or returns
// Overloaded. It may be called once.
func (r *Request) ReserveResponse(sizeBytes int) (err error) {
	r.ExpectResponse(sizeBytes)
	r.responseMemory, err = r.ReserveMemory(sizeBytes)
	return err
}

// TryReserveResponse is ReserveResponse that does not wait. After false, ReserveResponse may follow.
func (r *Request) TryReserveResponse(sizeBytes int) (isReserved bool) {
	r.ExpectResponse(sizeBytes)
	r.responseMemory, isReserved = r.selectPool(r.conn.server.Admission.Responses, sizeBytes).AcquireNow(r.clientID, sizeBytes)
	return isReserved
}

// ReserveMemory waits for sizeBytes of the responses' pools, or returns Overloaded. It is for stored
// bytes that a request reads, whether or not it sends them. The caller releases the reservation.
func (r *Request) ReserveMemory(sizeBytes int) (admission.Reservation, error) {
	if r.cancellation.IsCanceled() {
		return admission.Reservation{}, newCanceledError()
	}
	reservation, err := r.selectPool(r.conn.server.Admission.Responses, sizeBytes).Acquire(r.Caller(), sizeBytes, nil)
	return reservation, convertOverloadError(err)
}

// selectPool returns the pool of classes for a client, and that of the peers for a peer.
func (r *Request) selectPool(classes admission.Classes, sizeBytes int) *admission.Pool {
	if r.isFromPeer() {
		classes = r.conn.server.Admission.Peers
	}
	return classes.Select(sizeBytes)
}

func newCanceledError() *protocol.Error {
	return protocol.Errorf(protocol.Overloaded, "the request was canceled")
}

func convertOverloadError(err error) error {
	if err == nil {
		return nil
	}
	return protocol.Errorf(protocol.Overloaded, "%v", err)
}

func (r *Request) finish() {
	r.requestMemory.Release()
	r.responseMemory.Release()
	r.conn.outstanding.remove(r)
}

// ReleaseBody frees Body before the reply.
func (r *Request) ReleaseBody() {
	r.Body.Release()
	r.Body = nil
}

// DecodeJSON decodes Body into value.
func (r *Request) DecodeJSON(value any) error {
	if err := json.Unmarshal(r.Body.Bytes, value); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "malformed request of type %d: %v", r.Type, err)
	}
	return nil
}

// Reply sends prefix followed by payload, which may be nil, and takes over one
// reference to payload.
func (r *Request) Reply(prefix []byte, payload *buffer.Buffer) {
	r.sendResponse(protocol.TypeReply, prefix, payload)
}

// SetReloader precedes a Reply whose payload reload can read again, so that a client that
// reads slowly does not keep the payload in memory.
func (r *Request) SetReloader(reload Reloader) { r.reload = reload }

// ReplyJSON sends err if it is not nil, and value otherwise.
func (r *Request) ReplyJSON(value any, err error) {
	if err != nil {
		r.Fail(err)
		return
	}
	r.Reply(EncodeJSON(value), nil)
}

// Fail sends err, as Unavailable unless it has a code.
func (r *Request) Fail(err error) {
	r.sendResponse(protocol.TypeError, EncodeJSON(protocol.AsError(err)), nil)
}

func (r *Request) sendResponse(responseType protocol.Type, prefix []byte, payload *buffer.Buffer) {
	r.ReleaseBody()
	r.requestMemory.Release()
	if r.local != nil {
		r.local.complete(responseType, prefix, payload)
		return
	}
	sizeBytes := len(prefix)
	if payload != nil {
		sizeBytes += len(payload.Bytes)
	} else {
		r.reload = nil
	}
	isLast := r.conn.outstanding.markAnswered(r, sizeBytes)
	// A reload of a canceled request would fail, which closes the connection. No frame cancels it from here on.
	if r.reload != nil && r.cancellation.IsCanceled() {
		payload.Release()
		payload, r.reload = nil, nil
		responseType, prefix = protocol.TypeError, EncodeJSON(newCanceledError())
		sizeBytes = len(prefix)
		r.ExpectResponse(sizeBytes)
	}
	r.responseMemory.ShrinkTo(sizeBytes)
	if r.conn.runtime.Now().Sub(r.arrivalTime) >= acknowledgmentDelay {
		platform.DelayAcknowledgments(r.conn.stream)
	}
	r.conn.Send(Frame{Type: responseType, CallID: r.CallID, Prefix: prefix, Payload: payload, IsImmediate: isLast, request: r})
}

// Detach hands the connection to the caller instead of replying. The caller must
// be Session.Handle, and must close the connection before it returns.
func (r *Request) Detach() *Conn {
	r.ReleaseBody()
	r.finish()
	r.conn.isDetached = true
	return r.conn.Conn
}
