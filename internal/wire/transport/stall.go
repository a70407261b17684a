package transport

// This file tells a client whether a new connection could do better than a silent one.

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// MeasureStall returns how long the connection of call has been silent, beyond the delay of a slow link.
// It is zero while the connection is being opened, and may be negative.
func (call *Call) MeasureStall() time.Duration {
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	return call.session.measureStall(call.client.runtime.Now())
}

// IsAcknowledged reports whether the peer's kernel has acknowledged every byte on the connection of
// call, or has closed its receive window. It is false if the platform does not tell.
func (call *Call) IsAcknowledged() bool {
	socket, isSocket := platform.FindConnSocket(call.findStream())
	if !isSocket {
		return false
	}
	state := socket.MeasureSendState()
	return state.AcknowledgedBytes > 0 && (state.BacklogBytes == 0 || !state.IsWindowOpen)
}

// LimitRetransmissionTimeout is that of platform.Socket for the connection of call. It returns
// false, and has no effect, if that is not open or if its link may need longer than timeout.
func (call *Call) LimitRetransmissionTimeout(timeout time.Duration) (isLimited bool) {
	stream := call.findStream()
	socket, isSocket := platform.FindConnSocket(stream)
	return isSocket && platform.EstimateLinkDelay(stream) <= timeout && socket.LimitRetransmissionTimeout(timeout)
}

// findStream returns nil while the connection of call is being opened.
func (call *Call) findStream() platform.Conn {
	call.client.mutex.Lock()
	defer call.client.mutex.Unlock()
	if call.session.conn == nil {
		return nil
	}
	return call.session.conn.stream
}

// Disconnect fails every call on the connection of call with ErrTimeout.
func (call *Call) Disconnect() { call.client.endSession(call.session, ErrTimeout) }

// AbandonDial is Disconnect if the server's host has not answered the dial for call within timeout, which
// excludes the lookup of its name. It reports whether that dial is still within timeout.
func (call *Call) AbandonDial(timeout time.Duration) (isPending bool) {
	if !call.IsConnecting() || call.session.isAccepted.Load() {
		return false
	}
	if start := call.session.resolveTime.Load(); start == nil || call.client.runtime.Now().Sub(*start).Abs() < timeout {
		return true
	}
	call.Disconnect()
	return false
}

// MeasureLookup returns how long after since the dial of call's connection still waited for the host's addresses.
func (call *Call) MeasureLookup(since time.Time) time.Duration {
	if resolveTime := call.session.resolveTime.Load(); resolveTime != nil {
		return max(resolveTime.Sub(since), 0)
	}
	return 0
}

// HasSession reports whether a call would start without a further dial.
func (c *Client) HasSession() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session != nil
}
