package repository

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ListRoots returns the generations in store, the newest first.
func ListRoots(ctx context.Context, store objectstore.Store) (roots []layout.Root, err error) {
	clusters, err := store.ListDirectories(ctx, "")
	for index := 0; err == nil && index < len(clusters); index++ {
		var generations []string
		generations, err = store.ListDirectories(ctx, clusters[index])
		for _, directory := range generations {
			if root, isValid := layout.ParseRoot(directory); isValid {
				roots = append(roots, root)
			}
		}
	}
	slices.SortStableFunc(roots, func(a, b layout.Root) int { return cmp.Compare(b.Generation, a.Generation) })
	return roots, err
}

// FindLatestGeneration returns the highest generation of a cluster in store, or 0. It refuses the store of another cluster.
func FindLatestGeneration(ctx context.Context, store objectstore.Store, clusterID string) (uint32, error) {
	roots, err := ListRoots(ctx, store)
	if err != nil || len(roots) == 0 {
		return 0, err
	}
	if index := slices.IndexFunc(roots, func(root layout.Root) bool { return root.ClusterID == clusterID }); index >= 0 {
		return roots[index].Generation, nil
	}
	return 0, protocol.Errorf(protocol.InvalidArgument, "store %s holds the mirror of cluster %s, not that of %s: use another bucket, prefix or directory",
		store, roots[0].ClusterID, clusterID)
}

// Open returns the repository of an existing generation. It fails with InvalidArgument if store lacks that,
// and with PermissionDenied if none of keys decrypts it.
func Open(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root) (*Repository, error) {
	r := &Repository{Root: root, store: store, identities: keys.listIdentities()}
	entries, err := r.ListAll(ctx, layout.KindGeneration.Prefix())
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		_, err := FindLatestGeneration(ctx, store, root.ClusterID)
		return nil, cmp.Or[error](err, protocol.Errorf(protocol.InvalidArgument,
			"store %s has no mirror of %v: check --store and its mount, or run 'chainstore mirror enable' to start one there", store, root))
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Number, a.Number) })
	var failure error
	for _, entry := range entries {
		err := r.loadGeneration(ctx, entry.Key, keys)
		if !IsObjectFailure(err) {
			return r, err
		}
		if isKeyMismatch(err) {
			err = protocol.Errorf(protocol.PermissionDenied, "wrong key: no key in the key file decrypts %v in store %s", root, store)
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

func (r *Repository) loadGeneration(ctx context.Context, key layout.Key, keys Keys) error {
	var generation layout.Generation
	if err := r.ReadJSON(ctx, key, &generation); err != nil {
		return err
	}
	if generation.Format != layout.FormatVersion {
		return protocol.Errorf(protocol.InvalidArgument, "%v has format version %d, expected %d: use a newer release", r.Root, generation.Format, layout.FormatVersion)
	}
	escrow, err := age.ParseHybridRecipient(generation.EscrowRecipient)
	if err != nil || generation.Root != r.Root {
		return r.NewDamageError(key, errors.New("it describes another generation, or has no escrow key"))
	}
	r.generationKey, r.recipients = key, []age.Recipient{keys[0].Recipient(), escrow}
	return nil
}

// CheckGeneration fails once the store no longer returns the record with which r was opened.
func (r *Repository) CheckGeneration(ctx context.Context) error {
	return r.ReadJSON(ctx, r.generationKey, &layout.Generation{})
}

// CheckCurrent fails if the store has a later generation of the cluster.
func (r *Repository) CheckCurrent(ctx context.Context) error {
	latest, err := FindLatestGeneration(ctx, r.store, r.Root.ClusterID)
	if err == nil && latest > r.Root.Generation {
		return protocol.Errorf(protocol.InvalidArgument, "%v is superseded by generation %d in store %s", r.Root, latest, r.store)
	}
	return err
}

// generationCopyCount records are written, because nothing can be read without one.
const generationCopyCount = 2

// Initialize starts the generation root, or changes the keys of its future objects. It shows that the store
// takes writes, and that keys and escrow each decrypt them alone. drawAttempt returns random bits.
func Initialize(ctx context.Context, store objectstore.Store, keys, escrow Keys, root layout.Root, drawAttempt func() uint64) error {
	if keys[0].String() == escrow[0].String() {
		return protocol.Errorf(protocol.InvalidArgument, "the escrow key equals the agent's key, expected a second key")
	}
	r := &Repository{Root: root, store: store, identities: keys[:1].listIdentities(), recipients: []age.Recipient{keys[0].Recipient(), escrow[0].Recipient()}}
	entries, err := r.ListAll(ctx, layout.KindGeneration.Prefix())
	if err != nil {
		return err
	}
	key := layout.Key{Kind: layout.KindGeneration, Number: 1}
	for _, entry := range entries {
		key.Number = max(key.Number, entry.Number+1)
	}
	// With other keys, the agent would take every earlier object for damaged. Only damaged records are replaced unread.
	if len(entries) > 0 {
		if _, err := Open(ctx, store, keys, root); err != nil && !IsObjectFailure(err) {
			return err
		}
	}
	content, _ := json.Marshal(layout.Generation{Format: layout.FormatVersion, Root: root, EscrowRecipient: escrow[0].Recipient().String()}) // It has only plain fields.
	for range generationCopyCount {
		key.Attempt = drawAttempt()
		if err := r.Write(ctx, key, content); err != nil {
			return err
		}
	}
	r.identities = escrow[:1].listIdentities()
	return r.compareContent(ctx, key, content)
}
