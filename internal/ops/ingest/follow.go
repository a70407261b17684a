package ingest

// This file waits for each file to settle, and then stores or stages it.

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

const (
	tickInterval = 250 * time.Millisecond
	// failureRetryDelay applies to a file that is unreadable or refused.
	failureRetryDelay = time.Minute
	// With a marker, the settle time of a path doubles each time that it is staged, up to maxSettleDoublings times.
	maxSettleDoublings = 6
	// A settling file is probed for writers every probeInterval, or less often if that would exceed maxProbesPerSecond.
	probeInterval      = time.Second
	maxProbesPerSecond = 1000
	// Up to maxQueuedCount settled files wait for the upload budget without delaying the probes of the others.
	maxQueuedCount = 1 << 16
)

// pendingFile is a file whose present version is not stored. Its times are of the local clock,
// because that of a file server may be slow, and no timestamp shows when a file was closed.
type pendingFile struct {
	version transfer.FileVersion
	// seenTime is when version was first seen.
	seenTime time.Time
	// quietStart is the first of the latest probes that all found version without a writer. It is zero before that.
	quietStart time.Time
	// digest is the content at quietStart, or zero if version shows every write.
	digest client.SHA256
	// dueTime is the time of the next probe.
	dueTime   time.Time
	isRunning bool
}

// restart begins the settle time again, with a probe after delay.
func (file *pendingFile) restart(entry transfer.Entry, delay time.Duration) {
	if file.version != entry.Version {
		file.version = entry.Version
		file.seenTime = entry.SeenTime
	}
	file.quietStart = time.Time{}
	file.dueTime = time.Now().Add(delay)
}

// follower is one call of follow.
type follower struct {
	*syncer
	ctx   context.Context
	group *transfer.Group
	// uploadQueue passes files from the task of follow to startUploads.
	uploadQueue chan *settledFile
}

type settledFile struct {
	entry transfer.Entry
	file  *pendingFile
}

// follow handles files as they settle. While watching, it returns when the marker's gate opens.
// Otherwise it gives each file its settle time once.
func (s *syncer) follow(ctx context.Context) error {
	group, ctx := s.Copier.NewGroup(ctx)
	f := &follower{syncer: s, ctx: ctx, group: group, uploadQueue: make(chan *settledFile, maxQueuedCount)}
	var dispatcher sync.WaitGroup
	dispatcher.Go(f.startUploads)
	var watcher *treeWatcher
	if s.config.IsWatching {
		watcher = f.newTreeWatcher()
		defer watcher.close()
	}
	// With a marker no name is stored here, so a loss invalidates nothing.
	if s.config.IsWatching && s.gate == nil {
		monitorCtx, cancel := context.WithCancel(ctx)
		var monitor sync.WaitGroup
		defer monitor.Wait()
		defer cancel()
		monitor.Go(func() { f.stopOnLoss(monitorCtx) })
	}
	for entry := range s.walk(".", watcher.watchDirectory, nil) {
		if file := f.observe(entry, 0); file != nil {
			f.startIfSettled(entry, file)
			f.waitForPendingFiles()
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
		if !s.config.IsWatching {
			continue
		}
		if err := s.checkRootPath(); err != nil {
			group.Stop(err)
			break
		}
	}
	close(f.uploadQueue)
	dispatcher.Wait()
	return group.Wait()
}

// waitForPendingFiles bounds the files that a single pass lets settle at once.
func (f *follower) waitForPendingFiles() {
	isFull := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return len(f.pending) >= maxMemoryFiles
	}
	for !f.config.IsWatching && isFull() && sleep(f.ctx, tickInterval) == nil {
		f.startSettledFiles()
	}
}

// startUploads returns once uploadQueue is closed and empty.
func (f *follower) startUploads() {
	for settled := range f.uploadQueue {
		if !f.group.Go(settled.entry.Version.SizeBytes, func() { f.upload(settled.entry, settled.file) }) {
			f.finish(settled.entry, settled.file, context.Cause(f.ctx))
		}
	}
}

// observe records that entry exists. A new version is first probed after probeDelay, which spares
// the writer of a busy file. It returns nil unless the file is pending.
func (f *follower) observe(entry transfer.Entry, probeDelay time.Duration) *pendingFile {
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
	if file == nil && f.config.IsWatching && len(f.pending) >= maxMemoryFiles {
		return nil // A later scan finds it.
	}
	if file == nil {
		file = &pendingFile{}
		f.pending[entry.Path] = file
	}
	if file.version != entry.Version {
		file.restart(entry, probeDelay)
	}
	return file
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
		if f.startIfSettled(f.tree.Stat(path), file) {
			settlingCount++
		}
	}
	return settlingCount
}

// startIfSettled runs on the task of follow. entry is the present state of file. It returns true if a
// probe has found that the file is still settling.
func (f *follower) startIfSettled(entry transfer.Entry, file *pendingFile) (isSettling bool) {
	f.mutex.Lock()
	isDue := !file.isRunning && !file.dueTime.After(time.Now())
	file.isRunning = file.isRunning || isDue
	isChanged := file.version != entry.Version
	isFirstProbe := file.quietStart.IsZero()
	entry.Digest = file.digest
	f.mutex.Unlock()
	if !isDue {
		return false
	}
	err := entry.Err
	switch {
	case entry.IsDirectory:
		err = fs.ErrNotExist
	case err != nil:
	case isChanged:
		err = errNotSettled
	default:
		err = f.checkWriters(entry)
		// With a marker this file is only staged, and the gate compares the content.
		if err == nil && isFirstProbe && f.gate == nil {
			entry.Digest = client.SHA256{}
			entry.Digest, err = f.tree.CheckClosed(f.ctx, entry)
		}
		if err == nil && !f.recordClosed(&entry, file) {
			return true
		}
	}
	if err == nil {
		f.uploadQueue <- &settledFile{entry, file}
	} else {
		f.finish(entry, file, err)
	}
	return false
}

// recordClosed follows a probe that found no writer. Unless the file has settled, it schedules the next one.
func (f *follower) recordClosed(entry *transfer.Entry, file *pendingFile) (isSettled bool) {
	// A version that was stored before has settled before.
	isStored := f.index.contains(*entry)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file.version != entry.Version {
		file.isRunning = false // A later version was seen during the probe.
		return false
	}
	if file.quietStart.IsZero() {
		file.quietStart = time.Now()
		file.digest = entry.Digest
	}
	remaining := f.config.SettleTime<<f.uploadCounts[hashPath(entry.Path)] - time.Since(file.quietStart)
	if remaining <= 0 || isStored {
		entry.SeenTime = file.seenTime
		return true
	}
	interval := max(probeInterval, time.Duration(len(f.pending))*time.Second/maxProbesPerSecond)
	file.dueTime = time.Now().Add(min(remaining, interval))
	file.isRunning = false
	return false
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
		// storeFile would notice other content only after it has uploaded the blobs.
		if entry.Digest != (client.SHA256{}) {
			_, err = f.tree.ComputeSHA256(f.ctx, entry)
		}
		if err == nil {
			result, err = f.storeFile(entry)
		}
	} else {
		result = FileResult{Path: entry.Path, Status: StatusStaged, Name: f.formatName(entry.Path), Size: entry.Version.SizeBytes}
		err = f.Copier.StageEntry(f.ctx, f.tree, entry, result.Name)
	}
	if err == nil {
		f.index.add(entry)
		f.report(result)
	}
	// Without its index, a watching Sync would store every file again and again.
	if indexError := f.index.members.checkFile(); indexError != nil {
		f.group.Stop(indexError)
	}
	if err == nil && f.gate == nil && !f.config.IsWatching {
		f.bound.add(entry)
		f.bound.add(transfer.Entry{Path: entry.Path, Version: entry.Version})
	}
	// Without a marker, every version that settles must be stored.
	if f.gate != nil && (err == nil || errors.Is(err, transfer.ErrSourceChanged)) {
		key := hashPath(entry.Path)
		f.mutex.Lock()
		f.uploadCounts[key] = min(f.uploadCounts[key]+1, maxSettleDoublings)
		f.mutex.Unlock()
	}
	f.finish(entry, file, err)
}

// storeFile stores entry of a run without a marker under its name or, if that has other bytes, under its derived name.
func (f *follower) storeFile(entry transfer.Entry) (FileResult, error) {
	putEntry := func(name string) (FileResult, error) {
		if err := f.checkUploadWithoutMarker(f.ctx, name); err != nil {
			f.group.Stop(err)
			return FileResult{}, f.ctx.Err()
		}
		return f.putEntry(f.ctx, entry, name)
	}
	if err := f.Copier.CheckName(f.ctx, f.tree, f.formatName(entry.Path)); err != nil {
		return FileResult{}, err
	}
	result, err := putEntry(f.formatName(entry.Path))
	if !errors.Is(err, client.ErrWritten) {
		return result, err
	}
	digest, err := f.tree.ComputeSHA256(f.ctx, entry)
	if err != nil {
		return FileResult{}, err
	}
	entry.Digest = digest
	result, err = putEntry(f.formatDerivedName(entry.Path, digest))
	result.Status = StatusChanged
	return result, err
}

// finish ends an attempt for entry, and schedules the next one if there is to be any.
func (f *follower) finish(entry transfer.Entry, file *pendingFile, err error) {
	isInterrupted := f.group.StopUnlessFileError(err)
	isOpen := errors.Is(err, transfer.ErrSourceOpen)
	f.mutex.Lock()
	// While watching, an open file is worth a message only if it is idle.
	isRoutine := isOpen && f.config.IsWatching && time.Since(file.seenTime) < f.config.SettleTime
	f.mutex.Unlock()
	if err != nil && !isInterrupted && !isRoutine {
		f.reportError(entry, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file.isRunning = false
	switch {
	case isInterrupted:
	case !f.config.IsWatching || errors.Is(err, fs.ErrNotExist) || entry.Err != nil:
		delete(f.pending, entry.Path)
	case err == nil:
		if file.version == entry.Version {
			delete(f.pending, entry.Path)
		}
	case isOpen:
		file.restart(f.tree.Stat(entry.Path), probeInterval)
	case isIncomplete(err):
		file.restart(f.tree.Stat(entry.Path), 0)
	case errors.Is(err, transfer.ErrCheckpoint):
		// Each retry would store the blobs again. The pass after the marker needs no checkpoint.
		f.index.add(entry)
		delete(f.pending, entry.Path)
	default:
		file.quietStart = time.Time{}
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
