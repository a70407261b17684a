package waiver

import (
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const alarmInterval = time.Second

// RunAlarm keeps the result of ListAlarms current until tasks is stopped. It sends requests only while this server has an unwaived loss.
func (t *Tracker) RunAlarm(tasks *platform.TaskGroup) {
	for ; !tasks.IsStopped(); tasks.Sleep(alarmInterval) {
		blocking := t.listBlockingLosses()
		t.blocking.Store(&blocking)
	}
}

// listBlockingLosses returns this server's losses for which no server that answers can prove absence.
func (t *Tracker) listBlockingLosses() []protocol.LossStatus {
	snapshot := t.Topology.Snapshot()
	statuses := []*protocol.ServerStatus{{UnidentifiedLosses: t.ListLosses(t.Epochs.View().History, snapshot.Chain)}}
	if len(protocol.ListUnwaivedLosses(statuses)[0]) == 0 {
		return nil
	}
	for _, peer := range snapshot.ListAnsweringPeers() {
		if status, err := topology.FetchStatus(peer.Reads, snapshot.Map.ClusterID, peer.Name); err == nil {
			statuses = append(statuses, status)
		}
	}
	return protocol.ListUnwaivedLosses(statuses)[0]
}

// ListAlarms returns an alarm if one of losses, the current result of ListLosses, makes the chain refuse requests.
func (t *Tracker) ListAlarms(losses []protocol.LossStatus) []string {
	blocking := t.blocking.Load()
	if blocking == nil {
		return nil
	}
	index := slices.IndexFunc(losses, func(loss protocol.LossStatus) bool { return slices.Contains(*blocking, loss) })
	if index < 0 {
		return nil
	}
	loss, chain := losses[index], t.Topology.Snapshot().Chain
	cause := fmt.Sprintf("%v was lost with its names and keys, and has no waiver", loss.UnidentifiedLoss)
	if slices.ContainsFunc(chain.ListFormerlyWaivedRanges(loss.Epoch), loss.Range.Overlaps) {
		cause = fmt.Sprintf("the waiver of %v is from an earlier release, or precedes another loss", loss.UnidentifiedLoss)
	} else if loss.WasWaived {
		cause = fmt.Sprintf("the waiver of %v no longer applies, because records were lost or restored since", loss.UnidentifiedLoss)
	}
	return []string{fmt.Sprintf("%s, so new names, new keys and listings fail; restore any copy of it and run `chainstore verify`. "+
		"Only if none exists, run `chainstore admin declare-lost range %d --waive-proof`", cause, chain.ID)}
}
