package ingest

// This file schedules one Sync for each run directory below a root (journal/many-runs.md).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxRecheckDelay bounds the time between two checks of a run that is stored or has failed.
const maxRecheckDelay = time.Hour

// RunsConfig describes a SyncRuns. Directory is the root, and the run at Directory/PATH gets the name Name/PATH.
// Marker is required. It and Filter are relative to each run, and the Path of a result is relative to the root.
type RunsConfig struct {
	SyncConfig
	// Pattern selects the run directories. It has one path.Match pattern for each level below the root.
	Pattern string
	// ParallelCount runs with a marker are stored at once. As many without one, the newest, are watched and staged.
	ParallelCount int
	// OnRunResult receives each outcome of a run that differs from its previous one. No call overlaps with one of OnResult.
	OnRunResult func(RunResult)
}

// RunResult is the outcome of an attempt to store a run.
type RunResult struct {
	// Path is relative to the root, with slashes.
	Path string `json:"run"`
	Name string `json:"name"`
	// Status is StatusEqual for a run that has not changed since this state directory recorded it as stored, if no loss was declared since
	// and the cluster knows no unreadable bytes.
	Status Status `json:"status"`
	Summary
	// Err says why the run is waiting or has failed.
	Err error `json:"-"`
}

// trackedRun is a run directory. While attempt is set, only its task uses files and the fields after it.
type trackedRun struct {
	path string
	info fs.FileInfo
	// rank is higher for a run that was found later, or in the same scan with a later modification time.
	rank int
	// isPresent is false if path led to no directory in the last scan.
	isPresent bool
	// isAwaitingMarker keeps a run from a pass until the next scan.
	isAwaitingMarker bool

	attempt    *runAttempt
	result     RunResult
	dueTime    time.Time
	retryDelay time.Duration
	// files is the digest of the tree for which result is final, or zero. losses has the cluster's digests from before that result.
	files  fingerprint
	losses string
	// scan is the tree at the last attempt. isStored means that result is a success, and isShrinking that files have been deleted since.
	scan                  treeScan
	isStored, isShrinking bool
	suspension            suspension
	// problems has the last reported error of each file.
	problems map[string]string
}

// runAttempt is one call of Sync.
type runAttempt struct {
	run        *trackedRun
	isWatching bool
	cancel     context.CancelFunc
	isCanceled bool

	// The task sets the fields below before it sends the attempt to runScheduler.finished.
	result RunResult
	// isUnchanged means that the tree is that of the previous result. hasStored means that Sync has succeeded.
	isUnchanged, hasStored bool
	scanDuration           time.Duration
}

// runScheduler is the state of one SyncRuns. Only the task of that call uses runs, attempts, queue, resumeTime and nextRank.
type runScheduler struct {
	RunsConfig
	finder   *runFinder
	runs     map[string]*trackedRun
	attempts map[*runAttempt]bool
	// queue has the runs that were due at the last scan, and have got no pass since.
	queue        []*trackedRun
	isSlotNeeded atomic.Bool
	// resumeTime is zero, or the latest dueTime of a suspended run. Only a single pass uses it.
	resumeTime     time.Time
	nextRank       int
	stopped        chan struct{}
	finished       chan *runAttempt
	losses, damage digestCache
	// reportMutex serializes OnResult and OnRunResult.
	reportMutex sync.Mutex
}

// SyncRuns stores each run directory below a root as Sync does, and a failure of one does not affect the others.
// Without IsWatching it makes one attempt for each, and fails if a run has failed or must wait. With IsWatching
// it also stores new runs and late files, and returns only if ctx ends or the cluster refuses the token.
func SyncRuns(ctx context.Context, config RunsConfig) error {
	s := &runScheduler{
		RunsConfig: config, runs: map[string]*trackedRun{}, attempts: map[*runAttempt]bool{}, finished: make(chan *runAttempt), stopped: make(chan struct{}),
	}
	if err := s.checkConfig(); err != nil {
		return err
	}
	// Watchers have slots of their own.
	if s.Copier.ShareCount = s.ParallelCount; s.IsWatching {
		s.Copier.ShareCount *= 2
	}
	if !s.IsDryRun {
		stopFlushing := s.startFlushing(ctx)
		defer stopFlushing()
	}
	if err := s.checkToken(ctx); err != nil {
		return err
	}
	defer s.stopAttempts()
	var nextScanTime time.Time
	for {
		if start := time.Now(); nextScanTime.IsZero() || s.IsWatching && !start.Before(nextScanTime) {
			if err := s.scanRoot(); err != nil && !s.IsWatching {
				return err
			} else if err != nil {
				s.finder.noticeOnce(fmt.Sprintf("waiting: %v", err))
			}
			s.startWatchers(ctx)
			s.queuePasses()
			nextScanTime = time.Now().Add(max(minScanInterval, min(scanPauseFactor*time.Since(start), maxStallPause)))
		}
		var scanTimer <-chan time.Time
		if passCount := s.startPasses(ctx); s.IsWatching {
			scanTimer = time.After(time.Until(nextScanTime))
		} else if passCount == 0 && !s.resumeTime.IsZero() {
			if err := sleep(ctx, time.Until(s.resumeTime)); err != nil {
				return err
			}
			s.resumeTime = time.Time{}
			s.queuePasses()
			continue
		} else if passCount == 0 {
			if err := s.checkRunResults(); err != nil {
				return err
			}
			return s.checkRunsStored(ctx)
		}
		select {
		case attempt := <-s.finished:
			attempt.isCanceled = attempt.isCanceled || ctx.Err() != nil
			if err := cmp.Or(s.finishAttempt(attempt), context.Cause(ctx)); err != nil {
				return err
			}
		case <-scanTimer:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// checkConfig finds at the start what would fail for every run.
func (s *runScheduler) checkConfig() error {
	if s.ParallelCount < 1 {
		return protocol.Errorf(protocol.InvalidArgument, "--parallel-runs is %d, expected at least 1", s.ParallelCount)
	}
	return withSyncer(s.SyncConfig, func(root *syncer) (err error) {
		s.Name = root.Name
		if s.finder, err = newRunFinder(s.RunsConfig, root.isTemporary); err != nil {
			return err
		}
		if root.gate.hasMarker() {
			root.warn(fmt.Errorf("%q itself has the marker; if it is one run, omit --runs", s.Directory))
		}
		return nil
	})
}

func (s *runScheduler) checkToken(ctx context.Context) error {
	return withSyncer(s.SyncConfig, func(root *syncer) error {
		if _, err := root.findLists(ctx); isTokenError(err) {
			return err
		}
		return nil
	})
}

func isTokenError(err error) bool {
	return errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrPermissionDenied)
}

// scanRoot adds the new runs, and drops those that have vanished.
func (s *runScheduler) scanRoot() error {
	found, err := s.finder.findRuns()
	if err != nil {
		return err
	}
	isPresent := map[string]bool{}
	for _, directory := range found {
		isPresent[directory.path] = true
		run := s.runs[directory.path]
		if run != nil && os.SameFile(run.info, directory.info) {
			continue
		}
		// A renamed run continues under its new name only.
		for attempt := range s.attempts {
			if os.SameFile(attempt.run.info, directory.info) {
				attempt.run.cancelAttempt()
			}
		}
		if run == nil {
			run = &trackedRun{path: directory.path, problems: map[string]string{}}
			s.runs[run.path] = run
		}
		run.info, run.rank = directory.info, s.nextRank
		run.dueTime, run.retryDelay = time.Time{}, 0
		s.nextRank++
	}
	for _, run := range s.runs {
		// A Sync follows a directory that was moved out of the root, and ends if that is deleted.
		if run.isPresent = isPresent[run.path]; run.isPresent || run.attempt != nil || s.finder.calls.covers(run.path) {
			continue
		}
		delete(s.runs, run.path)
		if run.result.Status == "" || run.result.Status == StatusWaiting {
			s.OnNotice(fmt.Sprintf("run %q was renamed, moved or deleted before it was stored", run.path))
		}
	}
	return nil
}

func (run *trackedRun) cancelAttempt() {
	if run.attempt != nil {
		run.attempt.isCanceled = true
		run.attempt.cancel()
	}
}

func (run *trackedRun) isDue() bool {
	return run.attempt == nil && run.isPresent && !run.dueTime.After(time.Now())
}

// startWatchers gives the newest runs without a marker a watching Sync, so that abandoned ones delay no staging.
// It postpones the others until the next scan. They lose only time, since no name precedes the marker.
func (s *runScheduler) startWatchers(ctx context.Context) {
	if !s.IsWatching {
		return
	}
	watcherCount := 0
	for _, run := range slices.SortedFunc(maps.Values(s.runs), func(a, b *trackedRun) int { return b.rank - a.rank }) {
		isWatched := run.attempt != nil && run.attempt.isWatching
		run.isAwaitingMarker = false
		if run.isDue() && run.files == (fingerprint{}) {
			var err error
			if run.isAwaitingMarker, err = s.lacksMarker(run); err != nil {
				run.isPresent = false
				s.finder.noticeOnce(fmt.Sprintf("waiting: run %v", err))
			}
		}
		if !isWatched && !run.isAwaitingMarker || s.finder.calls.covers(run.path) {
			continue
		}
		if watcherCount++; watcherCount > s.ParallelCount {
			run.cancelAttempt()
		} else if !isWatched {
			s.startAttempt(ctx, run, true)
		}
	}
}

// queuePasses finds the runs that are due, the longest waiting first.
func (s *runScheduler) queuePasses() {
	s.queue = nil
	for _, run := range s.runs {
		if run.isDue() && !run.isAwaitingMarker && (s.IsWatching || run.result.Status == "") {
			s.queue = append(s.queue, run)
		}
	}
	slices.SortFunc(s.queue, func(a, b *trackedRun) int { return cmp.Or(a.dueTime.Compare(b.dueTime), a.rank-b.rank) })
}

// startPasses starts a single pass for each queued run that finds a slot, and returns the number of occupied slots.
// Such a pass ends if its run must wait, so a file that stays open does not keep a slot. Nor does a hung mount.
func (s *runScheduler) startPasses(ctx context.Context) (passCount int) {
	for attempt := range s.attempts {
		if !attempt.isWatching && !s.finder.calls.covers(attempt.run.path) {
			passCount++
		}
	}
	s.isSlotNeeded.Store(passCount+len(s.queue) > s.ParallelCount)
	for ; len(s.queue) > 0 && passCount < s.ParallelCount; passCount++ {
		s.startAttempt(ctx, s.queue[0], false)
		s.queue = s.queue[1:]
	}
	return passCount
}

func (s *runScheduler) startAttempt(ctx context.Context, run *trackedRun, isWatching bool) {
	ctx, cancel := context.WithCancel(ctx)
	attempt := &runAttempt{run: run, isWatching: isWatching, cancel: cancel, result: run.result}
	run.attempt, s.attempts[attempt] = attempt, true
	go func() {
		defer cancel()
		s.storeRun(ctx, attempt)
		select {
		case s.finished <- attempt:
		case <-s.stopped:
		}
	}()
}

// stopAttempts abandons an attempt that is blocked in a hung mount.
func (s *runScheduler) stopAttempts() {
	defer close(s.stopped)
	for attempt := range s.attempts {
		attempt.run.cancelAttempt()
		if s.finder.calls.covers(attempt.run.path) {
			delete(s.attempts, attempt)
		}
	}
	for timeout := time.After(pathTimeout); len(s.attempts) > 0; {
		select {
		case attempt := <-s.finished:
			delete(s.attempts, attempt)
		case <-timeout:
			return
		}
	}
}

// finishAttempt reports the result and schedules the next attempt. It fails if that result applies to every run.
func (s *runScheduler) finishAttempt(attempt *runAttempt) error {
	run, result := attempt.run, attempt.result
	delete(s.attempts, attempt)
	run.attempt, run.isAwaitingMarker = nil, attempt.isWatching
	if quietStart := run.suspension.quietStart; !quietStart.IsZero() {
		run.dueTime = quietStart.Add(s.SettleTime)
		if run.dueTime.After(s.resumeTime) {
			s.resumeTime = run.dueTime
		}
		return nil
	}
	if isTokenError(result.Err) {
		return result.Err
	}
	if attempt.isCanceled && result.Err != nil {
		return nil
	}
	if result.Status != run.result.Status || fmt.Sprint(result.Err) != fmt.Sprint(run.result.Err) || attempt.hasStored {
		s.reportMutex.Lock()
		s.OnRunResult(result)
		s.reportMutex.Unlock()
	}
	run.result = result
	switch {
	case attempt.isUnchanged || result.Err == nil:
		// The checks of all such runs together take the share of a core that one watcher's scan takes.
		delay := scanPauseFactor * attempt.scanDuration * time.Duration(len(s.runs))
		run.dueTime = time.Now().Add(min(max(delay, minScanInterval), maxRecheckDelay))
		if result.Err == nil {
			run.retryDelay = 0
		}
		return nil
	case result.Status == StatusWaiting:
		run.retryDelay = min(max(2*run.retryDelay, minRetryDelay), maxRetryDelay)
	default:
		run.retryDelay = min(max(2*run.retryDelay, minRetryDelay), maxRecheckDelay)
	}
	run.dueTime = time.Now().Add(run.retryDelay)
	return nil
}

// checkRunResults fails if a run has failed or waits, or if there is none.
func (s *runScheduler) checkRunResults() error {
	if s.finder.listError != nil {
		return s.finder.listError
	}
	if len(s.runs) == 0 {
		return protocol.Errorf(protocol.NotFound, "%q has no directory that matches --run-pattern %q", s.Directory, s.Pattern)
	}
	for _, status := range []Status{StatusFailed, StatusWaiting} {
		var problems []error
		for _, path := range slices.Sorted(maps.Keys(s.runs)) {
			if result := s.runs[path].result; result.Status == status {
				problems = append(problems, result.Err)
			}
		}
		if len(problems) > 0 {
			return fmt.Errorf("%d of %d runs have the status %q, the first: %w", len(problems), len(s.runs), status, problems[0])
		}
	}
	return nil
}
