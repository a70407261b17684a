package repair

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/server/replication"
)

const (
	// minimumRate, in bytes per second, guarantees that repair finishes under any load.
	minimumRate = 48 << 20
	initialRate = 256 << 20
	maximumRate = 4 << 30
	// A live write waits behind at most one chunk, which takes about chunkDuration.
	chunkDuration     = 4 * time.Millisecond
	minimumChunkBytes = 512 << 10
	maximumChunkBytes = 8 << 20

	// The rate falls while the mean commit latency exceeds latencyFactor times its
	// baseline plus latencyMargin, and rises otherwise.
	adjustmentInterval = 100 * time.Millisecond
	latencyFactor      = 2.0
	latencyMargin      = 300 * time.Microsecond
	// Repair pauses for adjustmentInterval once per baselineInterval to measure the baseline.
	baselineInterval = 3 * time.Second
	speedInterval    = time.Second
)

// pacer adapts the speed of background repair to the latency of live appends.
// It is safe for concurrent use. A nil pacer does not limit.
type pacer struct {
	runtime platform.Runtime
	epochs  Epochs

	// chunkBytes follows rate.
	chunkBytes atomic.Uint64

	// turn guards the fields below, and is held during the sleep, so that concurrent copies share the rate.
	turn                   platform.Lock
	rate                   float64
	baseline               time.Duration
	baselineAt, adjustedAt time.Time
	nextChunkAt            time.Time
	sampled                replication.Progress
	sampledBytes           uint64

	mutex      sync.Mutex
	speed      float64
	speedSince time.Time
	speedBytes uint64
}

func (p *pacer) selectChunkBytes() uint64 {
	if p == nil {
		return maximumChunkBytes / 2
	}
	return max(p.chunkBytes.Load(), minimumChunkBytes)
}

func computeChunkBytes(rate float64) uint64 {
	return min(max(uint64(rate*chunkDuration.Seconds()), minimumChunkBytes), maximumChunkBytes) / batch.Alignment * batch.Alignment
}

// waitAfter accounts for a copied chunk and sleeps as long as the rate requires.
func (p *pacer) waitAfter(sizeBytes uint64) {
	if p == nil {
		return
	}
	p.recordSpeed(sizeBytes)
	p.turn.Acquire(p.runtime)
	defer p.turn.Release()
	now := p.runtime.Now()
	p.sampledBytes += sizeBytes
	if p.rate == 0 {
		p.rate = initialRate
	}
	elapsed := now.Sub(p.adjustedAt)
	switch {
	case p.sampledBytes < minimumChunkBytes:
	case now.Sub(p.baselineAt) >= baselineInterval:
		p.measureBaseline()
	case elapsed >= adjustmentInterval:
		achieved := float64(p.sampledBytes) / elapsed.Seconds()
		latency := p.sampleLatency()
		switch {
		case latency == 0:
			p.rate *= 2
		case p.baseline == 0:
			p.baselineAt = time.Time{} // Live load has started since the baseline.
		case latency > time.Duration(latencyFactor*float64(p.baseline))+latencyMargin:
			p.rate = 0.85 * min(p.rate, 1.5*achieved)
		default:
			p.rate *= 1.15
		}
		p.rate = min(max(p.rate, minimumRate), maximumRate)
	}
	p.chunkBytes.Store(computeChunkBytes(p.rate))
	now = p.runtime.Now()
	if now.Sub(p.nextChunkAt).Abs() > 2*chunkDuration {
		p.nextChunkAt = now
	}
	p.nextChunkAt = p.nextChunkAt.Add(time.Duration(float64(sizeBytes) / p.rate * float64(time.Second)))
	if delay := p.nextChunkAt.Sub(now); delay > 0 {
		platform.Sleep(p.runtime, delay)
	}
}

func (p *pacer) measureBaseline() {
	if p.sampleLatency() == 0 {
		p.baseline = 0
	} else {
		platform.Sleep(p.runtime, adjustmentInterval)
		p.baseline = p.sampleLatency()
	}
	p.baselineAt = p.runtime.Now()
}

// sampleLatency returns the mean commit latency since the previous call, or zero
// if this server committed nothing. Outside the epoch the live load is not
// measurable, so the rate is held at initialRate.
func (p *pacer) sampleLatency() time.Duration {
	previous := p.sampled
	p.sampled = replication.Progress{}
	p.sampledBytes = 0
	p.adjustedAt = p.runtime.Now()
	if replica := p.epochs.View().Replica; replica != nil {
		p.sampled = replica.Progress()
	} else {
		p.rate = initialRate / 2
	}
	if p.sampled.CommitCount <= previous.CommitCount {
		return 0
	}
	return max(p.sampled.CommitLatencySum-previous.CommitLatencySum, 0) / time.Duration(p.sampled.CommitCount-previous.CommitCount)
}

func (p *pacer) recordSpeed(sizeBytes uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.runtime.Now()
	if p.speedSince.IsZero() {
		// The time that these bytes took is unknown, so the interval starts after them.
		p.speedSince = now
		return
	}
	p.speedBytes += sizeBytes
	if elapsed := now.Sub(p.speedSince); elapsed >= speedInterval {
		p.speed = float64(p.speedBytes) / elapsed.Seconds()
		p.speedSince = now
		p.speedBytes = 0
	}
}

// resetSpeed follows a pass without progress. Neither its bytes nor the pause after it count for the speed.
func (p *pacer) resetSpeed() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.speed, p.speedSince, p.speedBytes = 0, time.Time{}, 0
}

func (p *pacer) measureSpeed() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runtime.Now().Sub(p.speedSince) > 3*speedInterval {
		return 0
	}
	return p.speed
}
