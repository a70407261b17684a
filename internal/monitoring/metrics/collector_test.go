package metrics

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var metricNamePattern = regexp.MustCompile(`chainstore_[a-z_]+`)

func newDegradedStatus() protocol.ServerStatus {
	status := protocol.ServerStatus{
		Name:      "s",
		IsServing: true,
		Projection: cluster.NewProjection(cluster.Configuration{
			Chain:   4,
			Epoch:   9,
			Members: []cluster.Member{{Name: "s"}, {Name: "t"}, {Name: "u", Repairing: true}},
			Seals:   []cluster.Seal{{Epoch: 7, PendingMembers: []string{"u"}}, {Epoch: 8}},
		}),
		Quotas:          []protocol.QuotaStatus{{Quota: cluster.Quota{Name: "lab", Bytes: 100, BytesPerSecond: 10}, UsedBytes: 90}},
		MissingBytes:    new(uint64(4096)),
		UnarchivedBytes: new(uint64(8192)),
		Alarms:          []string{"conflicting histories"},
		Disks: []protocol.DiskStatus{
			{ID: "a", Path: "/data/\"\xff", State: protocol.DiskHealthy, TotalBytes: 100, AvailableBytes: 30, ScrubAgeSeconds: new(uint64(60))},
			{ID: "b", Path: "/b", State: protocol.DiskMissing, IsArchive: true},
		},
		Mirror:   &protocol.MirrorStatus{Lag: &protocol.MirrorLag{UnmirroredBytes: 4096, Seconds: 2}, MirrorHealth: protocol.MirrorHealth{AuditTime: time.Unix(1, 0)}},
		Counters: protocol.Counters{Appends: 6, ChecksumErrors: 2},
	}
	status.AppendLatency.Buckets[0] = 1
	status.AppendLatency.Buckets[3] = 2
	status.AppendLatency.Buckets[protocol.LatencyBucketCount-1] = 3
	status.AppendLatency.Sum = 90 * time.Second
	return status
}

// gatherText returns the text exposition of status and of one HTTP request.
func gatherText(t *testing.T, status protocol.ServerStatus, certificateExpiry func() time.Time) string {
	t.Helper()
	requests := NewRequests()
	requests.Observe("append", "201", time.Millisecond)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(NewCollector(func() protocol.ServerStatus { return status }, getClusterMap, certificateExpiry), requests, RegistryProbe(probeRegistry), RegistryNodeProbe(probeRegistryNodes))
	families, err := registry.Gather()
	if err != nil {
		t.Fatalf("Gather: %v", err)
	}
	var text strings.Builder
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			t.Fatalf("format %s: %v", family.GetName(), err)
		}
	}
	return text.String()
}

func probeRegistry(time.Duration) (protocol.RegistryNode, error) {
	return protocol.RegistryNode{SizeBytes: 70, QuotaBytes: 80}, nil
}

func probeRegistryNodes(time.Duration) []protocol.RegistryNode {
	voter := protocol.RegistryNode{Name: "r0", Role: "voter", CertificateExpiry: time.Unix(3000, 0)}
	return []protocol.RegistryNode{voter, voter, {Name: "r1", Role: "voter", CertificateError: "expired"}}
}

// getClusterMap returns 8 chains of 8,192 slots. Chain 4 has handed 192 of its slots over.
func getClusterMap() *cluster.Map {
	clusterMap := cluster.NewMap("test", make([][]cluster.Server, 8))
	start := clusterMap.Chains[4].Slots.Start
	clusterMap.Handovers = []cluster.Handover{{Chain: 4, Grants: []cluster.Grant{{SlotRange: cluster.SlotRange{Start: start, End: start + 192}}}}}
	return clusterMap
}

func getExpiry() time.Time { return time.Unix(2000, 0) }

func TestCollectorExportsStatus(t *testing.T) {
	actual := gatherText(t, newDegradedStatus(), getExpiry)
	for _, expected := range []string{
		`chainstore_serving{chain="4",server="s"} 1`,
		`chainstore_chain_epoch{chain="4",server="s"} 9`,
		`chainstore_chain_members{chain="4",server="s"} 3`,
		`chainstore_chain_repairing_members{chain="4",server="s"} 1`,
		`chainstore_chain_provisional_seals{chain="4",server="s"} 1`,
		`chainstore_chain_slots{chain="4",server="s"} 8000`,
		`chainstore_missing_bytes{chain="4",server="s"} 4096`,
		`chainstore_alarms{chain="4",server="s"} 1`,
		`chainstore_appends_total{chain="4",server="s"} 6`,
		`chainstore_checksum_errors_total{chain="4",server="s"} 2`,
		`chainstore_disk_available_bytes{chain="4",class="log",disk="a",path="/data/\"` + "\uFFFD" + `",server="s"} 30`,
		`chainstore_unarchived_bytes{chain="4",server="s"} 8192`,
		`chainstore_disk_up{chain="4",class="archive",disk="b",path="/b",server="s"} 0`,
		`chainstore_append_duration_seconds_bucket{chain="4",server="s",le="0.0005"} 1`,
		`chainstore_append_duration_seconds_bucket{chain="4",server="s",le="0.001"} 3`,
		`chainstore_append_duration_seconds_bucket{chain="4",server="s",le="8.192"} 3`,
		`chainstore_append_duration_seconds_bucket{chain="4",server="s",le="+Inf"} 6`,
		`chainstore_append_duration_seconds_sum{chain="4",server="s"} 90`,
		`chainstore_certificate_expiry_timestamp_seconds{chain="4",server="s"} 2000`,
		`chainstore_registry_size_bytes 70`,
		`chainstore_registry_node_up{node="r0"} 1`,
		`chainstore_registry_node_up{node="r1"} 0`,
		`chainstore_registry_certificate_expiry_timestamp_seconds{node="r0"} 3000`,
		`chainstore_registry_quota_bytes 80`,
		`chainstore_http_requests_total{operation="append",outcome="201"} 1`,
	} {
		if !strings.Contains(actual, "\n"+expected+"\n") {
			t.Errorf("exposition lacks %s", expected)
		}
	}
}

// A zero would read as "nothing missing" or "expired in 1970".
func TestCollectorOmitsUnknownValues(t *testing.T) {
	actual := gatherText(t, protocol.ServerStatus{Name: "spare"}, nil)
	for _, name := range []string{"chainstore_missing_bytes", "chainstore_unarchived_bytes", "chainstore_chain_", "chainstore_certificate_"} {
		if strings.Contains(actual, name) {
			t.Errorf("a spare without credentials exports %s", name)
		}
	}
}

func TestCollectorOmitsSlotsOfAChainThatTheMapLacks(t *testing.T) {
	status := protocol.ServerStatus{Projection: cluster.NewProjection(cluster.Configuration{Chain: 8, Epoch: 1})}
	if actual := gatherText(t, status, nil); strings.Contains(actual, "chainstore_chain_slots") {
		t.Error("chain 8 exports chainstore_chain_slots, although the map has chains 0 to 7")
	}
}

func TestAlertRulesNameOnlyExportedMetrics(t *testing.T) {
	exported := metricNamePattern.FindAllString(gatherText(t, newDegradedStatus(), getExpiry), -1)
	referenced := findMetricNames(t, "../../../deploy/alerts.yml")
	if len(referenced) == 0 {
		t.Fatal("the alert rules name no metric")
	}
	for _, name := range referenced {
		if !slices.Contains(exported, name) {
			t.Errorf("the alert rules name %s, which is not exported", name)
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	documented := findMetricNames(t, "../../../docs/monitoring.md")
	for line := range strings.Lines(gatherText(t, newDegradedStatus(), getExpiry)) {
		if name := metricNamePattern.FindString(line); strings.HasPrefix(line, "# TYPE") && !slices.Contains(documented, name) {
			t.Errorf("docs/monitoring.md lacks %s", name)
		}
	}
}

func findMetricNames(t *testing.T, path string) []string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return metricNamePattern.FindAllString(string(text), -1)
}
