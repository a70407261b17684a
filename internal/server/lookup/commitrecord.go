package lookup

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// commitRecordTimeout is how long a search waits for a stalled chain to record a commit.
const commitRecordTimeout = time.Second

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
	switch {
	case end == 0 || view.Replica.WaitForCommitRecord(end, commitRecordTimeout):
		return nil
	case view.Replica.IsSealed():
		return view.NewWrongEpochError("epoch %d was sealed before the commit of log offset %d was recorded", log.Number, end)
	}
	return protocol.Errorf(protocol.Unavailable, "the commit of log offset %d of epoch %d was not recorded within %v", end, log.Number, commitRecordTimeout)
}
