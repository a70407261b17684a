package agent

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// loadMetadata finds out whether the store has the current map, its revocation lists and the authorities.
func (s *session) loadMetadata(ctx context.Context) error {
	if err := s.repository.CheckCurrent(ctx); err != nil {
		return err
	}
	m := s.getMap()
	entries, err := s.repository.ListAll(ctx, layout.KindRevocations.Prefix())
	if err != nil {
		return err
	}
	lists := map[string]*cluster.RevocationList{}
	for _, entry := range entries {
		if list, err := s.repository.ReadRevocationList(ctx, entry.Key); err == nil {
			lists[entry.Name] = list
		} else if !repository.IsObjectFailure(err) {
			return err
		}
	}
	var authorities []string
	if len(s.Authorities) > 0 {
		if err := s.repository.List(ctx, layout.KindAuthority.Prefix(), func(entry repository.Entry) { authorities = append(authorities, entry.Name) }); err != nil {
			return err
		}
	}
	stored, listedVersion, err := s.repository.ReadLatestMap(ctx)
	if err != nil {
		return err
	}
	isStored := stored != nil && bytes.Equal(stored.Encode(), m.Encode())
	for _, name := range m.RevocationLists {
		isStored = isStored && lists[name] != nil
	}
	s.withMutex(func() {
		s.storedLists, s.storedMapVersion = lists, 0
		s.storedMap, s.listedMap, s.listedMapVersion = stored, stored, listedVersion
		s.unstoredAuthorities = slices.DeleteFunc(slices.Clone(s.Authorities), func(fingerprint string) bool { return slices.Contains(authorities, fingerprint) })
		if isStored {
			s.storedMapVersion = m.Version
		}
	})
	return nil
}

// prepareChain stores the metadata that the released position of c depends on, and then makes that ready.
func (s *session) prepareChain(c *chain) error {
	var released *position
	s.withMutex(func() { released = c.released })
	if released == nil {
		return nil
	}
	if err := s.storeProjections(c, released); err != nil {
		return err
	}
	if err := s.storeMap(released.mapVersion); err != nil {
		return err
	}
	s.withMutex(func() {
		// A listing may have found a projection damaged in the meantime.
		if c.storedEpoch >= released.history.Length() {
			c.setReady(released, &s.clusterMap.Chains[c.id])
		}
	})
	return nil
}

// storeProjections uploads those of source that the mirror lacks, in epoch order.
func (s *session) storeProjections(c *chain, source *position) error {
	c.projectionLock.Acquire(s.Runtime)
	defer c.projectionLock.Release()
	history := source.history
	for isFirst := true; ; isFirst = false {
		var next uint64
		s.withMutex(func() {
			for c.storedEpoch < history.Length() && c.hasProjection(history.FindID(c.storedEpoch+1)) {
				c.storedEpoch++
			}
			next = c.storedEpoch + 1
		})
		projection := history.Find(next)
		if projection == nil {
			return nil
		}
		if err := s.checkAgainstStore(c, history, projection, isFirst); err != nil {
			return s.recordIfRollback(err, source.isConfirmed)
		}
		key := layout.Key{Kind: layout.KindProjection, Chain: c.id, Log: projection.ID()}
		if err := s.writeObject(key, projection.Encoded()); err != nil {
			return err
		}
		s.withMutex(func() {
			c.storedProjections[next] = append(c.storedProjections[next], projection.ID())
			c.evidence.AddProjection(projection)
		})
	}
}

func (s *session) writeObject(key layout.Key, content []byte) error {
	if err := s.checkUploadable(); err != nil {
		return err
	}
	return s.repository.WriteMetadata(s.tasks.Context(), s.newKey(key), content)
}

// storeMap makes the mirror hold a map of at least version, after the lists and projections that the map names.
func (s *session) storeMap(version uint64) error {
	isStored := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.storedMapVersion >= version && len(s.unstoredAuthorities) == 0
	}
	if isStored() {
		return nil
	}
	s.mapLock.Acquire(s.Runtime)
	defer s.mapLock.Release()
	if isStored() {
		return nil
	}
	if err := s.storeAuthorities(); err != nil {
		return err
	}
	m := s.getMap()
	for _, name := range m.RevocationLists {
		if err := s.storeRevocationList(m, name); err != nil {
			return err
		}
	}
	if err := s.checkAgainstStoredMap(m); err != nil {
		return err
	}
	for _, handover := range m.Handovers {
		if err := s.storeHandover(handover.Chain, cmp.Or(handover.FallbackEpoch, handover.Epoch.Number)); err != nil {
			return fmt.Errorf("map version %d names epoch %d of chain %d: %w", m.Version, handover.Epoch.Number, handover.Chain, err)
		}
	}
	if err := s.writeObject(layout.Key{Kind: layout.KindMap, Number: m.Version}, m.Encode()); err != nil {
		return err
	}
	s.withMutex(func() { s.storedMap, s.storedMapVersion = m, m.Version })
	return nil
}

// checkAgainstStoredMap follows the upload of the lists of m, whose content an earlier comparison may have lacked.
func (s *session) checkAgainstStoredMap(m *cluster.Map) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.storedMap == nil || s.storedMap.Version >= m.Version {
		return nil
	}
	// The next poll has the registry confirm the difference.
	if err = s.checkMaps(m, nil, s.storedMap, 0); err != nil {
		s.listedMap, s.listedMapVersion = s.storedMap, s.storedMap.Version
	}
	return err
}

func (s *session) storeAuthorities() error {
	var unstored []string
	s.withMutex(func() { unstored = s.unstoredAuthorities })
	for _, fingerprint := range unstored {
		if err := s.writeObject(layout.Key{Kind: layout.KindAuthority, Name: fingerprint}, nil); err != nil {
			return err
		}
	}
	s.withMutex(func() { s.unstoredAuthorities = nil })
	return nil
}

func (s *session) storeRevocationList(m *cluster.Map, name string) error {
	var isStored bool
	s.withMutex(func() { isStored = s.storedLists[name] != nil })
	if isStored {
		return nil
	}
	var addresses []string
	for index := range m.Chains {
		addresses = append(addresses, listAddresses(&m.Chains[index])...)
	}
	var list *cluster.RevocationList
	err := tryEach(addresses, func(address string) error {
		request := transport.EncodeJSON(protocol.RevocationListRequest{Name: name})
		body, err := s.servers.findClient(address, laneControl).Call(s.tasks.Context(), protocol.TypeRevocationList, request, nil, controlTimeout)
		if err == nil {
			defer body.Release()
			list, err = cluster.DecodeRevocationList(name, body.Bytes)
		}
		return addAddress(address, err)
	})
	if err == nil {
		err = s.writeObject(layout.Key{Kind: layout.KindRevocations, Name: name}, list.Encode())
	}
	if err == nil {
		s.withMutex(func() { s.storedLists[name] = list })
	}
	return err
}

// storeHandover stores the projections of a chain through epoch, also if another agent owns the chain.
func (s *session) storeHandover(chainID uint32, epoch uint64) error {
	var c *chain
	var isLoaded, isStored bool
	var known *position
	s.withMutex(func() {
		if int(chainID) < len(s.chains) {
			c = s.chains[chainID]
			isLoaded, isStored, known = c.storedProjections != nil, c.storedEpoch >= epoch, c.polled
		}
	})
	if c != nil && !c.isOwned && !isStored {
		if !isLoaded {
			if _, err := s.loadProjections(s.tasks.Context(), c); err != nil {
				return err
			}
		}
		if err := s.pollChain(c); err != nil {
			return err
		}
		s.withMutex(func() { known = c.polled })
	}
	if c == nil || known.history.Length() < epoch {
		return protocol.Errorf(protocol.Unavailable, "no server has supplied that epoch yet")
	}
	return s.storeProjections(c, known)
}
