package agent

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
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

// pollChain updates c.polled. Calls for one chain do not overlap.
func (s *session) pollChain(c *chain) error {
	err := s.updatePosition(c)
	s.withMutex(func() { c.isContained = err == nil })
	return err
}

func (s *session) updatePosition(c *chain) error {
	// A confirmed position is at least what was known before its request.
	var previous *position
	var known protocol.ChainPosition
	s.withMutex(func() {
		previous, known.Epoch = c.polled, c.evidence.LastEpoch()
		if length := previous.history.Length(); length >= known.Epoch.Number {
			known.Epoch = previous.history.FindID(length)
		}
		known.Bytes = c.evidence.FindLogEnd(known.Epoch)
	})
	answer, address, err := s.servers.fetchPosition(s.tasks.Context(), s.getMap(), c.id, nil)
	if err != nil {
		s.discoverNewerMap()
		return err
	}
	// The epochs show a rollback also while the maps cannot be compared.
	mapErr := s.checkServerMap(c, address, answer.MapVersion)
	history, epoch := previous.history, answer.Committed.Epoch
	switch {
	case answer.IsConfirmed && epoch.Number < known.Epoch.Number:
		err = fmt.Errorf("%w: chain %d is in epoch %d, but had epoch %d", lineage.ErrNotContained, c.id, epoch.Number, known.Epoch.Number)
	case history.Contradicts(epoch):
		err = fmt.Errorf("%w: chain %d has epoch %v, but had %v", lineage.ErrNotContained, c.id, epoch, history.FindID(epoch.Number))
	case epoch.Number < known.Epoch.Number:
		err = protocol.Errorf(protocol.Unavailable, "no server of chain %d that answers has epoch %d", c.id, known.Epoch.Number)
	case epoch.Number > history.Length():
		history, err = s.extendHistory(c, history, address, epoch)
	}
	// A new session forgets the polled epochs, and has only the mirror's evidence.
	if latest := previous.history.Latest(); errors.Is(err, lineage.ErrNotContained) && answer.IsConfirmed && latest != nil && !latest.IsWritable() && !s.isRepair {
		s.withMutex(func() { s.failure = errSessionOutdated })
		return errSessionOutdated
	}
	// A waiver in the map excuses a seal.
	if err == nil && mapErr == nil {
		err = s.checkHistory(c, history)
	}
	// A repairing member follows the tail, and may learn a watermark before it.
	if err == nil && answer.IsConfirmed && epoch == known.Epoch && answer.Committed.Bytes < known.Bytes && history.Latest().Tail() == history.Latest().Members[len(history.Latest().Members)-1] {
		err = fmt.Errorf("%w: the log of epoch %d of chain %d has %d bytes, but %d in the mirror", lineage.ErrNotContained, epoch.Number, c.id, answer.Committed.Bytes, known.Bytes)
	}
	if err = cmp.Or(s.recordIfRollback(err, answer.IsConfirmed), mapErr); err != nil {
		return err
	}
	next := &position{history, answer.Committed.Bytes, max(answer.MapVersion, previous.mapVersion), answer.IsConfirmed}
	if history == previous.history {
		next.committedBytes = max(next.committedBytes, previous.committedBytes)
	}
	s.withMutex(func() { c.polled, c.source = next, address })
	return nil
}

// discoverNewerMap asks the endpoints and the spares, since a restore may have given a silent chain other servers.
func (s *session) discoverNewerMap() {
	if !s.isDiscovering.CompareAndSwap(false, true) {
		return
	}
	s.tasks.Go(func() {
		defer s.isDiscovering.Store(false)
		if m, err := s.servers.discoverMap(s.tasks.Context()); err == nil {
			_ = s.adoptMap(m) // The poll of a chain that answers reports a conflict.
		}
	})
}

// adoptMap replaces the session's map by a later m, and fails if that does not contain it.
func (s *session) adoptMap(m *cluster.Map) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m.Version <= s.clusterMap.Version {
		return nil
	}
	err := lineage.CheckMap(m, s.clusterMap, s.storedLists)
	switch {
	case err == nil:
		s.clusterMap = m
	case m.Mirror != nil && !reflect.DeepEqual(m.Mirror, s.mirror):
		// The next session compares m with the generation that it names.
		s.failure, err = errSessionOutdated, errSessionOutdated
	}
	return err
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
	if m == nil || m.Version < version {
		return protocol.Errorf(protocol.Unavailable, "server %s has not supplied a successor of map version %d; the agent may need an upgrade", address, known.Version)
	}
	return s.adoptMap(m)
}

// extendHistory returns history with the server's projections through last.
func (s *session) extendHistory(c *chain, history *cluster.History, address string, last cluster.EpochID) (*cluster.History, error) {
	projections, err := s.servers.fetchProjections(s.tasks.Context(), address, history.Length()+1, last.Number)
	if err != nil {
		return nil, err
	}
	extended, err := history.Extend(projections)
	if errors.Is(err, cluster.ErrConflict) {
		return nil, fmt.Errorf("%w: chain %d: %w", lineage.ErrNotContained, c.id, err)
	}
	if err != nil {
		return nil, addAddress(address, err)
	}
	if !extended.Contains(last) || extended.Latest().Chain != c.id {
		return nil, protocol.Errorf(protocol.Unavailable, "server %s has changed its history", address)
	}
	extended, _ = extended.Compact(bundleEpochCount)
	return extended, nil
}
