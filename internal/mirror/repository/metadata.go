package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
)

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

// ListAuthorities returns the records of the authorities that the agents of any generation in r have trusted.
func (r *Repository) ListAuthorities(ctx context.Context) ([]Entry, []InaccessibleGeneration, error) {
	return r.listAccessible(ctx, r.listAllGenerations(), layout.KindAuthority.Prefix())
}
