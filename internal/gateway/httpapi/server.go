// Package httpapi serves the HTTP interface of a server: files, named objects,
// metrics and the status page. It is a gateway over the Go client, so any server
// answers for the whole cluster.
package httpapi

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Config holds the dependencies of the HTTP interface.
type Config struct {
	*frontend.Gateway
	// Status returns the status of the local server.
	Status func() protocol.ServerStatus
	// ProbeRegistry is called once per scrape. It may be nil.
	ProbeRegistry metrics.RegistryProbe
	// ProbeRegistryNodes is also called once per scrape, and may be nil.
	ProbeRegistryNodes metrics.RegistryNodeProbe
	// VerifyToken is nil on a cluster without credentials, where every caller is an admin.
	VerifyToken func(token string) (access.Principal, error)
	// CertificateExpiry is nil on a cluster without credentials.
	CertificateExpiry func() time.Time
}

type handler struct {
	Config
	routes []route
	// metrics has the collectors that show every token the same.
	metrics      *prometheus.Registry
	scrapeCount  atomic.Int32
	statusPage   *statuspage.Page
	usageSurveys usageSurveyGroup
}

// NewHandler returns the handler for a server of config.Gateway.
func NewHandler(config Config) http.Handler { return newHandler(config) }

func newHandler(config Config) *handler {
	h := &handler{
		Config:     config,
		routes:     apiRoutes,
		statusPage: statuspage.New(config.Client),
		metrics:    prometheus.NewRegistry(),
	}
	h.metrics.MustRegister(
		config.ProbeRegistry,
		config.ProbeRegistryNodes,
		config.Metrics,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.Serve(writer, request, h.dispatchRequest, sendError)
}
