package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/recovery"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// Site describes the site into which a cluster is restored.
type Site struct {
	ClusterID string
	// Servers are not running yet. One with the name of an old server takes its place.
	Servers []cluster.Server
	// Authorities are the fingerprints of those that the site trusts, and AuthorityTime is when the oldest was created. Both are zero without TLS.
	Authorities   []string
	AuthorityTime time.Time
	// Generation is zero for the latest one that has data.
	Generation uint32
	// LastEpochs is as for recovery.Inspector.InspectSite.
	LastEpochs map[uint32]cluster.EpochID
}

// RestoreSite starts the mirror's next generation, and fills an empty registry from it. As in a rebuild
// the map comes last, so an interrupted call can be repeated. The result's Next is nil if the registry had a map.
func RestoreSite(ctx context.Context, r Restore, target Site) (*Plan, error) {
	if err := r.checkDeclaration(); err != nil {
		return nil, err
	}
	// A dry run needs no registry, so that it can precede the new hardware.
	if !r.IsDryRun {
		current, err := r.ReadMap()
		if err != nil {
			return nil, err
		}
		if current != nil {
			return r.describeUsedRegistry(ctx, current, target)
		}
	}
	inspector, site, err := r.selectSource(ctx, target)
	if err != nil {
		return nil, err
	}
	plan, oldServers := &Plan{Next: site.Map}, listUsableServers(site.Map)
	snapshot, err := r.ProbeServers(ctx, site.Map, oldServers)
	if err != nil {
		return nil, err
	}
	plan.describeSite(site)
	plan.describeAcceptedLosses(inspector)
	site.Map.Version += skippedVersionCount
	for _, err := range []error{snapshot.checkAllStopped(oldServers), checkAuthorityIsNew(target, site), plan.assignServers(target.Servers)} {
		if err != nil && !r.IsDryRun {
			return nil, err
		} else if err != nil {
			plan.addEffect("the restore would be %v", err)
		}
	}
	if r.IsDryRun {
		return plan, nil
	}
	if err := inspector.CreateGeneration(site); err != nil {
		return nil, err
	}
	plan.addEffect("the mirror continues in generation %d, which includes the data of the earlier one", site.Map.Mirror.Generation)
	return plan, fillRegistry(ctx, Rebuild{Registry: r.Registry, Timeout: r.Timeout}, site)
}

// describeUsedRegistry succeeds if current is the result of a restore that agrees with target.
func (r *Restore) describeUsedRegistry(ctx context.Context, current *cluster.Map, target Site) (*Plan, error) {
	if gap := current.Chains[0].Gap; gap == nil || !gap.HasUnknownEpochs {
		return nil, refusef("the registry holds cluster map version %d, expected an empty one: use --chain for a cluster that still has its registry", current.Version)
	}
	isOtherRestore := false
	if target.Generation > 0 && current.Mirror != nil {
		restored, err := repository.Open(ctx, r.Store, r.Keys, layout.Root{ClusterID: current.ClusterID, Generation: current.Mirror.Generation})
		if err != nil {
			return nil, err
		}
		isOtherRestore = restored.FindParent() != target.Generation
	}
	for _, chain := range current.Chains {
		if last, isSelected := target.LastEpochs[chain.ID]; isSelected {
			isLater := func(log cluster.GapLog) bool { return log.Epoch > last.Number }
			isOtherRestore = isOtherRestore || chain.Gap.FindLog(last.Number) == nil || slices.ContainsFunc(chain.Gap.Logs, isLater)
		}
	}
	if isOtherRestore {
		return nil, refusef("the registry holds a restore with another --generation or --last-epoch: to replace that, erase the registry and the new servers")
	}
	return &Plan{Effects: []string{fmt.Sprintf("the registry holds the restored cluster map version %d; another restore needs an empty one", current.Version)}}, nil
}

// checkAuthorityIsNew refuses an authority whose certificates the old servers may have. Only
// if the mirror names none of the last site, as one of v0.6, the clocks decide: it must be newer than every epoch.
func checkAuthorityIsNew(target Site, site *recovery.Site) error {
	const advice = "so an old server could join the new site: run `chainstore admin rotate-authority` with `start --keep-tokens`, `switch` and `finish`, and restart the registry with its new files"
	if slices.ContainsFunc(target.Authorities, func(fingerprint string) bool { return slices.Contains(site.Authorities, fingerprint) }) {
		return refusef("the deployment trusts an authority that an old site has trusted, %s", advice)
	}
	for _, history := range site.Histories {
		if latest := history.Latest(); !site.HasLastAuthorities && !target.AuthorityTime.IsZero() && target.AuthorityTime.Before(latest.Time) {
			return refusef("the deployment trusts an authority from %s, before epoch %d of chain %d, %s", target.AuthorityTime.UTC().Format(time.RFC3339), latest.Epoch, latest.Chain, advice)
		}
	}
	return nil
}

func (p *Plan) describeSite(site *recovery.Site) {
	p.addEffect("the source is generation %d of the mirror, with cluster map version %d", site.Generation, site.Map.Version-1)
	if site.Checkpoint != nil {
		p.addEffect("the last checkpoint is from %s; everything that was acknowledged before it is restored, except for the lost ranges below", site.Checkpoint.Time.Format(time.RFC3339))
	}
	for _, omission := range site.Omissions {
		p.addEffect("warning: %s; `chainstore mirror read` still returns the later blobs", omission)
	}
	for chainID, content := range site.Contents {
		p.describeContent(uint32(chainID), content)
	}
}

// assignServers makes servers the only ones of p.Next that are not lost.
func (p *Plan) assignServers(servers []cluster.Server) error {
	m := p.Next
	unused := slices.DeleteFunc(slices.Clone(servers), func(server cluster.Server) bool { return m.FindChain(server.Name) != nil })
	groups, _ := deployment.PlaceChains(unused, 0)
	m.Spares = unused
	for chainID := range m.Chains {
		chain := &m.Chains[chainID]
		chain.UsedPercent = 0
		for index, old := range chain.Servers {
			position := slices.IndexFunc(servers, func(server cluster.Server) bool { return server.Name == old.Name })
			if chain.Servers[index].State = cluster.ServerLost; position >= 0 && old.State != cluster.ServerLost && old.State != cluster.ServerRetiring {
				chain.Servers[index] = servers[position]
			}
		}
		if len(chain.UsableServers()) == 0 && len(groups) > 0 {
			m.AssignServers(chain, groups[0]...)
			groups = groups[1:]
		}
	}
	for chainID := range m.Chains {
		chain := &m.Chains[chainID]
		for len(chain.UsableServers()) < cluster.ReplicaCount && len(m.Spares) > 0 {
			m.AssignServers(chain, append(m.SelectSpares(chain, ""), m.Spares...)[0])
		}
		members := chain.UsableServers()
		if len(members) < minimumCopies {
			return refusef("chain %d would have %d servers, expected %d: add hosts to the cluster file, and run `chainstore init`", chainID, len(members), cluster.ReplicaCount)
		}
		p.addEffect("chain %d continues on %s", chainID, strings.Join(listNames(members), ", "))
		if domain := deployment.DescribeSharedDomain(members); domain != "" {
			p.addEffect("warning: %s holds more than one copy of chain %d", domain, chainID)
		}
	}
	if err := m.Validate(); err != nil {
		return refusef("%w", err)
	}
	return nil
}

func fillRegistry(ctx context.Context, rebuild Rebuild, site *recovery.Site) error {
	for chainID, history := range site.Histories {
		if err := restoreChain(ctx, rebuild, uint32(chainID), listProjections(history)); err != nil {
			return err
		}
	}
	for index, list := range site.RevocationLists {
		if err := appendEntry(rebuild, registry.RevocationStream(site.Map.RevocationLists[index]), registry.Entry{Number: 1, Value: list.Encode()}); err != nil {
			return err
		}
	}
	return appendEntry(rebuild, registry.MapStream, registry.Entry{Number: site.Map.Version, Value: site.Map.Encode()})
}
