package ingest

// This file makes finished runs durable on the instrument, whether or not they have a slot and a cluster to be stored with.

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

// startFlushing is markerGate.startFlushing for all runs. One flush of the root covers them, because none is behind a link.
func (s *runScheduler) startFlushing(ctx context.Context) (stop func()) {
	finder := *s.finder
	finder.notices, finder.onNotice = map[string]bool{}, func(string) {}
	return startFlushTask(ctx, s.flushRoot, func() bool {
		found, _ := finder.findRuns() // The scheduler's own scan reports the error.
		// The newest run is the likeliest.
		for _, directory := range slices.Backward(found) {
			if stored, _ := s.storedRuns.Load(directory.path); stored != nil && os.SameFile(stored.(fs.FileInfo), directory.info) {
				continue
			}
			if !s.lacksMarker(&trackedRun{path: directory.path}) {
				return true
			}
		}
		return false
	})
}

func (s *runScheduler) flushRoot() {
	if root, err := transfer.OpenTree(s.Directory); err == nil {
		defer root.Close()
		root.Flush(func(string) bool { return false })
	}
}

// startFlushTask calls flush about every probeInterval while hasMarker.
func startFlushTask(ctx context.Context, flush func(), hasMarker func() bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for interval := probeInterval; sleep(ctx, interval) == nil; {
			start := time.Now()
			isDue := hasMarker()
			interval = max(probeInterval, computeGatePause(start))
			if isDue {
				flush()
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
