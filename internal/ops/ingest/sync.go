package ingest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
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
	// OnNotice receives what a watching Sync is waiting for. Calls may overlap with OnResult.
	OnNotice func(message string)
}

// syncer is the state of one Sync.
type syncer struct {
	*run
	config    SyncConfig
	temporary Filter
	index     *index
	// gate is nil without a marker.
	gate *markerGate
	// bound has the files that this process has stored or compared since the marker appeared.
	bound fingerprintSet

	// mutex guards bound and the fields below.
	mutex   sync.Mutex
	pending map[string]*pendingFile
	// uploadCounts says by hashPath how often a path was staged.
	uploadCounts map[uint32]uint8

	writersNotice, watchNotice sync.Once
}

// Sync stores the complete files of a directory. Without IsWatching it makes one pass, and
// fails with client.ErrUnwritten if a file or the marker must wait. With IsWatching it outlasts
// outages, and returns once the marker is stored, or cannot be.
func Sync(ctx context.Context, config SyncConfig) (Summary, error) {
	s, err := newSyncer(config)
	if err != nil {
		return Summary{}, err
	}
	if config.IsDryRun {
		err := s.plan(ctx)
		return s.summary, err
	}
	defer func() {
		if s.index != nil {
			s.index.file.Close()
		}
	}()
	if s.gate != nil {
		stopFlushing := s.gate.startFlushing(ctx)
		defer stopFlushing()
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		start := time.Now()
		err := s.synchronize(ctx)
		if !config.IsWatching || !transfer.IsOutage(err) || ctx.Err() != nil {
			return s.summary, err
		}
		if time.Since(start) > 10*maxRetryDelay {
			delay = minRetryDelay
		}
		config.OnNotice(fmt.Sprintf("retrying in %v: %v", delay, err))
		if err := sleep(ctx, delay); err != nil {
			return s.summary, err
		}
	}
}

func newSyncer(config SyncConfig) (*syncer, error) {
	r, err := newRun(config.Config)
	if err != nil {
		return nil, err
	}
	s := &syncer{run: r, config: config, bound: fingerprintSet{}, pending: map[string]*pendingFile{}, uploadCounts: map[uint32]uint8{}}
	for _, pattern := range config.TemporaryPatterns {
		if err := s.temporary.addRule("- " + strings.ToLower(pattern)); err != nil {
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

// synchronize does the work of Sync until the first outage.
func (s *syncer) synchronize(ctx context.Context) error {
	if err := s.connect(ctx); err != nil {
		return err
	}
	if s.gate != nil {
		return s.synchronizeWithMarker(ctx)
	}
	if err := s.follow(ctx); err != nil {
		return err
	}
	return s.checkResults()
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
		var err error
		if s.gate.timesPath, err = s.Copier.FormatStatePath(ctx, kind, s.Name+"\x00"+s.tree.Root); err != nil {
			return err
		}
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

// checkName fails if the token does not cover Name, or Name holds another finished run.
func (s *syncer) checkName(ctx context.Context) error {
	if s.gate == nil {
		if _, err := s.Copier.Client.StatObject(ctx, s.formatName("probe")); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	}
	marker, err := s.gate.findForeignMarker(ctx)
	if marker != "" {
		return protocol.Errorf(protocol.Written, "object %q marks a finished run, but %q has no marker of that name; choose another NAME", marker, s.Directory)
	}
	return err
}

func (s *syncer) isTemporary(entry transfer.Entry) bool {
	return !s.temporary.selects(transfer.Entry{Path: strings.ToLower(entry.Path)})
}

var errTemporaryName = errors.New("its name is that of a temporary file; rename or exclude it, or change --temporary")

// isIncomplete reports whether err shows that a file is still being written, renamed or deleted.
func isIncomplete(err error) bool {
	return errors.Is(err, transfer.ErrSourceChanged) || errors.Is(err, transfer.ErrSourceOpen) || errors.Is(err, fs.ErrNotExist)
}

// storeFile stores entry under its name or, if that has other bytes, under its derived name.
// checkUpload, unless nil, can refuse each of those names before its upload.
func (s *syncer) storeFile(ctx context.Context, entry transfer.Entry, checkUpload func(name string) error) (FileResult, error) {
	putEntry := func(name string) (transfer.Result, error) {
		if checkUpload != nil {
			if err := checkUpload(name); err != nil {
				return transfer.Result{}, err
			}
		}
		return s.Copier.PutEntry(ctx, s.tree, entry, name)
	}
	stored, err := putEntry(s.formatName(entry.Path))
	switch {
	case stored.IsSkipped && err == nil:
		return newResult(entry, StatusEqual, stored), nil
	case !errors.Is(err, client.ErrWritten):
		return newResult(entry, StatusStored, stored), err
	}
	digest, err := s.tree.ComputeSHA256(ctx, entry)
	if err != nil {
		return FileResult{}, err
	}
	stored, err = putEntry(s.formatDerivedName(entry.Path, digest))
	if err == nil && stored.SHA256 != digest {
		err = transfer.ErrSourceChanged
	}
	return newResult(entry, StatusChanged, stored), err
}

// compareWithOptionalCount omits the number of copies if a chain cannot count them, as an upload does.
func (s *syncer) compareWithOptionalCount(ctx context.Context, tree transfer.Tree, entry transfer.Entry, name string) (transfer.Result, error) {
	result, err := s.Copier.CompareEntry(ctx, tree, entry, name)
	if errors.Is(err, client.ErrUnavailable) {
		result.Object, err = s.Copier.CompareContent(ctx, tree, entry, name)
	}
	return result, err
}

// plan reports what is left to store, without waiting for anything. It fails where a real pass
// would be refused, except for a reservation, which only an append can test.
func (s *syncer) plan(ctx context.Context) error {
	if err := s.checkName(ctx); err != nil {
		return err
	}
	hasMarker := s.gate != nil && s.gate.hasMarker()
	if hasMarker {
		if _, err := s.checkMarkers(ctx); err != nil && !errors.Is(err, errTreeChanged) {
			return err
		}
	}
	group, ctx := transfer.NewGroup(ctx)
	for entry := range transfer.ListAhead(s.walk(".", nil, nil)) {
		isStarted := group.Go(entry.Version.SizeBytes, func() {
			result, err := s.compareFile(ctx, entry, s.compareWithOptionalCount)
			isMissing := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrWritten)
			switch {
			case hasMarker && (errors.Is(err, client.ErrWritten) || err == nil && result.Status == StatusChanged):
				result = newProblem(entry, StatusFailed, protocol.Errorf(protocol.Written, "its name holds other bytes; to get a marker, sync to another NAME"))
			case err == nil:
			case group.StopUnlessFileError(err):
				return
			case isMissing && s.isTemporary(entry) && !hasMarker:
				result = newProblem(entry, StatusWaiting, errTemporaryName)
			case isMissing:
				result = newResult(entry, StatusPlanned, transfer.Result{})
			case isIncomplete(err):
				result = newProblem(entry, StatusWaiting, err)
			default:
				result = newProblem(entry, StatusFailed, err)
			}
			s.report(result)
		})
		if !isStarted {
			break
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := s.checkResults(); !errors.Is(err, client.ErrUnwritten) {
		return err
	}
	return nil
}
