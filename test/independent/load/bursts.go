package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

const (
	overloadClientCount = 64
	// overloadDepth is the number of concurrent appends of one client.
	overloadDepth     = 16
	maxBurstBlobBytes = 256 << 10

	scanClientCount = 32
	slowClientCount = 24
	// slowBytesPerSecond is 1 Mbit/s.
	slowBytesPerSecond = 125_000
)

// Burst adds recorded requests to a running load. Its methods return when all have ended.
type Burst struct {
	Target   session.Target
	Recorder *history.Recorder[history.Operation]
	// Seed must differ from that of every other load and burst in the namespace.
	Seed uint64
	// AppendBytes is the total payload of an overload.
	AppendBytes int64
	// Duration is the time after which no scan or slow request starts.
	Duration time.Duration
}

// SendOverload sends plain, pinned and keyed appends with no delay, until AppendBytes are sent.
func (b *Burst) SendOverload(ctx context.Context) error {
	var sentBytes atomic.Int64
	return b.runWorkers(ctx, b.Target, overloadClientCount, func(ctx context.Context, w *worker) {
		for ctx.Err() == nil && sentBytes.Load() < b.AppendBytes {
			var group sync.WaitGroup
			for index := 0; index < overloadDepth && sentBytes.Load() < b.AppendBytes; index++ {
				request := w.newBurstAppend()
				sentBytes.Add(request.Payload.Size)
				group.Go(func() { w.session.Execute(request) })
			}
			group.Wait()
		}
	})
}

// ScanPrefixes reads whole prefixes of the mixed workload, most of whose blobs are archived.
func (b *Burst) ScanPrefixes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, b.Duration)
	defer cancel()
	return b.runWorkers(ctx, b.Target, scanClientCount, func(ctx context.Context, w *worker) {
		for w.sleep(ctx, streamInterval) {
			w.session.Execute(history.Operation{Kind: history.Cat, Interface: history.GoClient, Name: w.formatPrefix(w.random.Uint64N(prefixCount))})
		}
	})
}

// SendOverSlowLinks appends and reads blobs over throttled HTTP connections.
func (b *Burst) SendOverSlowLinks(ctx context.Context) error {
	if len(b.Target.HTTPEndpoints) == 0 {
		return fmt.Errorf("slow links need HTTP endpoints besides endpoints=%v", b.Target.Endpoints)
	}
	ctx, cancel := context.WithTimeout(ctx, b.Duration)
	defer cancel()
	target := b.Target
	target.HTTPBytesPerSecond = slowBytesPerSecond
	return b.runWorkers(ctx, target, slowClientCount, func(ctx context.Context, w *worker) {
		for w.sleep(ctx, streamInterval) {
			request := w.newBurstAppend()
			request.Interface = history.HTTP
			request.IsPinned = false
			if appended := w.session.Execute(request); appended.Outcome == history.OK {
				w.session.Execute(history.Operation{Kind: history.Read, Interface: history.HTTP, Range: appended.Receipt})
			}
		}
	})
}

func (b *Burst) runWorkers(ctx context.Context, target session.Target, workerCount int, runRole role) error {
	state := &shared{Options: Options{Target: target, Seed: b.Seed}, recorder: b.Recorder}
	var group sync.WaitGroup
	defer group.Wait()
	for index := range workerCount {
		w, err := state.newWorker(index)
		if err != nil {
			return err
		}
		group.Go(func() {
			defer w.session.Close()
			runRole(ctx, w)
		})
	}
	return nil
}

// newBurstAppend returns an append without a Writer, since its client sends others concurrently.
func (w *worker) newBurstAppend() history.Operation {
	request := history.Operation{
		Kind: history.Append, Interface: history.GoClient, Name: w.Target.BlobRoot() + "/bursts/" + w.name,
		Payload: payload.New(w.random, payload.MinSize+w.random.Int64N(maxBurstBlobBytes)),
	}
	switch w.random.IntN(4) {
	case 0:
		request.IsPinned = true
	case 1:
		request.Key = w.newName()
	}
	return request
}
