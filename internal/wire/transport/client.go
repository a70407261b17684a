package transport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// dialTimeout is short because the kernel's SYN retransmission backs off beyond
// the recovery budget. See platform.DialWithRetries for a link that needs longer.
const dialTimeout = 2 * time.Second

// handshakeRoundTripCount covers TCP and TLS.
const handshakeRoundTripCount = 2

// ErrTimeout reports that no response arrived in time. The request may still take effect.
var ErrTimeout = errors.New("no response before the timeout")

// ErrAbandoned reports that Call.Cancel closed the connection, which says nothing about the server.
var ErrAbandoned = errors.New("the connection was closed to stop a canceled request")

var errNotSent = protocol.Errorf(protocol.Overloaded, "the request was canceled before it was sent")

// Client sends pipelined requests to one address. It connects on first use and
// again after a failure, and never resends a request. It is safe for concurrent use.
type Client struct {
	runtime platform.Runtime
	network platform.Network
	address string
	token   string
	// DialHooks applies to every dial, except for its OnResolve. Set it before the first call.
	DialHooks platform.DialHooks
	// roundTrip is the time.Duration of the last SetRoundTrip.
	roundTrip atomic.Int64

	mutex      sync.Mutex
	session    *session
	lastCallID uint32
}

// session is one connection attempt and its calls. Client.mutex guards it.
type session struct {
	conn   *Conn   // nil while dialing
	unsent []Frame // queued while dialing
	calls  map[uint64]*Call
	// wasPipelined is true if the last request was sent beside another call. Responses that arrive together then cause requests together.
	wasPipelined bool
	// isAccepted is true once only the TLS handshake remains of the dial. It needs no lock.
	isAccepted atomic.Bool
	// resolveTime is nil until the dial knows the host's addresses. It needs no lock.
	resolveTime atomic.Pointer[time.Time]
	// connectCall, unless nil, has no request and ends with the dial.
	connectCall *Call
	// lastProgress is the time of the last notice, or of the last part of a large response.
	lastResponse, lastProgress time.Time
	nextNotice                 time.Time
	// lastTransfer is lastProgress without the notices.
	lastTransfer time.Time
	// lastReply and lastUnavailable are the times of the last such responses to calls for data.
	lastReply, lastUnavailable time.Time
	cancelDial                 context.CancelFunc
	connectTime                time.Time
	// transferStart is the first progress after the last answered call, or zero. The transfer
	// before it took previousTransfer, and ended at previousTransferEnd.
	transferStart, previousTransferEnd time.Time
	previousTransfer                   time.Duration
}

// Activity says when a connection last showed that its server is running and reachable.
type Activity struct {
	// LastSign is the time of any response, of LastProgress, or of the first call.
	LastSign time.Time
	// LastProgress is when the transfer of a large frame, in either direction, last advanced
	// or was reported to be waiting for its turn.
	LastProgress time.Time
	// NextNotice is the time until which a busy server has announced that it may be quiet.
	NextNotice time.Time
	// LastService is when a large frame last moved, or a call for data last got a reply.
	LastService time.Time
	// LastUnavailable is when a call for data was last refused as unavailable or for its epoch.
	LastUnavailable time.Time
}

func (s *session) measureActivity() Activity {
	activity := Activity{s.lastResponse, s.lastProgress, s.nextNotice, s.lastTransfer, s.lastUnavailable}
	if s.lastReply.After(activity.LastService) {
		activity.LastService = s.lastReply
	}
	if s.conn == nil {
		return activity
	}
	written := s.conn.getLastPartialWrite()
	if written.After(activity.LastProgress) {
		activity.LastProgress = written
	}
	if written.After(activity.LastService) {
		activity.LastService = written
	}
	if activity.LastProgress.After(activity.LastSign) {
		activity.LastSign = activity.LastProgress
	}
	return activity
}

func (s *session) recordProgress(now time.Time) {
	s.lastProgress = now
	if s.transferStart.IsZero() {
		s.transferStart = now
	}
}

func (s *session) finishTransfer() {
	if !s.transferStart.IsZero() {
		s.previousTransfer, s.previousTransferEnd = s.lastProgress.Sub(s.transferStart), s.lastProgress
		s.transferStart = time.Time{}
	}
}

// measureStall returns the time without a sign of the server that the link does not explain. It may be negative.
//
// After a packet loss, nothing arrives in order until the retransmission has passed the link's queue. The
// round trip shows that queue to a sender. A receiver knows only that a transfer builds no queue longer than itself.
func (s *session) measureStall(now time.Time) time.Duration {
	if s.conn == nil {
		return 0 // The dial has its own retries and timeout.
	}
	lastSign := s.measureActivity().LastSign
	linkDelay := max(platform.EstimateLinkDelay(s.conn.stream), s.previousTransfer-lastSign.Sub(s.previousTransferEnd).Abs())
	if !s.transferStart.IsZero() {
		linkDelay = max(linkDelay, s.lastProgress.Sub(s.transferStart))
	}
	return min(now.Sub(lastSign).Abs(), now.Sub(s.connectTime).Abs()) - min(linkDelay, platform.MaxLinkDelay)
}

// Call is one request in flight.
type Call struct {
	client      *Client
	session     *session
	id          uint64
	done        platform.Signal
	requestType protocol.Type

	// Client.mutex guards these fields. Once isDone is true, body and err may be read without it.
	isDone     atomic.Bool
	isCanceled bool
	body       *buffer.Buffer
	err        error
}

// NewClient returns a client for address that presents token, unless it is empty.
func NewClient(runtime platform.Runtime, network platform.Network, address, token string) *Client {
	return &Client{runtime: runtime, network: network, address: address, token: token}
}

// Start sends a request whose body is prefix followed by payload, and never
// blocks. It copies prefix and takes over one reference to payload, which may be
// nil. It notifies done when the call ends; several calls may share a signal.
// The caller must end with Call.Finish.
func (c *Client) Start(requestType protocol.Type, prefix []byte, payload *buffer.Buffer, done platform.Signal) *Call {
	return c.StartTagged(0, requestType, prefix, payload, done)
}

// StartTagged is Start on behalf of the client that tag names.
func (c *Client) StartTagged(tag admission.Tag, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, done platform.Signal) *Call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.registerCall(tag, requestType, done)
	if c.session.conn != nil {
		isPipelined := len(c.session.calls) > 1
		c.session.conn.Send(Frame{Type: requestType, CallID: call.id, Prefix: prefix, Payload: payload, IsImmediate: !isPipelined && !c.session.wasPipelined})
		c.session.wasPipelined = isPipelined
	} else {
		c.session.unsent = append(c.session.unsent, Frame{Type: requestType, CallID: call.id, Prefix: slices.Clone(prefix), Payload: payload})
	}
	return call
}

// registerCall starts a session if there is none, and adds a call to it. The caller holds mutex.
func (c *Client) registerCall(tag admission.Tag, requestType protocol.Type, done platform.Signal) *Call {
	if c.session == nil {
		ctx, cancel := context.WithCancel(context.Background())
		s := &session{calls: map[uint64]*Call{}, lastResponse: c.runtime.Now(), cancelDial: cancel}
		c.session = s
		c.runtime.Go(func() { c.endSession(s, c.runSession(ctx, s)) })
	}
	call := &Call{client: c, session: c.session, id: c.assignCallID(tag), done: done, requestType: requestType}
	c.session.calls[call.id] = call
	return call
}

// Connect returns once the connection is open, so that the timeout of the next call excludes the handshakes.
// It ends a dial that takes longer than timeout. At most one task calls it at a time.
func (c *Client) Connect(timeout time.Duration) error {
	c.mutex.Lock()
	if c.session != nil && c.session.conn != nil {
		c.mutex.Unlock()
		return nil
	}
	call := c.registerCall(0, protocol.TypeHello, c.runtime.NewSignal())
	call.session.connectCall = call
	c.mutex.Unlock()

	call.done.Wait(context.Background(), timeout)
	_, err := call.Finish()
	if err != nil {
		c.endSession(call.session, ErrTimeout)
	}
	return err
}

// SetRoundTrip adds roundTrip to the timeouts of later calls of Call.Wait and DisconnectIfSilent.
func (c *Client) SetRoundTrip(roundTrip time.Duration) { c.roundTrip.Store(int64(roundTrip)) }

// RoundTrip returns the value of the last SetRoundTrip, or zero.
func (c *Client) RoundTrip() time.Duration { return time.Duration(c.roundTrip.Load()) }

// assignCallID skips 0, which is not the ID of a call. The caller holds mutex.
func (c *Client) assignCallID(tag admission.Tag) uint64 {
	c.lastCallID = max(c.lastCallID+1, 1)
	return uint64(tag)<<32 | uint64(c.lastCallID)
}

// MeasureActivity describes the connection of call.
func (call *Call) MeasureActivity() Activity {
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	return call.session.measureActivity()
}

// Cancel asks for the request to be dropped. The call still ends with a result, which is
// Overloaded if the request was dropped before it had any effect.
func (call *Call) Cancel() {
	c := call.client
	s := call.session
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call.IsDone() || call.isCanceled {
		return
	}
	call.isCanceled = true
	isDropped, isPartial := s.withdraw(call.id)
	switch {
	case isDropped:
		call.complete(errNotSent)
	case isPartial && !s.isNeeded():
		// Only the end of the connection stops a frame that has begun.
		c.endSessionLocked(s, ErrAbandoned)
	default:
		s.conn.Send(Frame{Type: protocol.TypeCancel, CallID: c.assignCallID(0), Prefix: codec.AppendUint64(nil, call.id)})
	}
}

func (s *session) withdraw(callID uint64) (isDropped, isPartial bool) {
	if s.conn != nil {
		return s.conn.withdraw(callID)
	}
	index := slices.IndexFunc(s.unsent, func(frame Frame) bool { return frame.CallID == callID })
	s.unsent[index].Payload.Release()
	s.unsent = slices.Delete(s.unsent, index, index+1)
	return true, false
}

// isNeeded reports whether s has a call for data that is not canceled.
func (s *session) isNeeded() bool {
	for _, call := range s.calls {
		if !call.isCanceled && call.requestType != protocol.TypeTopology {
			return true
		}
	}
	return false
}

// IsConnecting reports whether the connection of call is still being opened.
func (call *Call) IsConnecting() bool {
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	return call.session.conn == nil && !call.IsDone()
}

// IsDone reports whether the call has a result.
func (call *Call) IsDone() bool { return call.isDone.Load() }

// Finish returns the response body, which the caller releases, or abandons a
// call that has no result and returns ErrTimeout. A refusal by the server is a
// *protocol.Error; any other error is a transport failure. Call it once.
func (call *Call) Finish() (*buffer.Buffer, error) {
	if call.IsDone() {
		return call.body, call.err
	}
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	if !call.IsDone() {
		delete(call.session.calls, call.id)
		return nil, fmt.Errorf("server %s: %w", call.client.address, ErrTimeout)
	}
	return call.body, call.err
}

// Wait waits on the signal that was passed to Start, which no other call may share, until the call
// is done or timeout has passed without Activity.LastProgress advancing.
func (call *Call) Wait(ctx context.Context, timeout time.Duration) (isDone bool) {
	timeout = max(timeout, timeout+call.estimateLinkDelay()) // The sum overflows for platform.NoTimeout.
	isDone = call.done.Wait(ctx, timeout)
	for !isDone && ctx.Err() == nil {
		idleTime := call.client.runtime.Now().Sub(call.MeasureActivity().LastProgress).Abs()
		if idleTime >= timeout {
			break
		}
		isDone = call.done.Wait(ctx, timeout-idleTime)
	}
	return isDone
}

// estimateLinkDelay returns the round trip of call, and those of the handshakes if its connection is not open yet.
func (call *Call) estimateLinkDelay() time.Duration {
	roundTrip := call.client.RoundTrip()
	if roundTrip == 0 {
		return 0
	}
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	if call.session.conn == nil {
		return (1 + handshakeRoundTripCount) * roundTrip
	}
	return roundTrip
}

// Call is Start, Wait and Finish. After a timeout it drops the connection if that has been silent for as long.
func (c *Client) Call(ctx context.Context, requestType protocol.Type, prefix []byte, payload *buffer.Buffer, timeout time.Duration) (*buffer.Buffer, error) {
	call := c.Start(requestType, prefix, payload, c.runtime.NewSignal())
	isDone := call.Wait(ctx, timeout)
	body, err := call.Finish()
	if !isDone && ctx.Err() == nil {
		c.DisconnectIfSilent(timeout)
	}
	return body, err
}

// CallJSON is Call with JSON bodies. request and response may be nil.
func (c *Client) CallJSON(ctx context.Context, requestType protocol.Type, request, response any, timeout time.Duration) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode request of type %d: %w", requestType, err)
	}
	body, err := c.Call(ctx, requestType, encoded, nil, timeout)
	if err != nil {
		return err
	}
	defer body.Release()
	if response == nil {
		return nil
	}
	if err := json.Unmarshal(body.Bytes, response); err != nil {
		return fmt.Errorf("decode response from server %s: %w", c.address, err)
	}
	return nil
}

// DisconnectIfSilent fails every call in flight if the connection has had no activity for
// duration. A new connection recovers from a partition at once, whereas TCP's
// retransmission backoff grows to minutes.
func (c *Client) DisconnectIfSilent(duration time.Duration) {
	c.mutex.Lock()
	s := c.session
	isSilent := s != nil && c.runtime.Now().Sub(s.measureActivity().LastSign) >= duration+c.RoundTrip()
	c.mutex.Unlock()
	if isSilent {
		c.endSession(s, ErrTimeout)
	}
}

// Disconnect fails every call in flight. A later call connects again.
func (c *Client) Disconnect() {
	c.mutex.Lock()
	s := c.session
	c.mutex.Unlock()
	if s != nil {
		c.endSession(s, errClosed)
	}
}

func (c *Client) runSession(ctx context.Context, s *session) error {
	hooks := c.DialHooks
	hooks.OnResolve = func() { s.resolveTime.Store(new(c.runtime.Now())) }
	hooks.OnAccept = func() {
		s.isAccepted.Store(true)
		if c.DialHooks.OnAccept != nil {
			c.DialHooks.OnAccept()
		}
	}
	stream, err := platform.DialWithRetries(ctx, c.network, c.address, dialTimeout, hooks)
	if err != nil {
		return err
	}
	conn := NewConn(c.runtime, stream)
	conn.isCoalescing = true
	defer conn.Close()
	if !c.attachConn(s, conn) {
		return errClosed
	}
	for {
		header, body, err := c.readResponse(s, conn)
		if err != nil {
			return errors.New(protocol.AsError(err).Message) // A malformed response is not a refusal by the server.
		}
		if err = DecodeResponse(header, body); err != nil {
			body = nil
		}
		// Call ID 0 is a notice, or reports why the server closes the connection.
		if (header.CallID == 0 || header.CallID == helloCallID) && err != nil {
			return err
		}
		if header.CallID == helloCallID {
			if err := c.finishHello(s, body); err != nil {
				return err
			}
			continue
		}
		// Waking a task can take a system call, for which the senders need not wait.
		if call := c.recordResponse(s, header, body, err); call != nil {
			call.done.Notify()
		}
	}
}

// recordResponse takes over body, and returns the call that it has ended, if any.
func (c *Client) recordResponse(s *session, header Header, body *buffer.Buffer, err error) *Call {
	now := c.runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.lastResponse = now
	if header.CallID == 0 {
		s.recordProgress(now)
		s.nextNotice = now.Add(decodeNoticeInterval(body.Bytes))
	} else {
		s.finishTransfer()
	}
	call := s.calls[header.CallID]
	if call == nil {
		body.Release()
		return nil
	}
	if call.requestType != protocol.TypeTopology {
		s.recordOutcome(err, now)
	}
	call.setResult(body, s.conn.explainRefusal(err))
	return call
}

func (s *session) recordOutcome(err error, now time.Time) {
	if err == nil {
		s.lastReply = now
	} else if errors.Is(err, protocol.Unavailable) || errors.Is(err, protocol.WrongEpoch) {
		s.lastUnavailable = now
	}
}

// readResponse is Conn.ReadFrame that records the progress of a large body.
func (c *Client) readResponse(s *session, conn *Conn) (Header, *buffer.Buffer, error) {
	header, err := conn.ReadHeader()
	if err != nil {
		return header, nil, err
	}
	body := buffer.Get(header.BodyBytes)
	for remaining := body.Bytes; len(remaining) > 0; {
		count, err := conn.reader.Read(remaining)
		remaining = remaining[count:]
		if err != nil && len(remaining) > 0 {
			body.Release()
			return header, nil, fmt.Errorf("read the last %d of %d body bytes: %w", len(remaining), header.BodyBytes, err)
		}
		if len(remaining) > 0 && header.BodyBytes > readBufferBytes {
			c.mutex.Lock()
			s.lastTransfer = c.runtime.Now()
			s.recordProgress(s.lastTransfer)
			c.mutex.Unlock()
		}
	}
	return header, body, nil
}

func (c *Client) attachConn(s *session, conn *Conn) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session != s {
		return false
	}
	conn.SendHello(c.token)
	for _, frame := range s.unsent {
		conn.Send(frame)
	}
	s.conn = conn
	s.connectTime = c.runtime.Now()
	s.unsent = nil
	if s.connectCall != nil {
		s.connectCall.complete(nil)
	}
	return true
}

// DecodeResponse returns nil for a reply. For any other frame it releases body
// and returns the error that the frame carries.
func DecodeResponse(header Header, body *buffer.Buffer) error {
	if header.Type == protocol.TypeReply {
		return nil
	}
	defer body.Release()
	refusal := &protocol.Error{}
	if header.Type != protocol.TypeError || json.Unmarshal(body.Bytes, refusal) != nil {
		return fmt.Errorf("response of type %d with %d bytes is malformed", header.Type, header.BodyBytes)
	}
	return refusal
}

// complete ends a call without a response.
func (call *Call) complete(err error) {
	call.setResult(nil, err)
	call.done.Notify()
}

func (call *Call) setResult(body *buffer.Buffer, err error) {
	delete(call.session.calls, call.id)
	call.body = body
	call.err = err
	call.isDone.Store(true)
}

func (c *Client) endSession(s *session, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endSessionLocked(s, cause)
}

func (c *Client) endSessionLocked(s *session, cause error) {
	if c.session != s {
		return
	}
	c.session = nil
	s.cancelDial()
	if s.conn != nil {
		s.conn.Close()
	}
	for _, frame := range s.unsent {
		frame.Payload.Release()
	}
	if _, isRefusal := errors.AsType[*protocol.Error](cause); !isRefusal {
		cause = fmt.Errorf("server %s: %w", c.address, cause)
	}
	callIDs := make([]uint64, 0, len(s.calls))
	for id := range s.calls {
		callIDs = append(callIDs, id)
	}
	slices.Sort(callIDs) // Keeps the simulation deterministic.
	for _, id := range callIDs {
		s.calls[id].complete(cause)
	}
}
