package head

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Compare answers an authorized comparison. mayRead is whether the caller may read data. It blocks.
func (h *Head) Compare(origin lookup.Request, request *protocol.CompareRequest, payload []byte, mayRead bool) (protocol.Receipt, error) {
	view, err := h.Epochs.Admit(request.Epoch)
	if err != nil {
		return protocol.Receipt{}, err
	}
	// A check of readability writes nothing, so a read-only epoch answers it too.
	if request.Target != protocol.CompareReadability || !view.Replica.IsHead() {
		if err := h.checkRole(view); err != nil {
			return protocol.Receipt{}, err
		}
	}
	if err := h.Epochs.Confirm(view); err != nil {
		return protocol.Receipt{}, err
	}
	var entry *record.Entry
	var missingCount int
	switch request.Target {
	case protocol.CompareInline:
		entry, err = h.compareInline(origin, view, request.Name, payload)
	case protocol.CompareCorrectedManifest:
		if entry, err = h.findExistingObject(view, request.Name); err == nil {
			missingCount, err = h.correctPayload(origin, view, entry)
		}
	case protocol.CompareOutcome:
		entry, missingCount, err = h.findOutcome(origin, view, request)
	default:
		entry, missingCount, err = h.compareBlob(origin, view, request, payload, mayRead)
	}
	if errors.Is(err, lookup.ErrOtherBytes) {
		err = protocol.Errorf(protocol.Written, "%q holds other bytes at offset %d", request.Name, request.Offset)
	}
	if err != nil {
		return protocol.Receipt{}, err
	}
	receipt := newReceipt(view, entry, missingCount)
	receipt.Checksum = 0
	if request.Target == protocol.CompareReadability || request.Target == protocol.CompareInline {
		receipt.Copies = 0 // Any one copy answers these, so no member has confirmed its own.
	}
	return receipt, nil
}

// findOutcome answers as a pinned retry would, but stores nothing. It takes only the blobs
// of objects, since a checksum would let a caller find a short record by guessing.
func (h *Head) findOutcome(origin lookup.Request, view *epoch.View, request *protocol.CompareRequest) (_ *record.Entry, missingCount int, err error) {
	if !manifest.IsBlobPrefix(request.Name) {
		return nil, 0, protocol.Errorf(protocol.InvalidArgument, "prefix %q is not that of an object's blobs", request.Name)
	}
	w := &Write{view: view}
	w.IsPinned = true
	w.Record = record.Record{Kind: record.KindAppend, Name: request.Name, Request: request.Request}
	if err := h.acquireClaim(w, claimKey{prefix: request.Name, request: request.Request}, rangeset.Range{End: 1}); err != nil {
		return nil, 0, err
	}
	blob, err := h.fenceAndFindAppend(w)
	h.claims.release(w.claim)
	if err != nil {
		return nil, 0, err
	}
	if blob == nil || blob.Length != request.Length || blob.Checksum != request.Checksum {
		return nil, 0, protocol.Errorf(protocol.NotFound, "sequence %d has stored no such blob under %q", request.Request.Sequence, request.Name)
	}
	if err := h.Epochs.Confirm(view); err != nil {
		return nil, 0, err
	}
	if err := h.Finder.CheckPayload(origin, blob); err != nil {
		return nil, 0, err
	}
	missingCount, err = h.confirmHeld(view, blob, nil)
	return blob, missingCount, err
}

// compareBlob takes only a whole blob: answers about its parts would let a caller
// without read permission guess the blob byte by byte.
func (h *Head) compareBlob(origin lookup.Request, view *epoch.View, request *protocol.CompareRequest, payload []byte, mayRead bool) (_ *record.Entry, missingCount int, err error) {
	blob, err := h.Finder.FindBlob(diskqueue.Requester{Class: diskqueue.SmallRead, Caller: origin.Caller()}, view, request.Name, rangeset.Range{Start: request.Offset, End: request.Offset + request.Length})
	switch {
	case err != nil:
		return nil, 0, err
	case request.Target == protocol.CompareReadability:
		return blob, 0, h.Finder.CheckPayload(origin, blob)
	case request.Target == protocol.CompareCorrectedBlob:
		missingCount, err = h.correctPayload(origin, view, blob)
		return blob, missingCount, err
	case !mayRead && !isRepeatable(blob, request.Key):
		return nil, 0, protocol.Errorf(protocol.PermissionDenied, "only a token that may read can compare the blob of %d bytes at offset %d of %q", blob.Length, blob.Offset, blob.Name)
	}
	missingCount, err = h.confirmStored(origin, view, blob, payload, request.IsDigestVerified)
	return blob, missingCount, err
}

// isRepeatable reports whether blob is one that a writer can repeat: that of key, or an
// object's. Comparisons with any other would let a caller find a short record by guessing.
// The blobs of a version 1 object have an ordinary prefix, so only their size marks them.
func isRepeatable(blob *record.Entry, key record.Digest) bool {
	if blob.Key != (record.Digest{}) {
		return blob.Key == key
	}
	prefix, _ := record.SplitFileName(blob.Name)
	return manifest.IsBlobPrefix(prefix) || blob.Length >= record.BlockBytes
}

// correctPayload restores entry, whose bytes no caller can repeat, from its damaged copies alone.
// The result needs the same proof as the bytes of a caller.
func (h *Head) correctPayload(origin lookup.Request, view *epoch.View, entry *record.Entry) (missingCount int, err error) {
	reservation, err := origin.ReserveMemory(int(entry.PayloadBytes()))
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	payload, err := h.Finder.CompletePayload(origin, entry, nil, nil)
	if err != nil {
		return 0, err
	}
	return h.confirmStored(origin, view, entry, payload, false)
}

func (h *Head) findExistingObject(view *epoch.View, name string) (*record.Entry, error) {
	object, err := h.findObject(view, name)
	if object == nil && err == nil {
		return nil, protocol.Errorf(protocol.NotFound, "object %q does not exist", name)
	}
	return object, err
}

func (h *Head) compareInline(origin lookup.Request, view *epoch.View, name string, content []byte) (*record.Entry, error) {
	object, err := h.findExistingObject(view, name)
	if err != nil {
		return nil, err
	}
	summary, err := manifest.DecodeSummary(object.Attributes)
	if err != nil {
		return nil, protocol.Errorf(protocol.DataLost, "attributes of object %q are malformed: %v", name, err)
	}
	hasDigest := !summary.SHA256.IsZero()
	if summary.Size != uint64(len(content)) || summary.Checksum != checksum.Compute(content) || hasDigest && summary.SHA256 != sha256.Sum256(content) {
		return nil, lookup.ErrOtherBytes
	}
	// The decoded manifest may be as large as the stored one.
	reservation, err := origin.ReserveMemory(2 * int(object.Length))
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	data := buffer.Get(int(object.Length))
	defer data.Release()
	stored := data.Bytes
	notInline := protocol.Errorf(protocol.NotFound, "object %q has no inline content", name)
	readError := h.Finder.ReadPayload(diskqueue.NewReader(origin.Caller(), object.Length), object, 0, stored)
	if errors.Is(readError, protocol.DataLost) {
		// The attributes and the content determine an inline manifest, apart from the metadata between them.
		encoded := (&manifest.Manifest{Summary: summary, Inline: content}).Encode()
		if uint64(len(encoded)) > object.Length {
			return nil, notInline
		}
		if uint64(len(encoded)) < object.Length {
			if encoded, err = h.Finder.CompletePayload(origin, object, summary.Append(nil), slices.Concat([]byte{0}, content)); err != nil {
				return nil, err
			}
		}
		_, err := h.confirmStored(origin, view, object, encoded, hasDigest)
		if !errors.Is(err, lookup.ErrOtherBytes) {
			return object, err
		}
	}
	if readError != nil {
		return nil, readError
	}
	decoded, err := manifest.Decode(stored)
	switch {
	case err != nil || decoded.Root.Height > 0:
		return nil, notInline
	case !bytes.Equal(decoded.Inline, content):
		return nil, lookup.ErrOtherBytes
	}
	return object, nil
}

// confirmStored returns once all but missingCount members of view hold original, and its payload is
// readable and equal to payload, from which it restores lost blocks. It returns
// lookup.ErrOtherBytes if the payloads differ.
func (h *Head) confirmStored(origin lookup.Request, view *epoch.View, original *record.Entry, payload []byte, isAuthentic bool) (missingCount int, err error) {
	hasLostBlock, err := h.Finder.ComparePayload(origin, original, payload, isAuthentic)
	if err != nil {
		return 0, err
	}
	if !hasLostBlock {
		return h.confirmHeld(view, original, payload)
	}
	h.Logger.Warn("restoring a lost blob from a repeated write", "name", original.Name, "range", original.Range())
	if err := h.PatchMembers(view, original.Location, payload); err != nil {
		// A member that lacks the whole batch can copy it from the patched ones.
		return h.fillOriginal(view, original, payload)
	}
	return 0, nil
}

// confirmHeld returns once all but missingCount members of view hold original. payload is empty or original's.
// A commit in view's epoch is no proof, since damage and the failure of a disk change no epoch.
func (h *Head) confirmHeld(view *epoch.View, original *record.Entry, payload []byte) (missingCount int, err error) {
	if missingCount, err = h.fillOriginal(view, original, payload); err != nil {
		return 0, err
	}
	log := original.Location.Log
	if log == view.Projection.ID() {
		h.Logger.Debug("retry deduplicated", "epoch", log.Number)
		return missingCount, nil
	}
	h.Logger.Debug("retry deduplicated across epochs", "epoch", log.Number)
	return missingCount, nil
}

func (h *Head) fillOriginal(view *epoch.View, original *record.Entry, payload []byte) (missingCount int, err error) {
	location := original.Location
	request := protocol.FillRequest{LogRange: protocol.LogRange{Log: location.Log, Range: location.Batch}, NeedsOnlyIndex: !original.Kind.HasPayload(), IsForReceipt: true}
	// In a segment, one read of the batch serves the retries of all its records.
	if location.PackPosition != 0 {
		request.Payload = storage.LocatePayload(&location, rangeset.Range{End: original.PayloadBytes()}).Range
	}
	err = h.FillMembers(view, request)
	missingCount = countDispensableFailures(view, location.Log, err)
	// A batch cannot be filled while another of its records is lost, but this record can be held.
	if errors.Is(err, protocol.DataLost) && len(payload) > 0 {
		err = h.PatchMembers(view, location, payload)
	}
	switch {
	case err == nil:
		return 0, nil
	case missingCount == 0:
		return 0, protocol.Errorf(protocol.Unavailable, "the original record is not on every member: %v", err)
	}
	return missingCount, nil
}

// countDispensableFailures returns the number of members that failed a fill of log, or 0 if a receipt
// must wait for them. It need not wait for a member that is full, or whose disk has failed or hung
// since it committed the record in this epoch, as long as minimumCopies others hold the record.
func countDispensableFailures(view *epoch.View, log cluster.EpochID, fillError error) int {
	var joined interface{ Unwrap() []error }
	if !errors.As(fillError, &joined) {
		return 0
	}
	failures := joined.Unwrap()
	mayHaveSpace := func(failure error) bool { return !errors.Is(failure, protocol.NoSpace) }
	if len(view.Projection.Members)-len(failures) < minimumCopies || log != view.Projection.ID() && slices.ContainsFunc(failures, mayHaveSpace) {
		return 0
	}
	return len(failures)
}
