package recovery

// This file selects a site's map, revocation lists and checkpoint.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const restoreObjectAdvice = "Restore that object from an earlier version of the bucket"

// readNewestFirst passes the objects of kind to read, the highest number first, until that accepts one.
// If it accepts none, it returns the error of one that has failed.
func (i *Inspector) readNewestFirst(kind layout.Kind, read func(layout.Key) (isAccepted bool, err error)) (damage, err error) {
	entries, err := i.repository.ListAll(i.ctx, kind.Prefix())
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(entries, func(a, b repository.Entry) int { return cmp.Compare(b.Number, a.Number) })
	for _, entry := range entries {
		isAccepted, err := read(entry.Key)
		if repository.IsObjectFailure(err) {
			i.warnOfDamage(err)
			damage = repository.SelectFailure(damage, err)
		} else if isAccepted || err != nil {
			return nil, err
		}
	}
	return damage, nil
}

func (i *Inspector) readMap() (m *cluster.Map, err error) {
	isContinued, err := i.isContinuedByOldSite()
	if err != nil {
		return nil, err
	}
	var failures []loss
	damage, err := i.readNewestFirst(layout.KindMap, func(key layout.Key) (bool, error) {
		stored, err := i.repository.ReadMap(i.ctx, key)
		isAbandoned := false
		if repository.IsObjectFailure(err) {
			failures = append(failures, loss{key, err})
		} else if err == nil && isContinued {
			isAbandoned, err = i.isMapOfFirstSite(stored)
		}
		if err == nil && !isAbandoned {
			m = stored
		}
		return m != nil, err
	})
	for _, later := range failures {
		switch {
		case m == nil || later.key.Number <= m.Version:
		case repository.IsUnreadable(later.cause):
			err = cmp.Or(err, i.losses.addUnreadable(later.key, later.cause))
		default:
			i.addLostMap(m, later.key.Number)
		}
	}
	if err == nil && damage != nil {
		err = fmt.Errorf("%v has no intact cluster map: %w. %s, or select an earlier one with --generation", i.repository.Root, damage, restoreObjectAdvice)
	} else if err == nil && m == nil {
		err = fmt.Errorf("%w: %w", protocol.Errorf(protocol.InvalidArgument, "%v cannot be restored", i.repository.Root), ErrNoMap)
	}
	return m, err
}

// addLostMap records that the mirror had a map with version, which is later than m.
func (i *Inspector) addLostMap(m *cluster.Map, version uint64) {
	i.losses.add(fmt.Errorf("cluster map version %d is damaged or missing, so the revocations of tokens and the other changes after version %d would be undone. %s", version, m.Version, restoreObjectAdvice))
}

// isContinuedByOldSite reports whether the generation is that of an abandoned restore, which v0.6 let the old site
// continue. The old site's maps have lower versions than the restored one, and replace that.
func (i *Inspector) isContinuedByOldSite() (bool, error) {
	if i.repository.FindParent() == 0 {
		return false, nil
	}
	entries, err := i.repository.ListAll(i.ctx, layout.KindMap.Prefix())
	if err != nil {
		return false, err
	}
	slices.SortStableFunc(entries, func(a, b repository.Entry) int { return cmp.Compare(a.Number, b.Number) })
	for _, entry := range entries {
		m, err := i.repository.ReadMap(i.ctx, entry.Key)
		if err == nil {
			isFirst, err := i.isMapOfFirstSite(m)
			return !isFirst, err
		} else if !repository.IsObjectFailure(err) {
			return false, err
		}
	}
	return false, nil
}

func (i *Inspector) isMapOfFirstSite(m *cluster.Map) (bool, error) {
	if m.Mirror == nil {
		return false, nil
	}
	return i.repository.IsStartedBy(i.ctx, m.Mirror.EnableID)
}

// readRevocationLists returns the lists of m, and removes the names of the lost ones from it. A list is named by its content, so any generation's copy counts.
func (i *Inspector) readRevocationLists(m *cluster.Map) (lists []*cluster.RevocationList, err error) {
	entries, _, err := i.allLogs.ListInAllGenerations(i.ctx, i.runtime, layout.KindRevocations)
	if err != nil {
		return nil, err
	}
	names := m.RevocationLists
	m.RevocationLists = nil
	for _, name := range names {
		var list *cluster.RevocationList
		var failure error
		for _, entry := range entries {
			if entry.Name != name || list != nil {
				continue
			}
			if list, err = i.allLogs.ReadRevocationList(i.ctx, entry.Key); repository.IsObjectFailure(err) {
				i.warnOfDamage(err)
				list, failure = nil, repository.SelectFailure(failure, err)
			} else if err != nil {
				return nil, err
			}
		}
		if list == nil {
			i.losses.add(fmt.Errorf("the revoked tokens of list %s would be valid again: %w. %s", name, cmp.Or[error](failure, protocol.Errorf(protocol.DataLost, "the mirror lacks it")), restoreObjectAdvice))
			continue
		}
		lists, m.RevocationLists = append(lists, list), append(m.RevocationLists, name)
	}
	return lists, nil
}

// readCheckpoint returns the latest one that histories contain, or nil. A checkpoint follows its map, so it shows whether a later one than m is lost.
func (i *Inspector) readCheckpoint(m *cluster.Map, histories []*cluster.History) (selected *layout.Checkpoint, err error) {
	_, err = i.readNewestFirst(layout.KindCheckpoint, func(key layout.Key) (bool, error) {
		var checkpoint layout.Checkpoint
		if err := i.repository.ReadJSON(i.ctx, key, &checkpoint); err != nil {
			return false, err
		}
		if checkpoint.MapVersion > m.Version {
			i.addLostMap(m, checkpoint.MapVersion)
			// The next generation gets the checkpoint, and needs no second acceptance.
			checkpoint.MapVersion = m.Version
		}
		if hasCheckpoint(histories, &checkpoint) {
			selected = &checkpoint
		}
		return selected != nil, nil
	})
	return selected, err
}

func hasCheckpoint(histories []*cluster.History, checkpoint *layout.Checkpoint) bool {
	for chainID, position := range checkpoint.SecondRound {
		if chainID >= len(histories) || !histories[chainID].Contains(position.Epoch) {
			return false
		}
	}
	return len(checkpoint.FirstRound) == len(checkpoint.SecondRound)
}
