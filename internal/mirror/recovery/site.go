package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ErrNoMap reports a generation into which no cluster map was uploaded, and so no data.
var ErrNoMap = errors.New("it has no cluster map")

// Site is a consistent state of a whole cluster that one generation can restore.
type Site struct {
	// Generation is the inspected one. A map that v0.6 has stored in it may name another, or none.
	Generation uint32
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
	// HasRun is false if the generation is that of a restore whose servers have mirrored no epoch.
	HasRun bool
	// Authorities are the fingerprints of those that any earlier site has trusted. Agents of v0.6
	// record none, so HasLastAuthorities is false if the site that ran last had only those.
	Authorities        []string
	HasLastAuthorities bool

	// limits end the cut logs at their final seals.
	limits []layout.LogLimit
	// holdings is indexed by chain and then as the result of verifyLogs.
	holdings [][]protocol.MirrorHoldings
}

// InspectSite reads all metadata and chunks. lastEpochs selects, by chain, the epoch with which a history ends.
// Without that, a history that is forked or has a damaged projection before its end is an error.
// If isSelected, an operator has named the generation, and so given up the histories of the others.
func (i *Inspector) InspectSite(lastEpochs map[uint32]cluster.EpochID, isSelected bool) (*Site, error) {
	stored, err := i.readMap()
	if err != nil {
		return nil, err
	}
	site := &Site{Generation: i.repository.Root.Generation, Map: stored.Next(), HasRun: i.repository.FindParent() == 0}
	for chainID := range lastEpochs {
		if int(chainID) >= len(stored.Chains) {
			return nil, protocol.Errorf(protocol.InvalidArgument, "--last-epoch names a chain that the mirror's map lacks, expected 0 to %d", len(stored.Chains)-1)
		}
	}
	if site.RevocationLists, err = i.readRevocationLists(site.Map); err != nil {
		return nil, err
	}
	for _, chain := range stored.Chains {
		history, err := i.readHistory(&chain, lastEpochs[chain.ID])
		if err != nil {
			return nil, err
		}
		i.repository.DropExceededLimits(history)
		i.allLogs.DropExceededLimits(history)
		limits, err := i.checkSeals(&chain, history, lastEpochs[chain.ID].Number > 0)
		if err != nil {
			return nil, err
		}
		site.limits, site.HasRun = append(site.limits, limits...), site.HasRun || chain.Gap.FindLog(history.Length()) == nil
		holdings, err := i.verifyLogs(chain.ID, history, ListOpenEpochs(history))
		if err != nil {
			return nil, err
		}
		site.Histories, site.holdings = append(site.Histories, history), append(site.holdings, holdings)
	}
	if site.Checkpoint, err = i.readCheckpoint(stored, site.Histories); err != nil {
		return nil, err
	}
	if err := i.listAuthorities(site); err != nil {
		return nil, err
	}
	for chainID, history := range site.Histories {
		// A restore stores all epochs before its map.
		if !isSelected && i.repository.FindParent() == 0 && lastEpochs[uint32(chainID)].Number == 0 {
			err = cmp.Or(err, i.checkOtherGenerations(uint32(chainID), history, site.Checkpoint != nil))
		}
	}
	if err := cmp.Or(err, i.checkChainCount(stored), i.reconcileChains(site, stored)); err != nil {
		return nil, err
	}
	for index := range site.Map.Chains {
		if err := site.addGap(&site.Map.Chains[index]); err != nil {
			return nil, err
		}
	}
	return site, i.losses.check()
}

func (i *Inspector) listAuthorities(site *Site) error {
	entries, inaccessible, err := i.allLogs.ListInAllGenerations(i.ctx, i.runtime, layout.KindAuthority)
	for _, entry := range entries {
		site.Authorities = append(site.Authorities, entry.Name)
		site.HasLastAuthorities = site.HasLastAuthorities || entry.Ancestor == 0 || !site.HasRun && i.repository.Includes(entry.Ancestor)
	}
	for _, generation := range inaccessible {
		i.losses.add(fmt.Errorf("the deployment may trust an authority of generation %d: %w", generation.Number, generation.Cause))
	}
	return err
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
	chain.Gap.HasUnknownEpochs, chain.Gap.QuotaBytes = true, nil
	if s.Checkpoint != nil {
		chain.Gap.QuotaBytes = s.Checkpoint.QuotaBytes[chain.ID]
	}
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
	limits := slices.Clone(site.limits)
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
			return child.WriteMetadata(i.ctx, newKey(layout.Key{Kind: layout.KindProjection, Chain: projection.Chain, Log: projection.ID()}), projection.Encoded())
		}); err != nil {
			return err
		}
	}
	for index, list := range site.RevocationLists {
		if err := child.WriteMetadata(i.ctx, newKey(layout.Key{Kind: layout.KindRevocations, Name: site.Map.RevocationLists[index]}), list.Encode()); err != nil {
			return err
		}
	}
	if checkpoint := site.Checkpoint; checkpoint != nil {
		if err := child.WriteJSON(i.ctx, newKey(layout.Key{Kind: layout.KindCheckpoint, Number: uint64(checkpoint.Time.UnixMilli())}), checkpoint); err != nil {
			return err
		}
	}
	return child.WriteMetadata(i.ctx, newKey(layout.Key{Kind: layout.KindMap, Number: site.Map.Version}), site.Map.Encode())
}
