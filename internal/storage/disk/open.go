package disk

// This file opens the data directories at start-up, so that one that hangs stops no other.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
)

// openResult is the outcome of openDisk for one directory. Set.mutex guards it until it is done.
type openResult struct {
	disk     *Disk
	identity *identity
	err      error
	isDone   bool
}

func (r *openResult) describeError() error {
	if r.err == nil {
		return nil
	}
	return fmt.Errorf("data directory %q: %w", r.disk.Path, r.err)
}

// isDeviceError reports whether err comes from a failing device or a damaged filesystem,
// as opposed to a directory that is wrong or that this user may not open.
func isDeviceError(err error) bool {
	causes := []error{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG, syscall.ESTALE, syscall.ENXIO, syscall.ENODEV, syscall.ENOTCONN, syscall.ENODATA}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// openDirectories opens all directories in parallel. Once a log disk is open, it gives
// the others hangTickCount intervals, after which they count as unreadable.
func (s *Set) openDirectories() (results []*openResult) {
	for _, directory := range s.listDirectories() {
		path := filepath.Clean(directory)
		result := &openResult{
			disk: s.newDisk(knownDisk{Path: path}),
			err:  fmt.Errorf("%w: no operation completed in %v", errUnreadable, hangTickCount*activeInterval),
		}
		results = append(results, result)
		s.tasks.Start(func() { s.openDirectory(result, s.newDisk(knownDisk{Path: path})) })
	}
	isDone := func() bool { return !slices.ContainsFunc(results, func(r *openResult) bool { return !r.isDone }) }
	for tickCount := 0; tickCount <= hangTickCount && !s.waitUntil(activeInterval, isDone); {
		s.withMutex(func() {
			if slices.ContainsFunc(results, func(r *openResult) bool { return r.disk.isUsableLogDisk() }) {
				tickCount++
			}
		})
	}
	s.withMutex(func() {
		for _, result := range results {
			result.isDone = true
		}
	})
	return results
}

// openDirectory unlocks d again if openDirectories has given up on it. WatchMissing then opens it.
func (s *Set) openDirectory(result *openResult, d *Disk) {
	found, err := s.openDisk(d, s.config.FormatEmpty)
	var isLate bool
	s.withMutex(func() {
		if isLate = result.isDone; !isLate {
			*result = openResult{disk: d, identity: found, err: err, isDone: true}
			s.changed.Broadcast()
		}
	})
	if isLate && d.isPresent() {
		d.lock.Close()
	}
}
