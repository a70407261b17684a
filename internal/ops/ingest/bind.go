package ingest

// This file binds the names of a run once its marker exists.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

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
			var contents *fingerprintSet
			err := s.storeRun(ctx, files)
			if err != nil {
				err = fmt.Errorf("the marker is not stored: %w", err)
			} else if contents, err = s.checkStored(ctx, files); err != nil {
				err = fmt.Errorf("the marker is stored, but %w", err)
			} else {
				_ = os.Remove(s.index.file.Name()) // A state file that stays is harmless.
				s.summary.storedFiles = computeDigest(files, contents)
				return nil
			}
			if !errors.Is(err, errTreeChanged) {
				return err
			}
			s.gate.files = nil
			s.forgetProblems()
			// The version of a file may not show that change.
			if errors.Is(err, errMappedWrite) || errors.Is(err, transfer.ErrSourceChanged) {
				s.claimed = nil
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

// storeRun lists the tree, claims NAME for that list, and binds its names. It fails with
// errTreeChanged if the tree differs from settledFiles before the marker is stored.
func (s *syncer) storeRun(ctx context.Context, settledFiles *fingerprintSet) error {
	s.forgetProblems()
	if err := s.checkRules(s.warn); err != nil {
		return err
	}
	list, err := s.listRun(ctx, func(entry transfer.Entry, err error) { s.report(newProblem(entry, StatusFailed, err)) })
	if err != nil {
		return err
	}
	if err := s.checkListing(list, settledFiles); err != nil {
		return err
	}
	// The gate has seen a marker among settledFiles, so listRun has reported why it is omitted.
	if !list.hasMarker {
		return cmp.Or(s.findProblem(StatusFailed), errTreeChanged)
	}
	if err := s.excuseRefusal(ctx, list, s.claim(ctx, list)); err != nil {
		return err
	}
	s.claimed = list
	return s.bindNames(ctx, settledFiles)
}

// bindNames reads every file of the claimed list again and stores it. The marker is stored last,
// and only if each other name holds its file's bytes.
func (s *syncer) bindNames(ctx context.Context, settledFiles *fingerprintSet) error {
	var last []listedFile
	err := s.bindFiles(ctx, func(yield func(listedFile) bool) {
		for file := range s.claimed.listFiles() {
			if s.gate.isStoredLast(file.Path) {
				last = append(last, file)
			} else if !yield(file) {
				return
			}
		}
	})
	if err == nil {
		err = s.checkUnchanged(ctx, settledFiles, s.claimed.findDigest)
	}
	// The deepest come first, and the marker itself after all others.
	rank := func(file listedFile) int {
		if s.gate.isMarker(file.Path) {
			return 1
		}
		return -strings.Count(file.Path, "/")
	}
	slices.SortFunc(last, func(a, b listedFile) int { return cmp.Compare(rank(a), rank(b)) })
	if err == nil && len(last) > 1 {
		err = s.checkNames(ctx, slices.Values(last), true)
	}
	for index := 0; err == nil && index < len(last); index++ {
		// With a pattern such as "done/*", most of the tree precedes the marker here.
		if index > 0 && s.gate.isMarker(last[index].Path) && !s.gate.isMarker(last[index-1].Path) {
			err = s.checkUnchanged(ctx, settledFiles, s.claimed.findDigest)
		}
		if err = cmp.Or(s.claimed.checkReads(), err); err == nil {
			err = s.bindFiles(ctx, slices.Values(last[index:index+1]))
		}
	}
	return cmp.Or(s.claimed.checkReads(), err)
}

// newEntry returns an entry whose reader fails unless it has the version and the digest of file.
func (s *syncer) newEntry(file listedFile) transfer.Entry {
	return transfer.Entry{Path: file.Path, Version: file.version, SeenTime: s.gate.quietStart, Digest: file.SHA256}
}

func (s *syncer) bindFiles(ctx context.Context, files iter.Seq[listedFile]) error {
	group, ctx := s.Copier.NewGroup(ctx)
	for file := range files {
		if !group.Go(file.version.SizeBytes, func() { s.bindFile(ctx, group, s.newEntry(file)) }) {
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
	if s.bound.contains(entry) {
		return
	}
	switch result, err := s.putEntry(ctx, entry, s.formatName(entry.Path)); {
	case isIncomplete(err):
		group.Stop(annotateFileError(entry.Path, err))
	case group.StopUnlessFileError(err):
	case errors.Is(err, protocol.Written):
		s.report(newProblem(entry, StatusFailed, errOtherBytes))
	case err != nil:
		s.report(newProblem(entry, StatusFailed, err))
	default:
		s.bound.add(entry)
		s.report(result)
	}
}

var errOtherBytes = protocol.Errorf(protocol.Written, "its name holds other bytes; to get a marker, sync to another NAME")
