package ingest

// This file keeps a second directory out of the NAME of a run without a marker, whose list has no files (journal/run-identity.md).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// formatOriginPath returns the path of the state file that has the root for which NAME was last claimed.
func (s *syncer) formatOriginPath(ctx context.Context) (string, error) {
	return s.Copier.FormatStatePath(ctx, "origins", s.Name)
}

// saveOrigin precedes the upload of the list, so that no crash leaves a NAME that refuses its own directory.
func (s *syncer) saveOrigin(ctx context.Context) {
	path, err := s.formatOriginPath(ctx)
	if err == nil {
		err = transfer.CreateStateFile(path, strings.NewReader(s.tree.Root))
	}
	if err != nil {
		s.warn(fmt.Errorf("cannot record the directory of the run, so the next start may need --merge: %w", err))
	}
}

// checkOrigin fails with protocol.Written unless the state directory or a stored file shows that NAME, which has a list, is that of the tree.
func (s *syncer) checkOrigin(ctx context.Context) error {
	path, err := s.formatOriginPath(ctx)
	if err != nil || s.config.Merges {
		return err
	}
	root, err := os.ReadFile(path)
	isUnrecorded := errors.Is(err, fs.ErrNotExist)
	// v0.6 has recorded only the stored files.
	if err == nil && string(root) == s.tree.Root || isUnrecorded && s.hasStoredBefore(ctx) {
		return nil
	}
	for entry := range s.walk(".", nil, nil) {
		if entry.Err != nil || entry.Version.SizeBytes == 0 {
			continue
		}
		if isStored, err := s.hasStoredBytes(ctx, entry); isStored || transfer.IsOutage(err) || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	if isUnrecorded && !s.config.IsDryRun {
		// A refused pass still records its equal files, which must not pass for the state of v0.6.
		_ = transfer.CreateStateFile(path, strings.NewReader(""))
	}
	return protocol.Errorf(protocol.Written, "%q belongs to a run that has no file of %q, and was stored from another path or --state-dir; "+
		"choose another NAME, or add --merge if this directory continues it", s.Name, s.Directory)
}

func (s *syncer) hasStoredBefore(ctx context.Context) bool {
	path, _ := s.Copier.FormatStatePath(ctx, "stored", s.Name) // After a failure, no file has that path.
	info, err := os.Stat(path)
	return err == nil && info.Size() > 0
}

// hasStoredBytes reports whether the name of entry, or its derived name, has its bytes.
func (s *syncer) hasStoredBytes(ctx context.Context, entry transfer.Entry) (bool, error) {
	stored, err := s.Copier.Client.StatObject(ctx, s.formatName(entry.Path))
	if err != nil {
		return false, err
	}
	digest, err := s.tree.ComputeSHA256(ctx, entry)
	if err == nil && digest != stored.SHA256 {
		stored, err = s.Copier.Client.StatObject(ctx, s.formatDerivedName(entry.Path, digest))
	}
	return err == nil && digest == stored.SHA256, err
}
