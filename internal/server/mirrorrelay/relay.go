// Package mirrorrelay lets a server read the off-site mirror. The server has neither the store's credentials nor its
// keys, and cannot connect to the agent. So the agent polls for tasks, and sends their results. Only background
// repair and reads that would otherwise fail wait for one.
package mirrorrelay

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/repair"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// An agent is silent once it has had no poll here for silenceTimeout.
	silenceTimeout = 2 * time.Second
	// readTimeout covers a listing of a remote store and the download of one chunk. repairTimeout covers that on a shared link.
	readTimeout, repairTimeout = 8 * time.Second, 30 * time.Second
	// After a task of repair has timed out, the others fail at once for suspensionDuration, so that a hung store does not delay the repair from peers.
	suspensionDuration = 15 * time.Second
)

var (
	errSilent   = errors.New("its agent does not poll this server")
	errTimeout  = errors.New("its agent has not answered in time; it finishes a long listing for the next request")
	errOutdated = errors.New("its agent is of v0.6, and cannot prove that the store lacks the range: upgrade the agent")
)

// Relay is safe for concurrent use. It implements repair.SalvageSource and lookup.Mirror.
type Relay struct {
	runtime  *platform.TaskGroup
	topology interface{ Snapshot() *topology.Snapshot }

	mutex      sync.Mutex
	lastTaskID uint64
	// pending has the tasks that somebody waits for, and unsent those of them that no poll has taken.
	pending map[uint64]*pendingTask
	unsent  []protocol.MirrorTask
	// polls has a signal for each poll that is held.
	polls                       []platform.Signal
	lastPollEnd, suspensionTime time.Time
}

// New returns a relay whose task IDs follow incarnation, so that no result for an earlier process matches one.
func New(runtime *platform.TaskGroup, topology interface{ Snapshot() *topology.Snapshot }, incarnation uint64) *Relay {
	return &Relay{runtime: runtime, topology: topology, lastTaskID: incarnation, pending: map[uint64]*pendingTask{}}
}

// IsEnabled reports whether the server's chain has a mirror.
func (r *Relay) IsEnabled() bool {
	snapshot := r.topology.Snapshot()
	return snapshot.Chain != nil && snapshot.Map.Mirror != nil
}

// ListSources is repair.Config.ListFallbackSources.
func (r *Relay) ListSources() []repair.Source {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.IsEnabled() || r.isSilent() || r.runtime.Now().Sub(r.suspensionTime).Abs() < suspensionDuration {
		return nil
	}
	return []repair.Source{r}
}

// isSilent needs the mutex.
func (r *Relay) isSilent() bool {
	return len(r.polls) == 0 && r.runtime.Now().Sub(r.lastPollEnd).Abs() > silenceTimeout
}

// Poll returns the unsent tasks, or none after protocol.MirrorPollDuration.
func (r *Relay) Poll(request protocol.MirrorPollRequest) ([]protocol.MirrorTask, error) {
	snapshot := r.topology.Snapshot()
	if !r.IsEnabled() || request != (protocol.MirrorPollRequest{ClusterID: snapshot.Map.ClusterID, Chain: snapshot.Chain.ID, EnableID: snapshot.Map.Mirror.EnableID}) {
		return nil, protocol.Errorf(protocol.InvalidArgument, "the server is not in chain %d of cluster %.100q with the mirror of enable_id=%d", request.Chain, request.ClusterID, request.EnableID)
	}
	signal := r.runtime.NewSignal()
	r.mutex.Lock()
	r.polls = append(r.polls, signal)
	isIdle := len(r.unsent) == 0
	r.mutex.Unlock()
	if isIdle {
		signal.Wait(r.runtime.Context(), protocol.MirrorPollDuration)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.polls = slices.DeleteFunc(r.polls, func(other platform.Signal) bool { return other == signal })
	tasks := r.unsent
	r.unsent, r.lastPollEnd = nil, r.runtime.Now()
	return tasks, nil
}

// Complete takes the body of a protocol.TypeMirrorResult. It does not block.
func (r *Relay) Complete(body []byte) error {
	var header protocol.MirrorResultHeader
	resultOffset, err := header.Decode(body)
	if err != nil {
		return err
	}
	result := buffer.Copy(body[resultOffset:])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	task := r.pending[header.ID]
	if task == nil {
		result.Release()
		return nil
	}
	delete(r.pending, header.ID)
	task.result, task.failure = result, header.Failure
	task.completion.Notify()
	return nil
}

// pendingTask implements repair.PendingFetch. The relay's mutex guards result and failure.
type pendingTask struct {
	relay      *Relay
	id         uint64
	completion platform.Signal
	result     *buffer.Buffer
	failure    *protocol.Error
}

func (r *Relay) startTask(task protocol.MirrorTask) *pendingTask {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastTaskID++
	task.ID = r.lastTaskID
	started := &pendingTask{relay: r, id: task.ID, completion: r.runtime.NewSignal()}
	r.pending[task.ID], r.unsent = started, append(r.unsent, task)
	// The latest poll is the least likely to be that of an agent that has stopped.
	if len(r.polls) > 0 {
		r.polls[len(r.polls)-1].Notify()
	}
	return started
}

// finish returns the result, or nil, and makes the relay drop a later one.
func (t *pendingTask) finish() (*buffer.Buffer, *protocol.Error) {
	r := t.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.pending, t.id)
	r.unsent = slices.DeleteFunc(r.unsent, func(task protocol.MirrorTask) bool { return task.ID == t.id })
	return t.result, t.failure
}

func (t *pendingTask) Abandon() {
	result, _ := t.finish()
	result.Release()
}

// Wait ignores the timeout for a peer, whose progress it would be able to observe.
func (t *pendingTask) Wait(time.Duration) (*buffer.Buffer, error) {
	result, err := t.waitForResult(repairTimeout)
	if errors.Is(err, errTimeout) {
		t.relay.mutex.Lock()
		defer t.relay.mutex.Unlock()
		t.relay.suspensionTime = t.relay.runtime.Now()
	}
	return result, err
}

func (t *pendingTask) waitForResult(timeout time.Duration) (*buffer.Buffer, error) {
	r, cause := t.relay, errTimeout
	for range timeout / silenceTimeout {
		r.mutex.Lock()
		isSilent := r.isSilent()
		r.mutex.Unlock()
		if isSilent || r.runtime.IsStopped() {
			cause = errSilent
			break
		}
		if t.completion.Wait(r.runtime.Context(), silenceTimeout) {
			break
		}
	}
	result, failure := t.finish()
	switch {
	case failure != nil:
		result.Release()
		return nil, failure
	case result == nil:
		return nil, cause
	}
	return result, nil
}

func decodeResult[Result any](body *buffer.Buffer, err error) (result Result, _ error) {
	if err != nil {
		return result, err
	}
	defer body.Release()
	if err := json.Unmarshal(body.Bytes, &result); err != nil {
		return result, fmt.Errorf("decode the result of its agent: %w", err)
	}
	return result, nil
}

// Name implements repair.Source.
func (r *Relay) Name() string { return "the mirror" }

// ListHoldings implements repair.Source.
func (r *Relay) ListHoldings(log cluster.EpochID) rangeset.Set {
	holdings, _ := r.ReportHoldings(log, nil) // A source that does not answer has nothing.
	return holdings.Held
}

// ReportHoldings implements repair.SalvageSource.
func (r *Relay) ReportHoldings(log cluster.EpochID, suspected rangeset.Set) (protocol.MirrorHoldings, error) {
	body, err := r.startTask(protocol.MirrorTask{Holdings: &protocol.MirrorHoldingsRequest{Log: log, Suspected: suspected}}).Wait(repairTimeout)
	return decodeHoldings(body, err, suspected)
}

// decodeHoldings fails for a result that lacks all of suspected, unless its agent proves that (R35, R36).
func decodeHoldings(body *buffer.Buffer, err error, suspected rangeset.Set) (protocol.MirrorHoldings, error) {
	result, err := decodeResult[protocol.MirrorHoldingsResult](body, err)
	if err == nil && !result.ProvesAbsence && len(suspected) > 0 && len(result.Held.Intersect(suspected)) == 0 {
		return protocol.MirrorHoldings{}, errOutdated
	}
	return result.MirrorHoldings, err
}

// ListRecords implements repair.SalvageSource.
func (r *Relay) ListRecords(target protocol.LogRange) (protocol.RecordList, error) {
	return decodeResult[protocol.RecordList](r.startTask(protocol.MirrorTask{Records: &target}).Wait(repairTimeout))
}

// ListPacks implements repair.Source.
func (r *Relay) ListPacks(request protocol.PackListRequest) (protocol.PackListResponse, error) {
	return decodeResult[protocol.PackListResponse](r.startTask(protocol.MirrorTask{PackList: &request}).Wait(repairTimeout))
}

// StartLogFetch implements repair.Source.
func (r *Relay) StartLogFetch(request protocol.FetchRequest) repair.PendingFetch {
	return r.startTask(protocol.MirrorTask{Fetch: &request})
}

// StartPackFetch implements repair.Source.
func (r *Relay) StartPackFetch(request protocol.PackFetchRequest) repair.PendingFetch {
	return r.startTask(protocol.MirrorTask{PackFetch: &request})
}

// SearchRanges implements lookup.Mirror.
func (r *Relay) SearchRanges(log cluster.EpochID, ranges rangeset.Set) (protocol.MirrorHoldings, error) {
	task := r.startTask(protocol.MirrorTask{Holdings: &protocol.MirrorHoldingsRequest{Log: log, Suspected: ranges}})
	body, err := task.waitForResult(readTimeout)
	holdings, err := decodeHoldings(body, err, ranges)
	return protocol.MirrorHoldings{Held: holdings.Held.Intersect(ranges), Damaged: holdings.Damaged.Intersect(ranges)}, err
}

// FetchCopies implements lookup.Mirror.
func (r *Relay) FetchCopies(target protocol.LogRange) (*buffer.Buffer, error) {
	return r.startTask(protocol.MirrorTask{Fetch: &protocol.FetchRequest{LogRange: target, Mode: protocol.FetchCopies}}).waitForResult(readTimeout)
}
