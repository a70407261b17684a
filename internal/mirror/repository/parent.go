package repository

// A restored site continues in a new generation. That has metadata of its own, and inherits the logs of its ancestors.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

// listGenerations returns the generations that have objects below directory. An inherited one is not zero.
func (r *Repository) listGenerations(directory string) []uint32 {
	kind, _, _ := strings.Cut(directory, "/")
	if !layout.Kind(kind).IsInherited() {
		return []uint32{0}
	}
	return r.listAllGenerations()
}

func (r *Repository) listAllGenerations() []uint32 {
	return slices.Concat([]uint32{0}, r.generation.Ancestors, r.otherGenerations)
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

// IsRestoreOf reports whether a record of generation shows that a site was restored into it from ancestor.
func (r *Repository) IsRestoreOf(ctx context.Context, generation, ancestor uint32) bool {
	other := *r
	other.Root.Generation = generation
	records, err := other.listGenerationRecords(ctx)
	return err == nil && other.loadFirstRecord(ctx, records) == nil && slices.Contains(other.generation.Ancestors, ancestor)
}

// IncludeOtherGenerations returns a view of r that also lists the logs of the store's other generations (R36). A log is
// named by its epoch's checksum and written by one process, so its bytes are the same in each. They say nothing about its length.
func (r *Repository) IncludeOtherGenerations(ctx context.Context) (*Repository, error) {
	roots, err := ListGenerations(ctx, r.store, r.Root.ClusterID)
	view := *r
	view.otherGenerations = nil
	for _, root := range roots {
		if !r.Includes(root.Generation) {
			view.otherGenerations = append(view.otherGenerations, root.Generation)
		}
	}
	return &view, err
}

// Includes reports whether generation is 0, that of r, or an ancestor.
func (r *Repository) Includes(generation uint32) bool {
	return generation == 0 || generation == r.Root.Generation || slices.Contains(r.generation.Ancestors, generation)
}

// InaccessibleGeneration is one that the generation does not include, and of which a listing has failed. Its objects are unknown (R35).
type InaccessibleGeneration struct {
	Number uint32
	// Cause is an UnreadableError.
	Cause error
}

// generationConcurrency generations are listed at once. Each proof of a loss lists its log in all of them.
const generationConcurrency = 8

// ListAccessible is ListAll that goes on after the generations that it returns as inaccessible.
func (r *Repository) ListAccessible(ctx context.Context, runtime platform.Runtime, directory string) ([]Entry, []InaccessibleGeneration, error) {
	return r.listAccessible(ctx, runtime, r.listGenerations(directory), directory)
}

func (r *Repository) listAccessible(ctx context.Context, runtime platform.Runtime, generations []uint32, directory string) (_ []Entry, inaccessible []InaccessibleGeneration, _ error) {
	listings, failures := make([][]Entry, len(generations)), make([]error, len(generations))
	platform.RunParallel(runtime, len(generations), generationConcurrency, func(index int) {
		failures[index] = r.listGeneration(ctx, generations[index], directory, func(entry Entry) { listings[index] = append(listings[index], entry) })
	})
	for index, generation := range generations {
		if err := failures[index]; isInaccessible(err) && !r.Includes(generation) {
			inaccessible = append(inaccessible, InaccessibleGeneration{generation, &UnreadableError{r.formatPrefix(generation) + directory, err}})
		} else if err != nil {
			return nil, nil, err
		}
	}
	return slices.Concat(listings...), inaccessible, nil
}

// ListOtherEpochs returns, for each earlier generation that IncludeOtherGenerations has added, the latest first, the keys of a chain's projections.
func (r *Repository) ListOtherEpochs(ctx context.Context, runtime platform.Runtime, chainID uint32) (epochs [][]Entry, inaccessible []InaccessibleGeneration, err error) {
	for _, generation := range r.otherGenerations {
		if generation > r.Root.Generation {
			continue
		}
		entries, failures, err := r.listAccessible(ctx, runtime, []uint32{generation}, layout.KindProjection.ChainPrefix(chainID))
		if err != nil {
			return nil, nil, err
		}
		epochs, inaccessible = append(epochs, entries), append(inaccessible, failures...)
	}
	return epochs, inaccessible, nil
}

// DropExceededLimits removes the limits that a seal of history exceeds. They are those of an abandoned restore,
// whose generation v0.6 let the old site continue. No other call may be in progress.
func (r *Repository) DropExceededLimits(history *cluster.History) {
	r.generation.LogLimits = slices.DeleteFunc(slices.Clone(r.generation.LogLimits), func(limit layout.LogLimit) bool {
		return history.Contains(limit.Epoch) && history.FindSeal(limit.Epoch.Number).Bytes > limit.Bytes
	})
}

// UseRecipients makes r and its children encrypt to the keys of source. No other call may be in progress.
func (r *Repository) UseRecipients(source *Repository) {
	r.recipients, r.generation.AgentRecipient, r.generation.EscrowRecipient = source.recipients, source.generation.AgentRecipient, source.generation.EscrowRecipient
}

// CreateChild starts the generation after the store's latest, which inherits the logs of r up to limits, and has the
// same keys. enableID is as for Initialize. The result can read and write that generation.
func (r *Repository) CreateChild(ctx context.Context, limits []layout.LogLimit, enableID uint64) (*Repository, error) {
	latest, err := FindLatestGeneration(ctx, r.store, r.Root.ClusterID)
	if err != nil {
		return nil, err
	}
	kept := slices.DeleteFunc(slices.Clone(r.generation.LogLimits), func(earlier layout.LogLimit) bool {
		return slices.ContainsFunc(limits, func(limit layout.LogLimit) bool { return limit.Epoch == earlier.Epoch && limit.Bytes >= earlier.Bytes })
	})
	child := *r
	child.Root.Generation = max(latest, r.Root.Generation) + 1
	child.generation.Root, child.generation.StartPositions, child.otherGenerations = child.Root, nil, nil
	child.generation.Ancestors = slices.Concat([]uint32{r.Root.Generation}, r.generation.Ancestors)
	child.generation.LogLimits = slices.Concat(kept, limits)
	return &child, child.writeGenerationRecords(ctx, 1, enableID)
}
