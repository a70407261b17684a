package batcher

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// deferringRuntime collects its tasks, so that a test chooses their order.
type deferringRuntime struct {
	platform.System
	tasks []func()
}

func (r *deferringRuntime) Go(task func()) { r.tasks = append(r.tasks, task) }

func (r *deferringRuntime) takeRandomTask(random *rand.Rand) func() {
	index := random.IntN(len(r.tasks))
	task := r.tasks[index]
	r.tasks = slices.Delete(r.tasks, index, index+1)
	return task
}

// copyFixture is a Log that checks each batch like a successor. It has no lock, since calls of AppendBatch must not overlap.
type copyFixture struct {
	idleLog
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	runtime  deferringRuntime
	builder  *builder
	waiters  []*payloadWaiter
	isSealed atomic.Bool
	end      uint64
}

func newCopyFixture(t *testing.T, seed uint64) *copyFixture {
	f := &copyFixture{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
	config := newIdleBatcher().config
	config.Runtime, config.Log, config.InlineCopyBytes = &f.runtime, f, batch.Alignment
	f.builder = newBuilder(New(config))
	return f
}

func (f *copyFixture) IsSealed() bool { return f.isSealed.Load() }

func (f *copyFixture) AppendBatch(built *batch.Batch, storage *buffer.Buffer, _ time.Time) {
	defer storage.Release()
	if f.IsSealed() {
		return
	}
	runtime.Gosched()
	if _, err := batch.Decode(built.Bytes, f.builder.log, f.end); err != nil {
		f.t.Errorf("seed=%d: %v", f.seed, err)
	}
	f.end = built.Range().End
}

func (f *copyFixture) seal() {
	f.isSealed.Store(true)
	f.builder.FailWrites()
}

func (f *copyFixture) buildRandomBatch() {
	var writes []*Write
	for range 1 + f.random.IntN(4) {
		payload := bytes.Repeat([]byte{byte(1 + f.random.IntN(255))}, 1+f.random.IntN(2*batch.Alignment))
		waiter := &payloadWaiter{payload: payload}
		item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "prefix", Length: uint64(len(payload))}, Payload: payload}
		item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(payload)
		writes = append(writes, &Write{Item: item, Waiter: waiter})
		f.waiters = append(f.waiters, waiter)
	}
	f.builder.buildBatch(writes, &f.builder.smallWrites)
}

// expectOneResultEach expects that every write was completed once, with expected.
func (f *copyFixture) expectOneResultEach(expected error) {
	for index, waiter := range f.waiters {
		if len(waiter.results) != 1 || !errors.Is(waiter.results[0], expected) || errors.Is(waiter.results[0], ErrUnlogged) {
			f.t.Fatalf("seed=%d: write %d has the results %v, expected only %v", f.seed, index, waiter.results, expected)
		}
	}
}

// payloadWaiter overwrites its payload once it may, as the next user of the buffer would.
type payloadWaiter struct {
	idleWaiter
	payload []byte
	results []error
}

func (w *payloadWaiter) ReleasePayload() { clear(w.payload) }

func (w *payloadWaiter) Complete(_ *record.Entry, err error) {
	w.ReleasePayload()
	w.results = append(w.results, err)
}

// runRandomSchedule builds 20 batches, and starts their tasks in a random order. It seals the log after sealIndex batches.
func (f *copyFixture) runRandomSchedule(sealIndex int, startTask func(func())) {
	for index := range 20 {
		if index == sealIndex {
			f.seal()
		}
		f.buildRandomBatch()
		for len(f.runtime.tasks) > 0 && f.random.IntN(3) == 0 {
			startTask(f.runtime.takeRandomTask(f.random))
		}
	}
	for len(f.runtime.tasks) > 0 {
		startTask(f.runtime.takeRandomTask(f.random))
	}
}

// checkSchedules calls check after each of many schedules, whose tasks run in turn for an even seed and concurrently for an odd one.
func checkSchedules(t *testing.T, sealIndex int, check func(*copyFixture)) {
	for seed := range uint64(200) {
		f := newCopyFixture(t, seed)
		var group sync.WaitGroup
		f.runRandomSchedule(sealIndex, func(task func()) {
			group.Go(task)
			if seed%2 == 0 {
				group.Wait()
			}
		})
		group.Wait()
		check(f)
	}
}

func TestBatchesReachTheLogCompleteAndInOrder(t *testing.T) {
	checkSchedules(t, -1, func(f *copyFixture) {
		if f.end != f.builder.offset {
			t.Fatalf("seed=%d: the log ends at offset %d, expected %d", f.seed, f.end, f.builder.offset)
		}
		receipts := f.builder.Commit(f.end, f.end, time.Now())
		receipts.Send(&f.runtime)
		for _, task := range f.runtime.tasks {
			task()
		}
		f.expectOneResultEach(nil)
	})
}

func TestSealDuringCopiesFailsEachWriteOnce(t *testing.T) {
	checkSchedules(t, 10, func(f *copyFixture) {
		f.seal()
		f.expectOneResultEach(ErrSealed)
	})
}
