package repository

// A restored site continues in a new generation. That has metadata of its own, and inherits the logs of its ancestors.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
)

// listGenerations returns the generations that have objects below directory. An inherited one is not zero.
func (r *Repository) listGenerations(directory string) []uint32 {
	kind, _, _ := strings.Cut(directory, "/")
	if !layout.Kind(kind).IsInherited() {
		return []uint32{0}
	}
	return append([]uint32{0}, r.generation.Ancestors...)
}

func (r *Repository) formatPrefix(inheritedGeneration uint32) string {
	return layout.Root{ClusterID: r.Root.ClusterID, Generation: cmp.Or(inheritedGeneration, r.Root.Generation)}.Prefix()
}

// LimitRange returns the part of an object's log range that the generation includes. A restore ends only inherited logs.
func (r *Repository) LimitRange(key layout.Key) rangeset.Range {
	if key.Ancestor == 0 {
		return key.Range
	}
	return key.Range.Intersect(rangeset.Range{End: r.FindLogLimit(key.Log)})
}

// FindLogLimit returns the offset from which the inherited bytes of log do not belong to the generation.
func (r *Repository) FindLogLimit(log cluster.EpochID) uint64 {
	limit := uint64(cluster.UnknownEnd)
	for _, end := range r.generation.LogLimits {
		if end.Epoch == log {
			limit = min(limit, end.Bytes)
		}
	}
	return limit
}

// FindParent returns the generation from which a site was restored into this one, or 0.
func (r *Repository) FindParent() uint32 {
	if len(r.generation.Ancestors) == 0 {
		return 0
	}
	return r.generation.Ancestors[0]
}

// HasLogData reports whether root has a chunk or a pack of its own.
func HasLogData(ctx context.Context, store objectstore.Store, root layout.Root) (bool, error) {
	directories, err := store.ListDirectories(ctx, root.Prefix())
	return slices.Contains(directories, root.Prefix()+layout.KindChunk.Prefix()) || slices.Contains(directories, root.Prefix()+layout.KindPack.Prefix()), err
}

// CreateChild starts the generation after the store's latest, which inherits the logs of r up to limits, and has the
// same keys. enableID is as for Initialize. The result can read and write that generation.
func (r *Repository) CreateChild(ctx context.Context, limits []layout.LogLimit, enableID uint64) (*Repository, error) {
	latest, err := FindLatestGeneration(ctx, r.store, r.Root.ClusterID)
	if err != nil {
		return nil, err
	}
	child := *r
	child.Root.Generation = max(latest, r.Root.Generation) + 1
	child.generation.Root = child.Root
	child.generation.Ancestors = slices.Concat([]uint32{r.Root.Generation}, r.generation.Ancestors)
	child.generation.LogLimits = slices.Concat(r.generation.LogLimits, limits)
	return &child, child.writeGenerationRecords(ctx, 1, enableID)
}
