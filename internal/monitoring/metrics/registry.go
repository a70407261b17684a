package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// registryProbeTimeout covers an election, and is well below Prometheus's default scrape timeout.
const registryProbeTimeout = 2 * time.Second

// RegistryProbe returns the state of one registry node, or an error if it finds no quorum.
type RegistryProbe func(timeout time.Duration) (protocol.RegistryNode, error)

// Describe implements prometheus.Collector. It sends nothing, because the set of
// metrics depends on the registry's state.
func (RegistryProbe) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. A nil probe exports nothing.
func (probe RegistryProbe) Collect(output chan<- prometheus.Metric) {
	if probe == nil {
		return
	}
	node, err := probe(registryProbeTimeout)
	s := scrape{output: output}
	s.addGauge("registry_quorum", "1 if the registry answered a linearizable read during this scrape.", convertBool(err == nil))
	if err != nil {
		return
	}
	s.addGauge("registry_full", "1 if the registry has reached its quota and refuses writes.", convertBool(node.IsFull))
	s.addGauge("registry_size_bytes", "Size of the database of the registry node that answered.", float64(node.SizeBytes))
	if node.QuotaBytes > 0 {
		s.addGauge("registry_quota_bytes", "Size at which that node refuses writes.", float64(node.QuotaBytes))
	}
}
