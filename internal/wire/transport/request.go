package transport

import (
	"encoding/json"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Request is a received request. It belongs to one task at a time. Replies never block.
type Request struct {
	Header
	// Body is valid until the reply or ReleaseBody.
	Body *buffer.Buffer

	conn                          *serverConn
	clientID                      admission.ClientID
	cancellation                  admission.Cancellation
	requestBudget, responseBudget *buffer.Budget
	responseBytes                 int
}

// Caller returns the request's client. It is canceled when the connection ends.
func (r *Request) Caller() admission.Caller {
	return admission.Caller{ID: r.clientID, Cancellation: &r.cancellation}
}

func (r *Request) reserveRequest() error {
	budget, timeout := r.conn.server.requests.selectBudget(r.BodyBytes)
	if !budget.Acquire(r.BodyBytes+requestOverheadBytes, timeout) {
		return r.conn.server.newOverloadError(r.BodyBytes)
	}
	r.requestBudget = budget
	return nil
}

// ReserveResponse waits for the memory of a response of sizeBytes, or returns
// Overloaded. It may be called once.
func (r *Request) ReserveResponse(sizeBytes int) error {
	if !r.conn.responseBytes.Acquire(sizeBytes, largeBudgetTimeout) {
		return r.conn.server.newOverloadError(sizeBytes)
	}
	budget, timeout := r.conn.server.responses.selectBudget(sizeBytes)
	if !budget.Acquire(sizeBytes, timeout) {
		r.conn.responseBytes.Release(sizeBytes)
		return r.conn.server.newOverloadError(sizeBytes)
	}
	r.responseBudget = budget
	r.responseBytes = sizeBytes
	return nil
}

func (r *Request) releaseBudgets() {
	if r.requestBudget != nil {
		r.requestBudget.Release(r.BodyBytes + requestOverheadBytes)
	}
	if r.responseBudget != nil {
		r.responseBudget.Release(r.responseBytes)
		r.conn.responseBytes.Release(r.responseBytes)
	}
	r.conn.slots.Release(1)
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
	isLast := r.conn.unansweredCount.Add(-1) == 0
	r.conn.Send(Frame{Type: responseType, CallID: r.CallID, Prefix: prefix, Payload: payload, IsImmediate: isLast, Sent: r.releaseBudgets})
}

// Detach hands the connection to the caller instead of replying. The caller must
// be Session.Handle, and must close the connection before it returns.
func (r *Request) Detach() *Conn {
	r.ReleaseBody()
	r.releaseBudgets()
	return r.conn.Conn
}
