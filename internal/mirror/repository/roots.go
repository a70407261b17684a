package repository

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListRoots returns the generations of all clusters in store, the newest first. A directory
// that refuses access may be another program's, so that is an error only if there is no generation.
func ListRoots(ctx context.Context, store objectstore.Store) ([]layout.Root, error) {
	roots, refusal, err := listAllRoots(ctx, store)
	if err == nil {
		roots, err = selectStarted(ctx, store, roots)
	}
	if len(roots) == 0 {
		err = cmp.Or(err, refusal)
	}
	return roots, err
}

func listAllRoots(ctx context.Context, store objectstore.Store) (roots []layout.Root, refusal, err error) {
	directories, err := store.ListDirectories(ctx, "")
	for index := 0; err == nil && index < len(directories); index++ {
		var found []layout.Root
		if found, err = listRootsIn(ctx, store, directories[index]); errors.Is(err, protocol.PermissionDenied) {
			refusal, err = cmp.Or(refusal, err), nil
		}
		roots = append(roots, found...)
	}
	sortRoots(roots)
	return roots, refusal, err
}

func sortRoots(roots []layout.Root) {
	slices.SortStableFunc(roots, func(a, b layout.Root) int { return cmp.Compare(b.Generation, a.Generation) })
}

// listRootsIn returns the directories in directory that are named like a generation.
func listRootsIn(ctx context.Context, store objectstore.Store, directory string) (roots []layout.Root, err error) {
	prefixes, err := store.ListDirectories(ctx, directory)
	for _, prefix := range prefixes {
		if root, isValid := layout.ParseRoot(prefix); isValid {
			roots = append(roots, root)
		}
	}
	return roots, err
}

// selectStarted returns those of roots that have a record or logs. A failed write of the first record leaves empty directories.
// roots has the newest first. A superseded one that is inaccessible counts, and fails only the reads that need it.
func selectStarted(ctx context.Context, store objectstore.Store, roots []layout.Root) (started []layout.Root, err error) {
	for _, root := range roots {
		isStarted := false
		if err = store.List(ctx, root.Prefix()+layout.KindGeneration.Prefix(), func(objectstore.Object) { isStarted = true }); err == nil && !isStarted {
			isStarted, err = HasLogData(ctx, store, root)
		}
		if isInaccessible(err) && slices.ContainsFunc(started, func(later layout.Root) bool { return later.ClusterID == root.ClusterID }) {
			isStarted = true
		} else if err != nil {
			return nil, err
		}
		if isStarted {
			started = append(started, root)
		}
	}
	return started, nil
}

// listLaterGenerations returns those of the cluster of earlier that follow it, the newest first.
func listLaterGenerations(ctx context.Context, store objectstore.Store, earlier layout.Root) ([]layout.Root, error) {
	roots, err := listRootsIn(ctx, store, layout.ClusterPrefix(earlier.ClusterID))
	if err != nil {
		return nil, err
	}
	sortRoots(roots)
	return selectStarted(ctx, store, slices.DeleteFunc(roots, func(root layout.Root) bool { return root.Generation <= earlier.Generation }))
}

// ListGenerations returns those of a cluster in store, the newest first. It refuses the store of another cluster.
func ListGenerations(ctx context.Context, store objectstore.Store, clusterID string) ([]layout.Root, error) {
	roots, err := listLaterGenerations(ctx, store, layout.Root{ClusterID: clusterID})
	if err != nil || len(roots) > 0 {
		return roots, err
	}
	others, _, err := listAllRoots(ctx, store)
	others = slices.DeleteFunc(others, func(root layout.Root) bool { return root.ClusterID == clusterID })
	if err != nil || len(others) == 0 {
		return nil, err
	}
	return nil, protocol.Errorf(protocol.InvalidArgument, "store %s holds the mirror of cluster %s, not that of %s: use another bucket, prefix or directory",
		store, others[0].ClusterID, clusterID)
}

// FindLatestGeneration returns the first of ListGenerations, or 0.
func FindLatestGeneration(ctx context.Context, store objectstore.Store, clusterID string) (uint32, error) {
	roots, err := ListGenerations(ctx, store, clusterID)
	if err != nil || len(roots) == 0 {
		return 0, err
	}
	return roots[0].Generation, nil
}

// HasLogData reports whether root has a chunk or a pack of its own.
func HasLogData(ctx context.Context, store objectstore.Store, root layout.Root) (bool, error) {
	directories, err := store.ListDirectories(ctx, root.Prefix())
	return slices.Contains(directories, root.Prefix()+layout.KindChunk.Prefix()) || slices.Contains(directories, root.Prefix()+layout.KindPack.Prefix()), err
}
