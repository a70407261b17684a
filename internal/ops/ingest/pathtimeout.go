package ingest

// This file keeps a hung mount from blocking the task that examines all runs.

import (
	"errors"
	"fmt"
	"path"
	"sync"
	"time"
)

// pathTimeout covers the start of a disk that is in standby.
const pathTimeout = 15 * time.Second

var errUnresponsive = errors.New("the filesystem does not respond")

// blockedCalls has the paths for which a call has exceeded pathTimeout, and has not returned yet. It is safe for concurrent use.
type blockedCalls struct{ paths sync.Map }

// covers reports whether relativePath or a parent is blocked.
func (b *blockedCalls) covers(relativePath string) bool {
	_, isBlocked := b.paths.Load(relativePath)
	return isBlocked || relativePath != "." && b.covers(path.Dir(relativePath))
}

// callWithTimeout returns the result of call, which accesses relativePath, or fails with errUnresponsive. A system
// call cannot be canceled, so call then continues, and until it returns no other one starts at or below that path.
func callWithTimeout[Result any](blocked *blockedCalls, relativePath string, call func() (Result, error)) (Result, error) {
	var result, zero Result
	var err error
	if !blocked.covers(relativePath) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			result, err = call()
		}()
		select {
		case <-done:
			return result, err
		case <-time.After(pathTimeout):
		}
		blocked.paths.Store(relativePath, true)
		go func() {
			<-done
			blocked.paths.Delete(relativePath)
		}()
	}
	return zero, fmt.Errorf("%q: %w", relativePath, errUnresponsive)
}
