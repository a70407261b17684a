package ingest

// This file finds the run directories below a root.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// systemDirectories are those that a filesystem's root may have.
var systemDirectories = []string{"lost+found", "$RECYCLE.BIN", "System Volume Information"}

// runDirectory is a directory that matches the pattern.
type runDirectory struct {
	// path is relative to the root, with slashes.
	path string
	info fs.FileInfo
}

// runFinder resolves the root for each scan, so that it sees a filesystem that is mounted later.
// It is not safe for concurrent use.
type runFinder struct {
	root        string
	segments    []string
	isTemporary func(transfer.Entry) bool
	onNotice    func(message string)
	// notices has the messages that were passed on.
	notices map[string]bool
	// listError is the first failure of the last scan to list a directory below the root.
	listError error
	calls     blockedCalls
}

func newRunFinder(config RunsConfig, isTemporary func(transfer.Entry) bool) (*runFinder, error) {
	pattern := strings.TrimSuffix(filepath.ToSlash(config.Pattern), "/")
	segments := strings.Split(pattern, "/")
	isInvalid := func(segment string) bool {
		_, err := path.Match(segment, "")
		return err != nil || strings.Contains(segment, "**")
	}
	if !fs.ValidPath(pattern) || pattern == "." || windowsPathPattern.MatchString(pattern) || slices.ContainsFunc(segments, isInvalid) {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--run-pattern is %q, expected a path relative to %q, with / between levels, in which * ? [a-z] are wildcards", config.Pattern, config.Directory)
	}
	return &runFinder{root: config.Directory, segments: segments, isTemporary: isTemporary, onNotice: config.OnNotice, notices: map[string]bool{}}, nil
}

func (f *runFinder) noticeOnce(message string) {
	if !f.notices[message] {
		f.notices[message] = true
		f.onNotice(message)
	}
}

// findRuns returns the runs by modification time, the oldest first. It fails only if the root cannot be listed.
func (f *runFinder) findRuns() ([]runDirectory, error) {
	f.listError = nil
	matches := []runDirectory{{path: "."}}
	for _, segment := range f.segments {
		var children []runDirectory
		for _, parent := range matches {
			found, err := f.listMatches(parent.path, segment)
			if err != nil && parent.path == "." && len(found) == 0 && !errors.Is(err, errUnresponsive) {
				return nil, fmt.Errorf("find the runs: %w", err)
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				f.listError = cmp.Or(f.listError, fmt.Errorf("find the runs in %q: %w", parent.path, err))
				f.noticeOnce(fmt.Sprintf("cannot find the runs in %q: %v", parent.path, err))
			}
			children = append(children, found...)
		}
		matches = children
	}
	slices.SortStableFunc(matches, func(a, b runDirectory) int { return a.info.ModTime().Compare(b.info.ModTime()) })
	return matches, nil
}

// listMatches returns the directories in parent that match segment. A wildcard matches no hidden, temporary or system directory.
func (f *runFinder) listMatches(parent, segment string) (matches []runDirectory, err error) {
	readDirectory := func() ([]fs.DirEntry, error) { return os.ReadDir(filepath.Join(f.root, filepath.FromSlash(parent))) }
	var entries []fs.DirEntry
	if parent == "." {
		entries, err = readDirectory()
	} else {
		entries, err = callWithTimeout(&f.calls, parent, readDirectory)
	}
	for _, entry := range entries {
		name, entryPath := entry.Name(), path.Join(parent, entry.Name())
		isMatch, _ := path.Match(segment, name) // The pattern is valid.
		isLiteral := name == segment
		switch {
		case !isMatch && !isLiteral, !isLiteral && slices.Contains(systemDirectories, name):
		case entry.Type().IsRegular():
			f.noticeOnce(fmt.Sprintf("ignored: the files directly in %q, which belong to no run", filepath.Join(f.root, parent)))
		case !entry.IsDir():
			f.noticeOnce(fmt.Sprintf("ignored: %q, which is a link or a special file", entryPath))
		case !isLiteral && (name[0] == '.' && segment[0] != '.' || f.isTemporary(transfer.Entry{Path: name}) || f.isTemporary(transfer.Entry{Path: name + "/file"})):
			f.noticeOnce(fmt.Sprintf("ignored: %q, which has a hidden or temporary name", entryPath))
		default:
			// On Windows the first os.SameFile reads the file's ID by its path, so it must precede a rename.
			info, statError := callWithTimeout(&f.calls, entryPath, func() (fs.FileInfo, error) {
				return os.Lstat(filepath.Join(f.root, filepath.FromSlash(entryPath)))
			})
			if statError == nil && os.SameFile(info, info) {
				matches = append(matches, runDirectory{entryPath, info})
			} else if !errors.Is(statError, fs.ErrNotExist) {
				err = cmp.Or(err, statError)
			}
		}
	}
	return matches, err
}
