package metrics

import (
	"slices"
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
	s.addGauge("registry_quorum", "1 if the registry answered a linearizable read of the cluster map during this scrape.", convertBool(err == nil))
	if err != nil {
		return
	}
	s.addGauge("registry_full", "1 if the registry has reached its quota and refuses writes.", convertBool(node.IsFull))
	s.addGauge("registry_size_bytes", "Size of the database of the registry node that answered.", float64(node.SizeBytes))
	if node.QuotaBytes > 0 {
		s.addGauge("registry_quota_bytes", "Size at which that node refuses writes.", float64(node.QuotaBytes))
	}
}

// RegistryNodeProbe returns the state of each registry node, or nothing if other servers examine them.
type RegistryNodeProbe func(timeout time.Duration) []protocol.RegistryNode

// Describe implements prometheus.Collector, like that of RegistryProbe.
func (RegistryNodeProbe) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector. A nil probe exports nothing.
func (probe RegistryNodeProbe) Collect(output chan<- prometheus.Metric) {
	if probe == nil {
		return
	}
	nodes := probe(registryProbeTimeout)
	for index, node := range nodes {
		// A repeated series would fail the scrape.
		if slices.ContainsFunc(nodes[:index], func(other protocol.RegistryNode) bool { return other.Name == node.Name }) {
			continue
		}
		s := scrape{output, prometheus.Labels{"node": node.Name}}
		isUp := node.Role == "voter" && !node.IsLeaderless && !node.IsEmpty && !node.HasDifferentKeys && node.CertificateError == ""
		s.addGauge("registry_node_up", "1 if the node votes, has the data of the others, and has a valid certificate.", convertBool(isUp))
		if !node.CertificateExpiry.IsZero() {
			s.addGauge("registry_certificate_expiry_timestamp_seconds", "Unix time at which the node's certificate expires.", float64(node.CertificateExpiry.Unix()))
		}
	}
}
