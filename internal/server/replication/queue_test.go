package replication

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// namedWaiter is canceled if its name is in upper case.
type namedWaiter struct {
	Waiter
	name string
}

func (w namedWaiter) IsCanceled() bool { return w.name != strings.ToLower(w.name) }

// newNamedWrite returns a write that fills a batch. The first letter of name is its client.
func newNamedWrite(name string) Write {
	item := batch.Item{Record: record.Record{Kind: record.KindAppend}, Payload: make([]byte, targetBatchBytes)}
	return Write{Item: item, Waiter: namedWaiter{name: name}, Client: admission.ClientID(strings.ToLower(name)[0])}
}

func formatNames(writes []Write) string {
	var names []string
	for _, write := range writes {
		names = append(names, write.Waiter.(namedWaiter).name)
	}
	return strings.Join(names, " ")
}

func TestClientsTakeTurnsInTheQueue(t *testing.T) {
	for _, testCase := range []struct{ submitted, expected, expectedCanceled string }{
		{"a1 b1 c1", "a1 b1 c1", ""},
		{"a1 a2 a3 a4 b1", "a1 a2 b1 a3 a4", ""},
		{"c1 a1 a2 a3 b1 b2 b3", "c1 a1 b1 a2 b2 a3 b3", ""},
		{"c1 A1 a2 A3 a4 b1", "c1 b1 a2 a4", "A1 A3"},
	} {
		for _, isSwept := range []bool{false, true} {
			queue := writeQueue{turns: newClientTurns(targetBatchBytes)}
			for name := range strings.FieldsSeq(testCase.submitted) {
				queue.push(newNamedWrite(name))
			}
			var batched, canceled []Write
			if isSwept {
				queue.takeCanceled(&canceled)
			}
			for len(queue.writes) > 0 {
				batched = append(batched, queue.takeBatch(&canceled)...)
			}
			if actual := formatNames(batched); actual != testCase.expected || len(canceled) != len(strings.Fields(testCase.expectedCanceled)) {
				t.Errorf("%+v, swept=%t: batched %q and canceled %q", testCase, isSwept, actual, formatNames(canceled))
			}
			if queue.queuedBytes != 0 || len(queue.turns.queuedBytes)+len(queue.turns.deferred) != 0 {
				t.Errorf("%+v, swept=%t: queue = %+v, expected it empty", testCase, isSwept, queue)
			}
		}
	}
}

// A retry that missed its deferred first attempt would store the blob twice.
func TestWaitForSubmittedCoversDeferredWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{Config: Config{Runtime: platform.System{}}}
		queue := &r.smallWrites
		queue.turns = newClientTurns(targetBatchBytes)
		const writeCount = 4
		for range writeCount {
			queue.push(newNamedWrite("a"))
		}
		result := make(chan error, 1)
		go func() { result <- r.WaitForSubmitted() }()
		for committedCount := range writeCount {
			synctest.Wait()
			if len(result) > 0 {
				t.Fatalf("WaitForSubmitted returned after %d commits, expected %d", committedCount, writeCount)
			}
			r.mutex.Lock()
			queue.lastCommitted = queue.takeBatch(nil)[0].sequence
			r.changed.Broadcast()
			r.mutex.Unlock()
		}
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

func TestSmallWritesNarrowTheWindowOfLargeOnes(t *testing.T) {
	const windowSizeBytes = 8 << 20
	for _, testCase := range []struct {
		sinceSmallWrite, smallLatency     time.Duration
		largeBatchCount, uncommittedBytes int
		expected                          bool
	}{
		{sharingDuration, 0, 1, 2 * windowSizeBytes, true},
		{sharingDuration, 0, 2, windowSizeBytes - 1, true},
		{sharingDuration, 0, 2, windowSizeBytes, false},
		{0, 0, 0, windowSizeBytes, true},
		{0, 0, 1, windowSizeBytes/4 - 1, true},
		{0, 0, 1, windowSizeBytes/4 + 1, false},
		{0, largeWindowDelay / 2, 1, windowSizeBytes - 1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &Replica{Config: Config{Runtime: platform.System{}}, largeBatchCount: testCase.largeBatchCount, smallLatency: testCase.smallLatency}
			r.lastSmallWriteTime = time.Now().Add(-testCase.sinceSmallWrite)
			r.commitRate.SizeBytes = windowSizeBytes
			if actual := r.hasRoomForLargeBatch(testCase.uncommittedBytes); actual != testCase.expected {
				t.Errorf("%+v: hasRoomForLargeBatch = %t", testCase, actual)
			}
		})
	}
}
