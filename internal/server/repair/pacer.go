package repair

import (
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
)

const (
	// A live write waits behind at most one chunk, which takes about chunkDuration.
	chunkDuration     = 4 * time.Millisecond
	minimumChunkBytes = 512 << 10
	maximumChunkBytes = 2 << 20
	// unpacedChunkBytes are for a copy that somebody waits for.
	unpacedChunkBytes = 4 << 20

	adjustmentInterval = 100 * time.Millisecond
	// A pause for the baseline lets the chunks in flight arrive for drainDuration, and then measures for adjustmentInterval.
	drainDuration = 30 * time.Millisecond
)

// pacer limits the rate at which background repair requests bytes, so that live appends stay fast.
// It is safe for concurrent use. A nil pacer does not limit.
type pacer struct {
	runtime platform.Runtime
	// sampleAppends returns the totals of the chain's head. It blocks.
	sampleAppends func() appendTotals

	// The holder of turn sleeps until nextRequestTime, which it guards, so concurrent copies share the rate.
	// It then passes pause, which runController holds while it measures the baseline.
	turn, pause     platform.Lock
	nextRequestTime time.Time

	// mutex guards the fields below. It follows turn and pause.
	mutex      sync.Mutex
	controller rateController
	// requestedBytes have passed since the last adjustment, and waitingCount requests have yet to.
	requestedBytes uint64
	waitingCount   int
	isControlled   bool
}

func newPacer(runtime platform.Runtime, sampleAppends func() appendTotals) *pacer {
	return &pacer{runtime: runtime, sampleAppends: sampleAppends, controller: rateController{bytesPerSecond: initialRate}}
}

func (p *pacer) selectChunkBytes() uint64 {
	if p == nil {
		return unpacedChunkBytes
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return computeChunkBytes(p.controller.bytesPerSecond)
}

func computeChunkBytes(rate float64) uint64 {
	return min(max(uint64(rate*chunkDuration.Seconds()), minimumChunkBytes), maximumChunkBytes) / batch.Alignment * batch.Alignment
}

// waitForTurn sleeps until the rate allows a request for sizeBytes.
func (p *pacer) waitForTurn(sizeBytes uint64) {
	if p == nil {
		return
	}
	p.withMutex(func() { p.waitingCount++ })
	p.turn.Acquire(p.runtime)
	defer p.turn.Release()
	// The credit makes up for late wakeups. A longer delay is a jump of the clock.
	now := p.runtime.Now()
	if delay := p.nextRequestTime.Sub(now); delay < -2*chunkDuration || delay > time.Second {
		p.nextRequestTime = now
	} else if delay > 0 {
		platform.Sleep(p.runtime, delay)
	}
	p.pause.Acquire(p.runtime)
	p.pause.Release()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextRequestTime = p.nextRequestTime.Add(time.Duration(float64(sizeBytes) / p.controller.bytesPerSecond * float64(time.Second)))
	p.waitingCount--
	p.requestedBytes += sizeBytes
	if !p.isControlled && p.requestedBytes >= minimumChunkBytes {
		p.isControlled = true
		p.runtime.Go(p.runController)
	}
}

func (p *pacer) withMutex(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}

// runController adjusts the rate until an interval has no request.
func (p *pacer) runController() {
	startTime := p.runtime.Now()
	previous := p.sampleAppends()
	for isControlled := true; isControlled; {
		platform.Sleep(p.runtime, adjustmentInterval)
		current := p.sampleAppends()
		meanLatency, isKnown := current.computeMeanLatencySince(previous)
		now := p.runtime.Now()
		var needsBaseline bool
		p.withMutex(func() {
			switch {
			case p.requestedBytes == 0:
				p.isControlled = p.waitingCount > 0
			case isKnown:
				needsBaseline = p.controller.adjustRate(now, meanLatency, float64(p.requestedBytes)/now.Sub(startTime).Abs().Seconds())
			default:
				p.controller.bytesPerSecond = min(p.controller.bytesPerSecond, blindRate)
			}
			p.requestedBytes = 0
			isControlled = p.isControlled
		})
		if needsBaseline {
			current = p.measureBaseline(previous.epoch)
		}
		previous, startTime = current, p.runtime.Now()
	}
}

// measureBaseline pauses repair, and returns the totals at the end of that. A change from epoch
// has delayed the appends, so the result is then discarded.
func (p *pacer) measureBaseline(epoch uint64) appendTotals {
	p.pause.Acquire(p.runtime)
	defer p.pause.Release()
	platform.Sleep(p.runtime, drainDuration)
	first := p.sampleAppends()
	platform.Sleep(p.runtime, adjustmentInterval)
	last := p.sampleAppends()
	if meanLatency, isKnown := last.computeMeanLatencySince(first); isKnown && last.epoch == epoch {
		p.withMutex(func() { p.controller.setBaseline(p.runtime.Now(), meanLatency) })
	}
	return last
}
