package frontend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// The token is checked before each writeStepBytes of a response.
	writeStepBytes = 1 << 20

	// anonymousBodyTimeout bounds the time in which the body of a caller without a token is discarded.
	anonymousBodyTimeout = 5 * time.Second

	// inertPolicy keeps a browser from running, framing or loading anything.
	inertPolicy = "default-src 'none'; frame-ancestors 'none'; sandbox"
)

// Exchange is one request and its response. It is an io.Reader of the request
// body and an io.Writer of the response body.
type Exchange struct {
	gateway    *Gateway
	Context    context.Context
	Request    *http.Request
	writer     http.ResponseWriter
	controller *http.ResponseController
	// Header is the response's.
	Header       http.Header
	stallTimeout time.Duration
	Memory       MemoryLease

	// Name is the prefix, file, object or directory that the request is about.
	Name string
	// SourceName is the object that a copy reads, or empty.
	SourceName string
	Principal  access.Principal
	// permission, if set, is checked again throughout a transfer.
	permission access.Permission

	// IsAnonymous is true on a cluster with credentials until a valid token is found.
	IsAnonymous bool

	// Status is sent by the first Write, so an earlier failure can still replace it.
	Status      int
	isCommitted bool
	isBodyRead  bool
	// AcceptsLateError is true if the committed response can still end in an error document.
	AcceptsLateError bool
	// isReadInterrupted is the only field that changes while another goroutine is in Read.
	isReadInterrupted   atomic.Bool
	hasUnidentifiedLoss atomic.Bool
}

func newExchange(gateway *Gateway, writer http.ResponseWriter, request *http.Request) *Exchange {
	x := &Exchange{
		gateway:      gateway,
		Context:      request.Context(),
		Request:      request,
		writer:       writer,
		controller:   http.NewResponseController(writer),
		Header:       writer.Header(),
		stallTimeout: cmp.Or(gateway.StallTimeout, defaultStallTimeout),
		Memory:       MemoryLease{Controller: gateway.Admission},
		Status:       http.StatusOK,
		isBodyRead:   request.ContentLength == 0,
	}
	x.watchLosses()
	x.Header.Set("X-Content-Type-Options", "nosniff")
	x.Header.Set("Content-Security-Policy", inertPolicy)
	x.Header.Set("Cross-Origin-Resource-Policy", "same-origin")
	x.Header.Set("Cache-Control", "private, no-cache")
	if !x.isBodyRead {
		// net/http discards an unread body, which a stalled caller never finishes.
		x.extendReadDeadline()
	}
	return x
}

// Read reads the request body. It returns io.EOF only after a complete body, and
// never io.ErrUnexpectedEOF, which callers of io.ReadFull take for the end.
func (x *Exchange) Read(destination []byte) (int, error) {
	if x.isBodyRead {
		// net/http now reads the connection to detect a disconnect. A deadline
		// would end that read and cancel Context.
		return 0, io.EOF
	}
	x.extendReadDeadline()
	if x.isReadInterrupted.Load() {
		x.interruptRead()
	}
	count, err := x.Request.Body.Read(destination)
	x.isBodyRead = errors.Is(err, io.EOF)
	// The check follows the read, since the token can end while the read blocks.
	if err := x.CheckToken(); err != nil {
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
func (x *Exchange) interruptRead() {
	x.isReadInterrupted.Store(true)
	_ = x.controller.SetReadDeadline(time.Now()) // Fails only on a closed connection.
}

// Write sends the status line and the header if they are pending, and then data.
func (x *Exchange) Write(data []byte) (writtenBytes int, err error) {
	for step := range slices.Chunk(data, writeStepBytes) {
		if err := x.CheckToken(); err != nil {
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

// Flush sends what Write has buffered.
func (x *Exchange) Flush() {
	_ = x.controller.Flush() // Fails only if the next Write does.
}

// SendBody sends a complete response body.
func (x *Exchange) SendBody(contentType string, body []byte) error {
	x.Header.Set("Content-Type", contentType)
	x.Header.Set("Content-Length", strconv.Itoa(len(body)))
	_, err := x.Write(body)
	return err
}

// commitResponse sends the status unless it was sent.
func (x *Exchange) commitResponse() {
	if !x.isCommitted {
		x.isCommitted = true
		// A caller without a token could otherwise hold a descriptor for ever.
		if x.IsAnonymous || x.isReadInterrupted.Load() {
			x.CloseAfterResponse()
		}
		if x.IsAnonymous && !x.isBodyRead {
			_ = x.controller.SetReadDeadline(time.Now().Add(x.selectDiscardTimeout())) // Fails only on a closed connection.
		}
		if x.HasUnidentifiedLoss() {
			x.Header.Set(lossHeader, "true")
		}
		x.writer.WriteHeader(x.Status)
	}
}

// CloseAfterResponse ends the connection after a response that is not committed yet.
func (x *Exchange) CloseAfterResponse() { x.Header.Set("Connection", "close") }

func (x *Exchange) extendReadDeadline() {
	_ = x.controller.SetReadDeadline(time.Now().Add(x.stallTimeout))
}

// EscapePath percent-encodes every byte of name but "/" and the unreserved
// characters, so the result needs no further escaping in HTML or in a header.
func EscapePath(name string) string {
	return pathReplacer.Replace(url.QueryEscape(name))
}

var pathReplacer = strings.NewReplacer("+", "%20", "%2F", "/")

// ParseQueryInteger returns the query parameter called name, which must be from
// minimum to maximum.
func ParseQueryInteger(query url.Values, name string, minimum, maximum int64) (int64, error) {
	text := query.Get(name)
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, protocol.Errorf(protocol.InvalidArgument, "query parameter %s=%.100q is not an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}
