// Package metrics exports one server's status in the Prometheus format.
package metrics

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Collector converts a fresh protocol.ServerStatus to metrics on every scrape.
// It is safe for concurrent use.
//
// Every metric has the labels "server" and "chain". The chain is empty, which
// Prometheus treats as absent, while the server knows no projection.
type Collector struct {
	status            func() protocol.ServerStatus
	clusterMap        func() *cluster.Map
	certificateExpiry func() time.Time
}

// NewCollector returns a collector over status. clusterMap returns nil until the server has a map.
// certificateExpiry is nil if the server has no certificate.
func NewCollector(status func() protocol.ServerStatus, clusterMap func() *cluster.Map, certificateExpiry func() time.Time) *Collector {
	return &Collector{status: status, clusterMap: clusterMap, certificateExpiry: certificateExpiry}
}

// Describe implements prometheus.Collector. It sends nothing, which registers an
// unchecked collector: the set of metrics depends on the server's state.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *Collector) Collect(output chan<- prometheus.Metric) {
	status := c.status()
	s := scrape{output, prometheus.Labels{"server": status.Name, "chain": ""}}
	if status.Projection != nil {
		s.labels["chain"] = strconv.FormatUint(uint64(status.Projection.Chain), 10)
		s.addChain(&status)
		s.addSlots(c.clusterMap(), status.Projection.Chain)
	}
	s.addServer(&status)
	s.addMirror(status.Mirror)
	s.addCounters(status.Counters)
	s.addHistogram("append_duration_seconds", "Latency of the writes acknowledged as head.", status.AppendLatency)
	s.addHistogram("read_duration_seconds", "Latency of the reads served as tail.", status.ReadLatency)
	for _, pool := range status.Memory {
		s.addPool(pool)
	}
	for _, quota := range status.Quotas {
		s.addQuota(quota)
	}
	for _, disk := range status.Disks {
		s.addDisk(disk)
	}
	if c.certificateExpiry != nil {
		s.addGauge("certificate_expiry_timestamp_seconds", "Unix time at which the server's certificate expires.", float64(c.certificateExpiry().Unix()))
	}
}

// scrape emits the metrics of one Collect call.
type scrape struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) addChain(status *protocol.ServerStatus) {
	var repairingCount, provisionalCount int
	for _, member := range status.Projection.Members {
		if member.Repairing {
			repairingCount++
		}
	}
	for _, seal := range status.Projection.Seals {
		if !seal.IsFinal() {
			provisionalCount++
		}
	}
	s.addGauge("chain_epoch", "Latest epoch that the server knows.", float64(status.Projection.Epoch))
	s.addGauge("chain_members", "Members of that epoch, which is the number of copies of a new append.", float64(len(status.Projection.Members)))
	s.addGauge("chain_repairing_members", "Members of that epoch that are still being repaired.", float64(repairingCount))
	s.addGauge("chain_provisional_seals", "Earlier epochs whose length is not final.", float64(provisionalCount))
	s.addGauge("chain_stored_bytes", "Visible length of all of the chain's logs.", float64(status.StoredBytes))
}

// addSlots emits nothing if clusterMap lacks chain, because a zero silences the alerts about space.
func (s scrape) addSlots(clusterMap *cluster.Map, chain uint32) {
	if clusterMap == nil || int(chain) >= len(clusterMap.Chains) {
		return
	}
	slotCount := clusterMap.ListOwnedSlots()[chain].Length()
	s.addGauge("chain_slots", "Slots of object names and idempotency keys that the chain owns, of 65,536.", float64(slotCount))
}

func (s scrape) addServer(status *protocol.ServerStatus) {
	s.addGauge("serving", "1 if the server is an unsealed member of the latest epoch that it knows, and hears its other members.", convertBool(status.IsServing && !status.HasSilentMember))
	s.addGauge("full", "1 if the server has no space for blobs.", convertBool(status.IsFull))
	s.addGauge("alarms", "Conditions that need an operator; `chainstore status` prints them.", float64(len(status.Alarms)))
	s.addGauge("connections", "Open connections of the binary protocol.", float64(status.ConnectionCount))
	s.addGauge("cluster_map_version", "Version of the server's cluster map.", float64(status.MapVersion))
	if status.MissingBytes != nil {
		s.addGauge("missing_bytes", "Bytes of the chain's logs that are absent or damaged on this server.", float64(*status.MissingBytes))
	}
	if status.UnarchivedBytes != nil {
		s.addGauge("unarchived_bytes", "Committed bytes that are not in a pack yet.", float64(*status.UnarchivedBytes))
	}
}

func (s scrape) addCounters(counters protocol.Counters) {
	for _, counter := range []struct {
		name, help string
		value      uint64
	}{
		{"appends_total", "Writes acknowledged as head.", counters.Appends},
		{"appended_bytes_total", "Payload bytes acknowledged as head.", counters.AppendedBytes},
		{"reads_total", "Reads served as tail.", counters.Reads},
		{"read_bytes_total", "Bytes served as tail.", counters.ReadBytes},
		{"overloads_total", "Requests refused because a queue was full.", counters.Overloads},
		{"wedges_total", "Times that a request from a newer epoch wedged the server.", counters.Wedges},
		{"repaired_bytes_total", "Bytes fetched from peers for repair and for seals.", counters.RepairedBytes},
		{"scrubbed_bytes_total", "Bytes read and verified by scrubbing.", counters.ScrubbedBytes},
		{"archived_bytes_total", "Bytes of the logs moved into packs.", counters.ArchivedBytes},
		{"reused_segments_total", "Segments that have overwritten a spare file.", counters.ReusedSegments},
		{"checksum_errors_total", "Damage found by reads, transfers and scrubbing.", counters.ChecksumErrors},
		{"registry_requests_total", "Requests sent to the registry.", counters.RegistryRequests},
	} {
		s.output <- prometheus.MustNewConstMetric(s.describeMetric(counter.name, counter.help), prometheus.CounterValue, float64(counter.value))
	}
}

func (s scrape) addPool(pool admission.PoolStatus) {
	add := func(name, help string, valueType prometheus.ValueType, value float64) {
		s.output <- prometheus.MustNewConstMetric(s.describeMetric(name, help, "pool"), valueType, value, pool.Name)
	}
	add("pool_limit_bytes", "Size of a memory pool of requests or responses.", prometheus.GaugeValue, float64(pool.LimitBytes))
	add("pool_used_bytes", "Bytes of the pool that are in use.", prometheus.GaugeValue, float64(pool.UsedBytes))
	add("pool_waiting_bytes", "Bytes that queued requests need from the pool.", prometheus.GaugeValue, float64(pool.WaitingBytes))
	add("pool_refusals_total", "Times that the pool refused a request.", prometheus.CounterValue, float64(pool.RefusalCount))
}

func (s scrape) addDisk(disk protocol.DiskStatus) {
	class := "log"
	if disk.IsArchive {
		class = "archive"
	}
	addGauge := func(name, help string, value float64) {
		// A label value must be UTF-8, and a path need not be.
		s.output <- prometheus.MustNewConstMetric(s.describeMetric(name, help, "class", "disk", "path"), prometheus.GaugeValue, value,
			class, disk.ID, strings.ToValidUTF8(disk.Path, "\uFFFD"))
	}
	isUsable := disk.State == protocol.DiskHealthy || disk.State == protocol.DiskFull
	addGauge("disk_up", "0 if the disk has failed or is missing.", convertBool(isUsable))
	if isUsable {
		addGauge("disk_size_bytes", "Capacity of the disk's filesystem.", float64(disk.TotalBytes))
		addGauge("disk_available_bytes", "Free space of the disk's filesystem.", float64(disk.AvailableBytes))
	}
	if disk.ScrubAgeSeconds != nil {
		addGauge("disk_scrub_age_seconds", "Time since the disk's last complete scrub.", float64(*disk.ScrubAgeSeconds))
	}
}

func (s scrape) addHistogram(name, help string, histogram protocol.LatencyHistogram) {
	cumulativeCounts := make(map[float64]uint64, protocol.LatencyBucketCount)
	var totalCount uint64
	for index, count := range histogram.Buckets {
		totalCount += count
		// The last bucket has no upper bound, so it is the implicit +Inf bucket.
		if index < protocol.LatencyBucketCount-1 {
			cumulativeCounts[protocol.LatencyBucketBound(index).Seconds()] = totalCount
		}
	}
	s.output <- prometheus.MustNewConstHistogram(s.describeMetric(name, help), totalCount, histogram.Sum.Seconds(), cumulativeCounts)
}

func (s scrape) addGauge(name, help string, value float64) {
	s.output <- prometheus.MustNewConstMetric(s.describeMetric(name, help), prometheus.GaugeValue, value)
}

func (s scrape) describeMetric(name, help string, variableLabels ...string) *prometheus.Desc {
	return prometheus.NewDesc("chainstore_"+name, help, variableLabels, s.labels)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
