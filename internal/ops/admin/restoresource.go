package admin

// This file selects the generation from which a site is restored (R36).

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/recovery"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// sourceSelection inspects the generations of one restore.
type sourceSelection struct {
	*Restore
	target Site
	// latestKeys is the generation to whose keys the restored site encrypts. If it is nil, those are the source's.
	latestKeys *repository.Repository
}

// selectSource inspects target.Generation, or else the latest one that can be restored.
func (r *Restore) selectSource(ctx context.Context, target Site) (*recovery.Inspector, *recovery.Site, error) {
	roots, err := repository.ListGenerations(ctx, r.Store, target.ClusterID)
	if err != nil {
		return nil, nil, err
	}
	s := &sourceSelection{Restore: r, target: target}
	if s.latestKeys, err = r.openLatestKeys(ctx, roots); err != nil {
		return nil, nil, err
	}
	if target.Generation > 0 && len(roots) > 0 && roots[0].Generation > target.Generation {
		r.Warn(fmt.Errorf("--generation %d gives up the epochs and the cluster maps of the later generations, through %d", target.Generation, roots[0].Generation))
	}
	if target.Generation > 0 || len(roots) == 0 {
		return s.inspectGeneration(ctx, max(target.Generation, 1))
	}
	for ; ; roots = roots[1:] {
		inspector, site, err := s.inspectGeneration(ctx, roots[0].Generation)
		isIncomplete := errors.Is(err, recovery.ErrNoMap) || protocol.ClassifyRead(err) == protocol.ReadInvalid
		if !isIncomplete || len(roots) == 1 {
			return inspector, site, err
		}
		// An interrupted restore leaves such a generation.
		if hasLogData, listErr := repository.HasLogData(ctx, r.Store, roots[0]); hasLogData || listErr != nil {
			return nil, nil, cmp.Or(listErr, err)
		}
		r.Warn(fmt.Errorf("%v has no data, and is skipped: %w", roots[0], err))
	}
}

// openLatestKeys returns the first of roots that has a valid record, or nil. It fails for retired keys, unless the operator gives the later ones up.
func (r *Restore) openLatestKeys(ctx context.Context, roots []layout.Root) (*repository.Repository, error) {
	for _, root := range roots {
		source, err := repository.OpenLatest(ctx, r.Store, r.Keys, root)
		switch {
		case errors.Is(err, repository.ErrWrongKey) && r.AcceptsDataLoss:
			r.Warn(fmt.Errorf("%w; the restored site uses earlier keys until `chainstore mirror enable` names others", err))
			return nil, nil
		case protocol.ClassifyRead(err) != protocol.ReadInvalid && !errors.Is(err, protocol.InvalidArgument):
			return source, err
		}
	}
	return nil, nil
}

// inspectGeneration prefers the parent of a restore that has never run, if the old site has gone on and mirrored more.
func (s *sourceSelection) inspectGeneration(ctx context.Context, generation uint32) (*recovery.Inspector, *recovery.Site, error) {
	source, err := repository.Open(ctx, s.Store, s.Keys, layout.Root{ClusterID: s.target.ClusterID, Generation: generation})
	if err != nil {
		return nil, nil, err
	}
	source.UseRecipients(cmp.Or(s.latestKeys, source))
	inspector, err := recovery.NewInspector(ctx, s.Runtime, source, s.AcceptsDataLoss, s.Warn)
	if err != nil {
		return nil, nil, err
	}
	site, err := inspector.InspectSite(s.target.LastEpochs, s.target.Generation > 0)
	if err != nil || site.HasRun || s.target.Generation > 0 {
		return inspector, site, err
	}
	// An interrupted command must go on with the epochs that it has begun to store.
	if !s.IsDryRun {
		if storedCount, err := s.Registry.LatestNumber(registry.ChainStream(0), s.Timeout); err != nil || storedCount > 0 {
			return inspector, site, err
		}
	}
	parentInspector, parentSite, err := s.inspectGeneration(ctx, source.FindParent())
	// That restore has decided what the parent leaves to an operator. An unknown result decides nothing.
	needsDecision := errors.Is(err, recovery.ErrWouldLoseData) && !errors.Is(err, recovery.ErrUnreadableObjects)
	if needsDecision || errors.Is(err, protocol.InvalidArgument) || errors.Is(err, protocol.DataLost) || protocol.ClassifyRead(err) == protocol.ReadInvalid {
		return inspector, site, nil
	}
	if err == nil && !isAheadOfRestore(parentSite, site) {
		return inspector, site, nil
	}
	return parentInspector, parentSite, err
}

// isAheadOfRestore reports whether parent has more bytes than restored, which was once made from it, or as many and a later map.
func isAheadOfRestore(parent, restored *recovery.Site) bool {
	countBytes := func(site *recovery.Site) (count uint64) {
		for _, content := range site.Contents {
			count += content.MirroredBytes
		}
		return count
	}
	return cmp.Or(cmp.Compare(countBytes(parent), countBytes(restored)), cmp.Compare(parent.Map.Version+skippedVersionCount+1, restored.Map.Version)) > 0
}
