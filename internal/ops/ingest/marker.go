package ingest

// This file binds the names of a run once its marker exists.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// markerGate opens once the marker exists, and the whole tree has had no writer and no change
// for the settle time. Only observe, hasMarker, checkComplete and confirmReservation are safe for concurrent use.
type markerGate struct {
	*syncer
	pattern string
	// timesPath is the state file of recordAttempt, for this name and this directory. connect sets it.
	timesPath string
	// candidate is the last marker that was seen, or pattern itself.
	candidate atomic.Pointer[string]

	// openFile had a writer at the last check. Until that closes it, no survey is needed.
	openFile atomic.Pointer[transfer.Entry]

	// files is the tree at the last check, and has had no change and no writer at any check since quietStart.
	// That is a time of the local clock, because the clock of a file server may be slow.
	files                     fingerprintSet
	quietStart, nextCheckTime time.Time
	flushTime                 time.Time
	// contents is the result of listContents at quietStart.
	contents fingerprintSet
	// obstacle says why the gate is closed.
	obstacle error
	// pendingAttempt runs appendAttempt at most once, and returns its result. It is nil if the pass may create names.
	pendingAttempt atomic.Pointer[func() error]
}

// probeBatchCount files share a task, since starting one costs as much as a probe.
const probeBatchCount = 64

const (
	wildcardCharacters = `*?[\`
	// reservationPath is a prefix below the name of a run. Its blobs identify the run's marker.
	reservationPath = ".sync-marker"
	// reservationKey is the idempotency key of the marker's path.
	reservationKey = "marker"
	// timeKeyFormat, with the SHA-256 of a marker's path, is the idempotency key of its
	// modification time, in decimal Unix nanoseconds. Another encoding needs another key.
	// That key is the first attempt's. Later attempts add "-1", "-2" and so on.
	timeKeyFormat = "time-%x"
	// nonceKeySuffix follows the key of an attempt. Appending random bytes with it fails if
	// the attempt is an earlier one, which a token that cannot read has no other way to learn.
	nonceKeySuffix = "-nonce"
)

var errMarkerVanished = fmt.Errorf("%w: the marker has vanished", errTreeChanged)

var errTreeNotSettled = errors.New("the marker exists, but the directory has changed within the settle time")

func newMarkerGate(s *syncer) (*markerGate, error) {
	g := &markerGate{syncer: s, pattern: path.Clean(filepath.ToSlash(s.config.Marker))}
	matches, err := fs.Glob(os.DirFS(s.tree.Root), g.pattern)
	if err != nil || !fs.ValidPath(g.pattern) || g.pattern == "." {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--marker is %q, expected a path relative to %q, in which * ? [a-z] are wildcards", s.config.Marker, s.Directory)
	}
	g.candidate.Store(&g.pattern)
	for _, match := range matches {
		g.observe(s.tree.Stat(match))
	}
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
func (g *markerGate) check(ctx context.Context) fingerprintSet {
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
	isChanged := g.files == nil || !maps.Equal(files, g.files)
	if !isChanged && len(g.contents) > 0 && start.Sub(g.quietStart) >= g.config.SettleTime {
		isChanged = !maps.Equal(g.listContents(ctx), g.contents)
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

// listContents returns, with their digests, the files whose versions do not show every write.
// It omits a file that it cannot read, which surveyTree or the pass that binds the names reports.
func (g *markerGate) listContents(ctx context.Context) fingerprintSet {
	if g.config.SettleTime == 0 {
		return nil
	}
	contents := fingerprintSet{}
	hidesWrites := false
	for entry := range g.walk(".", func(directory string) { hidesWrites = g.tree.HidesMappedWrites(directory) }, nil) {
		if !hidesWrites || entry.Err != nil {
			continue
		}
		if entry.Digest, entry.Err = g.tree.CheckClosed(ctx, entry); entry.Err == nil {
			contents.add(entry)
		}
	}
	return contents
}

// flush is needed because a marker may become durable long before the data of the files that it declares complete.
func (g *markerGate) flush() {
	g.tree.Flush(g.isBelowExcludedDirectory)
	g.flushTime = time.Now()
}

// isBelowExcludedDirectory is also true if entryPath itself is an excluded directory.
func (g *markerGate) isBelowExcludedDirectory(entryPath string) bool {
	return entryPath != "." && (g.Filter.excludesDirectory(entryPath) || g.isBelowExcludedDirectory(path.Dir(entryPath)))
}

// startFlushing flushes the tree while a marker exists, also while uploads or an outage delay check.
func (g *markerGate) startFlushing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for interval := probeInterval; sleep(ctx, interval) == nil; {
			start := time.Now()
			matches, _ := fs.Glob(os.DirFS(g.tree.Root), g.pattern) // The pattern is valid.
			interval = max(probeInterval, computeGatePause(start))
			if g.hasMarker() || slices.ContainsFunc(matches, func(match string) bool { return g.isMarkerFile(g.tree.Stat(match)) }) {
				g.tree.Flush(g.isBelowExcludedDirectory)
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// findForeignMarker returns the name of a stored marker if the tree has none of the stored ones, and else "".
func (g *markerGate) findForeignMarker(ctx context.Context) (name string, err error) {
	switch _, err := g.Copier.Client.StatObject(ctx, g.formatName(g.pattern)); {
	case err == nil && !g.hasMarker():
		return g.formatName(g.pattern), nil
	case !errors.Is(err, client.ErrNotFound):
		return "", err
	}
	wildcardIndex := strings.IndexAny(g.pattern, wildcardCharacters)
	if wildcardIndex < 0 {
		return "", nil
	}
	for object, err := range g.Copier.Client.ListObjects(ctx, g.formatName(g.pattern[:wildcardIndex])) {
		if errors.Is(err, protocol.PermissionDenied) {
			return "", nil // See reserveName.
		}
		if err != nil {
			return "", err
		}
		if markerPath := strings.TrimPrefix(object.Name, g.formatName("")); g.isMarker(markerPath) {
			if g.isMarkerFile(g.tree.Stat(markerPath)) {
				return "", nil
			}
			name = object.Name
		}
	}
	return name, nil
}

// listMarkers returns the paths of the tree's markers, candidate first.
func (g *markerGate) listMarkers() []string {
	candidate := *g.candidate.Load()
	matches, _ := fs.Glob(os.DirFS(g.tree.Root), g.pattern) // The pattern is valid.
	others := slices.DeleteFunc(matches, func(match string) bool { return match == candidate })
	return slices.DeleteFunc(slices.Insert(others, 0, candidate), func(match string) bool { return !g.isMarkerFile(g.tree.Stat(match)) })
}

// reserveName binds the name of the run to a marker, since a listing shows no unfinished run, and some tokens
// cannot list. It fails if the tree has neither the bound marker nor a stored one. newMarkers is from checkMarkers.
func (g *markerGate) reserveName(ctx context.Context, newMarkers map[string]bool) error {
	g.pendingAttempt.Store(nil)
	prefix := g.formatName(reservationPath)
	isLiteral := !strings.ContainsAny(g.pattern, wildcardCharacters)
	if isLiteral && !newMarkers[g.pattern] || protocol.ValidateName(prefix) != nil {
		return nil
	}
	reservePath := func(markerPath string) error {
		_, err := g.Copier.Client.Append(ctx, prefix, []byte(markerPath), client.WithIdempotencyKey(reservationKey))
		return err
	}
	matches := g.listMarkers()
	for _, match := range matches {
		err := reservePath(match)
		if err == nil && newMarkers[match] {
			return g.reserveMarkerTime(ctx, g.tree.Stat(match))
		}
		if !errors.Is(err, client.ErrInvalidArgument) {
			return err
		}
		// The key is bound to another marker.
		if _, err := g.Copier.Client.StatObject(ctx, g.formatName(match)); !isAbsentOrUnstorable(err) {
			return err
		}
	}
	if len(matches) == 0 || !g.hasMarker() {
		return errMarkerVanished
	}
	// An earlier command may have had another file of this run as its marker.
	for entry := range g.walk(".", nil, nil) {
		switch err := reservePath(entry.Path); {
		case err == nil && entry.Err == nil:
			if err := g.checkEarlierMarker(ctx, entry); err != nil {
				return err
			}
			return g.reserveMarkerTime(ctx, entry)
		case err != nil && !errors.Is(err, client.ErrInvalidArgument):
			return err
		}
	}
	return protocol.Errorf(protocol.Written, "the blob under %q names the marker of another run, which %q lacks; choose another NAME", prefix, g.Directory)
}

// checkEarlierMarker fails if marker is stored with other bytes, and applies checkSameRun if it has another modification time.
// A reservation has no time if its marker was stored before it, as by put -r.
func (g *markerGate) checkEarlierMarker(ctx context.Context, marker transfer.Entry) error {
	stored, err := g.Copier.Client.StatObject(ctx, g.formatName(marker.Path))
	if isAbsentOrUnstorable(err) {
		return nil
	}
	if err == nil {
		err = g.checkStorable(ctx, []transfer.Entry{marker})
	}
	if err != nil || !hasOtherModificationTime(stored, marker) {
		return err
	}
	return g.checkSameRun(ctx, stored.Name)
}

// reserveMarkerTime binds the path of marker to its modification time, which distinguishes two runs with that marker.
// An instrument may rewrite its marker, so the times of this directory's earlier attempts are accepted too, after checkEarlierAttempts.
// It leaves appendAttempt to confirmReservation, so that a repeated pass that creates no name appends no blob.
func (g *markerGate) reserveMarkerTime(ctx context.Context, marker transfer.Entry) error {
	if marker.Err != nil {
		return errMarkerVanished
	}
	firstKey := fmt.Sprintf(timeKeyFormat, sha256.Sum256([]byte(marker.Path)))
	times, paths := g.recordAttempt(marker)
	g.pendingAttempt.Store(new(sync.OnceValue(func() error { return g.appendAttempt(ctx, marker, firstKey, times, paths) })))
	_, err := g.bindTimeKey(ctx, firstKey, marker.Path, times)
	return err
}

// confirmReservation must succeed before the pass stores an object under name.
func (g *markerGate) confirmReservation(ctx context.Context, name string) error {
	appendAttempt := g.pendingAttempt.Load()
	if appendAttempt == nil {
		return nil
	}
	switch _, err := g.Copier.Client.StatObject(ctx, name); {
	case err == nil, errors.Is(err, client.ErrInvalidArgument):
		return nil // An upload cannot create an existing or invalid name.
	case transfer.IsOutage(err), ctx.Err() != nil:
		return err
	}
	return (*appendAttempt)()
}

// appendAttempt appends the time of marker with the next unused key. It must accept the times of all earlier
// attempts, so a run that has been taken over cannot continue elsewhere. times and paths are from recordAttempt.
func (g *markerGate) appendAttempt(ctx context.Context, marker transfer.Entry, firstKey string, times, paths []string) error {
	checkEarlierAttempts := sync.OnceValue(func() error { return g.checkEarlierAttempts(ctx, paths) })
	key := firstKey
	for nextIndex := 1; ; nextIndex++ {
		boundTime, err := g.bindTimeKey(ctx, key, marker.Path, times)
		hasCurrentTime := boundTime == formatMarkerTime(marker)
		if err == nil && !hasCurrentTime {
			err = checkEarlierAttempts()
		}
		if err != nil {
			return err
		}
		_, err = g.Copier.Client.Append(ctx, g.formatName(reservationPath), []byte(rand.Text()), client.WithIdempotencyKey(key+nonceKeySuffix))
		if err == nil && hasCurrentTime {
			return nil
		}
		if err != nil && !errors.Is(err, client.ErrInvalidArgument) {
			return err
		}
		key = fmt.Sprintf("%s-%d", firstKey, nextIndex)
	}
}

// bindTimeKey returns the element of times that key is bound to. An unused key gets times[0].
func (g *markerGate) bindTimeKey(ctx context.Context, key, markerPath string, times []string) (string, error) {
	prefix := g.formatName(reservationPath)
	for _, markerTime := range times {
		_, err := g.Copier.Client.Append(ctx, prefix, []byte(markerTime), client.WithIdempotencyKey(key))
		if !errors.Is(err, client.ErrInvalidArgument) {
			return markerTime, err
		}
	}
	return "", protocol.Errorf(protocol.Written, "a blob under %q reserves the name for another run, whose marker %q has another modification time; choose another NAME", prefix, markerPath)
}

func formatMarkerTime(marker transfer.Entry) string {
	return strconv.FormatInt(marker.Version.ModificationUnixNanos, 10)
}

// recordAttempt adds the modification time of marker and the paths of the tree to the file at timesPath, and returns
// all that it has: a time per line, marker's first, then each path after a NUL. It ignores the errors of that file, whose loss can only cause a refusal.
func (g *markerGate) recordAttempt(marker transfer.Entry) (times, paths []string) {
	content, _ := os.ReadFile(g.timesPath)
	fields := strings.Split(string(content), "\x00")
	times, paths = strings.Fields(fields[0]), fields[1:]
	currentTime := formatMarkerTime(marker)
	times = slices.DeleteFunc(times, func(markerTime string) bool { return markerTime == currentTime })
	times = slices.Insert(times, 0, currentTime)
	for entry := range g.walk(".", nil, nil) {
		if entry.Err == nil {
			paths = append(paths, entry.Path)
		}
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	_ = transfer.ReplaceStateFile(g.timesPath, []byte(strings.Join(append([]string{strings.Join(times, "\n")}, paths...), "\x00")))
	return times, paths
}

// checkEarlierAttempts fails unless the tree still has every file that earlier attempts with paths
// have stored, since an instrument may write its next run to the same directory.
func (g *markerGate) checkEarlierAttempts(ctx context.Context, paths []string) error {
	newConflict := func(entryPath string) error {
		return protocol.Errorf(protocol.Written, "object %q belongs to an unfinished run whose marker had another modification time, and %q lacks its bytes; choose another NAME", g.formatName(entryPath), g.Directory)
	}
	for _, entryPath := range paths {
		entry := g.tree.Stat(entryPath)
		isFile := entry.Err == nil && !entry.IsDirectory
		if isFile && g.Filter.selects(entry) && !g.isBelowExcludedDirectory(path.Dir(entryPath)) {
			continue // The walk below compares it.
		}
		switch _, err := g.Copier.Client.StatObject(ctx, g.formatName(entryPath)); {
		case isAbsentOrUnstorable(err):
			continue
		case err != nil || !isFile:
			return cmp.Or(err, newConflict(entryPath))
		}
		if err := g.checkStorable(ctx, []transfer.Entry{entry}); errors.Is(err, protocol.Written) {
			return newConflict(entryPath)
		} else if err != nil {
			return err
		}
	}
	group, ctx := transfer.NewGroup(ctx)
	for entry := range g.walk(".", nil, nil) {
		compare := func() {
			if err := g.checkStorable(ctx, []transfer.Entry{entry}); errors.Is(err, protocol.Written) {
				group.Stop(newConflict(entry.Path))
			} else if err != nil {
				group.Stop(err)
			}
		}
		if entry.Err == nil && !group.Go(entry.Version.SizeBytes, compare) {
			break
		}
	}
	return group.Wait()
}

// waitUntilSettled gives a tree whose gate waits only for the settle time that time once.
func (g *markerGate) waitUntilSettled(ctx context.Context) (files fingerprintSet, err error) {
	for quietStart := g.quietStart; files == nil && g.quietStart.Equal(quietStart) && errors.Is(g.obstacle, errTreeNotSettled); {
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
func (g *markerGate) surveyTree(ctx context.Context) (files fingerprintSet, err error) {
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
	files = fingerprintSet{}
	group, _ := transfer.NewGroup(ctx)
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
	err = group.Wait()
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

func (s *syncer) synchronizeWithMarker(ctx context.Context) error {
	for {
		files := s.gate.check(ctx)
		if files == nil && !s.config.IsWatching {
			var err error
			if files, err = s.gate.waitUntilSettled(ctx); err != nil {
				return err
			}
		}
		if files != nil {
			err := s.bindNames(ctx, files)
			if !errors.Is(err, errTreeChanged) {
				return err
			}
			s.gate.files = nil
			if errors.Is(err, errMappedWrite) {
				clear(s.bound)
			}
			s.gate.close(err, time.Now())
		}
		if err := s.follow(ctx); err != nil {
			return err
		}
		if !s.config.IsWatching {
			if err := s.findProblem(StatusFailed); err != nil {
				return fmt.Errorf("the marker is not stored: %w", err)
			}
			return protocol.Errorf(protocol.Unwritten, "the run is not complete: %v", s.gate.obstacle)
		}
	}
}

// bindNames reads every file again and stores it, the marker last. It fails with errTreeChanged
// as soon as the tree differs from files. The marker is stored only if each other name holds its file's bytes.
func (s *syncer) bindNames(ctx context.Context, files fingerprintSet) error {
	for path := range maps.Clone(s.problems) {
		s.forgetProblem(path)
	}
	// A link that appears after this check changes the fingerprints, unless it leads to the same files.
	if err := s.checkResolvedRoot(); err != nil {
		return fmt.Errorf("the marker is not stored: %w", err)
	}
	// Another run may have finished since connect.
	if err := s.checkName(ctx); err != nil {
		return fmt.Errorf("the marker is not stored: %w", err)
	}
	newMarkers, err := s.checkMarkers(ctx)
	if err != nil {
		return fmt.Errorf("the marker is not stored: %w", err)
	}
	if err := s.gate.reserveName(ctx, newMarkers); err != nil {
		return fmt.Errorf("the marker is not stored: %w", err)
	}
	var last []transfer.Entry
	err = s.bindFiles(ctx, files, func(yield func(transfer.Entry) bool) {
		for entry := range s.walk(".", nil, nil) {
			if entry.Err == nil && s.gate.isStoredLast(entry.Path) {
				last = append(last, entry)
			} else if !yield(entry) {
				return
			}
		}
	})
	if err == nil {
		err = s.checkUnchanged(ctx, files)
	}
	if err == nil && !slices.ContainsFunc(last, func(entry transfer.Entry) bool { return s.gate.isMarker(entry.Path) }) {
		err = fmt.Errorf("%w: the marker was not listed", errTreeChanged)
	}
	// The deepest come first, and the marker itself after all others.
	rank := func(entry transfer.Entry) int {
		if s.gate.isMarker(entry.Path) {
			return 1
		}
		return -strings.Count(entry.Path, "/")
	}
	slices.SortFunc(last, func(a, b transfer.Entry) int { return cmp.Compare(rank(a), rank(b)) })
	if err == nil && len(last) > 1 {
		err = s.checkStorable(ctx, last)
	}
	for index := 0; err == nil && index < len(last); index++ {
		// With a pattern such as "done/*", most of the tree precedes the marker here.
		if index > 0 && s.gate.isMarker(last[index].Path) && !s.gate.isMarker(last[index-1].Path) {
			err = s.checkUnchanged(ctx, files)
		}
		if err == nil {
			err = s.bindFiles(ctx, files, slices.Values(last[index:index+1]))
		}
	}
	if err != nil {
		return fmt.Errorf("the marker is not stored: %w", err)
	}
	// A state file that stays is harmless.
	_ = os.Remove(s.index.file.Name())
	_ = os.Remove(s.gate.timesPath)
	return s.checkOwnMarkers(ctx, slices.DeleteFunc(last, func(entry transfer.Entry) bool { return !newMarkers[entry.Path] }))
}

// checkResolvedRoot fails if a component of tree.Root has become a symbolic link, which may lead to another run.
func (s *syncer) checkResolvedRoot() error {
	current, err := transfer.OpenTree(s.tree.Root)
	if err != nil {
		return fmt.Errorf("%w: %w", errTreeChanged, err)
	}
	if current.Root != s.tree.Root {
		return protocol.Errorf(protocol.InvalidArgument, "%q now resolves to %q through a new symbolic link; run sync again with the current path of the run", s.tree.Root, current.Root)
	}
	return nil
}

// checkMarkers applies checkSameRun to the stored markers of the tree, and returns the paths of the others.
func (s *syncer) checkMarkers(ctx context.Context) (newMarkers map[string]bool, err error) {
	markerPaths := s.gate.listMarkers()
	if len(markerPaths) == 0 {
		return nil, errMarkerVanished
	}
	newMarkers = map[string]bool{}
	foreignName := ""
	for _, markerPath := range markerPaths {
		stored, err := s.Copier.Client.StatObject(ctx, s.formatName(markerPath))
		if isAbsentOrUnstorable(err) {
			newMarkers[markerPath] = errors.Is(err, client.ErrNotFound)
			continue
		}
		marker := s.tree.Stat(markerPath)
		if marker.Err != nil {
			return nil, errMarkerVanished
		}
		if err == nil {
			err = s.checkStorable(ctx, []transfer.Entry{marker})
		}
		if err != nil {
			return nil, err
		}
		if hasOtherModificationTime(stored, marker) {
			foreignName = stored.Name
		}
	}
	if foreignName == "" {
		return newMarkers, nil
	}
	return newMarkers, s.checkSameRun(ctx, foreignName)
}

// hasOtherModificationTime is also true if only stored has none, as after an upload over HTTP.
func hasOtherModificationTime(stored client.Object, marker transfer.Entry) bool {
	return !stored.ModificationTime.Equal(marker.Version.ModificationTime())
}

// checkOwnMarkers fails if another run has stored one of markers since checkMarkers.
func (s *syncer) checkOwnMarkers(ctx context.Context, markers []transfer.Entry) error {
	for _, marker := range markers {
		stored, err := s.Copier.Client.StatObject(ctx, s.formatName(marker.Path))
		if err != nil {
			return err
		}
		if hasOtherModificationTime(stored, marker) {
			return protocol.Errorf(protocol.Written, "another run has stored the marker %q meanwhile, so its NAME holds the files of both; choose another NAME", stored.Name)
		}
	}
	return nil
}

// checkSameRun fails if the tree would add files to another finished run. Many markers are empty,
// so one with another modification time also counts as that of another run.
func (s *syncer) checkSameRun(ctx context.Context, markerName string) error {
	for entry := range s.walk(".", nil, nil) {
		switch _, err := s.Copier.Client.StatObject(ctx, s.formatName(entry.Path)); {
		case entry.Err == nil && errors.Is(err, client.ErrNotFound):
			return protocol.Errorf(protocol.Written, "object %q marks a finished run without %q, and has another modification time than the local marker; choose another NAME", markerName, entry.Path)
		case err != nil && !isAbsentOrUnstorable(err):
			return err
		case entry.Err == nil && err == nil:
			err := s.checkStorable(ctx, []transfer.Entry{entry})
			if errors.Is(err, protocol.Written) {
				return protocol.Errorf(protocol.Written, "object %q marks a finished run with other bytes in %q, and has another modification time than the local marker; choose another NAME", markerName, entry.Path)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// isAbsentOrUnstorable reports whether a lookup failed for a reason that the upload of that file handles.
func isAbsentOrUnstorable(err error) bool {
	return errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDataLost) || errors.Is(err, client.ErrInvalidArgument)
}

// checkStorable fails if the name of one of entries is invalid or holds other bytes, before another one is stored.
func (s *syncer) checkStorable(ctx context.Context, entries []transfer.Entry) error {
	for _, entry := range entries {
		entry.SeenTime = s.gate.quietStart
		switch _, err := s.Copier.CompareContent(ctx, s.tree, entry, s.formatName(entry.Path)); {
		// An upload can restore lost bytes.
		case err == nil, errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrDataLost):
		case isIncomplete(err):
			return fmt.Errorf("%w: %q: %w", errTreeChanged, entry.Path, err)
		default:
			return fmt.Errorf("%q: %w", entry.Path, err)
		}
	}
	return nil
}

func (s *syncer) bindFiles(ctx context.Context, files fingerprintSet, entries iter.Seq[transfer.Entry]) error {
	group, ctx := transfer.NewGroup(ctx)
	for entry := range entries {
		if !files.contains(entry) {
			group.Stop(fmt.Errorf("%w: %q is new or modified", errTreeChanged, entry.Path))
		}
		entry.SeenTime = s.gate.quietStart
		if !group.Go(entry.Version.SizeBytes, func() { s.bindFile(ctx, group, entry) }) {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if s.findProblem(StatusFailed) != nil {
		return s.checkResults()
	}
	return nil
}

func (s *syncer) bindFile(ctx context.Context, group *transfer.Group, entry transfer.Entry) {
	s.mutex.Lock()
	isBound := s.bound.contains(entry)
	s.mutex.Unlock()
	if isBound {
		return
	}
	var result FileResult
	err := s.recordDigest(ctx, entry)
	if err == nil {
		result, err = s.storeFile(ctx, entry, func(name string) error {
			err := s.gate.confirmReservation(ctx, name)
			if err != nil {
				group.Stop(err)
			}
			return err
		})
	}
	switch {
	case isIncomplete(err):
		group.Stop(fmt.Errorf("%w: %q: %w", errTreeChanged, entry.Path, err))
	case group.StopUnlessFileError(err):
	case err != nil:
		s.report(newProblem(entry, StatusFailed, err))
	case result.Status == StatusChanged:
		s.report(newProblem(entry, StatusFailed, protocol.Errorf(protocol.Written,
			"its name holds other bytes, and the present ones are in %q; to get a marker, sync to another NAME", result.Name)))
	default:
		s.mutex.Lock()
		s.bound.add(entry)
		s.mutex.Unlock()
		s.report(result)
	}
}
