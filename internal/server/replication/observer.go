package replication

import "github.com/rivenmoor/chainstore/internal/format/record"

// CommitObserver gets the records of each batch that is committed, in order, and that batch's end. It is called
// with the replica's mutex held. It may keep entries, and must neither modify them nor block.
type CommitObserver func(entries []record.Entry, end uint64)

// ObserveCommits replaces the observer, which may be nil. That gets every batch from the returned offset on.
func (r *Replica) ObserveCommits(observer CommitObserver) (start uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observer = observer
	return r.state.Watermark()
}
