package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/client/placement"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// generationOperationCount is the number of operations after which the workload
// moves to new prefixes, keys and object names, which keeps listings short.
const generationOperationCount = 1000

// WorkloadConfig describes a Workload.
type WorkloadConfig struct {
	Runtime platform.Runtime
	// Prefix starts every prefix and object name. Nothing else may write under it.
	Prefix string
	// MaxBlobBytes bounds a payload, and most are far smaller. Zero means 256 KiB.
	MaxBlobBytes uint64
	// Interval is the mean delay between two operations of one Run call.
	Interval time.Duration
}

// Workload issues random operations of every kind. Its clients share what they
// learn, so they read each other's receipts and race for ranges, keys and names.
// It is safe for concurrent use.
type Workload struct {
	config WorkloadConfig
	// salt makes the payload of an idempotency key a function of that key.
	salt uint64

	mutex          sync.Mutex
	operationCount int
	// blobs and reservations are the receipts so far, oldest first.
	blobs, reservations []Descriptor
	// unconfirmed holds the ranges of the writes without a receipt.
	unconfirmed []Descriptor
	// latestEpochs holds, by chain, the highest epoch in a receipt.
	latestEpochs map[uint32]uint64
	objectNames  map[string]bool
}

// NewWorkload returns a workload that has issued no operation.
func NewWorkload(config WorkloadConfig) *Workload {
	config.MaxBlobBytes = cmp.Or(config.MaxBlobBytes, 256<<10)
	return &Workload{config: config, salt: config.Runtime.Uint64(), latestEpochs: map[uint32]uint64{}, objectNames: map[string]bool{}}
}

// Run issues one operation at a time through c until ctx ends. The last one runs
// to completion, so that its result is in the history.
func (w *Workload) Run(ctx context.Context, c *Client) {
	const errorDelay = 10 * time.Millisecond
	runtime := w.config.Runtime
	worker := worker{Workload: w, client: c, random: rand.New(rand.NewPCG(runtime.Uint64(), runtime.Uint64()))}
	for ctx.Err() == nil {
		operationCtx := context.WithoutCancel(ctx)
		// Half of the reads go to a random member, and the client chooses for the others.
		if number := int(runtime.Uint64() % (2 * placement.ReaderCount)); number < placement.ReaderCount {
			operationCtx = placement.WithReader(operationCtx, number)
		}
		o := worker.issueOperation(operationCtx)
		w.learnResult(&o)
		delay := time.Duration(worker.random.ExpFloat64() * float64(w.config.Interval))
		if o.Error == protocol.Unavailable || o.Error == protocol.WrongEpoch || o.Error == protocol.Overloaded {
			delay += errorDelay
		}
		if delay > 0 {
			runtime.NewSignal().Wait(ctx, delay)
		}
	}
}

func (w *Workload) learnResult(o *Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operationCount++
	switch {
	case o.Kind == KindPutObject:
		w.objectNames[o.Name] = true
	case o.Kind == KindWrite && o.Error != "":
		w.unconfirmed = append(w.unconfirmed, Descriptor{Name: o.Name, Offset: o.Offset, Length: o.Length})
	case o.Error != "":
	case o.Kind == KindReserve:
		w.reservations = append(w.reservations, o.Result)
	case o.Kind == KindAppend || o.Kind == KindWrite:
		w.blobs = append(w.blobs, o.Result)
	}
	if file, err := protocol.ParseFileName(o.Result.Name); err == nil {
		w.latestEpochs[file.Chain] = max(w.latestEpochs[file.Chain], file.Epoch.Number)
	}
}

// formatDirectory returns the prefix of the files or the objects of the current generation.
func (w *Workload) formatDirectory(class string) string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return fmt.Sprintf("%s/%s/%d", w.config.Prefix, class, w.operationCount/generationOperationCount)
}
