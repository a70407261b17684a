package ingest

// This file makes one attempt to store a run of SyncRuns.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// newRunConfig returns the configuration of a single pass over run.
func (s *runScheduler) newRunConfig(run *trackedRun) SyncConfig {
	config := s.SyncConfig
	config.Directory = filepath.Join(s.Directory, filepath.FromSlash(run.path))
	config.Name = s.Name + "/" + run.path
	config.IsWatching, config.endsIfDeleted = false, true
	config.OnNotice = func(message string) { s.OnNotice(fmt.Sprintf("run %q: %s", run.path, message)) }
	config.OnResult = func(result FileResult) { s.reportFile(run, result) }
	return config
}

// reportFile omits a problem that an earlier attempt has reported.
func (s *runScheduler) reportFile(run *trackedRun, result FileResult) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	switch {
	case result.Err == nil:
		delete(run.problems, result.Path)
	case run.problems[result.Path] == result.Err.Error():
		return
	default:
		run.problems[result.Path] = result.Err.Error()
		result.Err = fmt.Errorf("run %q: %w", run.path, result.Err)
	}
	result.Path = path.Join(run.path, result.Path)
	s.OnResult(result)
}

// lacksMarker is false for a run that cannot be opened, so that a pass reports the error. It fails only with errUnresponsive.
func (s *runScheduler) lacksMarker(run *trackedRun) (bool, error) {
	config := s.newRunConfig(run)
	return callWithTimeout(&s.finder.calls, run.path, func() (isMissing bool, _ error) {
		_ = withSyncer(config, func(tree *syncer) error {
			isMissing = !tree.gate.hasMarker()
			return nil
		})
		return isMissing, nil
	})
}

// treeScan describes the selected files of a run.
type treeScan struct {
	// digest covers their versions, and the contents that a version does not determine.
	digest     fingerprint
	markerPath string
	fileCount  int
	// rootInfo is nil if the directory has vanished.
	rootInfo fs.FileInfo
	// directories has each selected directory by path. The rename of one changes no time of its files.
	directories map[string]fs.FileInfo
	// lastChangeUnixNanos is the latest change time of a file, or the maximum if one is unreadable.
	lastChangeUnixNanos int64
}

func scanTree(ctx context.Context, config SyncConfig) (scan treeScan, err error) {
	err = withSyncer(config, func(s *syncer) error {
		scan.rootInfo = s.tree.RootInfo()
		files := newFingerprintSet()
		for entry := range s.walkContents(ctx) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			files.add(entry)
		}
		scan.directories = map[string]fs.FileInfo{}
		recordDirectory := func(directory string) {
			// On Windows the first os.SameFile reads the file's ID by its path.
			if info, err := os.Lstat(s.tree.LocalPath(directory)); err == nil && os.SameFile(info, info) {
				scan.directories[directory] = info
			}
		}
		for entry := range s.walk(".", recordDirectory, nil) {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			files.add(entry)
			scan.fileCount++
			scan.lastChangeUnixNanos = max(scan.lastChangeUnixNanos, entry.Version.ChangeUnixNanos)
			if entry.Err != nil && !errors.Is(entry.Err, fs.ErrNotExist) {
				scan.lastChangeUnixNanos = math.MaxInt64
			}
			if s.gate.isMarkerFile(entry) {
				scan.markerPath = entry.Path
			}
		}
		scan.digest = computeDigest(files)
		return nil
	})
	return scan, err
}

// hasOnlyLostFiles reports whether the tree of a stored run differs from the previous one as it does during its deletion.
func (run *trackedRun) hasOnlyLostFiles(scan treeScan) bool {
	for directory, info := range scan.directories {
		if !os.SameFile(info, run.scan.directories[directory]) {
			return false
		}
	}
	isSameDirectory := scan.rootInfo == nil || os.SameFile(scan.rootInfo, run.scan.rootInfo)
	return run.isStored && isSameDirectory && scan.digest != run.files && scan.fileCount < run.scan.fileCount && scan.lastChangeUnixNanos <= run.scan.lastChangeUnixNanos
}

// storeRun sets the outcome of attempt. It reads no file of a tree for which the previous result is final.
func (s *runScheduler) storeRun(ctx context.Context, attempt *runAttempt) {
	run := attempt.run
	config := s.newRunConfig(run)
	config.IsWatching = attempt.isWatching
	// Only the next attempt may continue a settle time, since another may find a writer.
	state := run.suspension
	run.suspension, state.isSlotNeeded = suspension{}, &s.isSlotNeeded
	if !attempt.isWatching {
		config.suspension = &state
	}
	start := time.Now()
	scan, err := scanTree(ctx, config)
	attempt.scanDuration = time.Since(start)
	files, markerPath := scan.digest, scan.markerPath
	if s.IsWatching && (err == nil || errors.Is(err, fs.ErrNotExist)) && run.hasOnlyLostFiles(scan) {
		if !run.isShrinking {
			config.OnNotice("it is stored, and its local files are being deleted")
		}
		run.files, run.scan, run.isShrinking, attempt.isUnchanged = files, scan, true, true
		return
	}
	losses, lossErr := s.losses.fetchDigest(ctx, s.Copier.Client, lossRefreshInterval, fetchLossDigest)
	damage, _ := s.damage.fetchDigest(ctx, s.Copier.Client, damageRefreshInterval, fetchDamageDigest) // It does not fail.
	// An outage does not revoke the previous result.
	if attempt.isUnchanged = err == nil && files == run.files && (lossErr != nil || losses+damage == run.losses); attempt.isUnchanged {
		run.scan = scan
		return
	}
	result := RunResult{Path: run.path, Name: config.Name}
	if err = cmp.Or(err, lossErr); err == nil {
		result.Status, result.Summary, err = syncUnlessRecorded(ctx, config, markerPath, files, losses, damage)
	}
	run.losses = losses + damage
	run.files, run.scan, run.isStored, run.isShrinking = fingerprint{}, scan, err == nil, false
	switch {
	case errors.Is(err, errSuspended):
		run.suspension = state
		return
	case err == nil:
		run.files = result.storedFiles
		attempt.hasStored = result.Status == StatusStored
	case errors.Is(err, client.ErrUnwritten), transfer.IsOutage(err):
		result.Status = StatusWaiting
	case errors.Is(err, client.ErrWritten), errors.Is(err, client.ErrInvalidArgument):
		// Only a change of the tree can end such a refusal.
		result.Status, run.files = StatusFailed, files
	default:
		result.Status = StatusFailed
	}
	if err != nil {
		result.Err = fmt.Errorf("run %q: %w", run.path, err)
	}
	attempt.result = result
}

// syncUnlessRecorded is Sync, unless the state directory has files as the digest of the stored run, and losses as that of the cluster.
// While the cluster has damage, only a record with the same ranges counts. The record follows the marker's receipt, so a lost or damaged one costs only a comparison of the run.
func syncUnlessRecorded(ctx context.Context, config SyncConfig, markerPath string, files fingerprint, losses, damage string) (Status, Summary, error) {
	if config.IsDryRun {
		summary, err := Sync(ctx, config)
		return StatusPlanned, summary, err
	}
	recordPath, err := config.Copier.FormatStatePath(ctx, "finished", config.Name)
	if err != nil {
		return StatusFailed, Summary{}, err
	}
	recorded, _ := os.ReadFile(recordPath) // An unreadable record matches nothing.
	recordedRun, recordedDamage, _ := strings.Cut(string(recorded), exactDamagePrefix)
	if recordedRun == string(files[:])+losses && (damage == "" || damage == exactDamagePrefix+recordedDamage) {
		// The lookup covers a loss that is not declared yet. Sync repairs or reports any other failure of it.
		_, err := config.Copier.Client.StatObject(ctx, config.Name+"/"+markerPath)
		if err == nil {
			return StatusEqual, Summary{Counts: map[Status]int64{}, storedFiles: files}, nil
		}
		if transfer.IsOutage(err) {
			return StatusFailed, Summary{}, err
		}
	}
	summary, err := Sync(ctx, config)
	if errors.Is(err, client.ErrDataLost) {
		_ = os.Remove(recordPath) // It need not exist.
	}
	if err != nil {
		return StatusFailed, summary, err
	}
	newRecord := string(summary.storedFiles[:]) + losses
	// Damage that has outlasted the comparison is not this run's, which Sync would have repaired.
	if strings.HasPrefix(damage, exactDamagePrefix) {
		if current, _ := fetchDamageDigest(ctx, config.Copier.Client); current == damage { // It does not fail.
			newRecord += damage
		}
	}
	if err := transfer.CreateStateFile(recordPath, strings.NewReader(newRecord)); err != nil {
		config.OnNotice(fmt.Sprintf("cannot record that it is stored, so the next start will compare it again: %v", err))
	}
	return StatusStored, summary, nil
}

// checkRunsStored is the last step of a single pass that has stored every run. It fails if a run has appeared or changed meanwhile.
func (s *runScheduler) checkRunsStored(ctx context.Context) error {
	found, err := s.finder.findRuns()
	if err != nil || s.IsDryRun {
		return err
	}
	for _, directory := range found {
		run := cmp.Or(s.runs[directory.path], &trackedRun{path: directory.path})
		if scan, err := scanTree(ctx, s.newRunConfig(run)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err == nil && scan.digest != run.files {
			return protocol.Errorf(protocol.Unwritten, "run %q has appeared or changed during the pass", run.path)
		}
	}
	return nil
}
