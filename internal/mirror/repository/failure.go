package repository

// This file decides what a failed read shows of an object (R35). protocol.ClassifyRead reads that from the error.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// DamageError reports an object that the store returned with other bytes than it was given.
// It matches protocol.ChecksumMismatch.
type DamageError struct {
	// Key includes the root.
	Key   string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("mirror object %s is damaged: %v", e.Key, e.Cause)
}

func (e *DamageError) Unwrap() error { return protocol.ChecksumMismatch }

// NewDamageError returns a DamageError for the object key.
func (r *Repository) NewDamageError(key layout.Key, cause error) error {
	return &DamageError{r.locate(key), cause}
}

// ErrWrongKey is the cause of an UnreadableError for an object that another key may decrypt.
var ErrWrongKey = protocol.Errorf(protocol.PermissionDenied, "wrong key: no key in the key file decrypts it")

// UnreadableError reports an object that may be intact, but that this process cannot read although the store works.
type UnreadableError struct {
	// Key includes the root.
	Key string
	// Cause is ErrWrongKey, or matches objectstore.ErrUnreadable or protocol.PermissionDenied.
	Cause error
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("mirror object %s is unreadable, and may be intact: %v", e.Key, e.Cause)
}

func (e *UnreadableError) Unwrap() error { return e.Cause }

// IsUnreadable reports whether err is an UnreadableError.
func IsUnreadable(err error) bool {
	_, isUnreadable := errors.AsType[*UnreadableError](err)
	return isUnreadable
}

// CheckSizeIsKnown returns an UnreadableError if the listing lacks the size of entry.
func (r *Repository) CheckSizeIsKnown(entry Entry) error {
	if entry.SizeBytes != objectstore.UnknownSize {
		return nil
	}
	return &UnreadableError{r.locate(entry.Key), fmt.Errorf("%w: %w", objectstore.ErrUnreadable, protocol.Errorf(protocol.Unavailable, "store %s cannot read its size", r.store))}
}

// isInaccessible reports whether err, which is that of a listing, may concern only that part of the store.
func isInaccessible(err error) bool {
	return errors.Is(err, objectstore.ErrUnreadable) || errors.Is(err, protocol.PermissionDenied)
}

// IsObjectFailure reports whether err concerns one object, which is missing, damaged or unreadable, and not the store.
// Other objects are then worth reading. It is no proof that the object lacks anything.
func IsObjectFailure(err error) bool {
	return protocol.ClassifyRead(err) == protocol.ReadInvalid || IsUnreadable(err)
}

// classifyReadError blames the object for err, unless the store has failed with storeErr.
func (r *Repository) classifyReadError(key layout.Key, storeErr, err error) error {
	_, hasCode := errors.AsType[protocol.Code](storeErr)
	switch {
	case err == nil:
		return nil
	case errors.Is(storeErr, objectstore.ErrUnreadable):
		return &UnreadableError{r.locate(key), storeErr}
	case hasCode:
		return storeErr
	case storeErr != nil:
		return protocol.Errorf(protocol.Unavailable, "store %s: read %s: %v", r.store, r.locate(key), storeErr)
	}
	return r.NewDamageError(key, err)
}

// classifyDecryptionError is classifyReadError for a read that includes age's header. Damage there
// looks like the encryption to other keys, so it is proven only if no other keys were in use.
func (r *Repository) classifyDecryptionError(ctx context.Context, key layout.Key, storeErr, err error) error {
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); !isMismatch || storeErr != nil {
		return r.classifyReadError(key, storeErr, err)
	}
	if key.Kind != layout.KindGeneration {
		hasEveryKey, checkErr := r.HasEveryKey(ctx, key.Ancestor)
		if checkErr != nil || hasEveryKey {
			return cmp.Or(checkErr, r.NewDamageError(key, errors.New("its header matches none of the generation's keys")))
		}
	}
	return &UnreadableError{r.locate(key), ErrWrongKey}
}

// HasEveryKey reports whether the keys open a copy of each record of a generation, and so each intact object of it. Zero selects r's own.
func (r *Repository) HasEveryKey(ctx context.Context, generation uint32) (bool, error) {
	owner := *r
	owner.Root.Generation = cmp.Or(generation, r.Root.Generation)
	if _, lacksKey := r.generationsWithOtherKeys.Load(owner.Root.Generation); lacksKey {
		return false, nil
	}
	entries, err := owner.ListAll(ctx, layout.KindGeneration.Prefix())
	if err != nil {
		return false, err
	}
	for _, copies := range groupBySequence(entries) {
		err := readAnyCopy(copies, func(key layout.Key) error { return owner.copyContent(ctx, key, io.Discard) })
		if errors.Is(err, ErrWrongKey) {
			r.generationsWithOtherKeys.Store(owner.Root.Generation, true)
		}
		if IsObjectFailure(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return len(entries) > 0, nil
}

// readAnyCopy succeeds once read does for one of copies. Its error is a proof only if each of them is invalid.
func readAnyCopy(copies []Entry, read func(layout.Key) error) (failure error) {
	for _, entry := range copies {
		err := read(entry.Key)
		if !IsObjectFailure(err) {
			return err
		}
		failure = SelectFailure(failure, err)
	}
	return failure
}

// SelectFailure returns one of the errors of two reads, either of which may be nil. It is a proof only if neither result is unknown.
func SelectFailure(first, second error) error {
	if first == nil || protocol.ClassifyRead(first) == protocol.ReadInvalid && protocol.ClassifyRead(second) == protocol.ReadUnknown {
		return second
	}
	return first
}

// Abandon records that an operator has given up the chunk, pack or salvaged range key, for as long as cause keeps it unreadable.
func (r *Repository) Abandon(ctx context.Context, key layout.Key, cause error, attempt uint64) error {
	recordKey := layout.Key{Kind: layout.KindAbandoned, Chain: key.Chain, Log: key.Log, Range: key.Range, Number: key.Attempt, Attempt: attempt}
	return r.WriteJSON(ctx, recordKey, layout.DamageRecord{Key: key.String(), Error: cause.Error()})
}
