package statuspage

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// traffic is the load of a chain or of the cluster between two samples.
type traffic struct {
	Appends, Reads       flow
	RepairBytesPerSecond float64
}

// flow is the load of one kind of request.
type flow struct {
	PerSecond, BytesPerSecond float64
	latencyCounts             [protocol.LatencyBucketCount]uint64
}

// addServer adds the load between two reports of one server. It adds nothing if
// previous is nil or from another process, whose counters are unrelated.
func (t *traffic) addServer(previous, current *protocol.ServerStatus, interval time.Duration) {
	if previous == nil || previous.Incarnation != current.Incarnation {
		return
	}
	computeRate := func(before, after uint64) float64 { return float64(after-before) / interval.Seconds() }
	before, after := &previous.Counters, &current.Counters
	t.Appends.PerSecond += computeRate(before.Appends, after.Appends)
	t.Appends.BytesPerSecond += computeRate(before.AppendedBytes, after.AppendedBytes)
	t.Reads.PerSecond += computeRate(before.Reads, after.Reads)
	t.Reads.BytesPerSecond += computeRate(before.ReadBytes, after.ReadBytes)
	t.RepairBytesPerSecond += current.RepairBytesPerSecond
	for index := range protocol.LatencyBucketCount {
		t.Appends.latencyCounts[index] += current.AppendLatency.Buckets[index] - previous.AppendLatency.Buckets[index]
		t.Reads.latencyCounts[index] += current.ReadLatency.Buckets[index] - previous.ReadLatency.Buckets[index]
	}
}

// Percentile estimates a latency by interpolating within its bucket. It returns
// zero if there were no requests.
func (f flow) Percentile(percent float64) time.Duration {
	var totalCount float64
	for _, count := range f.latencyCounts {
		totalCount += float64(count)
	}
	rank := totalCount * percent / 100
	var lowerBound time.Duration
	for index, count := range f.latencyCounts {
		upperBound := protocol.LatencyBucketBound(index)
		if count > 0 && rank <= float64(count) {
			return lowerBound + time.Duration(float64(upperBound-lowerBound)*rank/float64(count))
		}
		rank -= float64(count)
		lowerBound = upperBound
	}
	return 0
}
