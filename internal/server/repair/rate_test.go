package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// modelChain is a chain whose appends take baseLatency/(1-utilization), where repair alone would saturate it at capacityRate.
type modelChain struct {
	baseLatency  time.Duration
	capacityRate float64
	// isSilent makes the head's totals unknown.
	isSilent bool

	totals        appendTotals
	sampleTime    time.Time
	repairedBytes uint64
}

func (c *modelChain) sampleAppends() appendTotals {
	const appendCount, maxUtilization = 100, 0.99
	if c.isSilent {
		return appendTotals{}
	}
	utilization := min(float64(c.repairedBytes)/(time.Since(c.sampleTime).Seconds()+1e-9)/c.capacityRate, maxUtilization)
	c.sampleTime, c.repairedBytes = time.Now(), 0
	c.totals.headName = "head"
	if c.baseLatency > 0 {
		c.totals.count += appendCount
		c.totals.latencySum += time.Duration(appendCount * float64(c.baseLatency) / (1 - utilization))
	}
	return c.totals
}

// measureRate returns the bytes per second that p allows a repair that could reach limitRate.
func (c *modelChain) measureRate(p *pacer, limitRate float64, duration time.Duration) float64 {
	var totalBytes uint64
	for start := time.Now(); time.Since(start) < duration; {
		sizeBytes := p.selectChunkBytes()
		p.waitForTurn(sizeBytes)
		p.withMutex(func() { c.repairedBytes += sizeBytes })
		totalBytes += sizeBytes
		time.Sleep(time.Duration(float64(sizeBytes) / limitRate * float64(time.Second)))
	}
	return float64(totalBytes) / duration.Seconds()
}

func TestRateFollowsTheLatencyOfAppends(t *testing.T) {
	const limitRate = 4e9
	// The latency is 1.5 times its baseline at a third of the capacity.
	for _, testCase := range []struct {
		name          string
		chain, later  modelChain
		lowest, limit float64
	}{
		{"no appends", modelChain{}, modelChain{}, 0.95 * limitRate, 1.01 * limitRate},
		{"spare capacity", modelChain{baseLatency: time.Millisecond, capacityRate: 100e9}, modelChain{baseLatency: time.Millisecond, capacityRate: 100e9}, 0.9 * limitRate, 1.01 * limitRate},
		{"one core", modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 300e6}, modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 300e6}, 75e6, 130e6},
		{"no capacity", modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 1e6}, modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 1e6}, 0.9 * minimumRate, 1.05 * minimumRate},
		{"appends begin", modelChain{}, modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 900e6}, 240e6, 380e6},
		{"appends end", modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 300e6}, modelChain{}, 0.95 * limitRate, 1.01 * limitRate},
		{"latency rises without repair", modelChain{baseLatency: time.Millisecond, capacityRate: 100e9}, modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 100e9}, 0.9 * limitRate, 1.01 * limitRate},
		{"latency falls", modelChain{baseLatency: 40 * time.Millisecond, capacityRate: 900e6}, modelChain{baseLatency: 4 * time.Millisecond, capacityRate: 900e6}, 240e6, 380e6},
		{"silent head", modelChain{}, modelChain{isSilent: true}, 0.95 * blindRate, 1.05 * blindRate},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, p := &testCase.chain, newPacer(platform.System{}, nil)
				p.sampleAppends = func() (totals appendTotals) {
					p.withMutex(func() { totals = c.sampleAppends() })
					return totals
				}
				c.measureRate(p, limitRate, 5*time.Second)
				p.withMutex(func() {
					c.baseLatency, c.capacityRate, c.isSilent = testCase.later.baseLatency, testCase.later.capacityRate, testCase.later.isSilent
				})
				c.measureRate(p, limitRate, 8*time.Second)
				if actual := c.measureRate(p, limitRate, 10*time.Second); actual < testCase.lowest || actual > testCase.limit {
					t.Errorf("rate = %.3g bytes/s, expected %.3g to %.3g", actual, testCase.lowest, testCase.limit)
				}
				// The bubble fails if the controller outlasts the repair.
				time.Sleep(time.Second)
			})
		})
	}
}

func TestBaselineAcrossAnEpochChangeIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &modelChain{baseLatency: time.Millisecond, capacityRate: 1e9, totals: appendTotals{epoch: 2}}
		p := newPacer(platform.System{}, c.sampleAppends)
		for previousEpoch, expected := range []time.Duration{0, 0, time.Millisecond} {
			p.measureBaseline(uint64(previousEpoch))
			if actual := p.controller.baseline; actual != expected {
				t.Errorf("baseline in epoch 2 after epoch %d = %v, expected %v", previousEpoch, actual, expected)
			}
		}
	})
}

func TestTotalsOfDifferentProcessesGiveNoLatency(t *testing.T) {
	earlier := appendTotals{headName: "a", incarnation: 1, count: 10, latencySum: time.Second}
	for _, later := range []appendTotals{{}, {"b", 1, 0, 20, 2 * time.Second}, {"a", 2, 0, 20, 2 * time.Second}} {
		if actual, isKnown := later.computeMeanLatencySince(earlier); isKnown {
			t.Errorf("latency from %+v to %+v = %v, expected it to be unknown", earlier, later, actual)
		}
	}
}
