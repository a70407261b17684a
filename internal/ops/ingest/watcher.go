package ingest

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/fsnotify/fsnotify"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

const (
	// The background scan pauses scanPauseFactor times as long as it works, so it needs 2.5% of a core.
	scanPauseFactor = 40
	scanBatchCount  = 1000
	// maxScanPause applies to a network filesystem, where a scan waits instead of working.
	maxScanPause    = time.Second
	minScanInterval = 2 * time.Second
	// maxStallPause bounds the other pauses that are a multiple of an elapsed time, which may include a stall of the filesystem.
	maxStallPause = 10 * time.Second
	// The content scan may pause one second longer for each contentBytesPerSecond of a file.
	contentBytesPerSecond = 10 << 20

	// These bound the memory of the notifications, here and in the kernel.
	maxWatchCount = 100_000
	maxDirtyCount = 100_000
)

// treeWatcher finds new and changed files. A slow, endless scan finds all of them. Notifications
// only make that faster, since a network filesystem sends none and a local one may drop some.
// A nil treeWatcher does nothing.
type treeWatcher struct {
	*follower
	// notifier is nil except on Linux, and if the kernel has refused one.
	notifier *fsnotify.Watcher
	stop     context.CancelFunc
	// collector drains the notifier until that is closed, because its Add and Close wait for a blocked event.
	tasks, collector sync.WaitGroup

	watchMutex sync.Mutex
	watched    map[string]struct{}
	// dirty has the paths with events, and is true for those that were created. "." requests a full scan.
	dirty map[string]bool
}

func (f *follower) newTreeWatcher() *treeWatcher {
	scoped := *f
	w := &treeWatcher{follower: &scoped, watched: map[string]struct{}{}, dirty: map[string]bool{}}
	scoped.ctx, w.stop = context.WithCancel(f.ctx)
	// On macOS a watch takes a descriptor for each file. On Windows it holds a directory open,
	// so that the instrument could not rename the parent.
	if runtime.GOOS != "linux" {
		return w
	}
	var err error
	if w.notifier, err = fsnotify.NewWatcher(); err != nil {
		w.noticeScanOnly(err)
	} else {
		w.collector.Go(w.collectEvents)
	}
	return w
}

func (w *treeWatcher) noticeScanOnly(cause error) {
	w.watchNotice.Do(func() {
		w.config.OnNotice(fmt.Sprintf("file notifications are incomplete, so a scan will find some changes later: %v", cause))
	})
}

// start follows the first scan.
func (w *treeWatcher) start() {
	if w != nil {
		w.tasks.Go(w.scanRepeatedly)
		w.tasks.Go(w.visitDirtyPaths)
	}
}

func (w *treeWatcher) close() {
	w.stop()
	w.tasks.Wait()
	if w.notifier != nil {
		w.notifier.Close()
	}
	w.collector.Wait()
}

// watchDirectory precedes each listing of path, because the directory may have been replaced.
func (w *treeWatcher) watchDirectory(path string) {
	if w == nil || w.notifier == nil {
		return
	}
	w.watchMutex.Lock()
	if len(w.watched) < maxWatchCount {
		w.watched[path] = struct{}{}
	}
	_, isWatched := w.watched[path]
	w.watchMutex.Unlock()
	if !isWatched {
		w.noticeScanOnly(fmt.Errorf("there are over %d directories", maxWatchCount))
	} else if err := w.notifier.Add(w.tree.LocalPath(path)); err != nil && !isIncomplete(err) {
		w.noticeScanOnly(err)
	}
}

func (w *treeWatcher) collectEvents() {
	for {
		// An error means that events were lost.
		event := fsnotify.Event{Name: w.tree.Root, Op: fsnotify.Create}
		var isOpen bool
		var err error
		select {
		case event, isOpen = <-w.notifier.Events:
		case err, isOpen = <-w.notifier.Errors:
		}
		if !isOpen {
			return
		}
		if err != nil {
			w.noticeScanOnly(err)
		}
		localPath, err := filepath.Rel(w.tree.Root, event.Name)
		path := filepath.ToSlash(localPath)
		w.watchMutex.Lock()
		if err != nil || len(w.dirty) >= maxDirtyCount {
			w.dirty["."] = true
		} else {
			w.dirty[path] = w.dirty[path] || event.Has(fsnotify.Create)
		}
		if event.Has(fsnotify.Remove) || event.Has(fsnotify.Rename) {
			delete(w.watched, path)
		}
		w.watchMutex.Unlock()
	}
}

func (w *treeWatcher) visitDirtyPaths() {
	for sleep(w.ctx, tickInterval) == nil {
		w.watchMutex.Lock()
		dirty := w.dirty
		w.dirty = map[string]bool{}
		w.watchMutex.Unlock()
		for path, isCreated := range dirty {
			if !isCreated && w.tree.Stat(path).IsDirectory {
				continue
			}
			for entry := range w.walk(path, w.watchDirectory, nil) {
				if !w.visit(entry) {
					return
				}
			}
		}
	}
}

// visit returns false once the watcher has stopped.
func (w *treeWatcher) visit(entry transfer.Entry) bool {
	w.observe(entry, min(w.config.SettleTime/4, probeInterval))
	return w.ctx.Err() == nil
}

func (w *treeWatcher) scanRepeatedly() {
	var stepCount int
	var isScanningContent bool
	var batchStart time.Time
	pause := func(minPause time.Duration) error {
		err := sleep(w.ctx, max(min(scanPauseFactor*time.Since(batchStart), maxScanPause), minPause))
		batchStart = time.Now()
		return err
	}
	countStep := func(string) {
		stepCount++
		if stepCount%scanBatchCount == 0 {
			_ = pause(0) // visit reports the end.
		}
	}
	visitDirectory := func(path string) {
		countStep(path)
		w.watchDirectory(path)
		if !isScanningContent && w.gate == nil && w.tree.HidesMappedWrites(path) {
			isScanningContent = true
			w.tasks.Go(w.scanContentRepeatedly)
		}
	}
	for pause(minScanInterval) == nil {
		for entry := range w.walk(".", visitDirectory, countStep) {
			countStep(entry.Path)
			if !w.visit(entry) {
				return
			}
		}
	}
}

// scanContentRepeatedly finds the stored files that were written through a memory mapping without
// a new version. Such a write sends no notification either.
func (w *treeWatcher) scanContentRepeatedly() {
	for sleep(w.ctx, minScanInterval) == nil {
		for entry := range w.walk(".", nil, nil) {
			start := time.Now()
			if entry.Err == nil && w.index.contains(entry) {
				var err error
				// The next scan repeats a file that is open or has changed.
				if entry.Digest, err = w.tree.CheckClosed(w.ctx, entry); err == nil {
					w.visit(entry)
				}
			}
			maxPause := maxStallPause + time.Duration(entry.Version.SizeBytes/contentBytesPerSecond)*time.Second
			if sleep(w.ctx, min(scanPauseFactor*time.Since(start), maxPause)) != nil {
				return
			}
		}
	}
}
