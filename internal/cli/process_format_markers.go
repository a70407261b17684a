//go:build linux

package cli

// This file finds and removes the markers of a format that waits for the last-copy check.

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/ops/daemon"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// inspectionTimeout is how long the other directories may take once a log disk has answered.
const inspectionTimeout = 2 * time.Second

// directoryState is zero for a directory that is empty, unreadable or hung. The store reports the latter two.
type directoryState struct{ hasContent, hasMarker bool }

// directoryStates maps the path of each data directory to its state.
type directoryStates map[string]directoryState

func readDirectoryState(directory string) (state directoryState) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		state.hasContent = state.hasContent || disk.IsContent(entry.Name())
		state.hasMarker = state.hasMarker || entry.Name() == disk.UncheckedMarkerName
	}
	return state
}

// inspectDirectories does not wait for a hung disk, unless no log disk has answered with anything.
func inspectDirectories(config daemon.Config) directoryStates {
	type result struct {
		directory string
		state     directoryState
	}
	directories := config.ListDirectories()
	results := make(chan result, len(directories))
	for _, directory := range directories {
		go func() { results <- result{directory, readDirectoryState(directory)} }()
	}
	states := directoryStates{}
	var timeout <-chan time.Time
	for range directories {
		select {
		case found := <-results:
			states[found.directory] = found.state
			if timeout == nil && found.state != (directoryState{}) && slices.Contains(config.Directories, found.directory) {
				timeout = time.After(inspectionTimeout)
			}
		case <-timeout:
			return states
		}
	}
	return states
}

// isFormatDeferred reports whether a format waits for the last-copy check. A log disk that is mounted
// again cancels that format, and hides its own marker. The archive disks then lose theirs, which
// shows that the hidden marker is stale when it is uncovered.
func (s directoryStates) isFormatDeferred(config daemon.Config) bool {
	isAny := func(directories []string, state directoryState) bool {
		return slices.ContainsFunc(directories, func(directory string) bool { return s[directory] == state })
	}
	unmarked := directoryState{hasContent: true}
	switch {
	case isAny(config.Directories, unmarked):
		return false
	case isAny(config.Directories, directoryState{hasContent: true, hasMarker: true}):
		return true
	}
	lacksMarker := func(directory string) bool { return !s[directory].hasMarker }
	return isAny(config.Directories, directoryState{hasMarker: true}) && !slices.ContainsFunc(config.ArchiveDirectories, lacksMarker)
}

// removeCanceledMarkers removes the markers if a disk has content and none. An empty directory may
// only lack its mount, so it postpones the format to a later start.
func (s directoryStates) removeCanceledMarkers() error {
	if !slices.Contains(slices.Collect(maps.Values(s)), directoryState{hasContent: true}) {
		return nil
	}
	return s.removeMarkers()
}

func (s directoryStates) removeMarkers() (err error) {
	for directory, state := range s {
		if state.hasMarker {
			path := filepath.Join(directory, disk.UncheckedMarkerName)
			err = errors.Join(err, filesystem.OS{}.Remove(path), filesystem.OS{}.SyncDirectory(directory))
		}
	}
	return err
}
