// Package frontend holds what the HTTP and S3 interfaces share: the listener, token checks,
// memory admission, conditions, ranges and downloads.
//
// Tools give some answers a meaning that hides a failure: zarr turns 404 into
// zeros, and fsspec turns 416 into empty bytes. Hence 404 and 416 are sent only
// with proof, the status line waits for the first bytes of the body, and a later
// failure aborts the connection.
package frontend

import (
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/wire/audit"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// defaultStallTimeout bounds the time in which a request body or a
	// response does not advance. A transfer that makes progress has no time limit.
	defaultStallTimeout = time.Minute
	// maxHeaderBytes holds two percent-encoded names, a token and a browser's headers.
	maxHeaderBytes = 32 << 10
)

// Gateway holds the dependencies that the interfaces of one server share.
type Gateway struct {
	// Client acts for every caller, so it must be allowed to read and write every name.
	// BulkClient does the same for large transfers, on connections that no small request shares.
	Client, BulkClient *client.Client
	// Admission is that of the local server.
	Admission *admission.Controller
	// ClusterMap returns the local server's map, or nil until it has one.
	ClusterMap func() *cluster.Map
	Logger     *slog.Logger
	Metrics    *metrics.Requests
	// Audit may be nil.
	Audit *audit.Log
	// Origins may be nil.
	Origins *OriginPolicy
	// StallTimeout replaces defaultStallTimeout for request bodies unless it is zero.
	StallTimeout time.Duration
}

// NewServer returns an HTTP/1.1 server. The caller supplies TLS, and a listener from Listen.
func (g *Gateway) NewServer(handler http.Handler) *http.Server {
	// HTTP/2 would add flow-control buffers that admission does not cover.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           handler,
		ConnContext:       addConnectionState,
		Protocols:         &protocols,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		// net/http would answer "OPTIONS *" itself, and keep the connection of a caller without a token.
		DisableGeneralOptionsHandler: true,
		// net/http logs each failed TLS handshake, which any unauthenticated client can cause.
		ErrorLog: slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug),
	}
}

// SelectClient returns the client for a transfer of sizeBytes.
func (g *Gateway) SelectClient(sizeBytes int64) *client.Client {
	if sizeBytes > admission.SmallBytes {
		return g.BulkClient
	}
	return g.Client
}

// Serve runs one request. dispatch returns its label for metrics and logs. sendError writes
// the status and the body for a failure of dispatch, unless the response has begun
// without Exchange.AcceptsLateError.
func (g *Gateway) Serve(writer http.ResponseWriter, request *http.Request, dispatch func(*Exchange) (operation string, err error), sendError func(*Exchange, error)) {
	start := time.Now()
	x := newExchange(g, writer, request)
	defer x.Memory.Release()

	operation := "preflight"
	isPreflight, err := g.Origins.apply(x)
	if !isPreflight {
		operation, err = dispatch(x)
	}
	if g.Origins != nil && x.Principal.Role != "" && !x.IsAnonymous {
		findConnectionState(x.Context).authorizationTime = time.Now()
	}
	isAborted := err != nil && x.isCommitted && !x.AcceptsLateError
	needsLinger := err != nil && x.hasLargeUnreadBody()
	if needsLinger {
		x.CloseAfterResponse()
	}
	if err != nil && !isAborted {
		x.EndTokenChecks()
		sendError(x, err)
	}
	x.commitResponse()
	g.auditRequest(x, operation, err)

	outcome := strconv.Itoa(x.Status)
	switch {
	case err == nil:
	case request.Context().Err() != nil:
		outcome = "canceled"
	case isAborted:
		outcome = "aborted"
		g.Logger.Warn("HTTP response aborted", "operation", operation, "name", x.Name, "error", err)
	case x.Status >= http.StatusInternalServerError && x.Status != http.StatusNotImplemented:
		g.Logger.Warn("HTTP request failed", "operation", operation, "name", x.Name, "error", err)
	}
	g.Metrics.Observe(operation, outcome, time.Since(start))
	if isAborted {
		panic(http.ErrAbortHandler)
	}
	if needsLinger {
		x.Memory.Release()
		x.lingerAndClose()
	}
}
