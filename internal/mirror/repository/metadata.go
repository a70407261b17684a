package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

// metadataCopyCount objects hold each generation record, map, revocation list and projection, because a restore depends on every one of those.
const metadataCopyCount = 2

// WriteMetadata is Write for each copy of a map, a revocation list or a projection. They have consecutive attempts.
func (r *Repository) WriteMetadata(ctx context.Context, key layout.Key, content []byte) error {
	for range metadataCopyCount {
		if err := r.Write(ctx, key, content); err != nil {
			return err
		}
		key.Attempt++
	}
	return nil
}

// ReadProjection returns the projection that key names.
func (r *Repository) ReadProjection(ctx context.Context, key layout.Key) (projection *cluster.Projection, err error) {
	err = r.Read(ctx, key, func(content []byte) (err error) {
		if projection, err = cluster.DecodeProjection(content); err == nil && (projection.ID() != key.Log || projection.Chain != key.Chain) {
			err = fmt.Errorf("it holds epoch %v of chain %d", projection.ID(), projection.Chain)
		}
		return err
	})
	return projection, err
}

// ReadMap returns the cluster map that key names.
func (r *Repository) ReadMap(ctx context.Context, key layout.Key) (m *cluster.Map, err error) {
	err = r.Read(ctx, key, func(content []byte) (err error) {
		if m, err = cluster.DecodeMap(content); err == nil && (m.Version != key.Number || m.ClusterID != r.Root.ClusterID) {
			err = fmt.Errorf("it holds map version %d of cluster %s", m.Version, m.ClusterID)
		}
		return err
	})
	return m, err
}

// ReadLatestMap returns the valid map with the highest version or nil, and the highest version of any object.
func (r *Repository) ReadLatestMap(ctx context.Context) (m *cluster.Map, listedVersion uint64, err error) {
	entries, err := r.ListAll(ctx, layout.KindMap.Prefix())
	if err != nil || len(entries) == 0 {
		return nil, 0, err
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Number, a.Number) })
	for _, entry := range entries {
		if m, err := r.ReadMap(ctx, entry.Key); !IsObjectFailure(err) {
			return m, entries[0].Number, err
		}
	}
	return nil, entries[0].Number, nil
}

// ReadRevocationList returns the list that key names.
func (r *Repository) ReadRevocationList(ctx context.Context, key layout.Key) (list *cluster.RevocationList, err error) {
	err = r.Read(ctx, key, func(content []byte) (err error) {
		list, err = cluster.DecodeRevocationList(key.Name, content)
		return err
	})
	return list, err
}

// ListInAllGenerations is ListAccessible for a kind that is not inherited, but means the same in every generation: an authority or a revocation list.
func (r *Repository) ListInAllGenerations(ctx context.Context, runtime platform.Runtime, kind layout.Kind) ([]Entry, []InaccessibleGeneration, error) {
	return r.listAccessible(ctx, runtime, r.listAllGenerations(), kind.Prefix())
}
