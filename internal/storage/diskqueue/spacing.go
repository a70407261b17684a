package diskqueue

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// maxSpacedCount bounds a wait, also after a jump of the clock.
const maxSpacedCount = 4

// SpaceSyncs sets the time that AwaitSyncTurn keeps between the server's background syncs.
func (q *Queue) SpaceSyncs(interval time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.syncInterval = interval
}

// AwaitSyncTurn precedes a background sync. Each one commits the filesystem's journal, which takes a hard
// disk from the live log for about 35 ms, so the log gets the time to catch up before the next.
func (q *Queue) AwaitSyncTurn() {
	if delay := q.reserveSyncTurn(); delay > 0 {
		platform.Sleep(q.runtime, delay)
	}
}

func (q *Queue) reserveSyncTurn() (delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.runtime.Now()
	if !q.device.isSeekLimited() || !q.hasLiveWrites(now) {
		return 0
	}
	// Even the first sync waits, because the start of a segment both causes it and has a commit of its own.
	delay = min(max(0, q.lastSyncTurn.Sub(now))+q.syncInterval, maxSpacedCount*q.syncInterval)
	q.lastSyncTurn = now.Add(delay)
	return delay
}
