package batcher

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

func TestBatchDelayFollowsTheCommitLatency(t *testing.T) {
	const millisecond = time.Millisecond
	for _, testCase := range []struct {
		name                        string
		latency                     time.Duration
		writesPerSecond, batchCount int
		expected                    time.Duration
	}{
		{"tmpfs", millisecond / 4, 4000, 0, 3 * millisecond / 4},
		{"SSD", millisecond, 4000, 0, 3 * millisecond},
		{"hard disk", 20 * millisecond, 4000, 0, maxLinger},
		{"no other write is expected", millisecond, 100, 0, 0},
		{"full pipeline on an SSD", millisecond, 4000, pipelineDepth, minPaceInterval},
		{"full pipeline on a hard disk", 24 * millisecond, 4000, pipelineDepth, 3 * millisecond},
	} {
		now := time.Unix(1000, 0)
		b := &builder{Batcher: &Batcher{smallLatency: testCase.latency, window: make([]pendingBatch, testCase.batchCount)}, lastSmallBatchTime: now}
		b.writers.writeCount = testCase.writesPerSecond / int(time.Second/countingInterval)
		b.smallWrites.push(&Write{ArrivalTime: now})
		if actual := b.computeBatchDelay(now); actual != testCase.expected {
			t.Errorf("%s: delay = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

// A write can be canceled only while it is queued.
func TestOverdueChainGetsNoBatchBeyondThePipeline(t *testing.T) {
	const latency = time.Hour
	for age, expected := range map[time.Duration]bool{latency: true, overdueMultiple * latency: false} {
		b := &Batcher{config: Config{Runtime: platform.System{}, Log: idleLog{}}, smallLatency: latency, window: make([]pendingBatch, pipelineDepth)}
		b.commitRate.SizeBytes = 1 << 20
		b.window[0].acceptedAt = b.config.Runtime.Now().Add(-age)
		b.smallWrites.push(&Write{})
		if actual := b.isReady(&b.smallWrites, true); actual != expected {
			t.Errorf("oldest batch is %v old: isReady = %t, expected %t", age, actual, expected)
		}
	}
}

func TestBatchStartsWithItsShareOfTheUncommittedWrites(t *testing.T) {
	for _, testCase := range []struct {
		queuedCount, uncommittedCount int
		expected                      bool
	}{
		{minShareWrites - 1, 0, false},
		{minShareWrites, 0, true},
		{minShareWrites, (minShareWrites + 1) * shareDivisor, false},
		{minShareWrites + 1, (minShareWrites + 1) * shareDivisor, true},
	} {
		b := &Batcher{config: Config{Runtime: platform.System{}, Log: idleLog{}}, smallLatency: time.Hour, window: make([]pendingBatch, pipelineDepth)}
		b.commitRate.SizeBytes = 1 << 20
		b.window[0].acceptedAt = b.config.Runtime.Now()
		b.uncommittedWriteCount = testCase.uncommittedCount
		for range testCase.queuedCount {
			b.smallWrites.push(&Write{})
		}
		if actual := b.isReady(&b.smallWrites, false); actual != testCase.expected {
			t.Errorf("%+v: isReady = %t", testCase, actual)
		}
	}
}
