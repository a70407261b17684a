package repair

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// failedFill is a range that a seal needed, and that one process of a peer offered but did not supply.
type failedFill struct {
	target      protocol.LogRange
	incarnation uint64
}

// fillForSeal waits while another fill of target makes progress, and shares its DataLost. Proposers repeat the
// request for a slow fill: a second transfer would halve its rate, and a queue of failing ones would never drain.
func (r *Repairer) fillForSeal(target protocol.LogRange) error {
	var result atomic.Pointer[error]
	for {
		running, isRunning := r.runningFills.LoadOrStore(target, &result)
		if !isRunning {
			defer r.runningFills.Delete(target)
			break
		}
		if !r.IsFetching() || r.Runtime.IsStopped() {
			break
		}
		r.Runtime.Sleep(fillPollInterval)
		if err := running.(*atomic.Pointer[error]).Load(); err != nil && errors.Is(*err, protocol.DataLost) {
			return *err
		}
	}
	err := r.fillAndRecordFailures(target)
	result.Store(&err)
	return err
}

// fillAndRecordFailures is Fill. If no peer supplies target, it adds those that offered it to failedFills.
func (r *Repairer) fillAndRecordFailures(target protocol.LogRange) error {
	failures := map[string]*failedFill{}
	err := r.fillTarget(target, fillMode{class: diskqueue.Live, onSourceFailure: func(source Source) {
		if peer := r.Topology.Snapshot().FindPeer(source.Name()); peer != nil {
			failures[peer.Name] = &failedFill{target, peer.LastHeartbeat().Incarnation}
		}
	}})
	if errors.Is(err, protocol.DataLost) {
		for name, failure := range failures {
			r.failedFills.Store(name, failure)
		}
	}
	return err
}

// CheckSource repeats the last fill for a seal that peer failed to supply, unless that seal is final.
// It returns an error if peer fails again, since it would then block each proposal that uses its report. It blocks.
func (r *Repairer) CheckSource(peer *topology.Peer) error {
	stored, hasFailed := r.failedFills.Load(peer.Name)
	if !hasFailed {
		return nil
	}
	failure := stored.(*failedFill)
	if failure.incarnation == peer.LastHeartbeat().Incarnation && !r.Epochs.View().History.IsFinal(failure.target.Log) {
		_ = r.fillForSeal(failure.target) // Another failure of peer replaces the stored one.
	}
	if !r.failedFills.CompareAndDelete(peer.Name, failure) {
		return fmt.Errorf("%s did not supply range %v of log %v", peer.Name, failure.target.Range, failure.target.Log)
	}
	return nil
}
