package ingest

// This file makes an instrument's files durable, whether or not the cluster can be reached. A directory entry
// may become durable long before its file's data, and after a power loss what is left would get a permanent name.

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

// startFlushing flushes the tree while its files may get names: always, or else while the marker exists.
func (s *syncer) startFlushing(ctx context.Context) (stop func()) {
	var nextSearchTime time.Time
	return startFlushTask(ctx, func() {
		start := time.Now()
		if start.Before(nextSearchTime) {
			return
		}
		if s.gate == nil || s.gate.findMarker() {
			s.flushTree()
		} else {
			nextSearchTime = time.Now().Add(computeGatePause(start))
		}
	})
}

func (r *run) flushTree() {
	if err := r.tree.Flush(r.Filter.isBelowExcludedDirectory); err != nil {
		r.warn(explainFlushError(err))
	}
}

// explainFlushError is for a warning. A failure would not help: the kernel reports the error only once, does not
// say which file it concerns, and may have the only right copy of that file in its cache, for a short time.
func explainFlushError(err error) error {
	return fmt.Errorf("the local disk has failed to write, so any recent file may have lost bytes before it is stored: %w", err)
}

// isBelowExcludedDirectory is also true if entryPath itself is an excluded directory.
func (f Filter) isBelowExcludedDirectory(entryPath string) bool {
	return entryPath != "." && (f.excludesDirectory(entryPath) || f.isBelowExcludedDirectory(path.Dir(entryPath)))
}

// startFlushing flushes all runs, since any of them may get a marker or a late file. None is behind a link.
// Each mount has a task of its own, which nothing waits for, because it may hang.
func (s *runScheduler) startFlushing(ctx context.Context) (stop func()) {
	var activeMounts sync.Map
	var warning sync.Once
	flush := func(isExcluded func(mountPoint string) bool) {
		root, err := transfer.OpenTree(s.Directory)
		if err != nil {
			return // The scan reports it.
		}
		defer root.Close()
		if err := root.Flush(isExcluded); err != nil {
			warning.Do(func() { s.OnNotice("warning: " + explainFlushError(err).Error()) })
		}
	}
	return startFlushTask(ctx, func() {
		flush(func(mountPoint string) bool {
			if !s.selectsMount(mountPoint) {
				return true
			}
			if _, isActive := activeMounts.LoadOrStore(mountPoint, true); !isActive {
				go func() {
					defer activeMounts.Delete(mountPoint)
					flush(func(other string) bool { return other != mountPoint })
				}()
			}
			return true
		})
	})
}

// selectsMount reports whether the mount at mountPoint may have a selected file of a run.
func (s *runScheduler) selectsMount(mountPoint string) bool {
	names := strings.Split(mountPoint, "/")
	for index, segment := range s.finder.segments {
		if index == len(names) {
			return true
		}
		if isMatch, _ := path.Match(segment, names[index]); !isMatch && segment != names[index] { // The pattern is valid.
			return false
		}
	}
	return !s.Filter.isBelowExcludedDirectory(path.Join(".", path.Join(names[len(s.finder.segments):]...)))
}

// startFlushTask calls flush with pauses of probeInterval.
func startFlushTask(ctx context.Context, flush func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for sleep(ctx, probeInterval) == nil {
			flush()
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
