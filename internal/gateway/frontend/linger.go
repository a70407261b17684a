package frontend

// This file lets a caller that is still sending its body read the refusal. Closing a socket
// with unread bytes resets the connection, which clients take for a transient failure.

import (
	"io"
	"time"
)

// smallBodyBytes is within what net/http discards by itself, after which it reuses the connection.
const smallBodyBytes = 64 << 10

// hasLargeUnreadBody reports whether a response now needs lingerAndClose.
func (x *Exchange) hasLargeUnreadBody() bool {
	return !x.isCommitted && !x.isBodyRead && (x.Request.ContentLength == UnknownSize || x.Request.ContentLength > smallBodyBytes)
}

// lingerAndClose sends the response, which must have a Content-Length. It then discards the
// caller's bytes until the caller closes the connection, or for at most the discard timeout.
func (x *Exchange) lingerAndClose() {
	x.Flush()
	// Request.Body cannot be read after interruptRead or a framing error.
	conn, _, err := x.controller.Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	if halfCloser, canHalfClose := conn.(interface{ CloseWrite() error }); canHalfClose {
		_ = halfCloser.CloseWrite() // Fails only if the next read does.
	}
	_ = conn.SetReadDeadline(time.Now().Add(x.selectDiscardTimeout())) // Fails only on a closed connection.
	_, _ = io.Copy(io.Discard, conn)                                   // The request has failed already.
}

// selectDiscardTimeout returns the time for which the body of a refused request is read.
func (x *Exchange) selectDiscardTimeout() time.Duration {
	if x.IsAnonymous {
		return min(x.stallTimeout, anonymousBodyTimeout)
	}
	return x.stallTimeout
}
