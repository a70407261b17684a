package ingest

// This file decides when a run with a marker is complete.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// markerGate opens once the marker exists, and the whole tree has had no writer and no change
// for the settle time. Only observe, hasMarker, findMarker and checkComplete are safe for concurrent use.
type markerGate struct {
	*syncer
	pattern string
	// candidate is the last marker that was seen, or pattern itself.
	candidate atomic.Pointer[string]

	// openFile had a writer at the last check. Until that closes it, no survey is needed.
	openFile atomic.Pointer[transfer.Entry]

	// files is the tree at the last check, and has had no change and no writer at any check since quietStart.
	// That is a time of the local clock, because the clock of a file server may be slow.
	files                     *fingerprintSet
	quietStart, nextCheckTime time.Time
	flushTime                 time.Time
	// resumedQuietStart is the quietStart of the suspended pass that this one continues, or zero.
	resumedQuietStart time.Time
	// contents is the result of listContents at quietStart.
	contents *fingerprintSet
	// obstacle says why the gate is closed.
	obstacle error
}

// probeBatchCount files share a task, since starting one costs as much as a probe.
const probeBatchCount = 64

// windowsPathPattern matches a drive letter, or a backslash that escapes no bracket. No file would match such a marker.
var windowsPathPattern = regexp.MustCompile(`^[A-Za-z]:/|\\[^\[\]]`)

var errTreeNotSettled = errors.New("the marker exists, but the directory has changed within the settle time")

func newMarkerGate(s *syncer) (*markerGate, error) {
	g := &markerGate{syncer: s, pattern: path.Clean(filepath.ToSlash(s.config.Marker))}
	_, err := path.Match(g.pattern, "")
	if err != nil || windowsPathPattern.MatchString(g.pattern) || !fs.ValidPath(g.pattern) || g.pattern == "." {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--marker is %q, expected a path relative to %q, with / between directories, in which * ? [a-z] are wildcards", s.config.Marker, s.Directory)
	}
	g.candidate.Store(&g.pattern)
	g.findMarker()
	s.Filter.isForced = g.isMarker
	return g, nil
}

// isMarker is false for a temporary name that only a wildcard matches, since that precedes the marker.
func (g *markerGate) isMarker(entryPath string) bool {
	if isMatch, _ := path.Match(g.pattern, entryPath); !isMatch { // The pattern is valid.
		return entryPath == g.pattern
	}
	return !g.isTemporary(transfer.Entry{Path: entryPath}) || g.isTemporary(transfer.Entry{Path: g.pattern})
}

func (g *markerGate) isMarkerFile(entry transfer.Entry) bool {
	return entry.Err == nil && !entry.IsDirectory && g.isMarker(entry.Path)
}

// isStoredLast also covers the markers of subdirectories, which a pipeline may wait for too.
func (g *markerGate) isStoredLast(entryPath string) bool {
	isMatch, _ := path.Match(path.Base(g.pattern), path.Base(entryPath))
	return isMatch || g.isMarker(entryPath)
}

func (g *markerGate) observe(entry transfer.Entry) {
	if g.isMarkerFile(entry) {
		g.candidate.Store(new(entry.Path))
	}
}

func (g *markerGate) hasMarker() bool { return g.checkMarker() == nil }

// findMarker is hasMarker after a search for a marker that no walk has reached yet.
func (g *markerGate) findMarker() bool {
	if g.hasMarker() {
		return true
	}
	for _, match := range g.tree.Glob(g.pattern) {
		g.observe(g.tree.Stat(match))
	}
	return g.hasMarker()
}

// checkMarker succeeds only for a regular file. A path that cannot be examined proves nothing.
func (g *markerGate) checkMarker() error {
	switch entry := g.tree.Stat(*g.candidate.Load()); {
	case errors.Is(entry.Err, fs.ErrNotExist):
		return fmt.Errorf("the marker %q does not exist yet", g.pattern)
	case entry.Err != nil:
		return fmt.Errorf("the marker %q: %w", entry.Path, entry.Err)
	case entry.IsDirectory:
		return fmt.Errorf("the marker %q is a directory, expected a file", entry.Path)
	}
	return nil
}

// computeGatePause returns the pause after a scan that began at start.
func computeGatePause(start time.Time) time.Duration {
	return min(scanPauseFactor/4*time.Since(start), maxStallPause)
}

// check returns the files of the tree if the gate is open, and else nil. It can be called often.
func (g *markerGate) check(ctx context.Context) *fingerprintSet {
	start := time.Now()
	if start.Before(g.nextCheckTime) {
		return nil
	}
	files, err := g.surveyTree(ctx)
	pause := computeGatePause(start)
	if err != nil {
		g.files = nil
		g.close(err, time.Now().Add(pause))
		return nil
	}
	g.resume(files)
	isChanged := g.files == nil || files.summarize() != g.files.summarize()
	if !isChanged && g.contents.summarize().count > 0 && start.Sub(g.quietStart) >= g.config.SettleTime {
		isChanged = g.listContents(ctx).summarize() != g.contents.summarize()
	}
	if isChanged {
		g.flush()
		g.contents = g.listContents(ctx)
		g.quietStart = time.Now()
	}
	g.files = files
	if openTime := g.quietStart.Add(g.config.SettleTime); g.config.SettleTime > 0 && start.Before(openTime) {
		g.close(errTreeNotSettled, time.Now().Add(min(time.Until(openTime), max(pause, probeInterval))))
		return nil
	}
	return files
}

// listContents omits a file that it cannot read, which surveyTree or the pass that binds the names reports.
func (g *markerGate) listContents(ctx context.Context) *fingerprintSet {
	if g.config.SettleTime == 0 {
		return nil
	}
	contents := newFingerprintSet()
	for entry := range g.walkContents(ctx) {
		if entry.Err == nil {
			contents.add(entry)
		}
	}
	return contents
}

// flush is needed because a marker may become durable long before the data of the files that it declares complete.
func (g *markerGate) flush() {
	g.flushTree()
	g.flushTime = time.Now()
}

// waitUntilSettled gives a tree whose gate waits only for the settle time that time once.
func (g *markerGate) waitUntilSettled(ctx context.Context) (files *fingerprintSet, err error) {
	quietStart := cmp.Or(g.resumedQuietStart, g.quietStart)
	for files == nil && g.quietStart.Equal(quietStart) && errors.Is(g.obstacle, errTreeNotSettled) {
		if g.suspend() {
			return nil, errSuspended
		}
		if err := sleep(ctx, time.Until(g.nextCheckTime)); err != nil {
			return nil, err
		}
		files = g.check(ctx)
	}
	return files, nil
}

func (g *markerGate) close(obstacle error, nextCheckTime time.Time) {
	if g.config.IsWatching && (g.obstacle == nil || g.obstacle.Error() != obstacle.Error()) {
		g.config.OnNotice("waiting: " + obstacle.Error())
	}
	g.obstacle = obstacle
	g.nextCheckTime = nextCheckTime
}

// surveyTree fails if the marker is missing, or a file has vanished or may have a writer.
// It leaves links and special files to the pass that binds the names.
func (g *markerGate) surveyTree(ctx context.Context) (files *fingerprintSet, err error) {
	if err := g.checkMarker(); err != nil {
		return nil, err
	}
	if time.Since(g.flushTime) > probeInterval {
		g.flush()
	}
	if openFile := g.openFile.Swap(nil); openFile != nil {
		if err := g.checkComplete(*openFile); errors.Is(err, transfer.ErrSourceOpen) {
			return nil, err
		}
	}
	files = newFingerprintSet()
	group, _ := g.Copier.NewGroup(ctx)
	probe := func(batch []transfer.Entry) bool {
		return group.Go(0, func() {
			for _, entry := range batch {
				if err := g.checkComplete(entry); err != nil {
					group.Stop(err)
				}
			}
		})
	}
	var batch []transfer.Entry
	isMarkerListed := false
	for entry := range g.walk(".", nil, nil) {
		isMarkerListed = isMarkerListed || g.isMarkerFile(entry)
		files.add(entry)
		batch = append(batch, entry)
		if len(batch) < probeBatchCount {
			continue
		}
		if !probe(batch) {
			break
		}
		batch = nil
	}
	probe(batch)
	err = cmp.Or(group.Wait(), files.checkFile())
	if err == nil && !isMarkerListed {
		err = fmt.Errorf("the marker %q has vanished, or lies in an excluded or unreadable directory", *g.candidate.Load())
	}
	return files, err
}

func (g *markerGate) checkComplete(entry transfer.Entry) error {
	err := entry.Err
	if err == nil {
		err = g.checkWriters(entry)
	}
	if err == nil || errors.Is(err, protocol.InvalidArgument) {
		return nil
	}
	if errors.Is(err, transfer.ErrSourceOpen) {
		g.openFile.Store(new(entry))
	}
	return fmt.Errorf("the marker exists, but %q: %w", entry.Path, err)
}
