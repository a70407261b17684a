package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Requests is a prometheus.Collector of HTTP requests. It is safe for concurrent use.
type Requests struct {
	counts    *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// NewRequests returns an empty collector.
func NewRequests() *Requests {
	return &Requests{
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "chainstore_http_requests_total",
			Help: `HTTP requests by outcome: a status code, "aborted" in mid-body, or "canceled" by the caller.`,
		}, []string{"operation", "outcome"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "chainstore_http_request_duration_seconds",
			Help:    "Time from the request header to the end of the response.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 10),
		}, []string{"operation"}),
	}
}

// Observe records one request. operation and outcome must come from small fixed sets.
func (r *Requests) Observe(operation, outcome string, duration time.Duration) {
	r.counts.WithLabelValues(operation, outcome).Inc()
	r.durations.WithLabelValues(operation).Observe(duration.Seconds())
}

// Describe implements prometheus.Collector.
func (r *Requests) Describe(output chan<- *prometheus.Desc) {
	r.counts.Describe(output)
	r.durations.Describe(output)
}

// Collect implements prometheus.Collector.
func (r *Requests) Collect(output chan<- prometheus.Metric) {
	r.counts.Collect(output)
	r.durations.Collect(output)
}
