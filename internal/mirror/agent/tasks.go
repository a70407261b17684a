package agent

// This file answers the servers' reads of the mirror. See package mirrorrelay.

import (
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/logreader"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// taskMemoryBytes bounds the results in memory. The store's buffers take as much again.
	taskMemoryBytes = 96 << 20
	// resultTimeout is how long a server may take none of a result.
	resultTimeout = 10 * time.Second
)

// startTaskPolls polls each server of the owned chains that has no polling task yet.
func (s *session) startTaskPolls() {
	chains := s.listOwnedChains()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range chains {
		for _, address := range listAddresses(&s.clusterMap.Chains[c.id]) {
			if !s.polledAddresses[address] {
				s.polledAddresses[address] = true
				s.tasks.Go(func() { s.runTaskPolls(c.id, address) })
			}
		}
	}
}

// runTaskPolls returns once the server at address has left its chain.
func (s *session) runTaskPolls(chainID uint32, address string) {
	defer s.withMutex(func() { delete(s.polledAddresses, address) })
	request := protocol.MirrorPollRequest{ClusterID: s.repository.Root.ClusterID, Chain: chainID, EnableID: s.mirror.EnableID}
	for !s.tasks.IsStopped() && slices.Contains(listAddresses(&s.getMap().Chains[chainID]), address) {
		var tasks []protocol.MirrorTask
		err := s.servers.findClient(address, laneControl).CallJSON(s.tasks.Context(), protocol.TypeMirrorPoll, request, &tasks, protocol.MirrorPollDuration+controlTimeout)
		if err != nil {
			// The position's poll reports a silent chain.
			s.tasks.Sleep(roundInterval)
		}
		for _, task := range tasks {
			s.tasks.Go(func() { s.runTask(chainID, address, task) })
		}
	}
}

func (s *session) runTask(chainID uint32, address string, task protocol.MirrorTask) {
	var resultBytes uint64
	if task.Fetch != nil {
		task.Fetch.Range.End = task.Fetch.Range.Start + min(task.Fetch.Range.Length(), batch.MaxBytes)
		resultBytes = task.Fetch.Range.Length()
	} else if task.PackFetch != nil {
		resultBytes = min(task.PackFetch.Blocks.Length(), protocol.MaxPackFetchBytes)
	}
	// Tasks without data, which a client's read may wait for, pass those of a restore.
	selected := laneControl
	if resultBytes > 0 {
		s.taskMemory.acquire(resultBytes)
		defer s.taskMemory.release(resultBytes)
		selected = selectLane(laneResults, task.ID)
	}
	header := protocol.MirrorResultHeader{ID: task.ID}
	result, err := s.answerTask(chainID, task)
	if err != nil {
		header.Failure = protocol.AsError(err)
	}
	// The server repeats a task whose result it does not get.
	body, _ := s.servers.findClient(address, selected).Call(s.tasks.Context(), protocol.TypeMirrorResult, header.Encode(), result, resultTimeout)
	body.Release()
}

func encodeResult[Result any](result Result, err error) (*buffer.Buffer, error) {
	if err != nil {
		return nil, err
	}
	return buffer.Copy(transport.EncodeJSON(result)), nil
}

func (s *session) answerTask(chainID uint32, task protocol.MirrorTask) (*buffer.Buffer, error) {
	// An emptied bucket or an unmounted directory would seem to lack everything.
	if task.Holdings != nil && len(task.Holdings.Suspected) > 0 || task.Fetch != nil && task.Fetch.Mode == protocol.FetchCopies {
		if err := s.repository.CheckGeneration(s.tasks.Context()); err != nil {
			return nil, err
		}
	}
	switch {
	case task.Holdings != nil:
		holdings, err := s.logs.ListHoldings(logreader.Log{Chain: chainID, ID: task.Holdings.Log}, task.Holdings.Suspected)
		return encodeResult(protocol.MirrorHoldingsResult{MirrorHoldings: holdings, ProvesAbsence: true}, err)
	case task.PackList != nil:
		return encodeResult(s.logs.ListPacks(logreader.Log{Chain: chainID, ID: task.PackList.Log}, task.PackList.Ranges))
	case task.Records != nil:
		return encodeResult(s.logs.ListRecords(logreader.Log{Chain: chainID, ID: task.Records.Log}, task.Records.Range))
	case task.Fetch != nil && !task.Fetch.Range.IsEmpty():
		return s.answerFetch(chainID, *task.Fetch)
	case task.PackFetch != nil:
		blocks := task.PackFetch.Blocks
		if !blocks.IsEmpty() && blocks.Length() <= protocol.MaxPackFetchBytes && (blocks.Start|blocks.End)%pack.BlockBytes == 0 {
			return s.logs.ReadPack(logreader.Log{Chain: chainID, ID: task.PackFetch.Pack.Log}, task.PackFetch.Pack.Range, blocks)
		}
	}
	return nil, protocol.Errorf(protocol.InvalidArgument, "the mirror's agent does not know task %d, or its range is invalid", task.ID)
}

// answerFetch returns nil for an empty result.
func (s *session) answerFetch(chainID uint32, fetch protocol.FetchRequest) (*buffer.Buffer, error) {
	if fetch.Mode == protocol.FetchCheck {
		// The read that has supplied the batch has recorded any damage.
		return nil, nil
	}
	data, supplied, err := s.logs.ReadLog(logreader.Log{Chain: chainID, ID: fetch.Log}, fetch.Range, fetch.Mode == protocol.FetchCopies)
	switch {
	case err != nil:
		return nil, err
	case len(supplied) == 0 && fetch.Mode == protocol.FetchCopies:
		data.Release()
		return nil, nil
	case len(supplied) == 0:
		data.Release()
		return nil, protocol.Errorf(protocol.NotFound, "the mirror lacks range %v of log %v", fetch.Range, fetch.Log)
	case fetch.Mode != protocol.FetchCopies:
		data.Bytes = data.Bytes[:supplied[len(supplied)-1].End-fetch.Range.Start]
	}
	return data, nil
}

// refuseUnreadable is logreader.Config.AcceptUnreadable for the servers' requests.
func refuseUnreadable(_ layout.Key, cause error) error {
	return protocol.Errorf(protocol.Unavailable, "%v; repair the store or the agent's key file, or give the object up with 'chainstore mirror verify --accept-data-loss'", cause)
}

// rejectObject stops counting an object that has failed a server's read, so that it is uploaded again. It does not block.
func (s *session) rejectObject(key layout.Key, cause error) {
	if !s.repository.Includes(key.Ancestor) {
		s.Logger.Warn("an object of another generation has failed a read", "error", cause)
		return
	}
	s.tasks.Go(func() {
		var c *chain
		s.withMutex(func() { c = s.chains[key.Chain] })
		var rejectErr error
		if key.Kind == layout.KindPack {
			rejectErr = s.rejectPack(s.tasks.Context(), c, key, cause)
		}
		if err := errors.Join(rejectErr, s.loadChain(s.tasks.Context(), c)); err != nil && !s.tasks.IsStopped() {
			s.Logger.Warn("recording a damaged object has failed, which the next audit repeats", "error", err)
		}
	})
}
