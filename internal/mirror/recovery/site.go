package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ErrNoMap reports a generation into which no cluster map was uploaded, and so no data.
var ErrNoMap = errors.New("it has no cluster map")

// Site is a consistent state of a whole cluster that one generation can restore.
type Site struct {
	// Map succeeds the mirror's latest. It still has the old servers, but has each chain's Gap, and only the handovers and losses of Histories.
	Map             *cluster.Map
	RevocationLists []*cluster.RevocationList
	// Histories and Contents are indexed by chain. No history is empty.
	Histories []*cluster.History
	Contents  []ChainContent
	// Checkpoint is nil unless Histories have all of its epochs.
	Checkpoint *layout.Checkpoint
	// Omissions describe what the mirror has, and the site leaves out.
	Omissions []string

	// holdings is indexed by chain and then as the result of verifyLogs.
	holdings [][]protocol.MirrorHoldings
}

// InspectSite reads all metadata and chunks. lastEpochs selects, by chain, the epoch with which a history ends.
// Without that, a history that is forked or has a damaged projection before its end is an error.
func (i *Inspector) InspectSite(lastEpochs map[uint32]cluster.EpochID) (*Site, error) {
	stored, err := i.readMap()
	if err != nil {
		return nil, err
	}
	site := &Site{Map: stored.Next()}
	for chainID := range lastEpochs {
		if int(chainID) >= len(stored.Chains) {
			return nil, protocol.Errorf(protocol.InvalidArgument, "--last-epoch names a chain that the mirror's map lacks, expected 0 to %d", len(stored.Chains)-1)
		}
	}
	if site.RevocationLists, err = i.readRevocationLists(stored); err != nil {
		return nil, err
	}
	for _, chain := range stored.Chains {
		history, err := i.readHistory(chain.ID, lastEpochs[chain.ID])
		if err != nil {
			return nil, err
		}
		holdings, err := i.verifyLogs(chain.ID, history, ListOpenEpochs(history))
		if err != nil {
			return nil, err
		}
		site.Histories, site.holdings = append(site.Histories, history), append(site.holdings, holdings)
	}
	if site.Checkpoint, err = i.readCheckpoint(site.Histories); err != nil {
		return nil, err
	}
	if err := i.reconcileChains(site, stored); err != nil {
		return nil, err
	}
	for index := range site.Map.Chains {
		if err := site.addGap(&site.Map.Chains[index]); err != nil {
			return nil, err
		}
	}
	return site, i.losses.check()
}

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
	var unreadable []loss
	damage, err := i.readNewestFirst(layout.KindMap, func(key layout.Key) (_ bool, err error) {
		if m, err = i.repository.ReadMap(i.ctx, key); repository.IsUnreadable(err) {
			unreadable = append(unreadable, loss{key, err})
		}
		return true, err
	})
	// A later map may have more chains, or revoke a token.
	for _, later := range unreadable {
		if m != nil && later.key.Number > m.Version {
			err = cmp.Or(err, i.losses.addUnreadable(later.key, later.cause))
		}
	}
	if err = cmp.Or(err, damage); err == nil && m == nil {
		err = fmt.Errorf("%w: %w", protocol.Errorf(protocol.InvalidArgument, "%v cannot be restored", i.repository.Root), ErrNoMap)
	}
	return m, err
}

func (i *Inspector) readRevocationLists(m *cluster.Map) (lists []*cluster.RevocationList, err error) {
	for _, name := range m.RevocationLists {
		var list *cluster.RevocationList
		damage, err := i.readNewestFirst(layout.KindRevocations, func(key layout.Key) (_ bool, err error) {
			if key.Name == name {
				list, err = i.repository.ReadRevocationList(i.ctx, key)
			}
			return list != nil, err
		})
		if list == nil {
			return nil, cmp.Or[error](err, damage, protocol.Errorf(protocol.DataLost, "%v lacks the list %s of revoked tokens", i.repository.Root, name))
		}
		lists = append(lists, list)
	}
	return lists, nil
}

func (i *Inspector) readCheckpoint(histories []*cluster.History) (selected *layout.Checkpoint, err error) {
	_, err = i.readNewestFirst(layout.KindCheckpoint, func(key layout.Key) (bool, error) {
		var checkpoint layout.Checkpoint
		if err := i.repository.ReadJSON(i.ctx, key, &checkpoint); err != nil || !hasCheckpoint(histories, &checkpoint) {
			return false, err
		}
		selected = &checkpoint
		return true, nil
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

// readHistory returns the chain's projections through last, or through the only one without a successor if last is zero.
func (i *Inspector) readHistory(chainID uint32, last cluster.EpochID) (*cluster.History, error) {
	entries, err := i.repository.ListAll(i.ctx, layout.KindProjection.ChainPrefix(chainID))
	if err != nil {
		return nil, err
	}
	decoded, failures := make([]*cluster.Projection, len(entries)), make([]error, len(entries))
	if err := i.runParallel(len(entries), func(index int) error {
		if decoded[index], failures[index] = i.repository.ReadProjection(i.ctx, entries[index].Key); repository.IsObjectFailure(failures[index]) {
			return nil
		}
		return failures[index]
	}); err != nil {
		return nil, err
	}
	valid, damage := map[cluster.EpochID]*cluster.Projection{}, map[cluster.EpochID]error{}
	for index, entry := range entries {
		if failures[index] == nil {
			valid[entry.Log] = decoded[index]
		} else {
			damage[entry.Log] = repository.SelectFailure(damage[entry.Log], failures[index])
			i.warnOfDamage(failures[index])
		}
	}
	if last == (cluster.EpochID{}) {
		if last, err = i.selectLastEpoch(chainID, entries, valid); err != nil {
			return nil, err
		}
		for index, entry := range entries {
			if valid[entry.Log] == nil && entry.Log != last && repository.IsUnreadable(failures[index]) {
				err = cmp.Or(err, i.losses.addUnreadable(entry.Key, failures[index]))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	var projections []*cluster.Projection
	for id := last; id.Number > 0; id = valid[id].Parent {
		if valid[id] == nil {
			cause := cmp.Or[error](damage[id], protocol.Errorf(protocol.DataLost, "the mirror lacks it"))
			return nil, fmt.Errorf("epoch %v of chain %d: %w; restore that object from an earlier version of the bucket, or give up this and all later epochs with --last-epoch", id, chainID, cause)
		}
		projections = append(projections, valid[id])
	}
	slices.Reverse(projections)
	return new(cluster.History).Extend(projections)
}

// selectLastEpoch returns the highest epoch with a valid projection or data. A damaged projection without either is a failed upload.
func (i *Inspector) selectLastEpoch(chainID uint32, entries []repository.Entry, valid map[cluster.EpochID]*cluster.Projection) (last cluster.EpochID, err error) {
	byNumber := map[uint64]cluster.EpochID{}
	for _, entry := range entries {
		if valid[entry.Log] == nil {
			holdings, err := i.logs.ListHoldings(newLog(chainID, entry.Log), nil)
			if err != nil {
				return last, err
			}
			if len(holdings.Held) == 0 {
				continue
			}
		}
		if other, exists := byNumber[entry.Log.Number]; exists && other != entry.Log {
			return last, protocol.Errorf(protocol.InvalidArgument, "the history of chain %d is forked into the epochs %v and %v: select the last epoch of one branch, as in --last-epoch %[1]d=%[2]v",
				chainID, other, entry.Log)
		}
		if byNumber[entry.Log.Number] = entry.Log; entry.Log.Number > last.Number {
			last = entry.Log
		}
	}
	return last, nil
}

// addGap sets the Gap of chain, and removes the declarations about the epoch numbers that the chain will use again.
func (s *Site) addGap(chain *cluster.Chain) (err error) {
	history := s.Histories[chain.ID]
	if history.Length() == 0 {
		// The chain may have had records, so it needs an epoch whose end is lost. No process has the incarnation 0.
		first := cluster.Configuration{
			ClusterID: s.Map.ClusterID, Chain: chain.ID, Epoch: 1, MapVersion: s.Map.ChainsVersion, Slots: chain.Slots, StatedLogFormat: cluster.UnambiguousLog,
			Members: []cluster.Member{{Name: chain.Servers[0].Name, Address: chain.Servers[0].Address}}, Reason: "the mirror had no epoch of this chain",
		}
		if history, err = history.Extend([]*cluster.Projection{cluster.NewProjection(first)}); err != nil {
			return err
		}
		s.Histories[chain.ID], s.holdings[chain.ID] = history, make([]protocol.MirrorHoldings, 1)
	}
	isUnsealed := func(epoch uint64) bool { return !history.IsFinal(history.FindID(epoch)) }
	chain.LostRanges = slices.DeleteFunc(chain.LostRanges, func(lost cluster.LostRange) bool { return lost.Epoch > history.Length() })
	chain.WaivedEpochs = slices.DeleteFunc(chain.WaivedEpochs, isUnsealed)
	chain.Gap = cmp.Or(chain.Gap, &cluster.Gap{})
	chain.Gap.Logs = slices.DeleteFunc(chain.Gap.Logs, func(log cluster.GapLog) bool { return isUnsealed(log.Epoch) })
	chain.Gap.HasUnknownEpochs = true
	content := describeContent(chain, history, ListOpenEpochs(history), s.holdings[chain.ID])
	for _, log := range content.OpenLogs {
		chain.AddGapLog(log)
	}
	s.Contents = append(s.Contents, content)
	return nil
}

// CreateGeneration starts the child of the inspected generation, and stores the metadata of site in it. It sets
// site.Map.Mirror. The map comes last, so an interrupted call leaves a generation that fails with ErrNoMap.
func (i *Inspector) CreateGeneration(site *Site) error {
	var limits []layout.LogLimit
	for chainID, content := range site.Contents {
		for _, log := range content.OpenLogs {
			limits = append(limits, layout.LogLimit{Epoch: site.Histories[chainID].FindID(log.Epoch), Bytes: log.Length})
		}
	}
	mirror := cmp.Or(site.Map.Mirror, &cluster.Mirror{})
	site.Map.Mirror, mirror.EnableID = mirror, i.runtime.Uint64()
	child, err := i.repository.CreateChild(i.ctx, limits, mirror.EnableID)
	if err != nil {
		return err
	}
	mirror.Generation = child.Root.Generation
	if err := i.RecordLosses(child); err != nil {
		return err
	}
	newKey := func(key layout.Key) layout.Key {
		key.Attempt = i.runtime.Uint64()
		return key
	}
	for _, history := range site.Histories {
		projections := history.Page(1, int(history.Length()))
		if err := i.runParallel(len(projections), func(index int) error {
			projection := projections[index]
			return child.Write(i.ctx, newKey(layout.Key{Kind: layout.KindProjection, Chain: projection.Chain, Log: projection.ID()}), projection.Encoded())
		}); err != nil {
			return err
		}
	}
	for index, list := range site.RevocationLists {
		if err := child.Write(i.ctx, newKey(layout.Key{Kind: layout.KindRevocations, Name: site.Map.RevocationLists[index]}), list.Encode()); err != nil {
			return err
		}
	}
	if checkpoint := site.Checkpoint; checkpoint != nil {
		if err := child.WriteJSON(i.ctx, newKey(layout.Key{Kind: layout.KindCheckpoint, Number: uint64(checkpoint.Time.UnixMilli())}), checkpoint); err != nil {
			return err
		}
	}
	return child.Write(i.ctx, newKey(layout.Key{Kind: layout.KindMap, Number: site.Map.Version}), site.Map.Encode())
}
