package batcher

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
func newNamedWrite(name string) *Write {
	item := batch.Item{Record: record.Record{Kind: record.KindAppend}, Payload: make([]byte, targetBatchBytes)}
	return &Write{Item: item, Waiter: namedWaiter{name: name}, Client: admission.ClientID(strings.ToLower(name)[0])}
}

func formatNames(writes []*Write) string {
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
			var queue writeQueue
			for name := range strings.FieldsSeq(testCase.submitted) {
				queue.push(newNamedWrite(name))
			}
			var batched, canceled []*Write
			if isSwept {
				queue.takeCanceled(&canceled)
			}
			for queue.countWrites() > 0 {
				batched = append(batched, queue.takeBatch(&canceled)...)
			}
			if actual := formatNames(batched); actual != testCase.expected || len(canceled) != len(strings.Fields(testCase.expectedCanceled)) {
				t.Errorf("%+v, swept=%t: batched %q and canceled %q", testCase, isSwept, actual, formatNames(canceled))
			}
			if queue.queuedBytes != 0 {
				t.Errorf("%+v, swept=%t: queue = %+v, expected it empty", testCase, isSwept, queue)
			}
		}
	}
}

// Each client sends its next write only after a later batch, as a receipt takes that long.
func TestClientWithSmallerWritesGetsEqualBytes(t *testing.T) {
	queue := writeQueue{backlog: backlog{creditBytes: record.MaxBlobBytes}}
	payload := make([]byte, record.MaxBlobBytes)
	sizes := []int{1 << 20, 1 << 20, 1 << 20, len(payload), len(payload), len(payload)}
	for index, sizeBytes := range sizes {
		write := newNamedWrite("aaabcd"[index:])
		write.Payload = payload[:sizeBytes]
		queue.push(write)
	}
	servedBytes := map[admission.ClientID]int{}
	var inFlight []*Write
	for range 1000 {
		batched := queue.takeBatch(nil)
		servedBytes[batched[0].Client] += len(batched[0].Payload)
		for _, write := range inFlight {
			queue.push(write)
		}
		inFlight = batched
	}
	if actual := float64(servedBytes['a']) / float64(servedBytes['b']); actual < 0.9 || actual > 1.1 {
		t.Errorf("served bytes = %v, expected equal ones", servedBytes)
	}
}

func TestNewClientsStarveNoOther(t *testing.T) {
	queue := writeQueue{backlog: backlog{creditBytes: 4 * targetBatchBytes}}
	const writeCount = 20
	for range writeCount {
		queue.push(newNamedWrite("a"))
	}
	servedCount := 0
	for index := range 50 * writeCount {
		write := newNamedWrite("new")
		write.Client = admission.NewConnectionID(uint64(index + 1))
		queue.push(write)
		if queue.takeBatch(nil)[0].Client == 'a' {
			servedCount++
		}
	}
	if clientCount := len(queue.backlog.queues); servedCount != writeCount || clientCount > 20*writeCount {
		t.Errorf("%d writes were served and %d clients are remembered, expected %d and few", servedCount, clientCount, writeCount)
	}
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
			b := &Batcher{config: Config{Runtime: platform.System{}, Log: idleLog{}}, largeBatchCount: testCase.largeBatchCount, smallLatency: testCase.smallLatency}
			b.lastSmallWriteTime = time.Now().Add(-testCase.sinceSmallWrite)
			b.commitRate.SizeBytes = windowSizeBytes
			if actual := b.hasRoomForLargeBatch(testCase.uncommittedBytes); actual != testCase.expected {
				t.Errorf("%+v: hasRoomForLargeBatch = %t", testCase, actual)
			}
		})
	}
}
