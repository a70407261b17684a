package ingest

// This file uses the state directory's copy of a list that the cluster has lost.

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/runlist"
)

// findSavedLists returns the digest and the path of each intact copy of a list of NAME.
// It reads the copies of all runs, because only the digest leads to the path.
func (s *syncer) findSavedLists(ctx context.Context) iter.Seq2[client.SHA256, string] {
	return func(yield func(client.SHA256, string) bool) {
		examplePath, err := s.formatListPath(ctx, client.SHA256{})
		if err != nil || s.Copier.StateDirectory == "" {
			return
		}
		entries, _ := os.ReadDir(filepath.Dir(examplePath)) // An unreadable copy is a missing one.
		for _, entry := range entries {
			savedPath := filepath.Join(filepath.Dir(examplePath), entry.Name())
			hash := sha256.New()
			if useFile(savedPath, func(content io.Reader) error { _, err := io.Copy(hash, content); return err }) != nil {
				continue
			}
			digest := client.SHA256(hash.Sum(nil))
			if expectedPath, err := s.formatListPath(ctx, digest); err != nil || expectedPath == savedPath && !yield(digest, savedPath) {
				return
			}
		}
	}
}

func useFile(path string, use func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// hasClaimedBefore reports whether the state directory shows that NAME was claimed for list, or for a part of it.
func (s *syncer) hasClaimedBefore(ctx context.Context, list *listing) bool {
	if list == listingWithoutMarker {
		return s.gate == nil && s.index != nil && !s.index.isEmpty()
	}
	isPartOfList := func(digest client.SHA256) bool {
		isPart := true
		return s.readSavedList(ctx, digest, func(content io.Reader) error {
			return runlist.Decode(content, func(saved runlist.File) {
				file, isListed := list.find(saved.Path)
				isPart = isPart && isListed && file.SHA256 == saved.SHA256
			})
		}) && isPart
	}
	if isPartOfList(list.digest) {
		return true
	}
	for digest := range s.findSavedLists(ctx) {
		if isPartOfList(digest) {
			return true
		}
	}
	return false
}

// restoreLastList repeats the upload of a list that no server can read, and reports whether that has succeeded.
// The servers accept only the bytes that they had.
func (s *syncer) restoreLastList(ctx context.Context) bool {
	lists, err := s.findLists(ctx)
	if !errors.Is(err, client.ErrDataLost) {
		return false
	}
	upload := func(content io.Reader) error {
		_, err := s.Copier.PutStream(ctx, content, s.formatListName(lists.count))
		return err
	}
	if s.gate == nil {
		return lists.count == 0 && upload(strings.NewReader(runlist.WithoutMarker)) == nil
	}
	for _, savedPath := range s.findSavedLists(ctx) {
		if useFile(savedPath, upload) == nil {
			return true
		}
	}
	return false
}
