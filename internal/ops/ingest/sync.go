package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// DefaultSettleTime applies without a marker, where storing a file too early is permanent.
	DefaultSettleTime = 30 * time.Second
	// DefaultMarkerSettleTime is shorter, because staging a file too early wastes only space.
	DefaultMarkerSettleTime = 10 * time.Second

	// During an outage, the delay before the next attempt doubles between these bounds.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

// SyncConfig describes a Sync. Copier.StateDirectory is required unless IsDryRun is set.
type SyncConfig struct {
	Config
	// Marker is a relative path or a path.Match pattern, or empty.
	Marker     string
	SettleTime time.Duration
	// TemporaryPatterns match, in any letter case, the files that only a marker can declare complete.
	TemporaryPatterns []string
	IsWatching        bool
	IsDryRun          bool
	// Merges lets the run claim a Name that has objects but no list, that lies in another run, or that checkOrigin refuses.
	Merges bool
	// OnNotice receives what a watching Sync is waiting for. Calls may overlap with OnResult.
	OnNotice func(message string)

	// endsIfDeleted makes a watching Sync fail once its directory is deleted, instead of waiting for another at its path.
	endsIfDeleted bool
	// suspension, unless nil, lets a single pass end with errSuspended instead of waiting for the settle time.
	suspension *suspension
}

// syncer is the state of one Sync.
type syncer struct {
	*run
	config    SyncConfig
	temporary Filter
	index     *index
	// losses is the result of fetchLossDigest for which index, bound, hasClaimed and refusal are valid.
	losses string
	// gate is nil without a marker.
	gate *markerGate
	// bound has the files that this process has stored or compared since the marker appeared, or in a single pass without one.
	bound *fingerprintSet
	// claimed is nil, or the last list whose files may get their names.
	claimed *listing
	// hasClaimed is true once this process has stored or confirmed a list.
	hasClaimed atomic.Bool

	// claimMutex guards refusal, and is held while a run without a marker claims Name. No other lock is held then.
	claimMutex sync.Mutex
	refusal    error

	// mutex guards the fields below.
	mutex   sync.Mutex
	pending map[string]*pendingFile
	// uploadCounts says by hashPath how often a path was staged.
	uploadCounts map[uint32]uint8

	writersNotice, watchNotice sync.Once
}

// Sync stores the complete files of a directory as one run. Without IsWatching it makes one pass, and
// fails with client.ErrUnwritten if a file or the marker must wait. With IsWatching it outlasts
// outages, and returns once the marker is stored, or cannot be. It fails with client.ErrWritten if
// Name belongs to other data. Calls share no state but the Copier, so several runs may be stored at once.
func Sync(ctx context.Context, config SyncConfig) (Summary, error) {
	for {
		summary, err := syncTree(ctx, config)
		if !errors.Is(err, errVacantRootReplaced) {
			return summary, err
		}
	}
}

// syncTree is Sync for the directory that config.Directory leads to at present.
func syncTree(ctx context.Context, config SyncConfig) (summary Summary, err error) {
	err = withSyncer(config, func(s *syncer) error {
		defer func() { summary = s.summary }()
		return s.storeTree(ctx)
	})
	return summary, err
}

// withSyncer keeps the tree of config open while it calls use.
func withSyncer(config SyncConfig, use func(*syncer) error) error {
	r, err := newRun(config.Config)
	if err != nil {
		return err
	}
	defer r.tree.Close()
	s, err := newSyncer(r, config)
	if err != nil {
		return err
	}
	return use(s)
}

func (s *syncer) storeTree(ctx context.Context) error {
	config := s.config
	// With a marker, a rule may still match a later file, so storeRun warns.
	warn := s.warn
	if s.gate != nil && !config.IsDryRun {
		warn = func(error) {}
	}
	if err := s.checkRules(warn); err != nil {
		return err
	}
	if config.IsDryRun {
		return s.plan(ctx)
	}
	defer func() {
		if s.index != nil {
			s.index.file.Close()
		}
	}()
	stopFlushing := s.startFlushing(ctx)
	defer stopFlushing()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		start := time.Now()
		err := s.synchronize(ctx)
		if !config.IsWatching || !transfer.IsOutage(err) && !errors.Is(err, errLossDeclared) || ctx.Err() != nil {
			return err
		}
		if time.Since(start) > 10*maxRetryDelay {
			delay = minRetryDelay
		}
		config.OnNotice(fmt.Sprintf("retrying in %v: %v", delay, err))
		if err := sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func newSyncer(r *run, config SyncConfig) (s *syncer, err error) {
	s = &syncer{run: r, config: config, bound: newFingerprintSet(), pending: map[string]*pendingFile{}, uploadCounts: map[uint32]uint8{}}
	for _, pattern := range config.TemporaryPatterns {
		if err := s.temporary.addRule("--temporary", "- "+strings.ToLower(pattern)); err != nil {
			return nil, protocol.Errorf(protocol.InvalidArgument, "--temporary: %v", err)
		}
	}
	if state := r.Copier.StateDirectory; !config.IsDryRun && (state == "" || r.tree.Contains(state)) {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the state directory is %q; give --state-dir a directory outside %q", state, config.Directory)
	}
	if config.Marker != "" {
		s.gate, err = newMarkerGate(s)
	}
	return s, err
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// synchronize does the work of Sync until the first outage or declared loss.
func (s *syncer) synchronize(ctx context.Context) error {
	if err := s.connect(ctx); err != nil {
		return err
	}
	// A single pass compares every file again, and ends at an outage.
	if s.config.IsWatching {
		if err := s.applyLosses(ctx); err != nil {
			return err
		}
	}
	if s.gate != nil {
		return s.synchronizeWithMarker(ctx)
	}
	if err := s.follow(ctx); err != nil {
		return err
	}
	if err := s.checkResults(); err != nil {
		return err
	}
	if _, err := s.checkStored(ctx, s.bound); err != nil {
		return protocol.Errorf(protocol.Unwritten, "%v", err)
	}
	return nil
}

// checkStored is the last step before a success. It fails with errTreeChanged for a selected file whose version is not
// in stored, or whose content is not in s.bound. A file that has vanished has no bytes that are missing from the cluster.
// It returns the results of walkContents.
func (s *syncer) checkStored(ctx context.Context, stored *fingerprintSet) (*fingerprintSet, error) {
	contents := newFingerprintSet()
	for entry := range s.walkContents(ctx) {
		if entry.Err == nil && !s.bound.contains(entry) && stored.contains(transfer.Entry{Path: entry.Path, Version: entry.Version}) {
			entry.Err = errMappedWrite
		}
		if entry.Err != nil && !errors.Is(entry.Err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %q: %w", errTreeChanged, entry.Path, entry.Err)
		}
		if entry.Err == nil {
			contents.add(entry)
		}
	}
	for entry := range s.walk(".", nil, nil) {
		if !stored.contains(entry) && !errors.Is(entry.Err, fs.ErrNotExist) {
			return nil, cmp.Or(stored.checkFile(), fmt.Errorf("%w: %q is new, modified or unreadable", errTreeChanged, entry.Path))
		}
	}
	return contents, nil
}

// connect finds a wrong token or name at the start, and not when the first file has settled.
func (s *syncer) connect(ctx context.Context) error {
	if s.index != nil {
		return nil
	}
	if err := s.checkName(ctx); err != nil {
		return err
	}
	kind := "stored"
	if s.gate != nil {
		kind = "staged"
	}
	path, err := s.Copier.FormatStatePath(ctx, kind, s.Name)
	if err != nil {
		return err
	}
	if s.index, err = openIndex(path); err != nil {
		return fmt.Errorf("%w; give --state-dir a writable directory", err)
	}
	return nil
}

// checkName fails if the token does not cover Name, or if checkNameEarly fails.
func (s *syncer) checkName(ctx context.Context) error {
	_, err := s.findLists(ctx)
	if errors.Is(err, client.ErrDataLost) && !s.config.IsDryRun && s.restoreLastList(ctx) {
		_, err = s.findLists(ctx)
	}
	if err != nil || s.gate == nil || s.gate.hasMarker() {
		return err
	}
	return s.checkNameEarly(ctx)
}

func (s *syncer) isTemporary(entry transfer.Entry) bool {
	return !s.temporary.selects(transfer.Entry{Path: strings.ToLower(entry.Path)})
}

var errTemporaryName = errors.New("its name is that of a temporary file; rename or exclude it, or change --temporary")

// isIncomplete reports whether err shows that a file is still being written, renamed or deleted.
func isIncomplete(err error) bool {
	return errors.Is(err, transfer.ErrSourceChanged) || errors.Is(err, transfer.ErrSourceOpen) || errors.Is(err, fs.ErrNotExist)
}

// putEntry stores entry under name, or compares it with the object of that name.
func (s *syncer) putEntry(ctx context.Context, entry transfer.Entry, name string) (FileResult, error) {
	stored, err := s.Copier.PutEntry(ctx, s.tree, entry, name)
	if stored.IsSkipped {
		return newResult(entry, StatusEqual, stored), err
	}
	return newResult(entry, StatusStored, stored), err
}

// errVacantRootReplaced makes Sync start again.
var errVacantRootReplaced = errors.New("another directory has replaced one without files")

// checkRootPath fails if the path of a tree that has no marker leads to another directory, which
// the instrument may now be writing. A tree that was only moved, or has a link at its path, continues.
func (s *syncer) checkRootPath() error {
	if s.config.endsIfDeleted && s.tree.IsDeleted() {
		return fmt.Errorf("the directory was deleted before its marker was stored: %w", fs.ErrNotExist)
	}
	if isAtRoot, err := s.tree.IsAt(s.tree.Root); isAtRoot || err != nil || s.gate != nil && s.gate.findMarker() {
		return nil
	}
	// A mount point, or a directory that the instrument creates anew, holds no run yet.
	hasRun := s.hasClaimed.Load()
	for entry := range s.walk(".", nil, nil) {
		if hasRun = hasRun || entry.Err == nil; hasRun {
			break
		}
	}
	if !hasRun {
		return errVacantRootReplaced
	}
	return protocol.Errorf(protocol.InvalidArgument, "%q now leads to another directory, which may hold another run; run sync again with the current path of the run", s.tree.Root)
}
