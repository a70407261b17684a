package httpapi

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/gateway/statuspage"
	"github.com/rivenmoor/chainstore/internal/monitoring/metrics"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// serveHealth tells a load balancer whether this server can route requests, which
// does not depend on its own chain. It needs no token, so it reveals nothing else.
func (h *handler) serveHealth(x *exchange) error {
	clusterMap := h.ClusterMap()
	if clusterMap == nil {
		return x.sendJSON(http.StatusServiceUnavailable, protocol.Errorf(protocol.Unavailable, "the server has no cluster map yet"))
	}
	// A client's cache uses it to separate the objects of different clusters.
	x.Header.Set("X-Cluster-Id", clusterMap.ClusterID)
	return x.sendJSON(http.StatusOK, map[string]string{"status": "ok"})
}

// maxScrapeCount bounds the concurrent scrapes, which bypass admission.
const maxScrapeCount = 16

// serveMetrics omits the quotas outside the token's scopes, including that of the lab above an instrument.
func (h *handler) serveMetrics(x *exchange) error {
	defer h.scrapeCount.Add(-1)
	if h.scrapeCount.Add(1) > maxScrapeCount {
		return protocol.Errorf(protocol.Unavailable, "%d scrapes are in progress", maxScrapeCount)
	}
	getStatus := func() protocol.ServerStatus {
		status := h.Status()
		status.Quotas = slices.DeleteFunc(slices.Clone(status.Quotas), func(quota protocol.QuotaStatus) bool { return !x.Principal.CoversName(quota.Name) })
		return status
	}
	scoped := prometheus.NewRegistry()
	scoped.MustRegister(metrics.NewCollector(getStatus, h.ClusterMap, h.CertificateExpiry))
	promhttp.HandlerFor(prometheus.Gatherers{scoped, h.metrics}, promhttp.HandlerOpts{}).ServeHTTP(responseAdapter{x}, x.Request)
	return nil
}

// responseAdapter lets an http.Handler answer through an exchange.
type responseAdapter struct{ *exchange }

func (a responseAdapter) Header() http.Header    { return a.exchange.Header }
func (a responseAdapter) WriteHeader(status int) { a.Status = status }

func (h *handler) serveStatusPage(x *exchange) error {
	page, err := h.renderStatusPage(x)
	if err != nil {
		return err
	}
	return x.sendPage(page)
}

func (x *exchange) sendPage(page []byte) error {
	x.Header.Set("Content-Security-Policy", statuspage.Policy)
	// The Back button shows a stored page without revalidation, and its script would take it for current.
	x.Header.Set("Cache-Control", "no-store")
	return x.SendBody(htmlContentType, page)
}

func (h *handler) renderStatusPage(x *exchange) ([]byte, error) {
	if !x.query.Has("chain") {
		return h.statusPage.RenderOverview(x.Principal.Scopes)
	}
	chain, err := x.parseQueryInteger("chain", 0, cluster.MaxChainCount-1)
	if err != nil {
		return nil, err
	}
	if err := x.Memory.GrowTo(chainPageBytes); err != nil {
		return nil, err
	}
	return h.statusPage.RenderChain(x.Context, int(chain), x.Principal.Scopes)
}
