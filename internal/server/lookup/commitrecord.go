package lookup

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/replication"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// commitRecordTimeout is how long a search waits for a stalled chain to record a commit.
	commitRecordTimeout = time.Second
	// maxCommitRecordWaits bounds the repetitions of that wait while the log keeps arriving.
	maxCommitRecordWaits = 30
)

// waitWhileLogArrives outlasts the transfer of a large batch that has the record. A retry
// could not, since a listing of a growing file would then include a later batch.
func waitWhileLogArrives(replica *replication.Replica, end uint64) (isRecorded bool) {
	if replica.WaitForCommitRecord(end, 0) {
		return true
	}
	for range maxCommitRecordWaits {
		arrivedBytes := replica.MeasureArrivedBytes()
		isRecorded = replica.WaitForCommitRecord(end, commitRecordTimeout)
		if isRecorded || replica.IsSealed() || replica.MeasureArrivedBytes() == arrivedBytes {
			break
		}
	}
	return isRecorded
}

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
	case end == 0 || waitWhileLogArrives(view.Replica, end):
		return nil
	case view.Replica.IsSealed():
		return view.NewWrongEpochError("epoch %d was sealed before the commit of log offset %d was recorded", log.Number, end)
	}
	return protocol.Errorf(protocol.Unavailable, "the commit of log offset %d of epoch %d was not recorded in time", end, log.Number)
}
