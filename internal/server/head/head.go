// Package head admits writes into the log: it enforces write-once ranges and
// names, and answers a retry with the original receipt.
package head

import (
	"cmp"
	"errors"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/replication/batcher"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// fullChainManifestBytes bounds the manifests that a full chain still takes.
const fullChainManifestBytes = 4 << 10

// minimumCopies is what every receipt guarantees.
const minimumCopies = 2

// Head is safe for concurrent use.
type Head struct {
	Config
	claims          claimTable
	attempts        *attemptHistory
	acknowledgments *acknowledgmentTable
}

// New returns the write path of a server.
func New(config Config) *Head {
	return &Head{Config: config, claims: claimTable{runtime: config.Runtime}, attempts: newAttemptHistory(), acknowledgments: newAcknowledgmentTable()}
}

// Write is one request on its way through the head.
type Write struct {
	protocol.WriteRequest
	Request *transport.Request
	// Payload is part of Request.Body.
	Payload []byte
	// Scopes are those of the caller's token. None means every name.
	Scopes []string

	head *Head
	// queued is the write as the batcher holds it.
	queued batcher.Write
	view   *epoch.View
	// A write that needs a lookup holds claim until its completion, and any other holds firstAttempt.
	claim        *claim
	firstAttempt firstAttempt
	// missingCopyCount members of view have not confirmed their copy of the original.
	missingCopyCount int
	isPooled         bool
}

var idleWrites = sync.Pool{New: func() any { return new(Write) }}

// NewWrite returns a write that is reused after its receipt, so the caller may not use it once it has called Handle.
func NewWrite(request *transport.Request, scopes []string) *Write {
	w := idleWrites.Get().(*Write)
	w.Request, w.Scopes, w.isPooled = request, scopes, true
	return w
}

// Handle verifies an authorized write and replies to it asynchronously. It does not block.
func (h *Head) Handle(w *Write) {
	w.head = h
	w.queued = batcher.Write{
		Item: batch.Item{Record: w.Record, Payload: w.Payload}, Waiter: w, Loop: w.Request.Loop(), Client: w.Request.Caller().ID,
		Connection: w.Request.FindPipelinedConnection(), ArrivalTime: h.Runtime.Now(), StartMilliseconds: w.StartMilliseconds,
	}
	if w.Kind.HasPayload() {
		actual, blockChecksums := record.ComputeChecksums(w.Payload)
		if actual != w.Checksum {
			w.Request.Fail(protocol.Errorf(protocol.ChecksumMismatch, "the payload has checksum %v, expected %v", actual, w.Checksum))
			return
		}
		w.queued.BlockChecksums = blockChecksums
	} else if w.IsForward {
		w.queued.Record.Key = record.ComputeForwardKey(w.Key, w.Hop)
	}
	w.view = h.Epochs.TryAdmit(w.Epoch)
	if w.view != nil && !w.needsLookup() {
		w.failOnError(h.admitWrite(w))
		return
	}
	h.Runtime.Go(func() {
		platform.GrowStack()
		var err error
		if w.view, err = h.Epochs.Admit(w.Epoch); err != nil {
			err = markUnlogged(err)
		} else {
			err = h.admitWrite(w)
		}
		w.failOnError(err)
	})
}

func (w *Write) hasKey() bool { return w.Key != record.Digest{} }

// isForwardedBy reports whether entry, which answers w, is a forward instead of a receipt.
func (w *Write) isForwardedBy(entry *record.Entry) bool { return entry.Key != w.Key }

// needsLookup is false for the first attempt of a plain append or reservation,
// which can conflict with nothing in the log.
func (w *Write) needsLookup() bool {
	return w.IsRetry || w.hasKey() || w.Kind == record.KindWrite || w.Kind == record.KindObject
}

// admitWrite submits w, refuses it for lack of space or quota, or answers it as a duplicate, unless it returns an error.
// It blocks only if w needs a lookup.
func (h *Head) admitWrite(w *Write) error {
	if err := h.checkRole(w.view); err != nil {
		return err
	}
	h.acknowledgments.recordAcknowledgment(w)
	if w.needsLookup() {
		return h.admitAfterLookup(w)
	}
	if !h.attempts.admitFirstAttempt(w) {
		return protocol.Errorf(protocol.Unavailable, "a retry of sequence %d arrived before its first attempt", w.Record.Request.Sequence)
	}
	return h.submitWrite(w)
}

func (h *Head) checkRole(view *epoch.View) error {
	projection := view.Projection
	if !projection.IsWritable() {
		return protocol.Errorf(protocol.Unavailable, "epoch %d of chain %d has one member and is read-only", projection.Epoch, projection.Chain)
	}
	if !view.Replica.IsHead() {
		return view.NewWrongEpochError("%s is not the head", h.Name)
	}
	return nil
}

func (h *Head) submitWrite(w *Write) error {
	if err := h.checkLogDisks(w.view); err != nil {
		h.refuseAfterConfirmation(w, err)
		return nil
	}
	isSmallMetadata := w.Kind == record.KindRedirect || w.Kind == record.KindObject && w.Length <= fullChainManifestBytes
	// A key leaves an exhausted owner with its slot, but it leaves the target of a forward only by another forward.
	mayUseMargin := w.IsForward && w.Hop > 0 && h.HasForwardSpace()
	err := h.checkSpaceLevel(w.view, isSmallMetadata)
	if w.IsPinned && w.IsRetry && w.Kind == record.KindAppend {
		err = h.fencePinnedRetry(w, err != nil)
	}
	if err != nil && !mayUseMargin {
		// Clients retry this refusal, and so reach the slot's next owner.
		if w.isForSlotOwner() && h.SpaceLevel() == protocol.SpaceExhausted && h.IsHandoverImminent() {
			err = protocol.Errorf(protocol.Overloaded, "chain %d has no disk space, and is handing its slots over", w.view.Projection.Chain)
		}
		h.refuseAfterConfirmation(w, err)
		return nil
	}
	if refusal := h.chargeQuotas(w); refusal != nil {
		h.refuseAfterConfirmation(w, refusal)
		return nil
	}
	return w.view.Replica.Batcher.Submit(&w.queued)
}

// chargeQuotas follows the lookup of w, so a retry of a stored write never reaches it.
func (h *Head) chargeQuotas(w *Write) *protocol.Error {
	// A redirect may complete a keyed append whose blob is stored.
	if w.Kind == record.KindRedirect {
		return nil
	}
	if w.IsRepeatOnly {
		return &protocol.Error{Code: protocol.Overloaded, Message: "the write is new, and waits for a rate quota", RetryAfterMilliseconds: 1}
	}
	refusal := h.Quotas.Admit(w.selectPrefix(), w.Kind == record.KindObject, w.PayloadBytes())
	// An older client knows this code as a final refusal that says nothing about its earlier attempts.
	if refusal != nil && refusal.Code == protocol.QuotaExceeded && w.Request.Version() < protocol.NegotiationVersion {
		return protocol.Errorf(protocol.PermissionDenied, "%v", refusal)
	}
	return refusal
}

// fencePinnedRetry refuses w if the chain is full, or was full at another retry of w. The caller
// holds the claim of w and has proven that no attempt is stored, so the client may use another chain.
func (h *Head) fencePinnedRetry(w *Write, isFull bool) error {
	if !h.attempts.recordRetry(w, isFull) {
		return nil
	}
	refusal := newNoSpaceError(w.view)
	refusal.IsFenced = true
	return refusal
}

// refuseAfterConfirmation answers w with refusal if its epoch is current, and otherwise with
// WrongEpoch: the members of a later epoch may have space. It does not block.
func (h *Head) refuseAfterConfirmation(w *Write, refusal error) {
	h.Runtime.Go(func() {
		// Nothing is admitted, so competing attempts need not wait for the confirmation.
		w.releaseClaims()
		if err := h.Epochs.Confirm(w.view); err != nil {
			refusal = markUnlogged(err)
		}
		w.Complete(nil, refusal)
	})
}

// checkLogDisks keeps writes out of an epoch that was formed for reads, because no server of the chain can store a batch.
func (h *Head) checkLogDisks(view *epoch.View) error {
	if h.HasUnwritableMember() {
		return protocol.Errorf(protocol.Unavailable, "a member of chain %d has no writable log disk", view.Projection.Chain)
	}
	return nil
}

func (h *Head) checkSpaceLevel(view *epoch.View, isSmallMetadata bool) error {
	if level := h.SpaceLevel(); level == protocol.SpaceExhausted || level == protocol.SpaceFull && !isSmallMetadata {
		return newNoSpaceError(view)
	}
	return nil
}

func newNoSpaceError(view *epoch.View) *protocol.Error {
	return protocol.Errorf(protocol.NoSpace, "a member of chain %d has no disk space", view.Projection.Chain)
}

// CheckSpace returns the chain's ID if it would take a blob in epoch id. Clients
// choose the target of a forward with it.
func (h *Head) CheckSpace(id cluster.EpochID) (chain uint32, err error) {
	view, err := h.Epochs.Admit(id)
	if err == nil {
		err = h.checkRole(view)
	}
	if err != nil {
		return 0, err
	}
	return view.Projection.Chain, cmp.Or(h.Epochs.Confirm(view), h.checkLogDisks(view), h.checkSpaceLevel(view, false))
}

// MeasureLoad returns the state of the write path. A server that is not the serving head
// of an epoch that takes writes reports a stall.
func (h *Head) MeasureLoad() protocol.Load {
	view := h.Epochs.View()
	if !view.IsServing() || !view.Projection.IsWritable() || !view.Replica.IsHead() || h.HasUnwritableMember() {
		return protocol.Load{IsStalled: true}
	}
	load := view.Replica.MeasureLoad()
	load.IsFull = h.checkSpaceLevel(view, false) != nil
	return load
}

// IsCanceled implements batcher.Waiter.
func (w *Write) IsCanceled() bool { return w.Request.Caller().IsCanceled() }

// ReleasePayload implements batcher.Waiter.
func (w *Write) ReleasePayload() {
	w.Payload, w.queued.Payload = nil, nil
	w.Request.ReleaseBody()
}

// releaseClaims lets the competing attempts of w proceed. It may be repeated.
func (w *Write) releaseClaims() {
	w.head.claims.release(w.claim)
	w.claim = nil
	w.firstAttempt.release()
}

// Complete implements batcher.Waiter. entry is held by all but w.missingCopyCount members of w.view.
func (w *Write) Complete(entry *record.Entry, err error) {
	w.releaseClaims()
	switch {
	case errors.Is(err, batcher.ErrUnlogged):
		w.Request.Fail(markUnlogged(w.head.Epochs.View().NewWrongEpochError("epoch %d was sealed while the write was queued", w.view.Projection.Epoch)))
	case errors.Is(err, batcher.ErrSealed):
		w.Request.Fail(w.head.Epochs.View().NewWrongEpochError("epoch %d was sealed before the write was committed", w.view.Projection.Epoch))
	case errors.Is(err, batcher.ErrCanceled):
		w.Request.Fail(protocol.Errorf(protocol.Overloaded, "%v", err))
	case err != nil:
		w.Request.Fail(err)
	case w.isForwardedBy(entry):
		w.Request.Fail(newForwardError(w.view.Projection.Chain, uint32(entry.Offset)))
	case entry.Kind == record.KindRedirect && w.Kind == record.KindAppend:
		w.Request.Fail(newBoundKeyError(newReceipt(w.view, entry, w.missingCopyCount)))
	default:
		w.sendReceipt(entry)
	}
}

// sendReceipt is the last use of w.
func (w *Write) sendReceipt(entry *record.Entry) {
	const typicalReceiptBytes = 256
	receipt := newReceipt(w.view, entry, w.missingCopyCount)
	w.head.Appends.Record(entry.PayloadBytes(), w.head.Runtime.Now().Sub(w.queued.ArrivalTime))
	storage := buffer.Get(typicalReceiptBytes)
	w.Request.Reply(receipt.Append(storage.Bytes[:0]), nil)
	storage.Release()
	if w.isPooled {
		*w = Write{}
		idleWrites.Put(w)
	}
}

func newReceipt(view *epoch.View, entry *record.Entry, missingCount int) protocol.Receipt {
	receipt := protocol.Receipt{File: entry.Name, Offset: entry.Offset, Length: entry.Length, Checksum: entry.Checksum, Copies: len(view.Projection.Members) - missingCount}
	if entry.Kind == record.KindRedirect {
		receipt.Copies = minimumCopies // Only the blob's chain knows the number.
	}
	return receipt
}

// newBoundKeyError sends a keyed append to the chain of the key's blob, which alone can
// compare the bytes. A client that ignores BoundBlob follows it as a forward.
func newBoundKeyError(blob protocol.Receipt) error {
	file, _ := protocol.ParseFileName(blob.File) // It was validated before it was logged.
	refusal := protocol.Errorf(protocol.NoSpace, "the idempotency key is bound to a blob on chain %d", file.Chain)
	refusal.NextChain, refusal.BoundBlob = new(file.Chain), &blob
	return refusal
}

func (w *Write) failOnError(err error) {
	if err != nil {
		w.Complete(nil, err)
	}
}

// markUnlogged returns a copy of refusal that says that this attempt of a write is in no batch.
func markUnlogged(refusal error) error {
	marked := *protocol.AsError(refusal)
	marked.IsUnlogged = marked.Code == protocol.WrongEpoch
	return &marked
}
