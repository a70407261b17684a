package agent

// This file finds out whether the cluster's history contains the mirror's (R34). Package lineage has the comparisons.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/lineage"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxStaleMapCount polls may find a server with an older map, as after every change, before the registry is asked.
const maxStaleMapCount = 2

// listEvidence lists directory, which belongs to c, adds the log ranges of its keys to c.evidence, and calls visit with the mutex.
func (s *session) listEvidence(ctx context.Context, c *chain, directory string, visit func(repository.Entry)) error {
	return s.repository.List(ctx, directory, func(entry repository.Entry) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		included := entry.Key
		if included.Range = s.repository.LimitRange(included); !included.Range.IsEmpty() {
			c.evidence.AddKey(included)
			c.checkedHistory = nil
		}
		visit(entry)
	})
}

// checkHistory fails if history, which is that of c, contradicts its evidence.
func (s *session) checkHistory(c *chain, history *cluster.History) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if history == c.checkedHistory {
		return nil
	}
	err := c.evidence.CheckHistory(&s.clusterMap.Chains[c.id], history)
	if err == nil {
		c.checkedHistory = history
	}
	return err
}

// checkAgainstStore precedes the upload of projection, which is in history. Another agent may have mirrored more than
// this one knows of, so it lists the logs that projection seals finally, and the generations and epochs if listsEpochs.
func (s *session) checkAgainstStore(c *chain, history *cluster.History, projection *cluster.Projection, listsEpochs bool) error {
	if listsEpochs {
		// A rollback may have undone the start of a later generation, which has what followed.
		if err := cmp.Or(s.repository.CheckCurrent(s.tasks.Context()), s.loadForeignEpochs(c, history)); err != nil {
			return err
		}
	}
	for _, seal := range projection.Seals {
		if log := history.FindID(seal.Epoch); seal.IsFinal() {
			if err := s.listLogEvidence(c, log); err != nil {
				return err
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := c.evidence.CheckEpoch(c.id, projection.ID())
	for _, seal := range projection.Seals {
		err = cmp.Or(err, c.evidence.CheckSeal(&s.clusterMap.Chains[c.id], history, seal.Epoch))
	}
	return err
}

// listLogEvidence adds the keys of a log of c to its evidence. A chunk is deleted only after its pack exists.
func (s *session) listLogEvidence(c *chain, log cluster.EpochID) error {
	for _, kind := range []layout.Kind{layout.KindChunk, layout.KindPack} {
		if err := s.listEvidence(s.tasks.Context(), c, kind.LogPrefix(c.id, log), func(repository.Entry) {}); err != nil {
			return err
		}
	}
	return nil
}

// loadForeignEpochs adds the stored projections of c that history lacks to its evidence. A failed one counts only through the keys of its log.
func (s *session) loadForeignEpochs(c *chain, history *cluster.History) error {
	entries, err := s.repository.ListAll(s.tasks.Context(), layout.KindProjection.ChainPrefix(c.id))
	for index := 0; err == nil && index < len(entries); index++ {
		key, isLoaded := entries[index].Key, false
		s.withMutex(func() { isLoaded = c.hasProjection(key.Log) })
		if isLoaded || history.Contains(key.Log) {
			continue
		}
		var projection *cluster.Projection
		if projection, err = s.repository.ReadProjection(s.tasks.Context(), key); repository.IsObjectFailure(err) {
			err = s.listLogEvidence(c, key.Log)
		} else if err == nil {
			s.withMutex(func() {
				c.evidence.AddProjection(projection)
				c.checkedHistory = nil
			})
		}
	}
	return err
}

// checkServerMap adopts the map of a server of c, which has version. It fails unless that contains the session's and the store's.
func (s *session) checkServerMap(c *chain, address string, version uint64) error {
	err := s.refreshMap(address, version)
	if err != nil && !errors.Is(err, lineage.ErrNotContained) {
		return err
	}
	var known, listed *cluster.Map
	var listedVersion uint64
	s.withMutex(func() {
		if c.staleMapCount++; version >= s.clusterMap.Version {
			c.staleMapCount = 0
		}
		if s.checkMaps(s.clusterMap, nil, s.listedMap, s.listedMapVersion) == nil {
			s.listedMap, s.listedMapVersion = nil, 0
		}
		if err != nil || s.listedMapVersion > 0 || c.staleMapCount > maxStaleMapCount {
			known, listed, listedVersion = s.clusterMap, s.listedMap, s.listedMapVersion
		}
	})
	if known == nil {
		return nil
	}
	// The registry has every map that existed before this request.
	current, err := s.fetchConfirmedMap(address)
	if err != nil {
		return protocol.Errorf(protocol.Unavailable, "cluster map version %d may not contain the mirror's, and is not confirmed: %v", version, err)
	}
	if err := s.adoptMap(current); errors.Is(err, errSessionOutdated) {
		return err
	}
	s.withMutex(func() { err = s.checkMaps(current, known, listed, listedVersion) })
	return s.recordIfRollback(err, true)
}

// checkMaps fails unless current contains known and listed, which may be nil, and has at least listedVersion. The caller holds the mutex.
func (s *session) checkMaps(current, known, listed *cluster.Map, listedVersion uint64) error {
	return cmp.Or(lineage.CheckMap(current, known, s.storedLists), lineage.CheckMap(current, listed, s.storedLists), lineage.CheckMapVersion(current, listedVersion))
}

// fetchConfirmedMap returns the map of a server after that has read the registry.
func (s *session) fetchConfirmedMap(address string) (*cluster.Map, error) {
	var answer protocol.MirrorPosition
	if err := s.servers.callJSON(s.tasks.Context(), address, protocol.TypeMirrorPosition, protocol.MirrorPositionRequest{ConfirmsMap: true}, &answer); err != nil {
		return nil, err
	}
	m, err := s.servers.fetchMap(s.tasks.Context(), address, 0)
	if err == nil && (!answer.IsMapConfirmed || m == nil || m.Version < answer.MapVersion) {
		err = protocol.Errorf(protocol.Unavailable, "server %s or the agent needs an upgrade", address)
	}
	return m, err
}

// explainFailure returns failure, which ends the session, or the rollback that has caused it: the
// cluster has lost the start of a later generation, so the one that it names is superseded or has other keys.
func (s *session) explainFailure(ctx context.Context, failure error) error {
	if !isConfigurationError(failure) {
		return failure
	}
	m := s.getMap()
	successor, err := repository.FindSuccessor(ctx, s.Store, s.Keys, layout.Root{ClusterID: m.ClusterID, Generation: s.mirror.Generation}, s.mirror.EnableID)
	if err != nil || successor == 0 {
		return failure
	}
	var addresses []string
	for index := range m.Chains[:min(len(m.Chains), maxKnownEndpoints/cluster.ReplicaCount)] {
		addresses = append(addresses, listAddresses(&m.Chains[index])...)
	}
	// The registry has every map that existed before this request.
	if err := tryEach(addresses, func(address string) (err error) {
		m, err = s.fetchConfirmedMap(address)
		return err
	}); err != nil {
		return protocol.Errorf(protocol.Unavailable, "the store has the later generation %d, and the cluster map is not confirmed: %v", successor, err)
	}
	if len(addresses) == 0 || !reflect.DeepEqual(m.Mirror, s.mirror) {
		return failure
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rollback = fmt.Errorf("%w: the cluster map names generation %d, but had generation %d", lineage.ErrNotContained, s.mirror.Generation, successor)
	return s.describeRollback()
}

// recordIfRollback returns err. If that shows a rollback, and the cluster's side isConfirmed as current, it stops all uploads.
func (s *session) recordIfRollback(err error, isConfirmed bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A later map ends only a conflict of maps, so a conflict of epochs or logs replaces that.
	isFirst := s.rollback == nil || errors.Is(s.rollback, lineage.ErrMapNotContained) && !errors.Is(err, lineage.ErrMapNotContained)
	if isConfirmed && isFirst && errors.Is(err, lineage.ErrNotContained) {
		s.rollback = err
		s.Logger.Error("the cluster is behind its mirror, so nothing more is uploaded", "error", err)
		s.progress.Notify()
	}
	return err
}

// isRollbackSuperseded reports whether m, whose version may be lower than the session's, calls for a new session.
func (s *session) isRollbackSuperseded(m *cluster.Map) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m.Mirror == nil {
		return m.Version > s.clusterMap.Version
	}
	hasMergedMap := errors.Is(s.rollback, lineage.ErrMapNotContained) && m.Version > s.clusterMap.Version && s.checkMaps(m, s.clusterMap, s.listedMap, s.listedMapVersion) == nil
	return hasMergedMap || !reflect.DeepEqual(m.Mirror, s.mirror)
}
