package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Statistics describes the operations that ended in an interval. Latencies are
// those of successful operations. A megabyte is 1,000,000 bytes.
type Statistics struct {
	Seconds            float64 `json:"duration_s"`
	Appends            uint64  `json:"appends"`
	AppendedBytes      uint64  `json:"appended_bytes"`
	AppendsPerSecond   float64 `json:"appends_per_s"`
	MegabytesPerSecond float64 `json:"mb_per_s"`
	// DegradedAppends have a receipt with fewer than 3 copies.
	DegradedAppends uint64 `json:"degraded_appends"`

	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
	// Small blobs have at most 64 KiB.
	SmallP99Milliseconds  float64 `json:"small_p99_ms"`
	SmallP999Milliseconds float64 `json:"small_p999_ms"`
	SmallMaxMilliseconds  float64 `json:"small_max_ms"`
	// MaxGapMilliseconds is the longest time in which no client got a receipt.
	MaxGapMilliseconds float64 `json:"max_gap_ms"`

	Reads                  uint64  `json:"reads"`
	ReadsPerSecond         float64 `json:"reads_per_s"`
	ReadMegabytesPerSecond float64 `json:"read_mb_per_s"`
	ReadP50Milliseconds    float64 `json:"read_p50_ms"`
	ReadP99Milliseconds    float64 `json:"read_p99_ms"`
	ReadP999Milliseconds   float64 `json:"read_p999_ms"`
	ReadMaxMilliseconds    float64 `json:"read_max_ms"`

	Errors uint64 `json:"errors"`
}

const (
	meterShardCount = 32
	maxLatency      = time.Hour
	fullCopyCount   = 3
)

// latencyHistogram counts durations in microseconds, with 3 significant digits.
type latencyHistogram struct{ *hdrhistogram.Histogram }

func newLatencyHistogram() latencyHistogram {
	return latencyHistogram{hdrhistogram.New(1, maxLatency.Microseconds(), 3)}
}

func (h latencyHistogram) record(latency time.Duration) {
	_ = h.RecordValue(min(latency, maxLatency).Microseconds()) // The value is in range.
}

func (h latencyHistogram) milliseconds(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

// tally accumulates operations. It is not safe for concurrent use.
type tally struct {
	tallyCounters
	small, large, reads latencyHistogram
}

type tallyCounters struct {
	appendedBytes, readBytes, degradedAppends, errors uint64
	maxGap                                            time.Duration
}

func newTally() *tally {
	return &tally{small: newLatencyHistogram(), large: newLatencyHistogram(), reads: newLatencyHistogram()}
}

// moveTo adds t to destination and clears t.
func (t *tally) moveTo(destination *tally) {
	destination.appendedBytes += t.appendedBytes
	destination.readBytes += t.readBytes
	destination.degradedAppends += t.degradedAppends
	destination.errors += t.errors
	destination.maxGap = max(destination.maxGap, t.maxGap)
	t.tallyCounters = tallyCounters{}
	for from, to := range map[latencyHistogram]latencyHistogram{t.small: destination.small, t.large: destination.large, t.reads: destination.reads} {
		to.Merge(from.Histogram)
		from.Reset()
	}
}

func (t *tally) summarize(elapsed time.Duration) Statistics {
	appends := newLatencyHistogram()
	appends.Merge(t.small.Histogram)
	appends.Merge(t.large.Histogram)
	seconds := max(elapsed, time.Microsecond).Seconds()
	return Statistics{
		Seconds:                seconds,
		Appends:                uint64(appends.TotalCount()),
		AppendedBytes:          t.appendedBytes,
		AppendsPerSecond:       float64(appends.TotalCount()) / seconds,
		MegabytesPerSecond:     float64(t.appendedBytes) / 1e6 / seconds,
		DegradedAppends:        t.degradedAppends,
		P50Milliseconds:        appends.milliseconds(50),
		P99Milliseconds:        appends.milliseconds(99),
		P999Milliseconds:       appends.milliseconds(99.9),
		MaxMilliseconds:        appends.milliseconds(100),
		SmallP99Milliseconds:   t.small.milliseconds(99),
		SmallP999Milliseconds:  t.small.milliseconds(99.9),
		SmallMaxMilliseconds:   t.small.milliseconds(100),
		MaxGapMilliseconds:     float64(t.maxGap.Microseconds()) / 1000,
		Reads:                  uint64(t.reads.TotalCount()),
		ReadsPerSecond:         float64(t.reads.TotalCount()) / seconds,
		ReadMegabytesPerSecond: float64(t.readBytes) / 1e6 / seconds,
		ReadP50Milliseconds:    t.reads.milliseconds(50),
		ReadP99Milliseconds:    t.reads.milliseconds(99),
		ReadP999Milliseconds:   t.reads.milliseconds(99.9),
		ReadMaxMilliseconds:    t.reads.milliseconds(100),
		Errors:                 t.errors,
	}
}

// meter measures a timed interval. It is safe for concurrent use.
type meter struct {
	start time.Time
	// lastReceipt is the time of the latest receipt, as a duration since start.
	lastReceipt atomic.Int64
	// shards hold the operations since the last sample.
	shards [meterShardCount]meterShard

	mutex      sync.Mutex
	total      *tally
	lastSample time.Time
}

type meterShard struct {
	sync.Mutex
	*tally
	_ [48]byte // Each shard has its own cache line.
}

func newMeter() *meter {
	m := &meter{total: newTally()}
	for index := range m.shards {
		m.shards[index].tally = newTally()
	}
	m.start = time.Now()
	m.lastSample = m.start
	return m
}

func (m *meter) lockShard(connection int) *meterShard {
	shard := &m.shards[connection%meterShardCount]
	shard.Lock()
	return shard
}

// advanceLastReceipt returns the time between the previous receipt and this one.
func (m *meter) advanceLastReceipt(end time.Time) time.Duration {
	for current := int64(end.Sub(m.start)); ; {
		previous := m.lastReceipt.Load()
		if current <= previous || m.lastReceipt.CompareAndSwap(previous, current) {
			return time.Duration(current - previous)
		}
	}
}

func (m *meter) recordAppend(connection, sizeBytes, copies int, scheduled, end time.Time) {
	gap := m.advanceLastReceipt(end)
	shard := m.lockShard(connection)
	defer shard.Unlock()
	shard.appendedBytes += uint64(sizeBytes)
	shard.maxGap = max(shard.maxGap, gap)
	if copies < fullCopyCount {
		shard.degradedAppends++
	}
	if sizeBytes <= smallBlobBytes {
		shard.small.record(end.Sub(scheduled))
	} else {
		shard.large.record(end.Sub(scheduled))
	}
}

func (m *meter) recordRead(connection int, sizeBytes int64, latency time.Duration) {
	shard := m.lockShard(connection)
	defer shard.Unlock()
	shard.readBytes += uint64(sizeBytes)
	shard.reads.record(latency)
}

func (m *meter) recordError(connection int) {
	shard := m.lockShard(connection)
	defer shard.Unlock()
	shard.errors++
}

// sample returns the statistics since the previous sample and since the start,
// both up to end. The gap that is still open at end counts.
func (m *meter) sample(end time.Time) (sinceSample, sinceStart Statistics) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	interval := newTally()
	interval.maxGap = max(0, end.Sub(m.start)-time.Duration(m.lastReceipt.Load()))
	for index := range m.shards {
		shard := m.lockShard(index)
		shard.moveTo(interval)
		shard.Unlock()
	}
	sinceSample = interval.summarize(end.Sub(m.lastSample))
	interval.moveTo(m.total)
	m.lastSample = end
	return sinceSample, m.total.summarize(end.Sub(m.start))
}
