package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// firstPollTimeout is how long the first round waits for every chain, whose whole history it fetches.
	firstPollTimeout = 5 * time.Second
	// bundleEpochCount old projections are kept compressed together.
	bundleEpochCount = 256
)

// runRound polls the chains, and releases their positions together, so that no chain of a rolled-back
// cluster uploads before another one has shown the rollback. A poll that exceeds timeout joins a later round.
func (s *session) runRound(timeout time.Duration) {
	chains := s.listOwnedChains()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range chains {
		if c.isPolling {
			continue
		}
		c.isPolling = true
		s.tasks.Go(func() {
			s.setProblem(&c.problems, activityPoll, s.pollChain(c))
			s.withMutex(func() {
				c.isPolling = false
				s.pollEnded.Broadcast()
			})
		})
	}
	s.pollEnded.WaitUntil(s.Runtime, &s.mutex, timeout, func() bool {
		return !slices.ContainsFunc(chains, func(c *chain) bool { return c.isPolling })
	})
	for _, c := range chains {
		if s.rollback == nil && c.polled.history.Length() > 0 {
			c.released = c.polled
			c.wakeUp.Notify()
		}
	}
}

// errRollback marks the differences that show that the cluster is behind its mirror, if a tail has confirmed them.
var errRollback = errors.New("the mirror has data that the cluster has lost")

// pollChain updates c.polled. Calls for one chain do not overlap.
func (s *session) pollChain(c *chain) error {
	ctx := s.tasks.Context()
	// A confirmed position is at least what was known before its request.
	var previous *position
	var knownEpoch, mirroredEnd uint64
	s.withMutex(func() {
		previous, knownEpoch = c.polled, max(c.polled.history.Length(), c.highestStoredEpoch)
		if latest := previous.history.Latest(); latest != nil {
			mirroredEnd = c.findLog(latest.ID()).findEnd()
		}
	})
	answer, address, err := s.servers.fetchPosition(ctx, s.getMap(), c.id, nil)
	if err != nil {
		s.discoverNewerMap()
		return err
	}
	if err := s.refreshMap(address, answer.MapVersion); err != nil {
		return err
	}
	history, epoch := previous.history, answer.Committed.Epoch
	switch {
	case answer.IsConfirmed && epoch.Number < knownEpoch:
		err = fmt.Errorf("%w: chain %d is in epoch %d, but had epoch %d", errRollback, c.id, epoch.Number, knownEpoch)
	case history.Contradicts(epoch):
		err = fmt.Errorf("%w: chain %d has epoch %v, but had %v", errRollback, c.id, epoch, history.FindID(epoch.Number))
	case epoch.Number > history.Length():
		history, err = s.extendHistory(c, history, address, epoch)
	case answer.IsConfirmed && answer.Committed.Bytes < mirroredEnd && history.Latest().Tail() == history.Latest().Members[len(history.Latest().Members)-1]:
		// A repairing member follows the tail, and may learn a watermark before it.
		err = fmt.Errorf("%w: the log of epoch %d of chain %d has %d bytes, but %d in the mirror", errRollback, epoch.Number, c.id, answer.Committed.Bytes, mirroredEnd)
	}
	if errors.Is(err, errRollback) && answer.IsConfirmed {
		s.recordRollback(err)
	}
	if err != nil || epoch.Number < history.Length() {
		return err
	}
	next := &position{history, answer.Committed.Bytes, max(answer.MapVersion, previous.mapVersion), answer.IsConfirmed}
	if history == previous.history {
		next.committedBytes = max(next.committedBytes, previous.committedBytes)
	}
	s.withMutex(func() { c.polled, c.source = next, address })
	return nil
}

func (s *session) recordRollback(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rollback == nil {
		s.rollback = err
		s.Logger.Error("the cluster is behind its mirror, so nothing more is uploaded", "error", err)
		s.progress.Notify()
	}
}

// discoverNewerMap asks the endpoints and the spares, since a restore may have given a silent chain other servers.
func (s *session) discoverNewerMap() {
	if !s.isDiscovering.CompareAndSwap(false, true) {
		return
	}
	s.tasks.Go(func() {
		defer s.isDiscovering.Store(false)
		if m, err := s.servers.discoverMap(s.tasks.Context()); err == nil && len(m.Chains) >= len(s.getMap().Chains) {
			s.adoptMap(m)
		}
	})
}

func (s *session) adoptMap(m *cluster.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m.Version > s.clusterMap.Version {
		s.clusterMap = m
	}
}

// refreshMap fetches the map of a server if the session's is older than version.
func (s *session) refreshMap(address string, version uint64) error {
	known := s.getMap()
	if known.Version >= version {
		return nil
	}
	m, err := s.servers.fetchMap(s.tasks.Context(), address, known.Version)
	if err != nil {
		return err
	}
	if m == nil || m.Version < version || len(m.Chains) < len(known.Chains) {
		return protocol.Errorf(protocol.Unavailable, "server %s has not supplied a successor of map version %d; the agent may need an upgrade", address, known.Version)
	}
	s.adoptMap(m)
	return nil
}

// extendHistory returns history with the server's projections through last, unless they contradict the mirror.
func (s *session) extendHistory(c *chain, history *cluster.History, address string, last cluster.EpochID) (*cluster.History, error) {
	projections, err := s.servers.fetchProjections(s.tasks.Context(), address, history.Length()+1, last.Number)
	if err != nil {
		return nil, err
	}
	extended, err := history.Extend(projections)
	if errors.Is(err, cluster.ErrConflict) {
		return nil, fmt.Errorf("%w: chain %d: %w", errRollback, c.id, err)
	}
	if err != nil {
		return nil, addAddress(address, err)
	}
	if !extended.Contains(last) || extended.Latest().Chain != c.id {
		return nil, protocol.Errorf(protocol.Unavailable, "server %s has changed its history", address)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, projection := range projections {
		if stored := c.storedProjections[projection.Epoch]; len(stored) > 0 && !c.hasProjection(projection.ID()) {
			return nil, fmt.Errorf("%w: chain %d has epoch %v, but the mirror has %v", errRollback, c.id, projection.ID(), stored[0])
		}
		for _, seal := range projection.Seals {
			mirroredEnd := c.findLog(extended.FindID(seal.Epoch)).findEnd()
			if !seal.IsFinal() || seal.Length >= mirroredEnd {
				continue
			}
			err := fmt.Errorf("%w: the log of epoch %d of chain %d ends at %d bytes, but at %d in the mirror", errRollback, seal.Epoch, c.id, seal.Length, mirroredEnd)
			if !slices.Contains(s.clusterMap.Chains[c.id].WaivedEpochs, seal.Epoch) {
				return nil, err
			}
			s.Logger.Error("an operator has accepted the loss of a log's end, which readers of the mirror now ignore", "error", err)
		}
	}
	extended, _ = extended.Compact(bundleEpochCount)
	return extended, nil
}
