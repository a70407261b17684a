package head

import (
	"errors"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/replication/batcher"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// admitAfterLookup holds a claim on w's target from before the lookup until w is
// committed. Every competing record is therefore either committed and found, or
// not yet admitted.
func (h *Head) admitAfterLookup(w *Write) error {
	key, claimed := claimKey{prefix: w.Name, request: w.Record.Request}, rangeset.Range{End: 1}
	findOriginal := h.findOriginalAppend
	switch {
	case w.Kind == record.KindWrite:
		key, claimed, findOriginal = claimKey{file: w.Name}, w.Range(), h.findOriginalWrite
	case w.Kind == record.KindObject:
		key, findOriginal = claimKey{object: w.Name}, h.findOriginalObject
	case w.hasKey():
		key, findOriginal = claimKey{prefix: w.selectPrefix(), key: w.Key}, h.findOriginalOfKey
	}
	if err := h.acquireClaim(w, key, claimed); err != nil {
		return err
	}
	original, err := findOriginal(w)
	if original == nil && err == nil {
		return h.submitWrite(w)
	}
	// Nothing is admitted, so competing attempts need not wait while the members read the original.
	w.releaseClaims()
	// The answer comes from the index instead of a commit, so like a read it needs
	// a confirmation that the epoch is current.
	if err := h.Epochs.Confirm(w.view); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	w.missingCopyCount, err = h.confirmOriginal(w, original)
	if errors.Is(err, protocol.DataLost) && w.IsStreamPart() {
		// A part may be stored any number of times, so this needs no claim. Readers use a copy that is readable.
		h.Logger.Warn("storing a lost part of a stream again", "name", original.Name, "range", original.Range())
		return h.submitWrite(w)
	}
	if err != nil {
		return err
	}
	w.Complete(original, nil)
	return nil
}

// confirmOriginal succeeds if original may answer w. A request with a payload gets a
// receipt only from the chain that stores the bytes, after a comparison of them.
func (h *Head) confirmOriginal(w *Write, original *record.Entry) (missingCount int, err error) {
	var payload []byte
	switch {
	case w.isForwardedBy(original):
	case original.Length != w.Length || original.Checksum != w.Checksum:
		return 0, protocol.Errorf(protocol.InvalidArgument, "the request ID or idempotency key was used for other bytes: length=%d checksum=%v, now length=%d checksum=%v",
			original.Length, original.Checksum, w.Length, w.Checksum)
	case w.IsForward:
		// Every client answers this refusal by sending the blob again.
		return 0, protocol.Errorf(protocol.InvalidArgument, "the idempotency key has a blob, which a forward has no bytes to compare with")
	case w.Kind == record.KindRedirect:
		// If original is another blob than w's, the client compares with it.
		return h.confirmHeld(w.view, original, nil)
	case original.Kind.HasPayload():
		payload = w.Payload
	}
	missingCount, err = h.confirmStored(w.Request, w.view, original, payload, false)
	if errors.Is(err, lookup.ErrOtherBytes) {
		return 0, protocol.Errorf(protocol.InvalidArgument, "the request ID or idempotency key was used for other bytes with the same length=%d and checksum=%v", w.Length, w.Checksum)
	}
	return missingCount, err
}

// acquireClaim sets w.claim, unless it returns an error.
func (h *Head) acquireClaim(w *Write, key claimKey, claimed rangeset.Range) error {
	if w.claim = h.claims.acquire(key, claimed); w.claim == nil {
		return protocol.Errorf(protocol.Unavailable, "a competing write to %q was not committed within %v", w.Name, claimTimeout)
	}
	return nil
}

// findOriginalAppend returns the visible record of an earlier attempt of an
// append or a reservation without a key, or nil.
func (h *Head) findOriginalAppend(w *Write) (*record.Entry, error) {
	original, err := h.fenceAndFindAppend(w)
	if err != nil {
		return nil, err
	}
	// A restarted stream writer resends what its spool still has, and needs a receipt for it.
	if original == nil && h.acknowledgments.isAcknowledged(w) && !w.IsStreamPart() {
		return nil, protocol.Errorf(protocol.Unavailable, "a retry of sequence %d arrived after its writer had acknowledged it", w.Record.Request.Sequence)
	}
	return original, nil
}

// fenceAndFindAppend decides the outcome of the first attempt of w, which takes no claim. If that
// has been admitted, it is completed after the wait. If it arrives later, it is refused.
// The caller holds the claim of the request, so no retry is uncommitted.
func (h *Head) fenceAndFindAppend(w *Write) (*record.Entry, error) {
	h.attempts.fenceFirstAttempts(h.Runtime, w)
	// An attempt that a seal has failed is in no index, but may still become visible.
	if w.view.Replica.IsSealed() {
		return nil, batcher.ErrSealed
	}
	return h.findRequest(w, lookup.NewAttemptSearch(&w.Record))
}

func (h *Head) findOriginalOfKey(w *Write) (*record.Entry, error) {
	if w.isForSlotOwner() {
		return h.findKeyOfSlot(w)
	}
	return h.findKey(w, 0)
}

// findKey returns the blob or the redirect of w's key, or else the forward of
// w's hop, or nil. A chain thus decides once per hop whether it stores the blob, so
// that every attempt follows the same path, on which only the last chain stores it.
func (h *Head) findKey(w *Write, endEpoch uint64) (*record.Entry, error) {
	prefix := w.selectPrefix()
	original, err := h.findRequest(w, lookup.NewKeySearch(prefix, w.Key).Before(endEpoch))
	if original != nil || err != nil || w.NamesFile() {
		return original, err
	}
	return h.findRequest(w, lookup.NewForwardSearch(prefix, w.Key, w.Hop).Before(endEpoch))
}

// findRequest returns the first visible record that search matches, or nil if there is none.
// Only a plain retry also gets nil if that is unprovable. Even that one fails if the local
// index was only too slow to answer, since a later attempt can find the record there.
func (h *Head) findRequest(w *Write, search lookup.Search) (*record.Entry, error) {
	needsProof := w.hasKey() || w.IsPinned
	search.IsProofOptional = !needsProof
	entries, err := h.Finder.Find(w.view, search)
	if err == nil {
		return search.SelectMatch(entries), nil
	}
	if needsProof || diskqueue.IsRefusal(err) {
		return nil, err
	}
	// Ingest goes on without proof, at the price of a possible second copy, which readers drop.
	h.Logger.Debug("deduplication miss is unproven", "error", err)
	return nil, nil
}

// findOriginalWrite returns the visible record of an earlier attempt of a write,
// nil if its range is reserved and unwritten, or the reason to refuse it.
func (h *Head) findOriginalWrite(w *Write) (*record.Entry, error) {
	file, err := lookup.ResolveFile(w.view, h.Finder.FindGap(), w.Name)
	if err != nil {
		return nil, err
	}
	search := lookup.Search{
		Query:     protocol.Query{Kind: protocol.QueryChunks, Name: w.Name, Range: w.Range(), Limit: 1},
		FromEpoch: file.Epoch.Number, IsSufficient: lookup.HasEntry,
	}
	chunks, err := h.Finder.Find(w.view, search)
	switch {
	case err != nil:
		return nil, err
	case len(chunks) > 0 && chunks[0].Request == w.Record.Request && chunks[0].Kind == w.Kind && chunks[0].Offset == w.Offset:
		return &chunks[0], nil
	case len(chunks) > 0:
		return nil, protocol.Errorf(protocol.Written, "range %v of file %q overlaps the written range %v", w.Range(), w.Name, chunks[0].Range())
	}
	search.Kind = protocol.QueryReservations
	reservations, err := h.Finder.Find(w.view, search)
	if err == nil && (len(reservations) == 0 || !reservations[0].Range().Contains(w.Range())) {
		err = protocol.Errorf(protocol.InvalidArgument, "range %v of file %q is not inside one reservation", w.Range(), w.Name)
	}
	return nil, err
}

// findOriginalObject returns the visible record of an earlier attempt to create
// an object, nil if its name is free, or the reason to refuse it.
func (h *Head) findOriginalObject(w *Write) (*record.Entry, error) {
	object, err := h.findObject(w.view, w.Name)
	if object == nil || object.Request == w.Record.Request {
		return object, err
	}
	return nil, protocol.Errorf(protocol.Written, "object %q exists", w.Name)
}
