package repository

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Open returns the repository of an existing generation, for reading. It fails with InvalidArgument if store
// lacks that, and with ErrWrongKey if none of keys decrypts any of its records.
func Open(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root) (*Repository, error) {
	r := newRepository(store, keys, root)
	entries, err := r.listGenerationRecords(ctx)
	if err != nil {
		return nil, err
	}
	return r, r.loadFirstRecord(ctx, entries)
}

// OpenLatest is Open that needs a key of the latest record that is not invalid. Retired keys miss the latest objects.
func OpenLatest(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root) (*Repository, error) {
	r := newRepository(store, keys, root)
	entries, err := r.listGenerationRecords(ctx)
	if err != nil {
		return nil, err
	}
	for _, copies := range groupBySequence(entries) {
		if err = r.loadFirstRecord(ctx, copies); protocol.ClassifyRead(err) != protocol.ReadInvalid {
			break
		}
	}
	return r, err
}

// groupBySequence returns the copies of each of records, the latest first.
func groupBySequence(records []Entry) (groups [][]Entry) {
	slices.SortStableFunc(records, func(a, b Entry) int { return cmp.Compare(b.Number, a.Number) })
	for index, record := range records {
		if index == 0 || record.Number != records[index-1].Number {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], record)
	}
	return groups
}

// OpenForUpload is Open that needs a key of the latest record, so that nothing is encrypted to retired keys.
// It also needs the record that Initialize wrote for enableID, which no other store has.
func OpenForUpload(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root, enableID uint64) (*Repository, error) {
	r := newRepository(store, keys, root)
	entries, err := r.listGenerationRecords(ctx)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(entries, func(entry Entry) bool { return isRecordOf(entry, enableID) }) {
		return nil, protocol.Errorf(protocol.InvalidArgument,
			"store %s has a copy of %v, but is not the one that 'chainstore mirror enable' last named: check --store, or run that command with this one", store, root)
	}
	return r, r.loadFirstRecord(ctx, groupBySequence(entries)[0])
}

func isRecordOf(record Entry, enableID uint64) bool {
	return record.Attempt-enableID < metadataCopyCount
}

// IsStartedBy reports whether the command that drew enableID has written the generation's first record.
func (r *Repository) IsStartedBy(ctx context.Context, enableID uint64) (bool, error) {
	entries, err := r.listGenerationRecords(ctx)
	return slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Number == 1 && isRecordOf(entry, enableID) }), err
}

// listGenerationRecords returns at least one record, the latest first.
func (r *Repository) listGenerationRecords(ctx context.Context) ([]Entry, error) {
	entries, err := r.ListAll(ctx, layout.KindGeneration.Prefix())
	if err == nil && len(entries) == 0 {
		_, err = FindLatestGeneration(ctx, r.store, r.Root.ClusterID)
		err = cmp.Or[error](err, protocol.Errorf(protocol.InvalidArgument,
			"store %s has no mirror of %v: check --store and its mount, or run 'chainstore mirror enable' to start one there", r.store, r.Root))
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(b.Number, a.Number) })
	return entries, err
}

func (r *Repository) loadFirstRecord(ctx context.Context, entries []Entry) error {
	err := readAnyCopy(entries, func(key layout.Key) error { return r.loadGeneration(ctx, key) })
	if errors.Is(err, ErrWrongKey) {
		return &wrongKeyError{protocol.Errorf(protocol.PermissionDenied, "wrong key: no key in the key file decrypts record %d of %v in store %s", entries[0].Number, r.Root, r.store)}
	}
	return err
}

// wrongKeyError matches ErrWrongKey, and has a message of its own.
type wrongKeyError struct{ cause error }

func (e *wrongKeyError) Error() string   { return e.cause.Error() }
func (e *wrongKeyError) Unwrap() []error { return []error{e.cause, ErrWrongKey} }

func (r *Repository) loadGeneration(ctx context.Context, key layout.Key) error {
	var generation layout.Generation
	if err := r.ReadJSON(ctx, key, &generation); err != nil {
		return err
	}
	if generation.Format != layout.FormatVersion {
		return protocol.Errorf(protocol.InvalidArgument, "%v has format version %d, expected %d: use a newer release", r.Root, generation.Format, layout.FormatVersion)
	}
	agent, agentErr := age.ParseHybridRecipient(generation.AgentRecipient)
	escrow, escrowErr := age.ParseHybridRecipient(generation.EscrowRecipient)
	if agentErr != nil || escrowErr != nil || generation.Root != r.Root {
		return r.NewDamageError(key, errors.New("it describes another generation, or lacks a public key"))
	}
	r.generation, r.generationKey, r.recipients = generation, key, []age.Recipient{agent, escrow}
	return nil
}

// CheckGeneration fails once the store no longer returns the record with which r was opened.
func (r *Repository) CheckGeneration(ctx context.Context) error {
	return r.ReadJSON(ctx, r.generationKey, &layout.Generation{})
}

// CheckCurrent fails if the store has a later generation of the cluster.
func (r *Repository) CheckCurrent(ctx context.Context) error {
	later, err := listLaterGenerations(ctx, r.store, r.Root)
	if err == nil && len(later) > 0 {
		return protocol.Errorf(protocol.InvalidArgument, "%v is superseded by generation %d in store %s", r.Root, later[0].Generation, r.store)
	}
	return err
}

// FindSuccessor returns a later generation than root that `mirror enable` has started and a cluster map has named, or 0.
// It is also 0 unless store is the one that enableID names, or if keys do not open that generation.
func FindSuccessor(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root, enableID uint64) (uint32, error) {
	records, err := newRepository(store, keys, root).ListAll(ctx, layout.KindGeneration.Prefix())
	if err != nil || !slices.ContainsFunc(records, func(record Entry) bool { return isRecordOf(record, enableID) }) {
		return 0, err
	}
	roots, err := listLaterGenerations(ctx, store, root)
	for _, laterRoot := range roots {
		later, openErr := Open(ctx, store, keys, laterRoot)
		if openErr != nil || later.FindParent() != 0 {
			continue
		}
		// Only an agent whose map names the generation stores a map in it.
		if maps, err := later.ListAll(ctx, layout.KindMap.Prefix()); err != nil || len(maps) > 0 {
			return laterRoot.Generation, err
		}
	}
	return 0, err
}

// FindStartPosition returns what a chain had committed when the generation was started beside an earlier one, or zero.
func (r *Repository) FindStartPosition(chainID uint32) protocol.ChainPosition {
	if int(chainID) >= len(r.generation.StartPositions) {
		return protocol.ChainPosition{}
	}
	return r.generation.StartPositions[chainID]
}

// Initialize starts the generation root, or changes the keys of its future objects. It shows that the store
// takes writes, and that keys and escrow each decrypt them alone. enableID is random, and the first of
// the consecutive attempts of the records. startPositions, by chain, count only for a generation without records.
func Initialize(ctx context.Context, store objectstore.Store, keys, escrow Keys, root layout.Root, enableID uint64, startPositions ...protocol.ChainPosition) error {
	if keys[0].String() == escrow[0].String() {
		return protocol.Errorf(protocol.InvalidArgument, "the escrow key equals the agent's key, expected a second key")
	}
	r := newRepository(store, keys[:1], root)
	r.recipients = []age.Recipient{keys[0].Recipient(), escrow[0].Recipient()}
	entries, err := r.ListAll(ctx, layout.KindGeneration.Prefix())
	if err != nil {
		return err
	}
	sequence := uint64(1)
	for _, entry := range entries {
		sequence = max(sequence, entry.Number+1)
	}
	// With other keys, the agent would upload every earlier object again. Only damaged records are replaced unread.
	if len(entries) > 0 {
		previous, err := Open(ctx, store, keys, root)
		if err == nil {
			r.generation = previous.generation
		} else if protocol.ClassifyRead(err) != protocol.ReadInvalid {
			return err
		}
	} else {
		r.generation.StartPositions = startPositions
	}
	r.generation.Format, r.generation.Root = layout.FormatVersion, root
	r.generation.AgentRecipient, r.generation.EscrowRecipient = keys[0].Recipient().String(), escrow[0].Recipient().String()
	if err := r.writeGenerationRecords(ctx, sequence, enableID); err != nil {
		return err
	}
	r.identities = escrow[:1].listIdentities()
	return r.CheckGeneration(ctx)
}

// ReplaceStartPositions adds a record with startPositions to the generation root. enableID is as for Initialize.
func ReplaceStartPositions(ctx context.Context, store objectstore.Store, keys Keys, root layout.Root, enableID uint64, startPositions []protocol.ChainPosition) error {
	r, err := OpenLatest(ctx, store, keys, root)
	if err != nil {
		return err
	}
	r.generation.StartPositions = startPositions
	return r.writeGenerationRecords(ctx, r.generationKey.Number+1, enableID)
}

func (r *Repository) writeGenerationRecords(ctx context.Context, sequence, enableID uint64) error {
	for index := range uint64(metadataCopyCount) {
		r.generationKey = layout.Key{Kind: layout.KindGeneration, Number: sequence, Attempt: enableID + index}
		if err := r.WriteJSON(ctx, r.generationKey, r.generation); err != nil {
			return err
		}
	}
	return nil
}
