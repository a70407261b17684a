package ingest

// This file lets a run give up its slot during its settle time.

import (
	"errors"
	"sync/atomic"
	"time"
)

var errSuspended = errors.New("the pass continues after the settle time")

// suspension passes the state of a markerGate from a pass to the next one of its run.
type suspension struct {
	// isSlotNeeded is true while other runs are queued.
	isSlotNeeded *atomic.Bool
	// quietStart is zero unless a pass is suspended.
	quietStart time.Time
	files      fingerprint
	contents   *fingerprintSet
}

// suspend reports whether the pass is to end now. A resumed one does not.
func (g *markerGate) suspend() bool {
	state := g.config.suspension
	if state == nil || !state.isSlotNeeded.Load() || !g.resumedQuietStart.IsZero() {
		return false
	}
	state.quietStart, state.files, state.contents = g.quietStart, computeDigest(g.files), g.contents
	return true
}

// resume continues the settle time of a suspended pass if files is still its tree.
func (g *markerGate) resume(files *fingerprintSet) {
	state := g.config.suspension
	if state == nil || state.quietStart.IsZero() {
		return
	}
	g.resumedQuietStart = state.quietStart
	if state.files == computeDigest(files) {
		g.files, g.quietStart, g.contents = files, state.quietStart, state.contents
	}
	state.quietStart = time.Time{}
}
