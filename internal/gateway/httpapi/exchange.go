package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// The token is checked before each writeStepBytes of a response.
	writeStepBytes = 1 << 20

	// inertPolicy keeps a browser from running, framing or loading anything.
	inertPolicy = "default-src 'none'; frame-ancestors 'none'; sandbox"
	// pagePolicy is for the pages that the server itself renders. They have no scripts.
	pagePolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// exchange is one request and its response. It is an io.Reader of the request
// body and an io.Writer of the response body.
type exchange struct {
	ctx        context.Context
	request    *http.Request
	writer     http.ResponseWriter
	controller *http.ResponseController
	// header is the response's.
	header       http.Header
	stallTimeout time.Duration
	memory       memoryLease

	// name is the decoded part of the path after the route's.
	name      string
	query     url.Values
	principal access.Principal
	// reauthorize, if set, fails once the caller's token has expired or is revoked. It
	// runs throughout a transfer, which can last for hours.
	reauthorize func() error

	// isAnonymous is true on a cluster with credentials until a valid token is found.
	isAnonymous bool

	// status is sent by the first Write, so an earlier failure can still replace it.
	status      int
	isCommitted bool
	isBodyRead  bool
	// isReadInterrupted is the only field that changes while another goroutine is in Read.
	isReadInterrupted atomic.Bool
}

func newExchange(writer http.ResponseWriter, request *http.Request, stallTimeout time.Duration, memory *admission.Controller) *exchange {
	x := &exchange{
		ctx:          request.Context(),
		request:      request,
		writer:       writer,
		controller:   http.NewResponseController(writer),
		header:       writer.Header(),
		stallTimeout: stallTimeout,
		memory:       memoryLease{controller: memory},
		status:       http.StatusOK,
		isBodyRead:   request.ContentLength == 0,
	}
	x.header.Set("X-Content-Type-Options", "nosniff")
	x.header.Set("Content-Security-Policy", inertPolicy)
	x.header.Set("Cross-Origin-Resource-Policy", "same-origin")
	x.header.Set("Cache-Control", "private, no-cache")
	if !x.isBodyRead {
		// net/http discards an unread body, which a stalled caller never finishes.
		x.extendReadDeadline()
	}
	return x
}

// Read reads the request body. It returns io.EOF only after a complete body, and
// never io.ErrUnexpectedEOF, which callers of io.ReadFull take for the end.
func (x *exchange) Read(destination []byte) (int, error) {
	if x.isBodyRead {
		// net/http now reads the connection to detect a disconnect. A deadline
		// would end that read and cancel ctx.
		return 0, io.EOF
	}
	x.extendReadDeadline()
	if x.isReadInterrupted.Load() {
		x.interruptRead()
	}
	count, err := x.request.Body.Read(destination)
	x.isBodyRead = errors.Is(err, io.EOF)
	// The check follows the read, since the token can end while the read blocks.
	if err := x.checkToken(); err != nil {
		return 0, err
	}
	if err != nil && !x.isBodyRead {
		return count, newIncompleteBodyError(err)
	}
	return count, err
}

func newIncompleteBodyError(cause error) error {
	return protocol.Errorf(protocol.InvalidArgument, "the request body is incomplete: %v", cause)
}

// interruptRead makes a running Read and all later ones fail instead of blocking.
func (x *exchange) interruptRead() {
	x.isReadInterrupted.Store(true)
	_ = x.controller.SetReadDeadline(time.Now()) // Fails only on a closed connection.
}

// Write sends the status line and the header if they are pending, and then data.
func (x *exchange) Write(data []byte) (writtenBytes int, err error) {
	for step := range slices.Chunk(data, writeStepBytes) {
		if err := x.checkToken(); err != nil {
			return writtenBytes, err
		}
		x.commitResponse()
		count, err := x.writer.Write(step)
		writtenBytes += count
		if err != nil {
			return writtenBytes, fmt.Errorf("write response body: %w", err)
		}
	}
	return writtenBytes, nil
}

func (x *exchange) sendJSON(status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode response: %w", err)
	}
	x.status = status
	return x.sendBody("application/json", append(body, '\n'))
}

func (x *exchange) sendBody(contentType string, body []byte) error {
	x.header.Set("Content-Type", contentType)
	x.header.Set("Content-Length", strconv.Itoa(len(body)))
	_, err := x.Write(body)
	return err
}

// finishResponse sends what is pending: a response without a body, or err.
func (x *exchange) finishResponse(err error) {
	if err != nil && !x.isCommitted {
		x.sendError(err)
	}
	x.commitResponse()
}

// commitResponse sends the status unless it was sent.
func (x *exchange) commitResponse() {
	if !x.isCommitted {
		x.isCommitted = true
		// A caller without a token could otherwise hold a descriptor for ever.
		if x.isAnonymous || x.isReadInterrupted.Load() {
			x.closeAfterResponse()
		}
		x.writer.WriteHeader(x.status)
	}
}

// closeAfterResponse ends the connection after a response that is not committed yet.
func (x *exchange) closeAfterResponse() { x.header.Set("Connection", "close") }

func (x *exchange) extendReadDeadline() {
	_ = x.controller.SetReadDeadline(time.Now().Add(x.stallTimeout))
}

func (x *exchange) checkToken() error {
	if x.reauthorize == nil {
		return nil
	}
	return x.reauthorize()
}

// parseQueryInteger returns the query parameter called name, which must be from
// minimum to maximum.
func (x *exchange) parseQueryInteger(name string, minimum, maximum int64) (int64, error) {
	text := x.query.Get(name)
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, protocol.Errorf(protocol.InvalidArgument, "query parameter %s=%.100q is not an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}
