// Package httpapi serves the HTTP interface of a server: files, named objects,
// metrics and the status page. It is a gateway over the Go client, so any server
// answers for the whole cluster.
//
// Tools give some answers a meaning that hides a failure: zarr turns 404 into
// zeros, and fsspec turns 416 into empty bytes. Hence 404 and 416 are sent only
// with proof, the status line waits for the first bytes of the body, and a later
// failure aborts the connection.
package httpapi

import (
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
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

// Config holds the dependencies of the HTTP interface.
type Config struct {
	// Client acts for every caller, so it must be allowed to read and write every name.
	// BulkClient does the same for large transfers, on connections that no small request shares.
	Client, BulkClient *client.Client
	// Admission is that of the local server.
	Admission *admission.Controller
	// Status returns the status of the local server.
	Status func() protocol.ServerStatus
	// ProbeRegistry is called once per scrape. It may be nil.
	ProbeRegistry metrics.RegistryProbe
	// ClusterMap returns the local server's map, or nil until it has one.
	ClusterMap func() *cluster.Map
	// VerifyToken is nil on a cluster without credentials, where every caller is an admin.
	VerifyToken func(token string) (access.Principal, error)
	// CertificateExpiry is nil on a cluster without credentials.
	CertificateExpiry func() time.Time
	Logger            *slog.Logger
}

// NewServer returns an HTTP/1.1 server. The caller supplies TLS, and a listener from Listen.
func NewServer(config Config) *http.Server {
	// HTTP/2 would add flow-control buffers that admission does not cover.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           newHandler(config),
		Protocols:         &protocols,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		// net/http logs each failed TLS handshake, which any unauthenticated client can cause.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
}

type handler struct {
	Config
	routes         []route
	stallTimeout   time.Duration
	crossOrigin    *http.CrossOriginProtection
	requestMetrics *metrics.Requests
	metricsHandler http.Handler
	statusPage     *statuspage.Page
}

func newHandler(config Config) *handler {
	h := &handler{
		Config:         config,
		routes:         apiRoutes,
		stallTimeout:   defaultStallTimeout,
		crossOrigin:    http.NewCrossOriginProtection(),
		requestMetrics: metrics.NewRequests(),
		statusPage:     statuspage.New(config.Client),
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		metrics.NewCollector(config.Status, config.CertificateExpiry),
		config.ProbeRegistry,
		h.requestMetrics,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	h.metricsHandler = promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 16})
	return h
}

// selectClient returns the client for a transfer of sizeBytes.
func (h *handler) selectClient(sizeBytes int64) *client.Client {
	if sizeBytes > admission.SmallBytes {
		return h.BulkClient
	}
	return h.Client
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	start := time.Now()
	x := newExchange(writer, request, h.stallTimeout, h.Admission)
	defer x.memory.release()

	operation, err := h.dispatchRequest(x)
	isAborted := err != nil && x.isCommitted
	x.finishResponse(err)

	outcome := strconv.Itoa(x.status)
	switch {
	case err == nil:
	case request.Context().Err() != nil:
		outcome = "canceled"
	case isAborted:
		outcome = "aborted"
		h.Logger.Warn("HTTP response aborted", "operation", operation, "name", x.name, "error", err)
	case x.status >= http.StatusInternalServerError:
		h.Logger.Warn("HTTP request failed", "operation", operation, "name", x.name, "error", err)
	}
	h.requestMetrics.Observe(operation, outcome, time.Since(start))
	if isAborted {
		panic(http.ErrAbortHandler)
	}
}
