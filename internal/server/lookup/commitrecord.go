package lookup

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
)

const (
	// commitRecordTimeout is how long a search waits for a stalled chain to record a commit.
	commitRecordTimeout = time.Second
	// maxCommitRecordWaits bounds the repetitions of that wait while the log keeps arriving.
	maxCommitRecordWaits = 30
)

// waitForCommitRecord returns nil once the commit of entries is recorded, because a client that finds
// its data stored takes that for a receipt. For an earlier epoch's log, the seal is that record.
func waitForCommitRecord(view *epoch.View, entries []record.Entry) error {
	var end uint64
	log := view.Projection.ID()
	for index := range entries {
		if location := &entries[index].Location; location.Log == log {
			end = max(end, location.Batch.End)
		}
	}
	if end == 0 || end <= view.FindRecordedWatermark() {
		return nil
	}
	return waitForLog(view, end, view.Replica.WaitForCommitRecord)
}
