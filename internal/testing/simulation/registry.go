package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var errRegistryTimeout = errors.New("registry request timed out")

// registryStore is the state of the registry's quorum, which partitions treat as one host.
type registryStore struct {
	simulation *simulation
	host       *network.Host
	streams    map[string][]registry.Entry
	// outageCount is the number of faults that leave it without a quorum.
	outageCount int
	// lossProbability is the chance that a request is delayed beyond its timeout or loses its reply.
	lossProbability float64

	// clusterMap and histories hold what was committed. Only a fork, not a rollback, shortens a history.
	clusterMap *cluster.Map
	histories  map[uint32][]*cluster.Projection
	// projections holds every committed projection, including those that a fork replaced.
	projections map[cluster.EpochID]*cluster.Projection
	// forkedChains are those for which a number was committed again with another value.
	// haltedChains are those of them with a halted server at the end of the run.
	forkedChains, haltedChains map[uint32]bool
	// rollbacks are in the order in which they occurred.
	rollbacks []rollback
}

// rollback describes the stream of a chain just after it lost its last entries.
type rollback struct {
	chain        uint32
	latestNumber uint64
}

func newRegistryStore(s *simulation, clusterMap *cluster.Map) *registryStore {
	return &registryStore{
		simulation: s, host: s.network.AddHost("registry"), clusterMap: clusterMap, histories: map[uint32][]*cluster.Projection{},
		projections: map[cluster.EpochID]*cluster.Projection{}, forkedChains: map[uint32]bool{}, haltedChains: map[uint32]bool{},
		streams: map[string][]registry.Entry{registry.MapStream: {{Number: clusterMap.Version, Value: clusterMap.Encode()}}},
	}
}

func (r *registryStore) findLatestEntry(stream string) registry.Entry {
	if entries := r.streams[stream]; len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return registry.Entry{}
}

func (r *registryStore) findLatestNumber(stream string) uint64 {
	return r.findLatestEntry(stream).Number
}

// findLatestProjection returns the last committed projection of chain, or nil.
func (r *registryStore) findLatestProjection(chain uint32) *cluster.Projection {
	if projections := r.histories[chain]; len(projections) > 0 {
		return projections[len(projections)-1]
	}
	return nil
}

// findSeal returns the latest seal of an epoch. The current epoch has none.
func (r *registryStore) findSeal(chain uint32, epoch uint64) (seal cluster.Seal, exists bool) {
	for _, projection := range slices.Backward(r.histories[chain]) {
		if index := slices.IndexFunc(projection.Seals, func(seal cluster.Seal) bool { return seal.Epoch == epoch }); index >= 0 {
			return projection.Seals[index], true
		}
	}
	return cluster.Seal{}, false
}

// findSealAt returns the seal of log that applies in the epoch of projection, and whether
// log is in that epoch's history. The epoch's own log has no seal.
func (r *registryStore) findSealAt(projection *cluster.Projection, log cluster.EpochID) (seal cluster.Seal, isAncestor bool) {
	for ; projection.Epoch > log.Number; projection = r.projections[projection.Parent] {
		index := slices.IndexFunc(projection.Seals, func(candidate cluster.Seal) bool { return candidate.Epoch == log.Number })
		if index >= 0 && seal.Epoch == 0 {
			seal = projection.Seals[index]
		}
	}
	return seal, projection.ID() == log
}

func (r *registryStore) appendEntry(proposer *machine, stream string, entry registry.Entry) bool {
	latest := r.findLatestEntry(stream)
	if !entry.CanFollow(latest) {
		r.simulation.counters["registry: compare-and-swap lost"]++
		return false
	}
	if registry.IsChainStream(stream) && entry.Number != latest.Number+1 {
		r.simulation.failf("R11: %s appended entry %d to stream %s, which ended with entry %d", proposer.name, entry.Number, stream, latest.Number)
	}
	r.streams[stream] = append(r.streams[stream], entry)
	commit := r.commitProjection
	if stream == registry.MapStream {
		commit = r.commitMap
	}
	if err := commit(entry.Value); err != nil {
		r.simulation.failf("%s appended entry %d to stream %s: %w", proposer.name, entry.Number, stream, err)
	}
	r.simulation.notifyEvent(eventCommit, proposer)
	return true
}

func (r *registryStore) commitMap(encoded []byte) error {
	next, err := cluster.DecodeMap(encoded)
	if err != nil {
		return err
	}
	r.simulation.tracef("registry commits map %s", encoded)
	r.clusterMap = next
	return r.simulation.checkPublishedHandovers(next)
}

func (r *registryStore) commitProjection(encoded []byte) error {
	s := r.simulation
	next, err := cluster.DecodeProjection(encoded)
	if err != nil {
		return err
	}
	s.tracef("registry commits chain %d epoch %v: members %s seals %v: %s", next.Chain, next.ID(), formatMembers(next), next.Seals, next.Reason)
	_, wasCommitted := r.projections[next.ID()]
	if !wasCommitted {
		r.projections[next.ID()] = next
	}
	if slices.ContainsFunc(next.Seals, func(seal cluster.Seal) bool { return len(seal.EmptiedMembers) > 0 }) {
		s.control.Go(s.waiveEmptiedEpochs)
	}
	projections := r.histories[next.Chain]
	if next.Epoch <= uint64(len(projections)) && bytes.Equal(projections[next.Epoch-1].Encoded(), encoded) {
		s.counters["registry: projection restored"]++
	} else if err := r.extendHistory(next, wasCommitted); err != nil {
		return err
	}
	return errors.Join(s.observeGrants(next), s.checkPublishedHandovers(r.clusterMap))
}

// extendHistory makes next the latest projection of its chain, in place of any branch that it forks from.
// Every projection is checked against its own branch, once: when it is first committed.
func (r *registryStore) extendHistory(next *cluster.Projection, wasCommitted bool) error {
	s := r.simulation
	if projections := r.histories[next.Chain]; next.Epoch <= uint64(len(projections)) {
		s.counters["registry: history forked"]++
		r.forkedChains[next.Chain] = true
		s.slots.discardFreezes(projections[next.Epoch-1:])
		r.histories[next.Chain] = projections[:next.Epoch-1]
	}
	if !wasCommitted {
		if err := s.checkProjection(next); err != nil {
			return err
		}
	}
	r.histories[next.Chain] = append(r.histories[next.Chain], next)
	if r.forkedChains[next.Chain] {
		s.counters["registry: epoch in a forked history"]++
	} else {
		s.recorder.RecordEpoch(next.Chain, next.Epoch)
	}
	return nil
}

func formatMembers(projection *cluster.Projection) []string {
	names := make([]string, len(projection.Members))
	for index, member := range projection.Members {
		names[index] = fmt.Sprintf("%s:%s", member.Name, projection.Role(index))
	}
	return names
}

// rollBack forgets the last entryCount projections of chain.
func (r *registryStore) rollBack(chain uint32, entryCount int) {
	stream := registry.ChainStream(chain)
	entries := r.streams[stream]
	remaining := max(len(entries)-entryCount, 0)
	r.streams[stream] = slices.Clone(entries[:remaining])
	r.rollbacks = append(r.rollbacks, rollback{chain, r.findLatestNumber(stream)})
}

// registryClient implements registry.Registry for one machine.
type registryClient struct {
	simulation *simulation
	machine    *machine
}

// call runs action at some instant, which may be after call has timed out, or never.
func (c registryClient) call(timeout time.Duration, action func(store *registryStore)) error {
	s := c.simulation
	store := c.simulation.registry
	host := c.machine.host
	s.ExitIfKilled()
	replied := s.NewSignal()
	delay := s.network.DrawLatency(host, store.host) + s.DrawDuration(0, s.profile.maxDiskLatency)
	if s.DrawBool(store.lossProbability) {
		delay += s.DrawDuration(0, 3*time.Second)
	}
	if s.network.CanDeliver(host, store.host) {
		s.After(delay, func() {
			if store.outageCount > 0 {
				return
			}
			action(store)
			if s.network.CanDeliver(store.host, host) && !s.DrawBool(store.lossProbability) {
				s.After(s.network.DrawLatency(store.host, host), replied.Notify)
			}
		})
	}
	if !replied.WaitFor(timeout) {
		return errRegistryTimeout
	}
	return nil
}

func (c registryClient) LatestNumber(stream string, timeout time.Duration) (uint64, error) {
	var number uint64
	if err := c.call(timeout, func(store *registryStore) { number = store.findLatestNumber(stream) }); err != nil {
		return 0, err
	}
	return number, nil
}

func (c registryClient) Read(stream string, from uint64, limit int, timeout time.Duration) ([]registry.Entry, error) {
	var entries []registry.Entry
	err := c.call(timeout, func(store *registryStore) {
		for _, entry := range store.streams[stream] {
			if entry.Number >= from && len(entries) < limit {
				entries = append(entries, entry)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

func (c registryClient) Append(stream string, entry registry.Entry, timeout time.Duration) (bool, error) {
	var isStored bool
	entry.Value = bytes.Clone(entry.Value)
	c.simulation.notifyEvent(eventProposal, c.machine)
	if err := c.call(timeout, func(store *registryStore) { isStored = store.appendEntry(c.machine, stream, entry) }); err != nil {
		return false, err
	}
	return isStored, nil
}

func (c registryClient) ListNodes(time.Duration) []protocol.RegistryNode {
	return []protocol.RegistryNode{{Name: "registry", Role: "voter"}}
}
