package ingest

// This file waits for each file to settle, and then stores or stages it.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

const (
	tickInterval = 250 * time.Millisecond
	// failureRetryDelay applies to a file that is unreadable or refused.
	failureRetryDelay = time.Minute
	// The settle time of a path doubles with each wasted upload, up to maxSettleDoublings times.
	maxSettleDoublings = 6
	// minProbedBytes is the size from which a file that waits for its writer would hold up others.
	minProbedBytes = 1 << 20
)

// pendingFile is a file whose present version is not stored.
type pendingFile struct {
	version transfer.FileVersion
	dueTime time.Time
	// isOpen is true if it had a writer at the last attempt.
	isOpen    bool
	isRunning bool
}

// follower is one call of follow.
type follower struct {
	*syncer
	ctx   context.Context
	group *transfer.Group
}

// follow handles files as they settle. While watching, it returns when the marker's gate opens.
// Otherwise it gives each file the rest of its settle time once.
func (s *syncer) follow(ctx context.Context) error {
	group, ctx := transfer.NewGroup(ctx)
	f := &follower{syncer: s, ctx: ctx, group: group}
	var watcher *treeWatcher
	if s.config.IsWatching {
		watcher = f.newTreeWatcher()
		defer watcher.close()
	}
	for entry := range s.walk(".", watcher.watchDirectory, nil) {
		// This process has not seen the file's past, so only its change time tells its age.
		if file := f.observe(entry, entry.Version.ChangeTime()); file != nil {
			f.startIfSettled(entry, file)
		}
		if ctx.Err() != nil {
			break
		}
	}
	watcher.start()
	for f.startSettledFiles() > 0 || s.config.IsWatching {
		if sleep(ctx, tickInterval) != nil || s.config.IsWatching && s.gate != nil && s.gate.check(ctx) != nil {
			break
		}
	}
	return group.Wait()
}

// observe records that entry exists, and has had its version since changeTime at the earliest.
// It returns nil unless the file is pending.
func (f *follower) observe(entry transfer.Entry, changeTime time.Time) *pendingFile {
	if f.gate != nil {
		f.gate.observe(entry)
	}
	switch {
	case entry.Err != nil:
		f.reportError(entry, entry.Err)
		return nil
	case f.gate != nil && entry.Version.SizeBytes <= int64(manifest.DefaultLayout.InlineBytes):
		return nil // It has no blobs to stage.
	// A single pass without a marker compares every stored file again.
	case (f.config.IsWatching || f.gate != nil) && f.index.contains(entry):
		return nil
	case f.isTemporary(entry):
		if !f.config.IsWatching {
			f.report(newProblem(entry, StatusWaiting, errTemporaryName))
		}
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.pending[entry.Path]
	if file == nil {
		file = &pendingFile{}
		f.pending[entry.Path] = file
	}
	if file.version != entry.Version {
		file.version = entry.Version
		f.postponeLocked(entry.Path, file, changeTime)
	}
	return file
}

// postponeLocked restarts the settle time at changeTime, or now if the filesystem's clock is ahead.
func (f *follower) postponeLocked(path string, file *pendingFile, changeTime time.Time) {
	settleTime := f.config.SettleTime << f.uploadCounts[hashPath(path)]
	file.dueTime = time.Now().Add(settleTime - max(time.Since(changeTime), 0))
}

// hashPath may collide, which only lengthens a settle time.
func hashPath(path string) uint32 { return crc32.ChecksumIEEE([]byte(path)) }

// startSettledFiles returns the number of files that are still settling.
func (f *follower) startSettledFiles() (settlingCount int) {
	due := map[string]*pendingFile{}
	now := time.Now()
	f.mutex.Lock()
	for path, file := range f.pending {
		switch {
		case file.isRunning:
		case file.dueTime.After(now):
			settlingCount++
		default:
			due[path] = file
		}
	}
	f.mutex.Unlock()
	for path, file := range due {
		if f.ctx.Err() != nil {
			break
		}
		f.startIfSettled(f.tree.Stat(path), file)
	}
	return settlingCount
}

// startIfSettled runs on the task of follow. entry is the present state of file.
func (f *follower) startIfSettled(entry transfer.Entry, file *pendingFile) {
	f.mutex.Lock()
	isDue := !file.isRunning && !file.dueTime.After(time.Now())
	file.isRunning = file.isRunning || isDue
	wasOpen := file.isOpen
	isChanged := file.version != entry.Version
	f.mutex.Unlock()
	if !isDue {
		return
	}
	err := entry.Err
	switch {
	case entry.IsDirectory:
		err = fs.ErrNotExist
	case err != nil:
	case isChanged:
		err = errNotSettled
	case wasOpen || entry.Version.SizeBytes >= minProbedBytes:
		if err = f.checkWriters(entry); err == nil && wasOpen {
			err = errNotSettled // The settle time counts from the writer's close.
		}
	}
	if err == nil && !f.group.Go(entry.Version.SizeBytes, func() { f.upload(entry, file) }) {
		err = context.Cause(f.ctx)
	}
	if err != nil {
		f.finish(entry, file, err)
	}
}

var errNotSettled = fmt.Errorf("%w, or within its settle time", transfer.ErrSourceChanged)

// checkWriters fails with transfer.ErrSourceOpen if entry has a writer.
func (s *syncer) checkWriters(entry transfer.Entry) error {
	state, err := s.tree.ProbeWriters(entry.Path)
	if state == transfer.WritersPresent {
		return transfer.ErrSourceOpen
	}
	if err == nil && state == transfer.WritersUnknown && s.config.IsWatching {
		s.writersNotice.Do(func() {
			s.config.OnNotice(fmt.Sprintf("cannot tell whether %q is open, so only the settle time shows that such a file is complete", entry.Path))
		})
	}
	return err
}

func (f *follower) upload(entry transfer.Entry, file *pendingFile) {
	var result FileResult
	var err error
	if f.gate == nil {
		result, err = f.storeFile(f.ctx, entry)
	} else {
		result = FileResult{Path: entry.Path, Status: StatusStaged, Name: f.formatName(entry.Path), Size: entry.Version.SizeBytes}
		err = f.Copier.StageEntry(f.ctx, f.tree, entry, result.Name)
	}
	if err == nil {
		f.index.add(entry)
		f.report(result)
	}
	if errors.Is(err, transfer.ErrSourceChanged) || err == nil && result.Status != StatusStored && result.Status != StatusEqual {
		key := hashPath(entry.Path)
		f.mutex.Lock()
		f.uploadCounts[key] = min(f.uploadCounts[key]+1, maxSettleDoublings)
		f.mutex.Unlock()
	}
	f.finish(entry, file, err)
}

// finish ends an attempt for entry, and schedules the next one if there is to be any.
func (f *follower) finish(entry transfer.Entry, file *pendingFile, err error) {
	isInterrupted := f.group.StopUnlessFileError(err)
	if err != nil && !isInterrupted {
		f.reportError(entry, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file.isRunning = false
	file.isOpen = errors.Is(err, transfer.ErrSourceOpen)
	switch {
	case isInterrupted:
	case !f.config.IsWatching || errors.Is(err, fs.ErrNotExist) || entry.Err != nil:
		delete(f.pending, entry.Path)
	case err == nil:
		if file.version == entry.Version {
			delete(f.pending, entry.Path)
		}
	case file.isOpen:
		file.dueTime = time.Now().Add(time.Second)
	case isIncomplete(err):
		file.version = f.tree.Stat(entry.Path).Version
		f.postponeLocked(entry.Path, file, time.Now())
	case errors.Is(err, transfer.ErrCheckpoint):
		// Each retry would store the blobs again. The pass after the marker needs no checkpoint.
		f.index.add(entry)
		delete(f.pending, entry.Path)
	default:
		file.dueTime = time.Now().Add(failureRetryDelay)
	}
}

// reportError omits what is routine while watching: files change, and are renamed or deleted.
func (f *follower) reportError(entry transfer.Entry, err error) {
	switch {
	case !isIncomplete(err) || entry.Path == ".":
		f.report(newProblem(entry, StatusFailed, err))
	case !f.config.IsWatching || errors.Is(err, transfer.ErrSourceOpen):
		f.report(newProblem(entry, StatusWaiting, err))
	case errors.Is(err, fs.ErrNotExist):
		f.forgetProblem(entry.Path)
	}
}
